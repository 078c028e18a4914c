package node_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
)

func TestAViewerSeesNoSecretAndNoRedactedValue(t *testing.T) {
	t.Parallel()
	const secret = "4111222233334444"
	for _, setting := range []string{`redact = ["card"]`, `redact_text = ["[0-9]{16}"]`} {
		as := guarded(t)
		worker, operator, viewer := as["ann"], as["operator"], as["viewer"]
		text, _ := json.Marshal(doubleQuotes(operator.text) + "\n# " + secret + "\n[history]\n" + setting + `
			[tools.pay]
			service = "shop"
			resources = []
			approval = "1h"
			may_refuse = true
			schema.additionalProperties = true
			request.path = "/mail"`)
		operator.curl("Configure", `{"text":`+string(text)+"}").has("version", "1")
		operator.await("the gateway has it", func() bool { return strings.Contains(operator.curl("ListTools", "{}").Raw, `"pay"`) })

		worker.shop.fail("/mail", http.StatusUnprocessableEntity)
		worker.begin("mailed").call("mail", "{'key':'1','card':'"+secret+"'}")
		worker.curl("Commit", "{'workflow':'mailed','attempt':1,'calls':1,'result':'paid with "+secret+"'}").has("outcome.state", "COMMITTED")
		asking := worker.begin("asking")
		asking.call("pay", "{'key':'2','card':'"+secret+"'}")
		answered := make(chan response, 1)
		go func() { answered <- asking.commit() }()

		for method, request := range map[string]string{
			"GetOutcome": "{'workflow':'ann:mailed'}", "ListParked": "{}", "ListApprovals": "{}", "GetConfiguration": "{}",
		} {
			operator.await("an operator's "+method+" has the secret", func() bool { return strings.Contains(operator.curl(method, request).Raw, secret) })
			if shown := viewer.curl(method, request); shown.status != http.StatusOK || strings.Contains(shown.Raw, secret) {
				t.Errorf("with %s, a viewer's %s is %s", setting, method, shown.Raw)
			}
		}
		viewer.curl("ListParked", "{}").has("parked.0.workflow", "ann:mailed", "parked.0.tool", "mail")
		operator.curl("Abort", "{'workflow':'ann:asking','attempt':1}")
		<-answered
	}
}
