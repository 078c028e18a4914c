//go:build integration

package node_test

import (
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// snapshotOf returns the count of a that a snapshot has committed with, or "" if it has not committed.
func (c *cluster) snapshotOf(workflow, database, options string) string {
	s := c.snapshot(workflow, options)
	n := s.call(database+"_get", "{'key':'a'}").Get("answer.value.n").Raw
	if s.commit().Get("outcome.state").Str != "COMMITTED" {
		return ""
	}
	return n
}

func (c *cluster) wantNoSnapshotOf(workflow, database string) {
	c.t.Helper()
	if n := c.snapshotOf(workflow, database, "'timeout_ms':1000,"); n != "" {
		c.t.Fatalf("the snapshot %q shows %s", workflow, n)
	}
}

// The old primary has accepted a workflow, whose verdict is lost. Its successor finds that stale, so both have got equally far.
func TestASnapshotShowsNothingThatOnlyAnOldPrimaryHasAccepted(t *testing.T) {
	t.Parallel()
	for _, opened := range []string{"before", "after"} {
		t.Run("it is opened "+opened+" the failover", func(t *testing.T) {
			var armed, accepted, changed, failedOver atomic.Bool
			c, databases := startLossyAt(t, func(name string, server *pgtest.Database) string {
				tap, err := url.Parse(server.Tap(t, func(data []byte, toServer bool) bool {
					if name != "db" || failedOver.Load() {
						return changed.Load()
					}
					if toServer && strings.Contains(string(data), "7777777") {
						armed.Store(true)
					}
					if !toServer && strings.Contains(string(data), "COMMIT") && armed.Swap(false) {
						accepted.Store(true)
						return false
					}
					return !accepted.Load() || !strings.Contains(string(data), "FOR NO KEY UPDATE") // so the lane cannot recall it
				}))
				must(t, err)
				return tap.Host
			}, "db")
			db := databases["db"]
			if opened == "after" {
				c.commitAll("shipped", "db_add", "{'key':'b','n':1}")
			}
			w := c.begin("doomed")
			w.call("db_get", "{'key':'b'}")
			w.call("db_put", "{'key':'a','value':{'n':7777777}}")
			db.detach()
			answered := commitAside(w)
			c.await("the primary has accepted it", func() bool { return db.primary.Text(t, "SELECT n FROM counts WHERE k = 'a'") == "7777777" })

			shown := make(chan string, 1)
			if opened == "before" {
				go func() { shown <- c.snapshotOf("early", "db", "") }()
				c.await("the snapshot has that state", func() bool {
					return db.primary.Text(t, "SELECT count(*) FROM pg_stat_activity WHERE query = 'SAVEPOINT reading'") == "1"
				})
			}
			db.promote()
			db.standby.Run(t, "UPDATE counts SET n = 9 WHERE k = 'b'")
			changed.Store(true)
			if r := <-answered; r.Get("outcome.state").Str == "COMMITTED" {
				t.Fatalf("the successor has accepted it too: %s", r.Raw)
			}
			failedOver.Store(true)

			if opened == "before" {
				if n := <-shown; n != "0" {
					t.Fatalf("the snapshot shows %q", n)
				}
				return
			}
			c.text = strings.Replace(c.text, db.url, db.primary.URL, 1) // as for a gateway that has not seen the promotion
			must(t, c.apply(true))
			c.wantNoSnapshotOf("late", "db")
		})
	}
}

func TestASnapshotWaitsForAParticipantWhoseLossNobodyHasNoticed(t *testing.T) {
	var failedOver, noticed atomic.Bool
	c, _, west := startHalves(t, func(server, data string, _ bool) bool {
		if server == "west's standby" && strings.Contains(data, "SELECT lane, decided") && !strings.Contains(data, "REPEATABLE READ") {
			return noticed.Load()
		}
		return server != "west" || !failedOver.Load()
	})
	west.detach()
	c.beginMove().commit().has("outcome.state", "COMMITTED")
	failedOver.Store(true)
	west.promote()
	c.await("a gateway has reached the new primary", func() bool {
		return west.standby.Text(t, "SELECT count(*) > 1 FROM pg_stat_activity WHERE application_name LIKE 'sluice%'") == "t"
	})
	c.wantNoSnapshotOf("unnoticed", "west")

	noticed.Store(true)
	c.awaitLost("['moves']")
	c.replay("west").has("replayed", "1")
	if n := c.snapshotOf("replayed", "west", ""); n != "4" {
		t.Fatalf("after the replay a snapshot shows %q", n)
	}
}

// The server is one that has been audited, as an old primary is.
func TestAParticipantsStateMustHaveItsLastWriteButNeedNotShowAReadOfIt(t *testing.T) {
	c, _, west := startHalves(t, func(string, string, bool) bool { return true })
	c.beginMove().commit().has("outcome.state", "COMMITTED")
	c.commitAll("reads", "west_get", "{'key':'a'}", "east_add", "{'key':'a','n':1}")
	if n := c.snapshotOf("whole", "west", ""); n != "4" {
		t.Fatalf("a snapshot shows %q", n)
	}
	west.primary.Run(t, "UPDATE sluice_progress SET decided = 1 WHERE lane LIKE 'vote %'; UPDATE counts SET n = 5 WHERE k = 'a'")
	c.wantNoSnapshotOf("behind", "west")
}
