//go:build integration

package node_test

import (
	"net/http"
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestAnUpgradeWaitsUntilALossIsSettled(t *testing.T) {
	t.Parallel()
	c, db := prepare(t), pgtest.Start(t)
	db.Run(t, lossySchema)
	c.text += strings.NewReplacer("DB", "db", "URL", db.URL).Replace(lossyConfig)
	c.configure()
	c.launchAtLevel(wire.Level - 1)
	c.commitAll("stocks", "db_add", "{'key':'a','n':10}")
	dump := db.Dump(t)
	c.commitAll("first", "db_add", "{'key':'a','n':1}")
	db.Restore(t, dump)
	c.awaitLost("['first']")
	c.curl("Upgrade", "{}").fails(http.StatusBadRequest, "INVALID", `a commit of workflow "first" that db has lost`)
	c.curl("Resolve", "{'action':'REPLAY','service':'db'}").has("replayed", "1")
	c.await("the upgrade finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
}
