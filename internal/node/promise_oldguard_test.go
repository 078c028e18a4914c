//go:build integration

package node_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/replica"
)

// A backup may have an earlier release's guard, whose upgrade waits for the promises that only a replay ends.
func TestOnlyAnOpenPromiseHasAReplayWaitForANewGuard(t *testing.T) {
	c, db := prepareLossyPromising(t)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.once("first", "pick", "{'key':'a','n':1}")
	db.detach()
	c.shipment("ended", "7").commit().has("outcome.state", "COMMITTED")
	answer := c.callOut("open", "8")
	db.promote()
	c.db = db.standby
	c.db.Run(t, `DO $$ BEGIN SET LOCAL sluice_guard.force = on;
		CREATE OR REPLACE FUNCTION sluice_guard.version() RETURNS int LANGUAGE sql AS 'SELECT 1'; END $$`)
	c.awaitLost("['ended','ended','open']")
	if said := c.replay("db").Raw; !strings.Contains(said, `\"open\" cannot be replayed now`) {
		t.Fatalf("the replay has got %s", said)
	}
	c.want("6 0 1 0")
	c.db.Run(t, pgdriver.GuardStatements("CURRENT_USER", true))
	c.replay("db").has("replayed", "1")
	c.want("6 3 1 1")
	(<-answer()).has("outcome.state", "COMMITTED")
	c.want("3 0 2 0")
}
