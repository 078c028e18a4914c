package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
	"sluice/internal/transport/auth"
)

func TestNobodyApprovesWithoutATokenOutsideDev(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.config.Dev = false
	c.cannotFound("any caller could approve", "[tools.mail]", "[tools.mail]\napproval = '1h'")

	c = startApproving(t) // as an earlier release would have stored it
	w := c.begin("w")
	w.call("mail", "{'to':'ann'}")
	asked, decision := w.ask()
	c.config.Dev = false
	c.addGateway()
	yes := "{'workflow':'w','kind':'APPROVE','digest':" + asked.Get("digest").Raw + "}"
	if r := c.curlAt(2, "Judge", yes); !strings.Contains(r.Raw, "--tokens") {
		t.Fatalf("its own yes gets %s", r.Raw)
	}
	c.curlAt(2, "Judge", strings.Replace(yes, "APPROVE", "DENY", 1))
	(<-decision).has("outcome.error.code", "DENIED")
}

func TestAnApproversTokenOnlyAnswersRequests(t *testing.T) {
	t.Parallel()
	file := newTokenFile(t)
	token, err := auth.AddToken(file.path, auth.Caller{Name: "finance", Role: auth.Approver})
	must(t, err)
	c := prepare(t).with(file, token)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	for method, may := range map[string]bool{
		"ListApprovals": true, "Judge": true,
		"Begin": false, "Submit": false, "Abort": false, "Resolve": false, "Configure": false, "GetHistory": false, "GetConfiguration": false,
	} {
		if r := c.curl(method, "{}"); strings.Contains(r.Raw, "may not call") == may {
			t.Errorf("%s gives %s", method, r.Raw)
		}
	}
}

func TestAMonitorsTokenReadsOnlyMetrics(t *testing.T) {
	t.Parallel()
	file := newTokenFile(t)
	token, err := auth.AddToken(file.path, auth.Caller{Name: "prometheus", Role: auth.Monitor})
	must(t, err)
	c := prepare(t).with(file, token)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	for _, method := range []string{"ListParked", "ListApprovals", "GetHistory", "GetStatus", "ListTools"} {
		if r := c.curl(method, "{}"); !strings.Contains(r.Raw, "may not call") {
			t.Errorf("%s gives %s", method, r.Raw)
		}
	}
	request, err := http.NewRequest(http.MethodGet, "http://"+c.gateways[0]+"/metrics", nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("the metrics give %s", response.Status)
	}
}

func TestAnOperatorAbortsAnAttemptThatOnlyItsGatewayKnows(t *testing.T) {
	t.Parallel()
	c := start(t)
	open := c.named("w")
	open.send("Begin", "").has("outcome.state", "OPEN")
	c.curl("Abort", "{'workflow':'w','for_good':true,'reason':'no'}").has("state", "ABORTED")
	open.commit().has("outcome.state", "ABORTED").has("outcome.error.code", "DENIED")

	done := c.named("done")
	done.send("Begin", "")
	done.commit().has("outcome.state", "COMMITTED")
	c.curl("Abort", "{'workflow':'done','for_good':true}").has("state", "COMMITTED")
}

// The attempt reaches the log between the command's listing and its bar.
func TestAnIDIsNotBarredWhileTheLogHasAnAttemptOfIt(t *testing.T) {
	t.Parallel()
	c := start(t)
	open := c.begin("w")
	open.call("sit", "{'key':'1'}")
	c.curl("Abort", "{'workflow':'w','for_good':true}").fails(409, "SEALED", "nothing was aborted")
	c.curl("GetOutcome", "{'workflow':'w'}").has("state", "OPEN")
}

func TestAnIDThatLacksItsTokensNameIsNotBarred(t *testing.T) {
	t.Parallel()
	file := newTokenFile(t)
	operator, err := auth.AddToken(file.path, auth.Caller{Name: "ann", Role: auth.Operator})
	must(t, err)
	c := prepare(t).with(file, file.addWorker("agent"))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	open, worker := c.begin("w"), c.token
	c.token = operator
	c.curl("Abort", "{'workflow':'w','for_good':true}").fails(400, "INVALID", "its token's name")
	c.curl("Abort", "{'workflow':'agent:w','for_good':true}").has("state", "ABORTED")
	c.token = worker
	open.commit().has("outcome.error.code", "DENIED")
}
