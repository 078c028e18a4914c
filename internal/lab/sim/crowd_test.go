package sim

import "testing"

func TestSeedsWithACrowdedRow(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithACrowd, 40), nil)
}

// Too few seeds come to this by chance for forty to be sure of it.
func TestBatchesFollowEachOtherAtASlowDatabase(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(0, 20), func(p *plan) {
		*p = calmPlan(100 * ms)
		p.Workflows, p.Steps, p.Keys, p.Storm, p.Tools = 48, 4, 2, 8000*ms, []string{"get", "restock"}
		p.Deciding = decidingPlan{Store: decidesInLane, Headroom: 1e9, OtherEvery: 50 * ms, Line: true}
	}).mustReach(t, "line: a follower committed", "line: a follower started ahead of its turn", "line: a follower had no turn",
		"line: an open follower took more intents")
}
