package sim

import "testing"

func TestSeedsWhoseDatabaseLosesCommits(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithFailovers, 40), nil).mustReach(t,
		"database: a replay was ACCEPTED", "database: a replay was BUSY", "operator: was shown a lost statement",
	)
}
