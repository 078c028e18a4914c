//go:build integration

package node_test

import (
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// The statement's gateway goes on using the old server, so only the other can find the loss.
func TestAStatementFromAnotherServerIsAuditedByEveryGateway(t *testing.T) {
	db := startParted(t, `CREATE TABLE released ();
		CREATE FUNCTION await_release() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN WHILE NOT EXISTS (SELECT FROM released) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN NEW; END $$;
		CREATE TRIGGER await_release BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION await_release()`)
	replacement := pgtest.Start(t)
	replacement.Run(t, lossySchema)
	late, answered := db.begin("late"), make(chan response, 1)
	go func() { answered <- late.call("db_hold", "{'key':'h'}") }() // since none is sent once a loss has been named
	db.await("the statement runs", func() bool {
		return db.primary.Text(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
	})
	db.readAt(db.addGatewayTo(replacement), "")
	db.awaitLost("['shipped']")

	db.primary.Run(t, "INSERT INTO released DEFAULT VALUES")
	(<-answered).has("answer.kind", "OK")
	if notes := db.primary.Text(t, "SELECT count(*) FROM notes"); notes != "1" {
		t.Fatalf("the old server has %s notes", notes)
	}
	db.awaitLost("['shipped','late']")
}
