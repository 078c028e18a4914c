//go:build integration

package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const lossySchema = "CREATE TABLE counts (k text PRIMARY KEY, n int NOT NULL); INSERT INTO counts VALUES ('a', 0), ('b', 0); CREATE TABLE notes (note text); " +
	"CREATE TABLE orders (id serial PRIMARY KEY, workflow text)"

const lossyConfig = `
[services.DB]
driver = 'postgres'
url = 'URL'
accept_lost_commits = true
[records.DB]
service = 'DB'
table = 'counts'
key_columns = ['k']
columns = ['n']
[tools.DB_get]
records = 'DB'
op = 'get'
key = '{key}'
[tools.DB_put]
records = 'DB'
op = 'put'
key = '{key}'
value = 'value'
[tools.DB_add]
records = 'DB'
op = 'add'
key = '{key}'
field = 'n'
amount = 'n'
min = 0
[tools.DB_order]
service = 'DB'
resources = ['DB_orders/{key}']
request = { sql = 'INSERT INTO orders (workflow) VALUES ($1)', params = ['{key}'] }
[tools.DB_note]
service = 'DB'
tier = 'irreversible'
may_refuse = true
schema.additionalProperties = true
resources = []
request = { sql = 'INSERT INTO notes VALUES ($1)', params = ['{key}'] }
[tools.DB_hold]
service = 'DB'
tier = 'reversible'
undo_leaves_trace = false
resources = ['DB_holds/{key}']
request = { sql = 'INSERT INTO notes VALUES ($1)', params = ['{key}'] }
undo = { sql = 'DELETE FROM notes WHERE note = $1', params = ['{key}'] }
`

// lossy is a database with an asynchronous standby.
type lossy struct {
	*cluster
	primary, standby *pgtest.Database
	url              string
}

func startLossy(t *testing.T, names ...string) (*cluster, map[string]*lossy) {
	return startLossyAt(t, directly, names...)
}

func directly(_ string, server *pgtest.Database) string { return server.Address }

// startLossyAt is told where the gateways reach each server, such as "east" or "east's standby".
func startLossyAt(t *testing.T, address func(name string, server *pgtest.Database) string, names ...string) (*cluster, map[string]*lossy) {
	t.Parallel()
	return launchLossy(t, lossyConfig, address, names...)
}

func launchLossy(t *testing.T, config string, address func(string, *pgtest.Database) string, names ...string) (*cluster, map[string]*lossy) {
	c, databases := prepare(t), map[string]*lossy{}
	for _, name := range names {
		db := &lossy{cluster: c, primary: pgtest.Start(t)}
		db.primary.Run(t, lossySchema)
		db.standby = db.primary.Standby(t)
		db.url = strings.Replace(db.primary.URL, db.primary.Address, address(name, db.primary)+","+address(name+"'s standby", db.standby), 1)
		databases[name], c.text = db, c.text+strings.NewReplacer("DB", name, "URL", db.url).Replace(config)
	}
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c, databases
}

// detach leaves the standby with all that has been committed so far, and with nothing later.
func (db *lossy) detach() {
	written := db.primary.Text(db.t, "SELECT pg_current_wal_lsn()")
	db.await("the standby has caught up", func() bool {
		return db.standby.Text(db.t, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", written) == "t"
	})
	db.standby.Run(db.t, "ALTER SYSTEM SET primary_conninfo = ''")
	db.standby.Run(db.t, "SELECT pg_reload_conf()")
	db.await("it has left", func() bool { return db.primary.Text(db.t, "SELECT count(*) FROM pg_stat_replication") == "0" })
}

func (db *lossy) promote() { db.standby.Run(db.t, "SELECT pg_promote()") }

// awaitMove follows a promotion. Until the gateways have noticed that, the old primary takes commits, which are then named as lost.
func (db *lossy) awaitMove() {
	const isUsed = "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name ~ '^sluice (gateway|lane)'"
	db.await("the gateways have left the old primary", func() bool {
		return db.standby.Text(db.t, "SELECT count(*) FROM sluice_progress WHERE lane ~ $1", "^primary at "+db.standby.Address+" ") != "0" &&
			db.primary.Text(db.t, isUsed) == "f"
	})
}

func (c *cluster) wantCounts(db *pgtest.Database, want string) {
	c.t.Helper()
	if got := db.Text(c.t, "TABLE counts ORDER BY k"); got != want {
		c.t.Fatalf("the database has %s, want %s", got, want)
	}
}

// commitAll takes pairs of a tool and its arguments.
func (c *cluster) commitAll(workflow string, calls ...string) {
	c.t.Helper()
	w := c.begin(workflow)
	for call := range slices.Chunk(calls, 2) {
		w.call(call[0], call[1]).has("answer.error.message", "")
	}
	w.commit().has("outcome.state", "COMMITTED")
}

// tryToCommit is commitAll for a workflow that may fail, or run out of time.
func (c *cluster) tryToCommit(workflow string, timeoutMs int, calls ...string) bool {
	w := c.named(workflow)
	w.send("Begin", fmt.Sprint("'timeout_ms':", timeoutMs))
	for call := range slices.Chunk(calls, 2) {
		if w.call(call[0], call[1]).Get("answer.kind").Str != "OK" {
			w.send("Abort", "")
			return false
		}
	}
	return w.commit().Get("outcome.state").Str == "COMMITTED"
}

func (c *cluster) wantNoCommit(calls ...string) {
	c.t.Helper()
	if c.tryToCommit(rand.Text(), 1000, calls...) {
		c.t.Fatalf("%v has committed", calls)
	}
}

func (c *cluster) awaitCommit(calls ...string) {
	c.t.Helper()
	c.await("a workflow commits", func() bool { return c.tryToCommit(rand.Text(), 60_000, calls...) })
}

func (c *cluster) awaitLost(workflows string) (list response) {
	c.t.Helper()
	c.await("these are lost: "+workflows, func() bool {
		list = c.curl("ListParked", "{}")
		return list.Get("parked.#(lost==true)#.workflow").Raw == doubleQuotes(workflows)
	})
	return list
}

func (c *cluster) replay(service string) response {
	return c.curl("Resolve", "{'action':'REPLAY','service':'"+service+"'}")
}

func (c *cluster) resolveListed(list response, index int, action string) response {
	return c.curl("Resolve", fmt.Sprintf("{'action':'%s','round':1,'effect':%s}", action, list.Get(fmt.Sprintf("parked.%d.effect", index)).Raw))
}

func TestLostCommitsAreNamedAndReplayedInOrderIfTheirReadsHold(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	c.commitAll("shipped", "db_add", "{'key':'a','n':1}")
	c.replay("db").fails(http.StatusNotFound, "NOT_FOUND", "nothing to replay")
	db.detach()
	c.commitAll("adds", "db_add", "{'key':'a','n':10}")
	c.commitAll("reads", "db_get", "{'key':'a'}")
	c.commitAll("doubles", "db_get", "{'key':'a'}", "db_put", "{'key':'a','value':{'n':22}}")
	c.commitAll("stale", "db_get", "{'key':'b'}", "db_put", "{'key':'b','value':{'n':1}}")
	c.commitAll("by hand", "db_add", "{'key':'a','n':100}")
	c.commitAll("takes", "db_add", "{'key':'a','n':-20}")
	db.promote()
	db.standby.Run(t, "UPDATE counts SET n = 7 WHERE k = 'b'")

	list := c.awaitLost("['adds','doubles','stale','by hand','takes']")
	list.has("parked.2.arguments.writes.0.resource", "db/b", "parked.2.arguments.writes.0.value.n", "1")
	early := c.named("early")
	early.send("Begin", "'timeout_ms':300")
	early.call("db_add", "{'key':'a','n':1000}")
	early.commit()
	c.wantCounts(db.standby, "a,1;b,7")
	c.resolveListed(list, 3, "RETRY").fails(http.StatusBadRequest, "INVALID", "sluice replay")
	c.resolveListed(list, 3, "DONE").has("code", "")

	c.resolveListed(list, 0, "RETRY").has("code", "")
	c.wantCounts(db.standby, "a,11;b,7")
	c.replay("db").has("replayed", "1", "kept", "1")
	list = c.awaitLost("['stale','takes']")
	list.has("parked.0.reason", "its lost writes were not replayed: db/b has changed")
	c.wantCounts(db.standby, "a,22;b,7")
	c.resolveListed(list, 0, "GIVE_UP").has("code", "")
	c.replay("db").has("replayed", "1", "kept", "0")
	c.addGateway()
	c.commitAll("later", "db_add", "{'key':'a','n':3}")
	c.wantCounts(db.standby, "a,5;b,7")
	c.replay("db").fails(http.StatusNotFound, "NOT_FOUND", "nothing to replay")
}

func TestALaneReopensOnceItsLostCommitsAreResolved(t *testing.T) {
	c, databases := startLossy(t, "db")
	c.commitFirst()
	databases["db"].detach()
	c.commitAll("lost", "db_add", "{'key':'a','n':10}")
	c.commitAll("retried", "db_add", "{'key':'b','n':5}")
	databases["db"].promote()
	list := c.awaitLost("['lost','retried']")
	c.resolveListed(list, 0, "GIVE_UP").has("code", "")
	c.resolveListed(list, 1, "RETRY").has("code", "")
	c.commitAll("later", "db_add", "{'key':'a','n':3}")
	c.wantCounts(databases["db"].standby, "a,3;b,5")
}

func TestAReplayRepeatsNothingThatTheDatabaseHasAfterAll(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	db.detach()
	c.commitAll("lost", "db_add", "{'key':'a','n':10}")
	db.promote()
	c.awaitLost("['lost']")
	must(t, c.apply(false, db.url, db.primary.URL))
	c.replay("db").has("found", "1")
	c.commitAll("later", "db_add", "{'key':'a','n':3}")
	c.wantCounts(db.primary, "a,13;b,0")

	must(t, c.apply(false, db.url, db.standby.URL))
	c.begin("reader").call("db_get", "{'key':'a'}")
	c.awaitLost("['lost','later']")
}

func TestLostCommitsAreReplayedUnderANewUrl(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	c.commitFirst()
	db.detach()
	c.commitAll("lost", "db_add", "{'key':'a','n':10}")
	must(t, c.apply(false, db.url, db.standby.URL))
	db.promote()
	c.begin("reader").call("db_get", "{'key':'a'}")
	c.awaitLost("['lost']")
	c.replay("db").has("replayed", "1")
	c.wantCounts(db.standby, "a,10;b,0")
}

func TestLostCommitsAreNotReplayedIntoAnotherTable(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	db.primary.Run(t, "CREATE TABLE others (LIKE counts INCLUDING ALL)")
	c.commitFirst()
	db.detach()
	c.commitAll("lost", "db_add", "{'key':'a','n':10}")
	db.promote()
	c.awaitLost("['lost']")
	must(t, c.apply(false, "table = 'counts'", "table = 'others'"))
	c.replay("db").has("kept", "1")
}

func TestLostStatementsAreNamedAndBarTheirDatabase(t *testing.T) {
	c, databases := startLossy(t, "db")
	c.commitAll("shipped", "db_hold", "{'key':'x'}", "db_note", "{'key':'y'}")
	c.drain()
	databases["db"].detach()
	c.commitAll("holds", "db_hold", "{'key':'h'}")
	c.commitAll("notes", "db_note", "{'key':'n'}")
	c.drain()
	quits := c.begin("quits")
	quits.call("db_hold", "{'key':'q'}")
	quits.send("Abort", "")
	c.drain()
	databases["db"].promote()
	list := c.awaitLost("['holds','notes','quits','quits']")
	list.has("parked.1.tool", "db_note", "parked.1.arguments.key", "n", "parked.3.compensation", "true")
	c.wantNoCommit("db_add", "{'key':'a','n':3}")
	c.wantNoCommit("db_hold", "{'key':'h'}")
	if notes := databases["db"].standby.Text(t, "TABLE notes ORDER BY 1"); notes != "x;y" {
		t.Fatalf("the barred database has %s", notes)
	}
	for i := range 4 {
		c.resolveListed(list, i, "GIVE_UP").has("code", "")
	}
	c.awaitCommit("db_add", "{'key':'a','n':3}", "db_hold", "{'key':'l'}")
}

func TestAJointWorkflowIsReplayedOnlyInTheDatabaseThatLostIt(t *testing.T) {
	t.Parallel()
	for _, losers := range [][]string{{"east"}, {"west"}, {"east", "west"}} {
		t.Run(strings.Join(losers, " and "), func(t *testing.T) {
			c, databases := startLossy(t, "east", "west")
			c.commitAll("shipped", "east_add", "{'key':'a','n':1}", "west_add", "{'key':'a','n':1}")
			for _, name := range losers {
				databases[name].detach()
			}
			c.commitAll("lost", "east_add", "{'key':'a','n':10}", "west_add", "{'key':'a','n':10}")
			for _, name := range losers {
				databases[name].promote()
			}
			c.awaitLost("[" + strings.Repeat(",'lost'", len(losers))[1:] + "]")
			for _, name := range losers {
				c.replay(name).has("replayed", "1")
			}
			c.commitAll("later", "east_add", "{'key':'a','n':100}", "west_add", "{'key':'a','n':100}")
			for name, db := range databases {
				c.wantCounts(map[bool]*pgtest.Database{true: db.standby, false: db.primary}[slices.Contains(losers, name)], "a,111;b,0")
			}
		})
	}
}

// Some batch is in the middle of its two phases when the primary goes, and others wait behind it.
func TestJointWorkflowsAreAppliedOnceThroughALossyFailoverUnderLoad(t *testing.T) {
	t.Parallel()
	for loser, other := range map[string]string{"east": "west", "west": "east"} {
		t.Run(loser, func(t *testing.T) {
			c, databases := startLossy(t, "east", "west")
			var started, committed atomic.Int64
			var workers sync.WaitGroup
			working, stop := context.WithCancel(t.Context())
			defer stop()
			for range 8 {
				workers.Go(func() {
					for working.Err() == nil {
						w := c.named(fmt.Sprint("w", started.Add(1)))
						w.send("Begin", "")
						w.call("east_add", "{'key':'a','n':1}")
						w.call("west_add", "{'key':'a','n':1}")
						if w.calls.Load() == 2 && w.commit().Get("outcome.state").Str == "COMMITTED" {
							committed.Add(1)
						}
					}
				})
			}
			commitMore := func() {
				goal := committed.Load() + 30
				c.await("more have committed", func() bool { return committed.Load() >= goal })
			}
			db := databases[loser]
			commitMore()
			db.detach()
			commitMore()
			db.primary.Run(t, "ALTER SYSTEM SET default_transaction_read_only = on")
			db.primary.Run(t, "SELECT pg_reload_conf(); SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'sluice%'")
			db.promote()
			c.await("a loss is named", func() bool { return c.curl("ListParked", "{}").Get("parked.#(lost==true)").Exists() })
			c.replay(loser).has("code", "", "in_doubt", "0", "kept", "0")
			commitMore()
			stop()
			workers.Wait()
			for _, server := range []*pgtest.Database{db.standby, databases[other].primary} {
				c.wantCounts(server, fmt.Sprintf("a,%d;b,0", committed.Load()))
				if left := server.Text(t, "SELECT gid FROM pg_prepared_xacts"); left != "" {
					t.Fatalf("%s is left prepared", left)
				}
			}
		})
	}
}
