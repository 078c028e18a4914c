package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
)

// Version 2 of "charge" and version 1 of "charge-v2" are one tool, but tokens are asked about different names.
func TestHostileATokenIsNotGivenTheCallsOfAFunctionThatItMayNotOffer(t *testing.T) {
	r := newHostileRig(t)
	billing := r.run("token", r.tokens, "billing", "worker", "--cluster", "test", "--tools", "charge", "--offers", "charge")
	reports := r.run("token", r.tokens, "reports", "worker", "--cluster", "test", "--offers", "charge-*") // for charge-report, say
	r.found()
	type card struct{ Number string }
	start := func(token string, tool client.Tool, runs *atomic.Int64) (*client.Client, error) {
		app := new(client.App)
		tool.Unkeyed, tool.NeverRefuses, tool.Resources = true, true, []string{}
		client.Irreversible(app, tool, func(context.Context, card) (any, error) {
			time.Sleep(300 * time.Millisecond)
			runs.Add(1)
			return nil, nil
		})
		worker, err := app.Start(t.Context(), client.Config{Gateways: r.gateways[:1], TLS: r.clientTLS(), Token: token})
		if err == nil {
			t.Cleanup(worker.Close)
		}
		return worker, err
	}
	var made, taken atomic.Int64
	owner, err := start(billing, client.Tool{Name: "charge", Version: 2}, &made)
	r.must(err)
	if _, err := start(reports, client.Tool{Name: "charge", Version: 2}, &taken); err == nil {
		t.Fatal("it may offer the function under its own name")
	}
	if _, err := start(reports, client.Tool{Name: "charge-v2"}, &taken); err != nil {
		return
	}
	const charges = 40
	for i := range charges {
		_, err := client.Run(t.Context(), owner, client.Workflow{ID: fmt.Sprint(i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "charge-v2", card{"4242"})
		})
		r.must(err)
	}
	r.await("all are delivered", func() bool { return made.Load()+taken.Load() == charges })
	time.Sleep(time.Second)
	if taken.Load() > 0 {
		t.Errorf("the other token was given %d of %d committed charges, and %d effects are still held", taken.Load(), charges, r.status("held_effects"))
	}
}
