//go:build integration

package node_test

import (
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

func TestAnIrreversibleStatementsParametersAreCheckedAtTheCall(t *testing.T) {
	db := pgtest.Start(t)
	db.Run(t, "CREATE TABLE audit (n int)")
	c := prepare(t)
	c.text += "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + "'\n" +
		"[tools.audit]\nservice = 'db'\ntier = 'irreversible'\nnever_refuses = true\nschema.additionalProperties = true\nresources = []\n" +
		"request = { sql = 'INSERT INTO audit VALUES ($1)', params = ['{n}'] }\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())

	w := c.named("w")
	w.send("Begin", "'timeout_ms':60000").has("outcome.state", "OPEN")
	w.call("audit", "{'n':2.0}").fails(http.StatusBadRequest, "INVALID", "22P02")
	w.call("audit", "{'n':2}").has("answer.kind", "HELD")
	w.send("Commit", w.count()).has("outcome.state", "COMMITTED")
	c.await("the valid call alone is delivered", func() bool { return db.Text(t, "SELECT sum(n) FROM audit") == "2" })
}
