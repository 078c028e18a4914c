//go:build integration

package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

// withDatabases configures the services a, b and so on. Each has the rows x and y, which hold 5 and may hold up to 10.
func withDatabases(t *testing.T, pass func(service, data string) bool, databases ...*pgtest.Database) *cluster {
	c := prepare(t)
	for i, db := range databases {
		name := string(rune('a' + i))
		db.Run(t, "CREATE TABLE counts (k text PRIMARY KEY, n int CHECK (n <= 10)); INSERT INTO counts VALUES ('x', 5), ('y', 5)")
		url := db.Tap(t, func(data []byte, _ bool) bool { return pass == nil || pass(name, string(data)) })
		c.text += fmt.Sprintf(`
			[services.%s]
			driver = 'postgres'
			url = '%s'
			[records.%[1]s]
			service = '%[1]s'
			table = 'counts'
			key_columns = ['k']
			columns = ['n']
			[tools.add_%[1]s]
			records = '%[1]s'
			key = '{key}'
			op = 'add'
			field = 'n'
			amount = 'n'
			min = 0
			[tools.get_%[1]s]
			records = '%[1]s'
			key = '{key}'
			op = 'get'
			`, name, url)
	}
	c.configure()
	return c
}

func wantCounts(t *testing.T, want string, databases ...*pgtest.Database) {
	t.Helper()
	var got []string
	for _, db := range databases {
		got = append(got, db.Text(t, "SELECT n FROM counts WHERE k = 'x'"))
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("the databases have x = %v, want %s", got, want)
	}
}

// The setting is missing in b and d, so b coordinates, and d can be neither written nor kept as it was read. c is only read.
func TestAWorkflowUsesThreeDatabases(t *testing.T) {
	t.Parallel()
	a, b := pgtest.Start(t), pgtest.StartWithoutPrepare(t)
	third := a.Another(t)
	c := withDatabases(t, nil, a, b, third, b.Another(t))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	move := func(w attempt, n string) {
		w.call("get_c", "{'key':'x'}").has("answer.kind", "OK")
		w.call("add_a", "{'key':'x','n':"+n+"}").has("answer.kind", "OK")
		w.call("add_b", "{'key':'x','n':-1}").has("answer.kind", "OK")
		w.call("mail", "{'key':'"+n+"'}")
	}

	// The gateway has been asked about neither write, and must still find that only b can coordinate. A second run may follow a decline.
	for i, run := range []uint32{2, 2, 1} {
		name, n := fmt.Sprint("shortcuts", i), 1-2*(i%2)
		c.begin(name)
		add := func(n int) string { return fmt.Sprintf(`{"key":"y","n":%d}`, n) }
		made := []*api.MadeCall{{Tool: "add_a", ArgumentsJson: add(-n)}, {Index: 1, Tool: "add_b", ArgumentsJson: add(n)}}
		commit := &api.CommitRequest{Workflow: name, Attempt: 1, Run: run, Calls: new(uint32(2)), Made: made}
		if r, err := api.NewSluiceClient(c.connect(c.gateways[0])).Commit(t.Context(), commit); r.GetOutcome().GetState() != api.Outcome_COMMITTED {
			t.Fatalf("run %d got %v, %v", run, r, err)
		}
	}

	w := c.begin("repaired")
	move(w, "1")
	third.Run(t, "UPDATE counts SET n = 9")
	if r := w.commit(); !r.Get("repair").Exists() {
		t.Fatalf("got %s", r.Raw)
	}
	wantCounts(t, "5 5", a, b)
	move(w, "2")
	w.call("add_d", "{'key':'x','n':1}").fails(http.StatusBadRequest, "INVALID", "service d has max_prepared_transactions = 0")
	w.commit().has("outcome.state", "COMMITTED")
	wantCounts(t, "7 4 9", a, b, third)

	w = c.begin("refused")
	move(w, "4")
	w.commit().has("outcome.state", "ABORTED", "outcome.error.code", "REFUSED_AT_COMMIT")
	wantCounts(t, "7 4 9", a, b, third)

	w = c.begin("unkept")
	w.call("get_d", "{'key':'x'}").has("answer.kind", "OK")
	move(w, "3")
	if r := w.commit(); !strings.Contains(r.Get("outcome.error.message").Str, "service d has max_prepared_transactions = 0") {
		t.Fatalf("got %s", r.Raw)
	}
	wantCounts(t, "7 4 9", a, b, third)
	c.delivered("mail 2")

	// A refusal that follows the run's writes is tried out in its own database alone.
	w = c.begin("rehearsed")
	move(w, "3")
	w.call("add_b", "{'key':'x','n':-4}").has("answer.kind", "REFUSED")
	w.commit().has("outcome.state", "COMMITTED")
	wantCounts(t, "10 3 9", a, b, third)
}

// Each database in turn goes down at the worst moment, when b has prepared.
func TestADatabaseGoesDownInTheMiddleOfACommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	// If a goes down while b prepares, a's own writes may fail, and b is then rolled back at once.
	for lastWords, victim := range map[string]string{"PREPARE TRANSACTION": "a", "COMMIT": "a", "COMMIT PREPARED": "b"} {
		t.Run(victim+" at "+lastWords, func(t *testing.T) {
			t.Parallel()
			var preparing, struck, healed atomic.Bool
			a, b := server.Another(t), server.Another(t)
			c := withDatabases(t, func(service, data string) bool {
				preparing.CompareAndSwap(false, strings.Contains(data, "PREPARE TRANSACTION"))
				struck.CompareAndSwap(false, preparing.Load() && strings.Contains(data, lastWords))
				return service != victim || !struck.Load() || healed.Load()
			}, a, b)
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			w := c.begin("both")
			w.call("add_a", "{'key':'x','n':1}")
			w.call("add_b", "{'key':'x','n':-1}")
			w.call("mail", "{'key':'both'}")
			committed := make(chan response, 1)
			go func() { committed <- w.commit() }()
			c.await("the database goes down", struck.Load)

			follower := c.begin("follower")
			follower.call(map[string]string{"a": "add_b", "b": "add_a"}[victim], "{'key':'y','n':1}")
			followed := commitAside(follower)
			c.await("the follower waits for the commit in doubt", func() bool { return c.staysBehind("follower") })
			if lastWords == "COMMIT" {
				c.await("the status shows the transaction", func() bool {
					prepared := c.curl("GetStatus", "{'members':true}").Get("prepared.0")
					return prepared.Get("service").Str == "b" && prepared.Get("coordinator").Str == "a" && prepared.Get("age_ms").Int() >= 2000
				})
			}
			c.curl("GetOutcome", "{'workflow':'both'}").has("state", "OPEN")
			if effects, _ := c.shop.seen(); len(effects) > 0 {
				t.Fatalf("the shop has seen %q", effects)
			}

			healed.Store(true)
			wantCommitsInOrder(t, <-committed, <-followed)
			wantCounts(t, "6 4", a, b)
			c.delivered("mail both")
			c.awaitMetrics("sluice_prepared_age_seconds 0")
		})
	}
}

func TestASweepEndsALockHolderThatItsLaneHasLeft(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	a, b := server.Another(t), server.Another(t)
	var left atomic.Bool
	c := withDatabases(t, func(_, data string) bool {
		return !strings.Contains(data, "ROLLBACK PREPARED 'sluice-reads") || left.Swap(true)
	}, a, b)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("reader")
	w.call("get_a", "{'key':'x'}")
	w.call("add_b", "{'key':'x','n':1}")
	w.commit().has("outcome.state", "COMMITTED")
	c.await("the sweep ends it", func() bool { return left.Load() && a.Text(t, "SELECT count(*) FROM pg_prepared_xacts") == "0" })
	wantCounts(t, "5 6", a, b)
}
