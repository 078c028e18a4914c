//go:build integration

package node_test

import (
	"fmt"
	"testing"
)

// In each story a snapshot reads 100, and another program adds 50. The gateway then describes a statement, and a migration makes that overwrite the row.
func TestNewCodeDoesNotOverwriteWhatOnlyASnapshotHasRead(t *testing.T) {
	t.Parallel()
	const request = "service = 'db', resources = ['counted'], request = { sql = 'INSERT INTO counted VALUES ($1)', params = ['{n}'] }"
	db, c := startWithWallets(t, slotTools()+"\nreversible = { "+request+", tier = 'reversible', undo_leaves_trace = false, undo.sql = 'DELETE FROM counted' }"+
		"\ndeciding = { "+request+", tier = 'irreversible', decides = true }")
	db.Run(t, sparedSchema+"; CREATE TABLE counted (n bigint); "+
		"CREATE FUNCTION plainly() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE slots SET n = NEW.n; RETURN NULL; END'; "+
		"CREATE FUNCTION unread() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'UPDATE slots SET n = ' || NEW.n; RETURN NULL; END$$; "+
		"CREATE FUNCTION elsewhere() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE notes SET n = NEW.n; RETURN NULL; END'")
	for _, tool := range []string{"reversible", "deciding"} {
		for _, function := range []string{"plainly", "unread", "elsewhere"} {
			name := tool + "-" + function
			w := afterAnOldSnapshot(t, db, c, name, "plain")
			w.call("reversible", "{'n':0}")
			if tool == "deciding" {
				w.call(tool, "{'n':110}")
			}
			db.Run(t, fmt.Sprintf("CREATE TRIGGER late AFTER INSERT ON counted FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION %s()", function))
			if tool == "reversible" {
				w.call(tool, "{'n':110}")
			}
			if committed := w.commit().Get("outcome.state").Str == "COMMITTED"; committed != (function == "elsewhere") {
				t.Errorf("%s: committed is %v", name, committed)
			}
			w.send("Abort", "")
			db.Run(t, "DROP TRIGGER late ON counted")
		}
	}
}

// This database has no code, so its stamp is the short one.
func TestANewCascadeDoesNotDeleteWhatOnlyASnapshotHasRead(t *testing.T) {
	t.Parallel()
	db, c := startWithWallets(t, `
plain = { service = 'db', tier = 'read', resources = ['slot/1'], isolation = 'claim', request.sql = 'SELECT n FROM slots' }
close = { service = 'db', resources = ['docks'], request = { sql = 'DELETE FROM docks WHERE id = $1', params = ['{id}'] }, tier = 'reversible', undo_leaves_trace = false, undo.sql = 'SELECT 1' }`)
	db.Run(t, "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1); CREATE TABLE slots AS SELECT 1 AS dock, 100 AS n")
	w := afterAnOldSnapshot(t, db, c, "w", "plain")
	w.call("close", "{'id':2}")
	db.Run(t, "ALTER TABLE slots ADD FOREIGN KEY (dock) REFERENCES docks ON DELETE CASCADE")
	w.call("close", "{'id':1}")
	w.commit().has("repair.answers.1.kind", "FAILED")
}
