package run_test

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/table"
)

const nonIdempotentShop = `
[services.shop]
url = "http://shop.invalid"
done = "2xx"
dedupe = "key"
[tools.bump]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = ["tally"]
request = { path = "/bump" }
undo = { path = "/undo" }
`

// drainedWorld has its gateway start to drain, and lose its worker, while a LogCall is in the log.
type drainedWorld struct {
	*slowWorld
	drain func()
}

func (w *drainedWorld) Do(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	if c.GetLogCall() != nil {
		w.drain()
	}
	return w.slowWorld.Do(ctx, c)
}

func TestADrainGivesBackAnUnsentCallOnceItsAttemptHasEnded(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	config, err := catalog.Parse("sluice.toml", []byte(nonIdempotentShop))
	must(err)
	w := &drainedWorld{slowWorld: &slowWorld{machine: txn.Load(table.Memory{})}}
	g, err := gateway.Join(t.Context(), gateway.Config{
		ID: 1, Catalog: config, Drivers: map[string]driver.Driver{"shop": slowService{}},
		LeaderClient: w, Clock: w, Identity: &wire.Identity{Secret: []byte("s")},
	})
	must(err)
	stream, hangUp := context.WithCancel(t.Context())
	w.drain = func() { g.Runner.StopNonIdempotent(time.Now().Add(time.Hour)); hangUp() }
	lease, err := g.Grant(stream, "worker", "")
	must(err)
	attempt, _, err := g.Runner.Begin(stream, &api.BeginRequest{Workflow: "w", Attempt: 1, Lease: lease.Id}, nil)
	must(err)
	mayMove := attempt.MayMove()
	call, err := attempt.Accept(&api.CallRequest{Tool: "bump", ArgumentsJson: "{}"})
	must(err)
	if !mayMove || attempt.MayMove() {
		t.Errorf("it may move before the call: %v, and with it: %v", mayMove, attempt.MayMove())
	}
	if _, err := attempt.Answer(stream, call); err == nil {
		t.Fatal("the call was answered")
	}

	if jobs, err := g.Runner.Leave(t.Context()); jobs != 1 {
		t.Fatalf("while its attempt may yet make the call, %d jobs are left: %v", jobs, err)
	}
	_, err = g.Runner.Abort(t.Context(), &api.AbortRequest{Workflow: "w", Attempt: 1})
	must(err)
	if jobs, err := g.Runner.Leave(t.Context()); jobs != 0 || err != nil {
		t.Errorf("after the abort, %d jobs are left: %v", jobs, err)
	}
}
