package sim

import "testing"

func TestSeedsWithSleepers(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithSleepers, 40), nil).mustReach(t,
		"sleeper: woke", "sleeper: its Wake was lost", "submission: parked as unfit", "replica: installed a snapshot",
	)
}
