package sim

import "testing"

func TestSeedsWithChains(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithChains, 40), nil).mustReach(t,
		"chain: a fenced run committed", "chain: a fenced run declined", "chain: a run left the fence", "chain: a fenced run was discarded",
		"chain: a fenced run read a value that the database had not", "chain: a fenced run moved",
	)
}
