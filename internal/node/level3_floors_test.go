//go:build integration

package node_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

func TestADatabaseThatLacksAStatementOfLevel3IsBarred(t *testing.T) {
	if knownbug.Open(t, "level-3-statement-is-lost-unnoticed", "the seat is sold again") {
		return
	}
	c, db := prepare(t), pgtest.Start(t)
	db.Run(t, lossySchema)
	c.text += strings.NewReplacer("DB", "db", "URL", db.URL, "accept_lost_commits = true", "").Replace(lossyConfig)
	c.configure(`isolation = "claim"`, "") // which level 3 does not know
	c.launchAtLevel(3)
	c.commitAll("stocks", "db_add", "{'key':'a','n':10}")
	dump := db.Dump(t)
	c.commitAll("first", "db_hold", "{'key':'seat'}")
	c.await("the upgrade finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
	db.Restore(t, dump)
	c.await("the loss is parked", func() bool {
		if c.tryToCommit(rand.Text(), 30_000, "db_hold", "{'key':'seat'}") {
			t.Fatal("the seat is sold again")
		}
		return c.curl("ListParked", "{}").Get("parked.0.lost").Bool()
	})
}
