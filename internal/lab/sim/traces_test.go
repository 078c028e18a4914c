package sim

import "testing"

func TestSeedsWithTracesAndFailedReads(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithTraces, 30), nil).mustReach(t,
		"service: showed the trace of an undo", "workflow: could not go on from its call", "workflow: could not go on from its read",
	)
}
