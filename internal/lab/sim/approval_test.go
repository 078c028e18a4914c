package sim

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// In this seed's plan, 24 workflows each need one resource to themselves, and a person takes up to 3 s over requests
// that expire after 1 s. The plan is played with other dice, so that no change can make it pass by sending it another way.
func TestApprovalsInSeriesSettleThoughRequestsExpire(t *testing.T) {
	if knownbug.Open(t, "approvals-in-series") {
		return
	}
	var drawn plan
	runScenario(988493584132, func(p *plan) { drawn = *p }, nil)
	for dice := range uint64(20) {
		if r := runScenario(dice, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
			t.Fatalf("with the dice of seed %d: %s", dice, r.Failure)
		}
	}
}

// This seed belongs in foundBugs, where it stood until a change sent it another way. Its requests too expire after 1 s, and its workflows queue for one account.
func TestASeedThatFoundLateApprovalsSettles(t *testing.T) {
	if knownbug.Sometimes(t, "approvals-in-series") { // any change of behaviour can send one seed another way
		return
	}
	failure(t)(Run(585077320448, nil))
}
