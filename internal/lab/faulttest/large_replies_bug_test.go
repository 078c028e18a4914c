package faulttest

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice/client"
	"sluice/internal/catalog"
	"sluice/internal/lab/knownbug"
	"sluice/internal/node"
	"sluice/internal/replica/core"
	"sluice/internal/transport/socket"
)

// 250 workflows on one gateway each make a search that finds 960 kB, during a hiccup of the network.
// They must all be answered, and so must a workflow that has nothing to do with them.
func TestLargeRepliesDoNotStopAGateway(t *testing.T) {
	if knownbug.Open(t, "reply-overflow") {
		return
	}
	const childMark = "LARGE_REPLIES_CHILD"
	if os.Getenv(childMark) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childMark+"=1", "GODEBUG=tracebacklabels=1", "GOMAXPROCS=2")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output[max(0, len(output)-600):])
		}
		return
	}
	synctest.Test(t, func(*testing.T) {
		r := &run{plan: drawPlan(1), verdict: make(chan error, 1)}
		r.plan.Replicas, r.plan.Latency, r.plan.Sync, r.plan.Limits = 3, ms, ms, core.DefaultLimits()
		r.network = newNetwork(r.plan)
		socket.Dial = func(ctx context.Context, _ net.Dialer, address string) (net.Conn, error) {
			return r.network.dial(ctx, address)
		}
		socket.Pipe = func() (io.ReadCloser, io.WriteCloser, error) {
			out, in := io.Pipe()
			return out, in, nil
		}
		r.network.start("worker", func(*process) { r.verdict <- r.askForLargeReplies() })
		if err := <-r.verdict; err != nil {
			fmt.Fprintln(os.Stderr, verdictMark+err.Error())
			os.Exit(1)
		}
		os.Exit(0)
	})
}

func (r *run) askForLargeReplies() error {
	const searches, patience = 250, 6 * time.Second
	ctx := context.Background()
	tools, err := catalog.Parse("sluice.toml", []byte("[records.docs]\n"))
	must(err)
	r.groups = []*group{r.newGroup("replica", node.RunReplica)}
	r.gateways = []*server{{name: "gateway", program: func(ctx context.Context, _ *process, l net.Listener) error {
		return node.RunGateway(ctx, node.GatewayConfig{Catalog: tools, Replicas: r.groups[0].peers, Listener: l})
	}}}
	for _, s := range r.servers() {
		r.boot(s)
	}
	worker, err := client.Dial(ctx, client.Config{Gateways: r.gatewayAddresses(), Dialer: r.network.dial})
	must(err)
	call := func(id, tool string, arguments client.Args, before func()) error {
		_, err := client.Run(ctx, worker, client.Workflow{ID: id, BeginFirst: true}, func(ctx context.Context, tx *client.Tx) (any, error) {
			before()
			_, err := client.Call[any](ctx, tx, tool, arguments)
			return nil, err
		})
		return err
	}
	for n := range 16 {
		must(call(fmt.Sprint("put-", n), "docs.put", client.Args{"key": fmt.Sprint("d", n), "value": strings.Repeat("x", 60_000)}, func() {}))
	}

	var ended, bystanderEnded atomic.Int64
	hiccup := make(chan struct{})
	for n := range searches {
		go func() {
			_ = call(fmt.Sprint("find-", n), "docs.find", client.Args{"limit": 16}, func() { <-hiccup })
			ended.Add(1)
		}()
	}
	time.Sleep(time.Second)
	heal := r.network.cut([]route{{"gateway", "replica1"}, {"gateway", "replica2"}, {"gateway", "replica3"}})
	close(hiccup)
	time.Sleep(50 * ms)
	r.network.change(func() { // as in an election, the gateway must connect again
		for c := range r.network.conns {
			if c.owner.machine == "gateway" && c.peer.owner.machine != "worker" {
				c.incoming, c.reset = nil, true
			}
		}
	})
	heal()
	time.Sleep(time.Second)
	go func() {
		_ = call("bystander", "docs.put", client.Args{"key": "z", "value": 1}, func() {})
		bystanderEnded.Add(1)
	}()
	for began := time.Now(); ended.Load() < searches || bystanderEnded.Load() == 0; time.Sleep(pollEvery) {
		if time.Since(began) > patience {
			return fmt.Errorf("%v after a hiccup of 50 ms, %d of %d searches have ended, and %d of 1 bystander",
				patience, ended.Load(), searches, bystanderEnded.Load())
		}
	}
	return nil
}
