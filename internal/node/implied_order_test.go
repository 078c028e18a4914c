//go:build integration

package node_test

import (
	"net/http"
	"strings"
	"testing"
)

func TestAStatementInTheLaneWaitsForAnOwedStatementOnItsResource(t *testing.T) {
	const update = `request = { sql = "UPDATE owners SET name = $2 WHERE id = $1", params = ["{id}", "{to}"] }` + "\n"
	db, c := startWithWallets(t, "[tools.rename]\nservice = 'db'\nresources = ['owner/{id}']\n"+update+
		"[tools.rename_later]\nservice = 'db'\ntier = 'irreversible'\nnever_refuses = true\nresources = ['owner/{id}/name']\n"+
		"schema.properties = { id.type = 'string', to.type = 'string' }\n"+update)
	db.Run(t, "INSERT INTO owners VALUES ('ann', 'Ann'), ('bob', 'Bob')")

	c.shop.fail("/mail", http.StatusServiceUnavailable)
	first := c.begin("first")
	first.call("mail", "{'key':'ann'}")
	first.call("rename_later", "{'id':'ann','to':'First'}").has("answer.kind", "HELD")
	first.commit().has("outcome.state", "COMMITTED")
	c.once("other", "rename", "{'id':'bob','to':'Other'}")

	second, ended := c.begin("second"), make(chan response, 1)
	second.call("rename", "{'id':'ann','to':'Second'}")
	go func() { ended <- second.commit() }()
	c.await("the later statement waits, or has overtaken", func() bool {
		return len(ended) > 0 || strings.Contains(c.curl("ListWorkflows", "{'workflow':'second'}").Get("workflows.0.waits").Raw, "owner/ann")
	})
	wantRow(t, db, "SELECT name FROM owners WHERE id = 'ann'", "Ann")
	c.shop.fail("/mail", 0)
	(<-ended).has("outcome.state", "COMMITTED")
	wantRow(t, db, "SELECT name FROM owners WHERE id = 'ann'", "Second")

	inverted := c.begin("inverted")
	inverted.call("rename_later", "{'id':'ann','to':'First'}").has("answer.kind", "HELD")
	inverted.call("rename", "{'id':'ann','to':'Second'}").fails(http.StatusBadRequest, "INVALID", "would overtake")
}
