package sim

import "testing"

func TestSeedsWithHostedFunctions(t *testing.T) {
	t.Parallel()
	hosted := seedsWhere(FirstSeedWithFunctions, 50, func(seed uint64) bool {
		plan := drawPlan(diceOf(seed))
		plan.drawHosted(seed)
		return len(plan.Hosted.Services) >= 2 && !plan.Files
	})
	play(t, hosted, nil).mustReach(t,
		"hosted: a job was pushed to a gateway", "hosted: a home pushed a job", "hosted: a call found no worker",
		"hosted: an answer missed its relay", "hosted: a worker brought an answer with its ticket",
	)
}
