package sim

import "testing"

func TestSeedsWithAnUpgrade(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithAnUpgrade, 12), nil).mustReach(t, "upgrade: the level was raised", "replica: restarted from a checkpoint")
}
