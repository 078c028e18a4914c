package sim

import (
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
)

// In this seed's plan, 24 workflows each need one resource to themselves, and a person takes up to 3 s over requests
// that expire after 1 s. The plan is played with other dice, and with so many that no change can make it pass by sending it another way.
func TestApprovalsInSeriesSettleThoughRequestsExpire(t *testing.T) {
	if knownbug.Open(t, "approvals-in-series", "after the storm, it has not settled") {
		return
	}
	var drawn plan
	runScenario(988493584132, func(p *plan) { drawn = *p }, nil)
	for dice := range uint64(200) {
		if r := runScenario(dice, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
			t.Fatalf("with the dice of seed %d: %s", dice, r.Failure)
		}
	}
}

// Any change of behaviour can send the seed another way, so a pass proves nothing.
func TestAnApprovedWorkflowSettlesThoughItsStoreCorrectsItsRead(t *testing.T) {
	if knownbug.Sometimes(t, "approvals-alternate-for-ever", "after the storm, it has not settled") {
		return
	}
	if r := runScenario(28341633534729, nil, nil); r.Failure != "" {
		t.Fatal(r.Failure)
	}
}

func TestSeedsWithAttendedRequestsAndLateYeses(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithSearches, 30), func(p *plan) {
		p.Approval = approvalPlan{Guarded: []string{"notes.put", "notes.delete"}, Wait: time.Second, Ponder: 1500 * ms, MaxApprovals: 1000}
	}).mustReach(t, "log: a repeated request was attended", "workflow: committed with a late yes")
}
