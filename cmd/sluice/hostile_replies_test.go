package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// The replies to one entry of the log add up to more than link.MaxFrame. Unary calls
// are made under the gateway's own context, so they are sent again after their caller has gone.
func TestHostileManyLargeRepliesDoNotWedgeAGateway(t *testing.T) {
	if knownbug.Open(t, "reply-overflow") {
		return
	}
	r := newHostileRig(t)
	r.found()
	conn := r.rpc(0, r.worker)
	c := api.NewSluiceClient(conn)
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "report", Attempt: 1})
	r.must(err)
	result := `"` + strings.Repeat("x", 65_000) + `"` // within max_arguments
	commit := &api.CommitRequest{Workflow: "report", Attempt: 1, Calls: new(uint32(0)), ResultJson: result}
	_, err = c.Commit(t.Context(), commit)
	r.must(err)

	repeat := &api.CommitRequest{Workflow: "report", Attempt: 1, Calls: new(uint32(0))}
	const repeats = 10_000
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var asking sync.WaitGroup
	var unanswered atomic.Int64
	for range repeats {
		asking.Go(func() {
			if _, _ = c.Commit(ctx, repeat); ctx.Err() != nil {
				unanswered.Add(1)
			}
		})
	}
	asking.Wait()
	conn.Close()
	t.Logf("%d of %d repeats of a commit had no answer in 20 s, and their caller has hung up", unanswered.Load(), repeats)
	before := r.nodes[0].Usage().CPU + r.nodes[1].Usage().CPU + r.nodes[2].Usage().CPU
	if err := r.commitsWithin(0, time.Minute); err != nil {
		t.Error(err)
		t.Log("the cluster used", r.nodes[0].Usage().CPU+r.nodes[1].Usage().CPU+r.nodes[2].Usage().CPU-before, "of CPU meanwhile")
		t.Log("through gateway 2:", r.commitsWithin(1, 10*time.Second))
	}
}

// Nothing here is hostile. The requests gather while there is no leader, and are then sent together.
func TestHostileCollectingManyResultsWhileTheLeaderFailsDoesNotWedgeAGateway(t *testing.T) {
	if knownbug.Open(t, "reply-overflow") {
		return
	}
	r := newHostileRig(t)
	r.found()
	worker, err := client.Dial(t.Context(), client.Config{Gateways: r.gateways, TLS: r.clientTLS(), Token: r.worker})
	r.must(err)
	defer worker.Close()
	const workflows = 4000
	each := func(atOnce int, do func(id string)) {
		var running sync.WaitGroup
		for first := range atOnce {
			running.Go(func() {
				for i := first; i < workflows; i += atOnce {
					do(fmt.Sprint("report-", i))
				}
			})
		}
		running.Wait()
	}
	each(16, func(id string) {
		if _, err := client.Run(t.Context(), worker, client.Workflow{ID: id}, func(context.Context, *client.Tx) (string, error) {
			return strings.Repeat("x", 50_000), nil
		}); err != nil {
			t.Error(err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	leader := r.nodes[r.leader()]
	leader.Kill()
	r.must(leader.Start())
	var answered atomic.Int64
	var watching sync.WaitGroup
	watching.Go(func() {
		time.Sleep(10 * time.Second)
		for i := range r.gateways {
			if err := r.commitsWithin(i, 10*time.Second); err != nil {
				t.Error(err)
			}
		}
	})
	defer watching.Wait()
	each(workflows, func(id string) {
		if _, err := worker.Outcome(ctx, id); err == nil {
			answered.Add(1)
		}
	})
	if answered.Load() < workflows {
		t.Errorf("after 45 s the SDK has %d of %d results", answered.Load(), workflows)
	}
}
