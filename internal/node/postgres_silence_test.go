//go:build integration

package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

func TestAFrozenDatabasesReadersKeepNoWorkersSlots(t *testing.T) {
	t.Parallel()
	var frozen atomic.Bool
	thawed := make(chan struct{})
	thaw := sync.OnceFunc(func() { close(thawed) })
	defer thaw()
	db := pgtest.Start(t)
	c := withDatabases(t, func(string, string) bool {
		if frozen.Load() {
			<-thawed
		}
		return true
	}, db)
	c.text = strings.Replace(c.text, "driver = 'postgres'", "driver = 'postgres'\nretry_timeout = '1h'", 1)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())

	var readers atomic.Int32
	worker := c.dial(c.gateways[0])
	server, err := worker.Serve(t.Context(), map[string]client.Handler{
		"bystander": client.Handle(func(context.Context, *client.Tx, any) (any, error) { return nil, nil }),
		"reader": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
			readers.Add(1)
			_, err := tx.Call(ctx, "add_a", []byte(`{"key":"x","n":1}`))
			return nil, err
		}),
	}, 2)
	must(t, err)
	t.Cleanup(server.Stop)
	submit := func(id, name string) {
		_, err := worker.Submit(t.Context(), client.Submission{ID: id, Name: name})
		must(t, err)
	}
	awaitCommit := func(id string) {
		c.await(id+" commits", func() bool { return c.curl("GetOutcome", "{'workflow':'"+id+"'}").Get("state").Str == "COMMITTED" })
	}

	frozen.Store(true)
	for i := range 4 {
		submit(fmt.Sprint("reader", i), "reader")
	}
	c.await("readers have both slots", func() bool { return readers.Load() >= 2 })
	submit("bystander", "bystander")
	awaitCommit("bystander")

	thaw()
	for i := range 4 {
		awaitCommit(fmt.Sprint("reader", i))
	}
	wantCounts(t, "9", db)
}

func TestAForcedChangeHidesNoPreparedTransaction(t *testing.T) {
	t.Parallel()
	a := pgtest.Start(t)
	b := a.Another(t)
	var preparing, down atomic.Bool
	c := withDatabases(t, func(service, data string) bool {
		preparing.CompareAndSwap(false, strings.Contains(data, "PREPARE TRANSACTION"))
		down.CompareAndSwap(false, preparing.Load() && strings.Contains(data, "COMMIT"))
		return service != "a" || !down.Load()
	}, a, b)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("both")
	w.call("add_a", "{'key':'x','n':1}")
	w.call("add_b", "{'key':'x','n':-1}")
	w.unread("Commit", ","+w.count())
	c.await("the coordinator goes down", down.Load)

	ofA, ofB := strings.Index(c.text, "[services.a]"), strings.Index(c.text, "[services.b]")
	if err := c.apply(true, c.text[ofB:], ""); err == nil || !strings.Contains(err.Error(), "keeps rows locked") {
		t.Fatalf("dropping the participant: %v", err)
	}
	if err := c.apply(true, c.text[ofA:ofB], ""); err == nil || !strings.Contains(err.Error(), "is in force, but") {
		t.Fatalf("dropping the coordinator: %v", err)
	}
	c.await("the status says why the transaction stays", func() bool {
		return strings.Contains(c.curl("GetStatus", "{'members':true}").Get("prepared.0.trouble").Str, `no longer has a database "a"`)
	})
}
