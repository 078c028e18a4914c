//go:build integration

package node_test

import (
	"context"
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
		c := prepareWith(t, first+twin).launchAtLevel(wire.Level - 1)
		c.await("the upgrade is refused", func() bool { return strings.Contains(c.curl("Upgrade", "{}").Raw, refusal) })
		c.curl("Upgrade", "{}").fails(http.StatusBadRequest, "INVALID", "is at level 6")
		must(t, c.apply(false, twin, ""))
		c.await("it finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
	})
}

func TestAFileIsNotTakenUntilItsDatabasesHaveBeenCompared(t *testing.T) {
	t.Parallel()
	const silence = "services.twin does not answer"
	// prepareWith returns a cluster whose file has only "db", and the text of a silent service at that database or another.
	prepareWith := func(t *testing.T, parameters string) (c *cluster, db *pgtest.Database, twin string, isUp *atomic.Bool) {
		t.Parallel()
		c, db, isUp = prepare(t), pgtest.Start(t), new(atomic.Bool)
		db.Run(t, lossySchema)
		c.text += strings.NewReplacer("DB", "db", "URL", db.URL).Replace(lossyConfig)
		return c, db, "\n[services.twin]\ndriver = 'postgres'\nurl = '" + db.Tap(t, func([]byte, bool) bool { return isUp.Load() }) + parameters + "'\n", isUp
	}
	wantError := func(t *testing.T, err error, text string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Fatalf("got %v, want %q", err, text)
		}
	}
	t.Run("a first file", func(t *testing.T) {
		c, db, _, _ := prepareWith(t, "")
		var dials atomic.Int32
		twinned := prepare(t)
		twinned.text = c.text + "\n[services.twin]\ndriver = 'postgres'\nurl = '" +
			db.Tap(t, func([]byte, bool) bool { return dials.Add(1) > 2 }) + "'\n" // it is silent when it is first asked
		twinned.configure()
		c.configure()
		c.beforeGateways = func() {
			ctx, cancel := context.WithTimeout(t.Context(), maxWait)
			defer cancel()
			config := c.config
			config.Catalog, config.Listener = twinned.config.Catalog, c.listen()
			wantError(t, node.RunGateway(ctx, config), "services.twin.url: leads to the database of services.db")
		}
		c.launch(replica.Config{Found: true}, vfs.NewMem())
	})
	t.Run("the file of an upgrade", func(t *testing.T) {
		c, _, twin, isUp := prepareWith(t, "&dbname=template1")
		c.text += twin
		c.configure()
		c.launchAtLevel(wire.Level - 1)
		c.await("the upgrade is refused", func() bool { return strings.Contains(c.curl("Upgrade", "{}").Raw, silence) })
		isUp.Store(true)
		c.await("it finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
	})
	t.Run("a later file, and an outage after that", func(t *testing.T) {
		c, db, twin, isUp := prepareWith(t, "&dbname=template1")
		c.configure()
		c.launch(replica.Config{Found: true}, vfs.NewMem())
		c.text += twin
		wantError(t, c.apply(false), silence)
		isUp.Store(true)
		must(t, c.apply(false))

		isUp.Store(false)
		c.restartGateways()
		c.commitAll("during", "db_add", "{'key':'a','n':1}")
		wantError(t, c.apply(false, db.URL, db.URL+"&dbname=template1"), silence) // which is the twin's database
		must(t, c.apply(false, db.URL, db.Tap(t, func([]byte, bool) bool { return true })))
		c.awaitCommit("db_add", "{'key':'a','n':1}")
		c.wantCounts(db, "a,2;b,0")
	})
}

func TestAnAddressThatComesToLeadToAnothersDatabaseReadsPastNoLoss(t *testing.T) {
	t.Parallel()
	const refusal = "service twin leads to the database of service db"
	db, c := pgtest.Start(t), prepare(t)
	db.Run(t, lossySchema)
	var isUp atomic.Bool
	var tries int
	var server atomic.Pointer[pgtest.Database]
	server.Store(pgtest.Start(t))
	isUp.Store(true)
	twin := "\n[services.twin]\ndriver = 'postgres'\nretry_timeout = '1s'\nurl = '" + db.TapTo(t, server.Load, func([]byte, bool) bool { return isUp.Load() }) + "'\n" +
		"[tools.total]\nservice = 'twin'\ntier = 'read'\nisolation = 'snapshot'\nresources = ['total']\nrequest.sql = 'SELECT sum(n) AS n FROM counts'\n"
	c.text += strings.NewReplacer("DB", "db", "URL", db.URL).Replace(lossyConfig) + twin
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.status()
	isUp.Store(false)
	server.Store(db)
	c.restartGateways() // which ends their connections to the first server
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
