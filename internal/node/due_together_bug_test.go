package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// Fifty workers on one gateway wait for work, and 4,000 workflows with inputs of 20 kB fall due at one time. Nothing fails.
func TestWorkflowsThatFallDueTogetherDoNotStopAGateway(t *testing.T) {
	if knownbug.Open(t, "reply-overflow") {
		return
	}
	const workers, names, workflows = 50, 4, 4000
	c := start(t)
	var started atomic.Int64
	handlers := map[string]client.Handler{}
	for n := range names {
		handlers[fmt.Sprint("report", n)] = client.Handle(func(context.Context, *client.Tx, string) (any, error) {
			started.Add(1)
			return nil, nil
		})
	}
	for range workers {
		_, err := c.dial(c.gateways[0]).Serve(t.Context(), handlers, 0)
		must(t, err)
	}

	caller, due := c.dial(c.gateways[1]), time.Now().Add(20*time.Second)
	var submitting sync.WaitGroup
	for share := range 16 {
		submitting.Go(func() {
			for n := share; n < workflows; n += 16 {
				s := client.Submission{ID: fmt.Sprint(n), Name: fmt.Sprint("report", n%names), Input: strings.Repeat("x", 20_000), At: due}
				if _, err := caller.Submit(t.Context(), s); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	submitting.Wait()
	if time.Now().After(due) {
		t.Log("the machine is too slow: some were due before all were submitted")
	}

	for time.Sleep(time.Until(due)); started.Load() < workflows; time.Sleep(100 * time.Millisecond) {
		if time.Since(due) > 40*time.Second {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := client.Run(ctx, c.dial(c.gateways[0]), client.Workflow{ID: "bystander", BeginFirst: true},
				func(context.Context, *client.Tx) (any, error) { return nil, nil })
			t.Fatalf("40 s after they fell due, %d of %d have started. A bystander on the workers' gateway gets: %v", started.Load(), workflows, err)
		}
	}
}
