//go:build integration

package node_test

import (
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestARestoreJustAfterTheUpgradeLosesNothingUnnoticed(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string][]string{
		"a statement": {"west_hold", "{'key':'seat'}"},
		"a commit":    {"west_add", "{'key':'a','n':1}"},
		"a vote":      {"east_add", "{'key':'a','n':1}", "west_add", "{'key':'a','n':1}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, west := prepare(t), pgtest.Start(t)
			for name, db := range map[string]*pgtest.Database{"east": west.Another(t), "west": west} {
				db.Run(t, lossySchema)
				c.text += strings.NewReplacer("DB", name, "URL", db.URL, "accept_lost_commits = true", "").Replace(lossyConfig)
			}
			c.configure()
			c.launchAtLevel(4)
			c.commitAll("stocks", "west_add", "{'key':'a','n':10}")
			c.commitAll("makes east the coordinator", "east_add", "{'key':'b','n':1}")
			dump := west.Dump(t)
			c.commitAll("first", calls...)
			c.commitAll("only reads west", "east_add", "{'key':'b','n':1}", "west_get", "{'key':'b'}")
			c.await("the upgrade finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
			west.Restore(t, dump)
			c.awaitLost("['first']")
		})
	}
}
