//go:build integration

package node_test

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// commitsOverARival reports whether a workflow commits after its trigger has stored what only its snapshot had seen.
func commitsOverARival(t *testing.T, triggerIsNew bool) bool {
	const trigger = "CREATE TRIGGER restore AFTER INSERT ON counted FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION restore()"
	db, c := startWithWallets(t, slotTools()+"\ncount = { service = 'db', tier = 'reversible', resources = ['counted'], undo_leaves_trace = false, "+
		"request = { sql = 'INSERT INTO counted VALUES ($1)', params = ['{n}'] }, undo.sql = 'DELETE FROM counted' }")
	db.Run(t, sparedSchema+"; CREATE TABLE counted (n bigint); "+
		"CREATE FUNCTION restore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE slots SET n = NEW.n; RETURN NULL; END'")
	if !triggerIsNew {
		db.Run(t, trigger)
	}
	w := afterAnOldSnapshot(t, db, c, "w", "plain")
	w.call("count", "{'n':0}")
	if triggerIsNew {
		db.Run(t, trigger)
	}
	w.call("count", "{'n':110}")
	return w.commit().Get("outcome.state").Str == "COMMITTED" && db.Text(t, "SELECT n FROM slots") == "110"
}

func TestAnOldTriggerDoesNotOverwriteWhatOnlyASnapshotHasRead(t *testing.T) {
	t.Parallel()
	if commitsOverARival(t, false) {
		t.Error("the rival's update is lost")
	}
}

func TestANewTriggerDoesNotOverwriteWhatOnlyASnapshotHasRead(t *testing.T) {
	if knownbug.Open(t, "new-trigger-overwrites-a-snapshot", "the rival's update is lost") {
		return
	}
	if commitsOverARival(t, true) {
		t.Error("the rival's update is lost")
	}
}
