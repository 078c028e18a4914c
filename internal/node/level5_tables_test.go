//go:build integration

package node_test

import (
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestAtLevel5AWriteAfterASnapshotGoesByItsText(t *testing.T) {
	t.Parallel()
	db, c := pgtest.Start(t), prepare(t)
	db.Run(t, sparedSchema)
	c.text += "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + "'\n[tools]\n" + slotTools()
	c.configure()
	c.launchAtLevel(5)
	for _, read := range []string{"plain", "partition", "field", "caught", "dynamic"} {
		for _, write := range []string{"set", "held_orders", "add"} {
			t.Log(read, write)
			w := afterAnOldSnapshot(t, db, c, read+write, read)
			w.call(write, "{'at':'2027-02-01 09:00:00+00','sql':'UPDATE slots SET n = 110'}")
			if write == "add" {
				w.commit().has("outcome.state", "COMMITTED")
				continue
			}
			w.commit().has("repair.answers.0.kind", "FAILED")
			w.send("Abort", "")
		}
	}
}
