package clienttest_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/catalog"
	"sluice/internal/gateway/apiserver"
	"sluice/internal/node"
	"sluice/internal/replica"
)

// A function hangs in one worker, which still sends its heartbeats. A call with a key
// must then be run by the healthy worker, though that is connected to another gateway.
func TestACallThatHangsInOneGatewaysWorkerGoesToAnother(t *testing.T) {
	testWedgedWorker(t, catalog.Irreversible)
}

// A workflow waits for this call, which goes first to its own worker.
func TestAReversibleCallThatHangsInOneGatewaysWorkerGoesToAnother(t *testing.T) {
	testWedgedWorker(t, catalog.Reversible)
}

func TestAReadThatHangsInOneGatewaysWorkerGoesToAnother(t *testing.T) {
	testWedgedWorker(t, catalog.Read)
}

func testWedgedWorker(t *testing.T, tier catalog.Tier) {
	reversible := tier == catalog.Reversible
	tools, err := catalog.Parse("config", nil)
	must(t, err)
	var listeners [3]net.Listener
	for i := range listeners {
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
	}
	replicas := map[uint64]string{1: listeners[2].Addr().String()}
	serve := func(run func(context.Context) error) {
		ctx, stop := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { _ = run(ctx) })
		t.Cleanup(func() { stop(); running.Wait() })
	}
	serve(func(ctx context.Context) error {
		return node.RunReplica(ctx, replica.Config{
			ID: 1, Peers: replicas, Listener: listeners[2], Found: true, FS: vfs.NewMem(), Dir: "replica", Logger: slog.New(slog.DiscardHandler),
		})
	})

	type letter struct {
		To string `json:"to"`
	}
	var wedged, hangs atomic.Int32 // the worker that is first given the call is the one in which it hangs
	sent := make(chan struct{}, 100)
	var caller *client.Client
	for i := range int32(2) {
		serve(func(ctx context.Context) error {
			return node.RunGateway(ctx, node.GatewayConfig{Catalog: tools, Replicas: replicas, Listener: listeners[i], Config: apiserver.Config{Dev: true}})
		})
		app := new(client.App)
		send := func(context.Context, letter) (bool, error) {
			if wedged.CompareAndSwap(0, i+1); wedged.Load() == i+1 {
				hangs.Add(1)
				<-t.Context().Done()
			}
			sent <- struct{}{}
			return true, nil
		}
		if tool := (client.Tool{Name: "send", Keyed: true, KeyLifetime: 24 * time.Hour, Timeout: time.Second, Resources: []string{}, NeverRefuses: !reversible}); reversible {
			tool.UndoLeavesTrace = new(false)
			client.Reversible(app, tool, send, func(context.Context, bool, letter) error { return nil })
		} else if tier == catalog.Read {
			client.Read(app, client.Tool{Name: "send", Timeout: time.Second, Resources: []string{}}, send)
		} else {
			client.Irreversible(app, tool, send)
		}
		worker, err := app.Start(t.Context(), client.Config{Gateways: []string{listeners[i].Addr().String()}})
		must(t, err)
		t.Cleanup(worker.Close)
		caller = worker
	}
	_, err = client.Run(t.Context(), caller, client.Workflow{ID: "send", Timeout: 45 * time.Second}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "send", letter{"ada"})
	})
	must(t, err)
	select {
	case <-sent:
	case <-time.After(45 * time.Second):
		t.Fatalf("the call was given %d times to the worker in which it hangs, and never to the healthy one", hangs.Load())
	}
}
