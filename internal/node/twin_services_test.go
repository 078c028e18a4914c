//go:build integration

package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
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

func TestASecondAddressThatWasDownAtFirstReadsPastNoLoss(t *testing.T) {
	t.Parallel()
	const refusal = "service twin leads to the database of service db"
	db, c := pgtest.Start(t), prepare(t)
	db.Run(t, lossySchema)
	var isUp atomic.Bool
	var tries int
	twin := "\n[services.twin]\ndriver = 'postgres'\nretry_timeout = '1s'\nurl = '" + db.Tap(t, func([]byte, bool) bool { return isUp.Load() }) + "'\n" +
		"[tools.total]\nservice = 'twin'\ntier = 'read'\nisolation = 'snapshot'\nresources = ['total']\nrequest.sql = 'SELECT sum(n) AS n FROM counts'\n"
	c.text += strings.NewReplacer("DB", "db", "URL", db.URL).Replace(lossyConfig) + twin
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.commitAll("first", "db_add", "{'key':'a','n':1}")
	awaitRefusal := func(isLost bool) {
		c.await("the twin is refused", func() bool {
			tries++
			w := c.begin(fmt.Sprint("reads-", tries))
			reply := w.call("total", "{}")
			if reply.Get("answer.kind").Str == "OK" {
				if isLost {
					t.Fatalf("the twin has read past the loss: %s", reply.Raw)
				}
				w.commit()
			}
			return strings.Contains(reply.Raw, refusal)
		})
	}
	isUp.Store(true)
	awaitRefusal(false) // so the log has the id

	isUp.Store(false)
	must(t, c.apply(false)) // which makes the gateways forget what they have compared
	dump := db.Dump(t)
	c.commitAll("lost", "db_add", "{'key':'a','n':5}")
	db.Restore(t, dump)
	c.awaitLost("['lost']")
	isUp.Store(true)
	awaitRefusal(true)
	db.Run(t, "DELETE FROM sluice_progress WHERE lane LIKE 'id #%'") // as a restore to before the id would
	awaitRefusal(true)

	// The first service is mended as ever.
	c.replay("db").has("replayed", "1")
	c.awaitCommit("db_add", "{'key':'a','n':1}")
	must(t, c.apply(false, twin, ""))
	c.wantCounts(db, "a,7;b,0")
}
