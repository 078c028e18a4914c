//go:build integration

package postgres

import (
	"errors"
	"fmt"
	"path/filepath"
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
[keys]
bin = { kind = "record", count = 3, initial = 10, max = 15 }
bins = { kind = "record", count = 1, initial = 10 }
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

func TestTheLogHasEveryCommittedChangeAndNoOtherThroughAKill(t *testing.T) {
	dir := t.TempDir()
	w, err := workload.Parse("test.toml", []byte(file))
	must(t, err)
	group, ctx, err := cluster.NewGroup(t.Context(), "", dir)
	must(t, err)
	addr, err := group.FreeAddr()
	must(t, err)
	server, err := Create(addr, filepath.Join(dir, "postgres.log"))
	must(t, err)
	defer func() { must(t, server.Close()) }()
	must(t, server.Start(ctx), server.Fill(ctx, w))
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

	must(t, server.Finish(ctx, w, dir))
	const want = "[bin/1=15 o0.n0 bins/1=100 o0.n2 bin/2=1  bin/2=10  bin/1=7 o0.n4] [{bin/1 7} {bins/1 100}]"
	if got := readInventory(t, dir); got != want {
		t.Errorf("the log has %s, want %s", got, want)
	}
}

// readInventory gives a run directory what else it needs, and returns its inventory's writes and final state.
func readInventory(t *testing.T, dir string) string {
	for _, service := range []string{workload.Ledger, workload.Carrier, workload.Email} {
		log, err := history.CreateStubLog(dir, service)
		must(t, err, log.Finish(nil))
	}
	must(t, history.WriteManifest(dir, history.Manifest{}))
	h, err := history.Load(dir)
	must(t, err)
	defer h.Close()
	var writes []string
	for e := range h.Effects(workload.Inventory) {
		writes = append(writes, fmt.Sprintf("%s=%d %s", e.Key, e.Value, e.Memo))
	}
	var final []history.State
	for state := range h.Final(workload.Inventory) {
		final = append(final, state)
	}
	return fmt.Sprint(writes, final)
}
