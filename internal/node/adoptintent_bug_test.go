package node_test

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// One worker, with nothing but the public API, names a grant for an attempt that was begun without one and awaits its verdict.
// Whatever it is told, the replicas must go on.
func TestAGrantCannotAdoptAnAttemptThatAwaitsItsVerdict(t *testing.T) {
	if knownbug.Open(t, "adopted-intent") {
		return
	}
	c := startWithADecidingCall(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	first, second := api.NewSluiceClient(c.connect(c.gateways[0])), api.NewSluiceClient(c.connect(c.gateways[1]))
	ask := c.line().ask
	lease := ask(heartbeat(0)).GetLease().GetId()
	ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"job"}}}})
	_, err := first.Submit(ctx, &api.SubmitRequest{Workflow: "w", Name: "job"})
	must(t, err)
	given := ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"job"}, Slots: 1}}})
	grant := given.GetAssignments().GetAssignments()[0].Grant

	// The id is run directly, and its deciding call is on its way.
	arrived, release := c.shop.stall("/sit")
	defer release()
	w := c.named("w")
	w.send("Begin", "'name':'job'").has("outcome.state", "OPEN")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	go first.Commit(ctx, &api.CommitRequest{Workflow: "w", Attempt: 1, Calls: new(uint32(1))})
	<-arrived

	soon, stop := context.WithTimeout(ctx, time.Second)
	defer stop()
	begun, err := second.Begin(soon, &api.BeginRequest{Workflow: "w", Attempt: 1, Name: "job", Grant: grant, Adopts: true})
	t.Logf("the Begin under the grant got %v, %v", begun, err)
	release()

	for {
		outcome, err := second.GetOutcome(ctx, &api.GetOutcomeRequest{Workflow: "w"})
		if err != nil {
			t.Fatalf("the cluster no longer answers: %v", err)
		}
		if outcome.State == api.Outcome_COMMITTED {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
