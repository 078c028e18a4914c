//go:build integration

package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

func TestTwoAddressesOfOneDatabaseAreRefusedBeforeAnyCommit(t *testing.T) {
	t.Parallel()
	const refusal = "services.twin.url: leads to the database of services.db"
	db := pgtest.Start(t)
	service := func(name, url string) string {
		return "\n[services." + name + "]\ndriver = 'postgres'\nurl = '" + url + "'\n"
	}
	first, twin := service("db", db.URL), service("twin", db.Tap(t, func([]byte, bool) bool { return true }))
	prepareWith := func(t *testing.T, services string) *cluster {
		c := prepare(t)
		c.text += services
		c.configure()
		return c
	}
	wantRefused := func(t *testing.T, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("the answer is %v", err)
		}
	}
	t.Run("in a first file, and in a later one", func(t *testing.T) {
		c := prepareWith(t, first)
		c.beforeGateways = func() {
			config := c.config
			config.Catalog, config.Listener = prepareWith(t, first+twin).config.Catalog, c.listen()
			wantRefused(t, node.RunGateway(t.Context(), config))
		}
		c.launch(replica.Config{Found: true}, vfs.NewMem())
		wantRefused(t, c.apply(true, first, first+twin))
		must(t, c.apply(false, first, first+service("other", db.URL+"&dbname=template1")))
	})
	t.Run("in the file of an upgrade", func(t *testing.T) {
		c := prepareWith(t, first+twin).launchAtLevel(5)
		c.await("the upgrade is refused", func() bool { return strings.Contains(c.curl("Upgrade", "{}").Raw, refusal) })
		c.curl("Upgrade", "{}").fails(http.StatusBadRequest, "INVALID", "is at level 5")
		must(t, c.apply(false, twin, ""))
		c.await("it finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
	})
}
