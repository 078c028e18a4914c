//go:build integration

package node_test

import (
	"fmt"
	"testing"
)

func TestNoStatementOutsideTheLaneUsesACollectionsTable(t *testing.T) {
	const (
		reversible   = `tier = "reversible", undo_leaves_trace = false, lifetime = "forever", `
		irreversible = `tier = "irreversible", schema.properties = {}, `
		take, idle   = `"UPDATE wallets SET cents = cents - 1"`, `"SELECT 1"`
	)
	refused := map[string]string{
		"updates":        reversible + "request.sql = " + take + ", undo.sql = " + idle,
		"undo_updates":   reversible + "request.sql = " + idle + ", undo.sql = " + take,
		"reads":          reversible + `request.sql = "SELECT cents FROM wallets", undo.sql = ` + idle,
		"fires":          reversible + `request.sql = "INSERT INTO fees VALUES (1)", undo.sql = ` + idle,
		"uses_the_root":  reversible + `request.sql = "DELETE FROM parted", undo.sql = ` + idle,
		"inserts_later":  irreversible + `never_refuses = true, request.sql = "INSERT INTO wallets (id) VALUES ('cy')"`,
		"decides":        irreversible + "decides = true, request.sql = " + take,
		"its_hold_takes": irreversible + `hold = "updates", request.sql = ` + idle,
	}
	tools := `apart = { service = "db", resources = [], ` + reversible + `request.sql = "INSERT INTO notes VALUES ('bob')", undo.sql = "DELETE FROM notes" }` + "\n"
	tools += `reads_unseen = { service = "db", resources = [], ` + reversible + `request.sql = "SELECT peek()", undo.sql = "SELECT 1" }` + "\n"
	for name, tool := range refused {
		tools += fmt.Sprintf("%s = { service = 'db', resources = [], %s }\n", name, tool)
	}
	db, c := startWithWallets(t, tools+"[records.part]\nservice = 'db'\ntable = 'part'\nkey_columns = ['id']\ncolumns = ['n']\n")
	db.Run(t, `CREATE TABLE notes (wallet text REFERENCES wallets); CREATE TABLE fees (n int);
		CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN EXECUTE 'SELECT count(*) FROM wal' || 'lets' INTO n; RETURN n; END$$;
		CREATE TABLE parted (id text PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
		CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET cents = cents - 1; RETURN NULL; END';
		CREATE TRIGGER pay AFTER INSERT ON fees FOR EACH ROW EXECUTE FUNCTION pay()`)
	for name := range refused {
		c.begin(name).call(name, "{}").fails(400, "INVALID", "outside the commit")
	}
	c.begin("hidden").call("reads_unseen", "{}").has("answer.kind", "REFUSED")
	c.once("apart", "apart", "{}")
	c.once("by-record", "pay_in", "{'id':'bob','n':1}")
	wantRow(t, db, "SELECT cents FROM wallets WHERE id = 'bob'", "101")
}

func TestNoIrreversibleStatementOverwritesARowThatOnlyASnapshotHasRead(t *testing.T) {
	db, c := startWithWallets(t, `
raise = { service = "db", resources = ["line/{id}"], request = { sql = "UPDATE lines SET cents = cents + 50 WHERE wallet = $1", params = ["{id}"] } }
[tools.set_later]
service = "db"
tier = "irreversible"
may_refuse = true
schema.additionalProperties = true
resources = ["later/{id}"]
request = { sql = "UPDATE lines SET cents = 80 WHERE wallet = $1", params = ["{id}"] }
`)
	afterSnapshot := func(name string) attempt {
		w, s := c.begin(name), c.snapshot("of-"+name, "'caller':'"+name+"','caller_attempt':1,")
		s.call("owed", "{'id':'bob'}").has("answer.kind", "OK")
		s.commit().has("outcome.state", "COMMITTED")
		return w
	}
	w := afterSnapshot("stale")
	c.once("rival", "raise", "{'id':'bob'}")
	w.call("set_later", "{'id':'bob'}")
	w.commit().has("repair.answers.0.kind", "FAILED")
	w.send("Abort", "")
	wantRow(t, db, "SELECT cents FROM lines", "120")

	w = afterSnapshot("alone")
	w.call("set_later", "{'id':'bob'}")
	w.commit().has("outcome.state", "COMMITTED")
}
