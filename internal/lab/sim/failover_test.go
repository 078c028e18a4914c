package sim

import "testing"

func TestSeedsWhoseDatabaseLosesCommits(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithFailovers, 40), nil).mustReach(t,
		"database: a replay was ACCEPTED", "operator: was shown a lost statement",
	)
}

// Only one seed in seventy comes to this by chance.
func TestAReplayThatMeetsALockLosesNothing(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithFailovers, 40), func(p *plan) { p.LockedReplay = true }).mustReach(t, "database: a replay was BUSY")
}
