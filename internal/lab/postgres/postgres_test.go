//go:build integration

package postgres

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const file = `
workers = 1
load = [{ for = "1s", rate = 1 }]
inventory = "postgres"
schema = "audited"
ledger = "postgres"
[keys]
bin = { kind = "record", count = 3, initial = 10, max = 15 }
bins = { kind = "record", count = 1, initial = 10 }
customer = { kind = "account", count = 2, initial = 10 }
[services]
latency = ["1ms", "1ms"]
[[shape]]
name = "a"
steps = ["restock bin"]
`

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func newServer(t *testing.T) *Server {
	dir := t.TempDir()
	group, _, err := cluster.NewGroup(t.Context(), "", dir)
	must(t, err)
	addr, err := group.FreeAddr()
	must(t, err)
	server, err := NewServer(addr, filepath.Join(dir, "postgres.log"))
	must(t, err)
	t.Cleanup(func() { must(t, server.Close()) })
	return server
}

func TestTheLogHasEveryCommittedChangeAndNoOtherThroughAKill(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), newServer(t)
	w, err := workload.Parse("test.toml", []byte(file))
	must(t, err)
	must(t, server.Lead(ctx, w, workload.Inventory))
	pool, err := pgxpool.New(ctx, server.URL)
	must(t, err)
	defer pool.Close()

	var told []string
	change := func(verb history.Verb, key string, qty int64) {
		id := history.ChangeID{Index: uint64(len(told))}
		left, refused, err := Apply(ctx, pool, history.Change{ID: id, Step: history.Step{Verb: verb, Key: key, Amount: qty}})
		told = append(told, fmt.Sprint(left, refused, err != nil))
	}
	change(history.Restock, "bin/1", 5)
	change(history.Restock, "bin/1", 1)
	change(history.Restock, "bins/1", 90)
	_, err = pool.Exec(ctx, `BEGIN; UPDATE inventory SET n = 1 WHERE key = 'bin/2';
		SAVEPOINT s; UPDATE inventory SET n = 2 WHERE key = 'bin/2'; ROLLBACK TO s;
		UPDATE inventory SET n = 10 WHERE key = 'bin/2'; COMMIT`)
	must(t, err)
	open, err := pool.Begin(ctx)
	must(t, err)
	_, err = open.Exec(ctx, "UPDATE inventory SET n = 3 WHERE key = 'bin/3'")
	must(t, err)

	server.Kill()
	change(history.Put, "bin/1", 6)
	must(t, server.Start(ctx))
	if open.Commit(ctx) == nil {
		t.Error("a transaction outlived the kill")
	}
	pool.Reset()
	change(history.Put, "bin/1", 7)
	if got, want := fmt.Sprintf("%q", told),
		`["15 false false" "0 true false" "100 false false" "0 false true" "7 false false"]`; got != want {
		t.Errorf("the outsider was told %s, want %s", got, want)
	}

	const want = "[write bin/1=15 o0.n0, write bins/1=100 o0.n2, write bin/2=1, write bin/2=10, write bin/1=7 o0.n4, " +
		"audit bin/1=15+5, audit bins/1=100+90, audit bin/2=1-9, audit bin/2=10+9, audit bin/1=7-8] [{bin/1 7} {bins/1 100}]"
	if got := readBack(t, Hosts{server.Addr}, w, workload.Inventory); got != want {
		t.Errorf("the log has %s, want %s", got, want)
	}
}

func TestTheLogSpansAFailoverAndHasPreparedTransactionsOnceTheyCommit(t *testing.T) {
	t.Parallel()
	ctx, primary, standby := t.Context(), newServer(t), newServer(t)
	w, err := workload.Parse("test.toml", []byte(file))
	must(t, err)
	must(t, primary.Lead(ctx, w, workload.Ledger), standby.Follow(ctx, primary.Addr))
	hosts := Hosts{primary.Addr, standby.Addr}
	charge := func(index uint64, amount int64) (refused bool) {
		pool, err := pgxpool.New(ctx, hosts.WritableURL())
		must(t, err)
		defer pool.Close()
		step := history.Step{Verb: history.Charge, Key: "customer/1", Amount: amount}
		_, refused, err = Apply(ctx, pool, history.Change{ID: history.ChangeID{Index: index}, Step: step})
		must(t, err)
		return refused
	}
	charge(0, 3)
	must(t, execute(ctx, primary.URL,
		"BEGIN; UPDATE accounts SET balance = 1 WHERE key = 'customer/2'; PREPARE TRANSACTION 'kept'",
		"BEGIN; INSERT INTO entries VALUES ('x', 'customer/2', 1); PREPARE TRANSACTION 'dropped'"))
	primary.Pause()
	must(t, standby.Promote(ctx))
	if charge(1, 2) || !charge(2, 6) {
		t.Error("a balance of 7 must take a charge of 2, and then refuse one of 6")
	}
	must(t, execute(ctx, standby.URL, "COMMIT PREPARED 'kept'", "ROLLBACK PREPARED 'dropped'", "DELETE FROM entries WHERE id = 'o0.n0'"))

	const want = "[write customer/1=7 o0.n0, entry customer/1=0-3 o0.n0, write customer/1=5 o0.n1, entry customer/1=0-2 o0.n1, " +
		"write customer/2=1, reversal =0 o0.n0] [{customer/1 5} {customer/2 1}]"
	if got := readBack(t, hosts, w, workload.Ledger); got != want {
		t.Errorf("the log has %s, want %s", got, want)
	}
}

// readBack returns a database's changes and final state, as the checker gets them.
func readBack(t *testing.T, hosts Hosts, w *workload.Workload, service string) string {
	dir := t.TempDir()
	must(t, WriteLog(t.Context(), hosts, w, service, dir), history.WriteManifest(dir, history.Manifest{}))
	for _, other := range workload.ServiceNames {
		if other != service {
			log, err := history.CreateStubLog(dir, other)
			must(t, err, log.Finish(nil))
		}
	}
	h, err := history.Load(dir)
	must(t, err)
	defer h.Close()
	var changes []string
	for e := range h.Effects(service) {
		change := strings.TrimSuffix(fmt.Sprintf("%v %s=%d%+d", e.Kind, e.Key, e.Value, e.Amount), "+0")
		changes = append(changes, strings.TrimSpace(change+" "+e.Memo))
	}
	return fmt.Sprintf("[%s] %v", strings.Join(changes, ", "), slices.Collect(h.Final(service)))
}
