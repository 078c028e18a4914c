package sim

import "testing"

func TestSeedsWithACrowdedRow(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithACrowd, 40), nil).mustReach(t, "database: an open batch grew")
}
