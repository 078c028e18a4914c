package sim

import "testing"

func TestSeedsWithSubmittedWorkflows(t *testing.T) {
	t.Parallel()
	allSubmitted := func(p *plan) {
		p.Files = false
		if !p.SellOut {
			p.Submitted = submittedPlan{Share: 1, Pausing: 0.3, Cancelled: 0.1, Parents: 0.2, Slots: 10}
		}
	}
	play(t, seedsFrom(FirstSeedWithFunctions, 60), allSubmitted).mustReach(t,
		"submission: committed", "submission: failed", "submission: resumed", "submission: reused a recorded step",
		"submission: paused", "submission: its attempt was adopted",
		"submission: a worker was told again of its grant", "submission: a worker was told that it had left",
	)
}

func TestSeedsWithDeploys(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithDeploys, 60), nil).mustReach(t,
		"submission: raced", "submission: handed back", "submission: parked as unfit", "submission: parked after it raised",
	)
}
