package sim

import "testing"

func TestSeedsWithParallelCalls(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithParallelCalls, 80), nil).mustReach(t,
		"worker: made calls side by side", "gateway: a call waited for another of its attempt", "workflow: repaired", "workflow: declined",
	)
}
