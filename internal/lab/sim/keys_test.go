package sim

import "testing"

func TestSeedsWithKeysAndASchedule(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithKeys, 24), nil).mustReach(t,
		"submission: a key was full", "submission: a key waited for another's turn", "schedule: submitted a run", "schedule: ran after it had skipped a tick",
	)
}
