//go:build integration

package node_test

import (
	"bytes"
	"cmp"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/node"
	"sluice/internal/replica"
)

func TestAReplayStopsAtWhatItCannotStoreExactly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ migration, tool, arguments, reason string }{
		"a statement": {"", "db_order", "{'key':'ann'}", "the SQL of db_order"},
		"a serial id": {"ALTER TABLE counts ADD id serial", "db_put", "{'key':'c','value':{'n':1}}", "the column id"},
		"a time":      {"ALTER TABLE counts ADD at timestamptz DEFAULT CURRENT_TIMESTAMP", "db_add", "{'key':'c','n':1}", "the column at"},
		"a constant":  {"ALTER TABLE counts ADD state varchar(9) DEFAULT 'open', ADD m bigint DEFAULT 1", "db_put", "{'key':'c','value':{'n':1}}", ""},
		"an update":   {"ALTER TABLE counts ADD id serial", "db_put", "{'key':'b','value':{'n':1}}", ""},
		"a trigger": {"CREATE TRIGGER t BEFORE UPDATE ON counts FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
			"db_add", "{'key':'b','n':1}", "a trigger"},
	} {
		t.Run(name, func(t *testing.T) {
			c, databases := startLossy(t, "db")
			db := databases["db"]
			db.primary.Run(t, test.migration)
			c.commitFirst()
			db.detach()
			c.commitAll("first", test.tool, test.arguments)
			c.commitAll("second", "db_add", "{'key':'a','n':1}")
			db.promote()
			c.awaitLost("['first','second']")
			replayed := c.replay("db")
			if test.reason != "" {
				if !strings.Contains(replayed.Get("stopped").Str, test.reason) {
					t.Fatalf("the replay has not stopped for %s: %s", test.reason, replayed.Raw)
				}
				c.awaitLost("['first','second']")
				replayed = c.curl("Resolve", "{'action':'REPLAY','service':'db','inexact':true}")
			}
			replayed.has("replayed", "2", "stopped", "")
		})
	}
}

func TestNoReplayOverwritesANewerWrite(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	c.commitFirst()
	db.detach()
	c.commitAll("older", "db_put", "{'key':'a','value':{'n':1}}")
	db.promote()
	db.standby.Run(t, "UPDATE counts SET n = 2 WHERE k = 'a'")
	c.awaitLost("['older']")
	c.curl("Resolve", "{'action':'REPLAY','service':'db','inexact':true}").has("kept", "1")
	c.wantCounts(db.standby, "a,2;b,0")
}

func TestAReplayedAddMakesARowOnlyIfTheOriginalDid(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	c.commitFirst()
	db.detach()
	c.commitAll("opens", "db_add", "{'key':'c','n':1}")
	c.commitAll("credits", "db_add", "{'key':'a','n':30}")
	db.promote()
	db.standby.Run(t, "DELETE FROM counts WHERE k = 'a'")
	c.awaitLost("['opens','credits']")
	c.replay("db").has("replayed", "1", "kept", "1")
	c.curl("Resolve", "{'action':'REPLAY','service':'db','inexact':true}").has("kept", "1")
	c.wantCounts(db.standby, "b,0;c,1")
}

func TestAReplayFindsAStatementThatIsThereAfterAll(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	db.detach()
	c.commitAll("notes", "db_note", "{'key':'n'}")
	c.drain()
	db.promote()
	c.awaitLost("['notes']")
	must(t, c.apply(false, db.url, db.primary.URL))
	c.replay("db").has("found", "1")
	c.curl("ListParked", "{}").has("parked.0.reason", "")
}

// The second buyer comes at once, before any gateway has looked at the database by itself.
func TestADumpThatIsRestoredOnARunningServerSellsNothingTwice(t *testing.T) {
	t.Parallel()
	take, hold := []string{"west_add", "{'key':'a','n':-5}"}, []string{"west_hold", "{'key':'seat'}"}
	for name, test := range map[string]struct{ first, second []string }{
		"a vote, and the lane":      {append([]string{"east_add", "{'key':'a','n':5}"}, take...), take},
		"a statement, and the lane": {hold, take},
		"a commit, and a statement": {take, hold},
		"a statement, and one more": {hold, hold},
	} {
		t.Run(name, func(t *testing.T) {
			c, databases := startLossy(t, "east", "west")
			west := databases["west"].primary
			c.commitAll("stocks", "west_add", "{'key':'a','n':10}")
			c.commitAll("makes east the coordinator", "east_add", "{'key':'b','n':1}")
			dump := west.Dump(t)
			c.commitAll("first", test.first...)
			west.Restore(t, dump)
			committed := make(chan bool, 1)
			go func() { committed <- c.tryToCommit("second", 1000, test.second...) }()
			c.awaitLost("['first']")
			c.wantCounts(west, "a,10;b,0")
			if notes := west.Text(t, "TABLE notes"); notes != "" {
				t.Errorf("the database has taken the statement %s", notes)
			}
			c.replay("west")
			<-committed
		})
	}
}

// Both servers judge one intent, under one number, and the operator then goes back to the first.
func TestGoingBackToAServerThatJudgedOtherwiseIsNamed(t *testing.T) {
	t.Parallel()
	for _, refuser := range []string{"primary", "standby"} {
		t.Run("the "+refuser+" refuses", func(t *testing.T) {
			var armed, failedOver atomic.Bool
			c, east, _ := startHalves(t, func(server, data string, toServer bool) bool {
				if server == "east" && !toServer && strings.Contains(data, "COMMIT") && armed.Swap(false) {
					failedOver.Store(true)
				}
				return server != "east" || !failedOver.Load()
			})
			w := c.begin("deposits")
			w.call("east_add", "{'key':'a','n':500}")
			const limit = "ALTER TABLE counts ADD CONSTRAINT small CHECK (n < 100)"
			if refuser == "standby" {
				east.primary.Run(t, limit)
				east.detach()
				east.primary.Run(t, "ALTER TABLE counts DROP CONSTRAINT small")
			} else {
				east.detach()
				east.primary.Run(t, limit)
			}
			armed.Store(true)
			answered := commitAside(w)
			c.await("the primary goes", failedOver.Load)
			east.promote()
			(<-answered).has("outcome.state", map[string]string{"primary": "COMMITTED", "standby": "ABORTED"}[refuser])

			must(t, c.apply(false, east.url, east.primary.URL))
			c.awaitLost("['deposits']")
			east.primary.Run(t, "ALTER TABLE counts DROP CONSTRAINT IF EXISTS small")
			if replayed := c.replay("east"); refuser == "primary" {
				replayed.has("replayed", "1")
			} else if !strings.Contains(replayed.Get("stopped").Str, "remove them") {
				t.Errorf("the replay says %s", replayed.Raw)
			}
			c.wantCounts(east.primary, "a,505;b,0")
		})
	}
}

func TestALossHoldsUpNoOtherDatabaseThroughAnIntentThatNoneHas(t *testing.T) {
	t.Parallel()
	for loser, other := range map[string]string{"east": "west", "west": "east"} {
		t.Run(loser, func(t *testing.T) {
			var frozen atomic.Bool
			c, east, west := startHalves(t, func(server, _ string, _ bool) bool { return !frozen.Load() })
			db := map[string]*lossy{"east": east, "west": west}[loser]
			dump := db.primary.Dump(t)
			c.commitAll("lost", loser+"_add", "{'key':'b','n':1}")
			c.commitAll("keeps east the coordinator", "east_get", "{'key':'b'}")
			w := c.beginMove()
			frozen.Store(true)
			answered := commitAside(w)
			c.await("it awaits its verdict", func() bool { return strings.Contains(c.curl("ListWorkflows", "{}").Raw, "(verdict of") })
			db.primary.Restore(t, dump)
			frozen.Store(false)
			c.awaitLost("['lost']")
			c.awaitCommit(other+"_add", "{'key':'b','n':1}")
			report := c.named("report")
			report.send("Begin", "'snapshot':true")
			report.call(other+"_get", "{'key':'a'}").has("answer.value.n", "5")
			c.replay(loser).has("replayed", "1", "in_doubt", "0")
			<-answered
		})
	}
}

func startSafe(t *testing.T, address func(string, *pgtest.Database) string, names ...string) (*cluster, map[string]*lossy) {
	t.Parallel()
	safe := strings.NewReplacer("accept_lost_commits = true", "", "'URL'", "'URL&target_session_attrs=read-write'")
	return launchLossy(t, safe.Replace(lossyConfig), address, names...)
}

func TestByDefaultNothingIsConfirmedThatAStandbyLacks(t *testing.T) {
	t.Parallel()
	joint := []string{"east_add", "{'key':'a','n':1}", "west_add", "{'key':'a','n':1}"}
	for name, test := range map[string]struct {
		laggard string
		calls   []string
		shows   string
	}{
		"a commit":      {"east", joint[:2], "SELECT n = 2 FROM counts WHERE k = 'a'"},
		"a statement":   {"east", []string{"east_hold", "{'key':'h'}"}, "SELECT count(*) = 1 FROM notes"},
		"a coordinator": {"east", joint, "SELECT n = 2 FROM counts WHERE k = 'a'"},
		"a participant": {"west", joint, "SELECT n = 2 FROM counts WHERE k = 'a'"},
	} {
		t.Run(name, func(t *testing.T) {
			var armed atomic.Bool
			var ends atomic.Int32
			c, databases := startSafe(t, func(name string, server *pgtest.Database) string {
				tap, err := url.Parse(server.Tap(t, func(data []byte, toServer bool) bool {
					if text := string(data); name == test.laggard && armed.Load() && !toServer && (strings.Contains(text, "COMMIT") || strings.Contains(text, "PREPARE")) {
						ends.Add(1)
					}
					return true
				}))
				must(t, err)
				return tap.Host
			}, "east", "west")
			c.commitAll("shipped", joint...)
			db := databases[test.laggard]
			db.detach()
			armed.Store(true)
			committed := make(chan bool, 1)
			go func() { committed <- c.tryToCommit("waits", 60_000, test.calls...) }()
			c.await("the primary has it", func() bool { return ends.Load() > 0 })
			db.promote()
			if !<-committed {
				t.Fatal("it has not committed on the promoted standby")
			}
			if db.standby.Text(t, test.shows) != "t" {
				t.Fatal("it is confirmed, and the promoted standby lacks it")
			}
			c.commitAll("needs no old primary", joint...)
			c.curl("ListParked", "{}").has("parked.0.reason", "")
		})
	}
}

func TestARivalIsNotUsedThoughItsTimelineIsHigher(t *testing.T) {
	db := startParted(t)
	between := db.primary.Standby(t)
	between.Run(t, "SELECT pg_promote()")
	rival := between.Standby(t)
	rival.Run(t, "SELECT pg_promote()")
	present := db.failOver()
	db.wantAt(db.addGatewayTo(rival), "'timeout_ms':1000", "")
	db.addAt(present, "11")
	db.curl("ListParked", "{}").has("parked.0.reason", "")
}

func TestAMarkThatARestoreHasRemovedIsPutBack(t *testing.T) {
	db := startParted(t)
	present := db.failOver()
	const readMark = "SELECT intent_id FROM sluice_progress WHERE split_part(lane, ' #', 1) = 'mark of timeline 2'"
	mark := db.standby.Text(t, readMark)
	db.stops[present]()
	db.standby.Run(t, "DELETE FROM sluice_progress WHERE starts_with(lane, 'mark ')")
	next := db.addGatewayTo(db.standby)
	db.gateways[0], db.gateways[1] = db.gateways[next], db.gateways[next]
	db.addAt(next, "11")
	db.await("the mark is back", func() bool { return db.standby.Text(t, readMark) == mark })
}

func TestARestoreOfSluiceHidesNoLossOfADatabase(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"unnoticed", "named", "replayed", "made by hand", "another name"} {
		t.Run(story, func(t *testing.T) {
			c, databases := startLossy(t, "db")
			db, name := databases["db"], c.config.Cluster
			c.commitFirst()
			db.detach()
			c.commitAll("lost", "db_add", "{'key':'a','n':10}")
			if story == "named" || story == "another name" {
				db.promote()
				c.awaitLost("['lost']")
			}
			disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
			must(t, node.Restore(disk, bytes.NewReader(c.backUp())))
			switch story {
			case "replayed":
				db.promote()
				c.awaitLost("['lost']")
				c.replay("db").has("replayed", "1")
			case "made by hand":
				db.promote()
				db.standby.Run(t, "UPDATE counts SET n = 10 WHERE k = 'a'")
				c.resolveListed(c.awaitLost("['lost']"), 0, "DONE").has("code", "")
			case "another name":
				name = "staging"
			}
			stopAll(c.stops)
			if story == "unnoticed" {
				db.promote()
			}
			c.config.Cluster = name
			c.launch(replica.Config{Cluster: name}, disk.FS)
			if story == "another name" {
				must(t, c.apply(false))
			}
			c.open()
			c.awaitLost("['lost']")
			c.replay("db").has(cmp.Or(map[string]string{"replayed": "kept", "made by hand": "found"}[story], "replayed"), "1")
			c.wantCounts(db.standby, "a,10;b,0")
		})
	}
}
