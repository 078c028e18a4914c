package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
)

// The worker sends no heartbeat after its first, as when a long computation blocks its event loop until it makes a call.
func TestAWorkerThatCallsItsOwnFunctionIsNotTakenForSilent(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t)
		l := c.line()
		lease := l.ask(heartbeat(0)).GetLease().GetId()
		price := &api.Declaration{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "price", Tier: "read", NoResources: true}}}
		register := &api.Register{Declarations: []*api.Declaration{price}, Slots: 1}
		if refusal := l.ask(&api.Request{Body: &api.Request_Register{Register: register}}).GetError(); refusal != nil {
			t.Fatal(refusal)
		}
		begin := &api.BeginRequest{Workflow: "w", Attempt: 1, Lease: lease}
		if begun := l.ask(&api.Request{Body: &api.Request_Begin{Begin: begin}}); begun.GetBegin() == nil {
			t.Fatal(begun)
		}
		time.Sleep(3 * time.Second) // for its offer to lapse. The test passes whether or not it has

		var invoked atomic.Bool
		go func() {
			for batch := new(api.WorkResponse); l.Read(batch) == nil; batch = new(api.WorkResponse) {
				for _, response := range batch.Responses {
					if response.GetInvoke() != nil {
						invoked.Store(true)
					}
				}
			}
		}()
		// A gateway that is slow to act on one call may find the worker silent again, so the worker goes on making them.
		var calls uint32
		c.await("the worker is asked to run its function", func() bool {
			l.callAndGoOn("w", calls, "price", "{}")
			calls++
			return eventually(time.Second, invoked.Load)
		})
	})
}
