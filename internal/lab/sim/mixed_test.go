package sim

import "testing"

func TestMixedSeeds(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstMixedSeed, 80), nil).mustReach(t,
		"workflow: committed a search of a database", "database: made a search among its run's writes",
		"snapshot: taken beside another program",
	)
}
