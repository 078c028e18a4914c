package main

import (
	"context"
	"errors"
	"regexp"
	"sync"
	"testing"
	"time"

	"sluice/client"
)

// Nothing here is hostile. A reversible function fails, and its caller leaves before the third failure.
func TestHostileAFunctionThatKeepsRaisingAfterItsCallerLeftDoesNotCrashTheNode(t *testing.T) {
	r := newHostileRig(t)
	r.found()
	config := func(token string) client.Config {
		return client.Config{Gateways: r.gateways[:1], TLS: r.clientTLS(), Token: token}
	}
	type order struct{}
	called, left := make(chan struct{}), make(chan struct{})
	markCalled := sync.OnceFunc(func() { close(called) })
	var app client.App
	client.Reversible(&app, client.Tool{Name: "job", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}}, func(context.Context, order) (int, error) {
		markCalled()
		<-left
		return 0, errors.New("the payment service is down")
	}, func(context.Context, int, order) error { return nil })
	host, err := app.Start(t.Context(), config(r.offerer))
	r.must(err)
	defer host.Close()

	caller, err := client.Dial(t.Context(), config(r.all))
	r.must(err)
	go func() {
		_, _ = client.Run(t.Context(), caller, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (int, error) {
			return client.Call[int](ctx, tx, "job", order{})
		})
	}()
	<-called
	caller.Close() // as when its process is stopped or dies
	time.Sleep(200 * time.Millisecond)
	close(left)

	select {
	case <-r.nodes[0].Exited():
		t.Errorf("node 1, which is a replica too, has crashed:\n%s", regexp.MustCompile(`(?s)panic: .{450}`).FindString(r.read(r.dir, "logs", "node-1.log")))
	case <-time.After(15 * time.Second):
	}
}
