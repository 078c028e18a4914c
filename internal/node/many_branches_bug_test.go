package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// One stream begins 20,000 attempts of one id, which is well within a token's max_open.
func TestManyBranchesOfOneIDDoNotStopTheCluster(t *testing.T) {
	if knownbug.Open(t, "many-branches") {
		return
	}
	for _, oneID := range []bool{false, true} {
		t.Run(fmt.Sprint("one id ", oneID), func(t *testing.T) {
			c := start(t)
			other, l := c.dial(c.gateways[1]), c.line()
			lease := l.ask(heartbeat(0)).GetLease().GetId()
			go func() {
				for l.Read(new(api.WorkResponse)) == nil {
				}
			}()
			go func() {
				for first := 1; first <= 20_000; first += 500 {
					batch := new(api.WorkRequest)
					for i := first; i < first+500; i++ {
						begin := &api.BeginRequest{Workflow: "w", Attempt: uint32(i), Lease: lease, Incarnation: 1}
						if !oneID {
							begin.Workflow = fmt.Sprint("w", i)
						}
						batch.Requests = append(batch.Requests, &api.Request{Id: uint64(i), Body: &api.Request_Begin{Begin: begin}})
					}
					if l.Write(batch) != nil {
						return
					}
				}
			}()
			var longest time.Duration
			for i, start := 0, time.Now(); time.Since(start) < 15*time.Second; i++ {
				began := time.Now()
				if _, err := client.Run(t.Context(), other, client.Workflow{ID: fmt.Sprint("other", i), MaxAttempts: 100}, func(context.Context, *client.Tx) (any, error) {
					return nil, nil
				}); err != nil {
					t.Error(err)
				}
				longest = max(longest, time.Since(began))
				time.Sleep(20 * time.Millisecond)
			}
			if t.Logf("the longest wait was %v", longest); longest > 3*time.Second {
				t.Errorf("an empty workflow on another gateway waited for %v", longest)
			}
		})
	}
}
