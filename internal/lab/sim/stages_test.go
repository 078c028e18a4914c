package sim

import "testing"

func TestSeedsWithStages(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithStages, 120), nil).mustReach(t,
		"stage: a signal came early", "stage: a signal was ACCEPTED", "stage: a signal was LATE",
		"stage: woke after SIGNAL, timed out: true", "stage: woke after SIGNAL, timed out: false",
		"stage: an effect was DONE", "stage: an effect was FAILED", "stage: an effect was DROPPED", "stage: an effect was PENDING",
		"stage: a child was DONE", "stage: a child was FAILED", "stage: a child was PENDING", "stage: a failure was handled",
	)
}
