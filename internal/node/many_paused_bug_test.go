package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
	"sluice/internal/replica"
)

// Each of 30,000 paused workflows has a seat of its own. One other workflow then lists the seats.
func TestOneReadBesideManyPausedWorkflowsDoesNotStopTheCluster(t *testing.T) {
	if knownbug.Open(t, "read-beside-paused") {
		return
	}
	const workflows, submitters = 30_000, 100
	c := prepare(t)
	c.configure("[services.shop]\n", "[services.shop]\nconcurrency = 128\n")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	worker := c.dial(c.gateways[0])
	server, err := worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, seat string) (bool, error) {
		if _, err := client.Call[any](ctx, tx, "sit", client.Args{"key": seat}); err != nil {
			return false, err
		}
		return client.Pause[bool](ctx, tx, "keep it?")
	})}, 0)
	must(t, err)
	defer server.Stop()
	var submitting sync.WaitGroup
	for first := range submitters {
		submitting.Go(func() {
			for i := first; i < workflows; i += submitters {
				id := fmt.Sprint("w", i)
				_, err := worker.Submit(t.Context(), client.Submission{Name: "buy", ID: id, Input: id})
				if s, _ := worker.Status(t.Context(), id, maxWait); err != nil || s.GetState() != api.Submission_PAUSED {
					t.Errorf("%s has not paused: %v, %v", id, s, err)
					return
				}
			}
		})
	}
	if submitting.Wait(); t.Failed() {
		return
	}
	other := c.dial(c.gateways[1])
	longestWait := func(name string, during time.Duration) (longest time.Duration) {
		for i, start := 0, time.Now(); time.Since(start) < during; i++ {
			began := time.Now()
			if _, err := client.Run(t.Context(), other, client.Workflow{ID: fmt.Sprint(name, i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
				return nil, nil
			}); err != nil {
				t.Error(err)
			}
			longest = max(longest, time.Since(began))
			time.Sleep(20 * time.Millisecond)
		}
		return longest
	}
	before := longestWait("before", 3*time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	reading.Go(func() {
		_, _ = client.Run(ctx, worker, client.Workflow{ID: "list"}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "seats", client.Args{})
		})
	})
	after := longestWait("after", 5*time.Second)
	if t.Logf("the longest wait was %v before the read, and %v after", before, after); after > 3*time.Second {
		t.Errorf("an empty workflow on another gateway waited for %v", after)
	}
}
