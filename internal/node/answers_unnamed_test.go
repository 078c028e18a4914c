//go:build integration

package node_test

import "testing"

const unnamedStatements = `
open = { service = "db", request = { sql = "INSERT INTO owners VALUES ($1)", params = ["{id}"] } }
count_line = { service = "db", request.sql = "UPDATE lines SET cents = cents + 1" }
owners = { service = "db", tier = "read", resources = ["owner"], isolation = "snapshot", request.sql = "SELECT id FROM owners" }
[tools.name]
service = "db"
tier = "reversible"
resources = ["owner/{id}"]
undo_leaves_trace = false
request = { sql = "UPDATE owners SET name = 'x' WHERE id = $1", params = ["{id}"] }
undo = { sql = "UPDATE owners SET name = NULL WHERE id = $1", params = ["{id}"] }
`

func TestAStatementWithoutResourcesComesBeforeOnlyTheCallsOnItsTables(t *testing.T) {
	_, c := startWithWallets(t, unnamedStatements)
	for _, later := range []string{"name", "owners"} {
		w := c.begin("same-table-" + later)
		w.call("open", "{'id':'ann'}").has("answer.kind", "HELD")
		w.call(later, "{'id':'ann'}").fails(400, "INVALID", "call it first")
		w.send("Abort", "")

		w = c.begin("other-table-" + later)
		w.call("count_line", "{}").has("answer.kind", "HELD")
		w.call(later, "{'id':'ann'}").has("answer.kind", "OK")
		w.commit().has("outcome.state", "COMMITTED")
	}
}

func TestAStatementWithoutResourcesWaitsForNoReversibleCallOnAnotherTable(t *testing.T) {
	_, c := startWithWallets(t, unnamedStatements)
	open := c.begin("open")
	open.call("name", "{'id':'ann'}").has("answer.kind", "OK")
	c.once("beside", "count_line", "{}")
	open.call("open", "{'id':'cy'}").has("answer.kind", "HELD")
	open.commit().has("outcome.state", "COMMITTED")
}

// Both tools insert into one table, and one does so through a trigger.
func TestAnInsertWithoutResourcesIsApartFromOtherInserts(t *testing.T) {
	db, c := startWithWallets(t, unnamedStatements+`[tools.audit]
service = "db"
request.sql = "INSERT INTO audit VALUES ('by hand')"
`)
	db.Run(t, `CREATE TABLE audit (what text); INSERT INTO owners VALUES ('ann'), ('bob');
		CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
		CREATE TRIGGER audited AFTER UPDATE ON owners FOR EACH ROW EXECUTE FUNCTION audited()`)
	w := c.begin("w")
	w.call("audit", "{}").has("answer.kind", "HELD")
	w.call("name", "{'id':'ann'}").has("answer.kind", "OK")
	c.once("audit", "audit", "{}")
	w.commit().has("outcome.state", "COMMITTED")
}

func TestAnInsertWithoutResourcesIsNotApartFromATriggerWithExecute(t *testing.T) {
	db, c := startWithWallets(t, unnamedStatements+`[tools.audit]
service = "db"
request.sql = "INSERT INTO audit VALUES ('by hand')"
`)
	db.Run(t, `CREATE TABLE audit (what text); INSERT INTO owners VALUES ('ann');
		CREATE FUNCTION cleared() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'DELETE FROM audit'; RETURN NULL; END$$;
		CREATE TRIGGER cleared AFTER UPDATE ON owners FOR EACH ROW EXECUTE FUNCTION cleared()`)
	w := c.begin("w")
	w.call("audit", "{}").has("answer.kind", "HELD")
	w.call("name", "{'id':'ann'}").fails(400, "INVALID", "call it first")
}
