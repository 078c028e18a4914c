package sim

import "testing"

func TestSeedsWithTwoDatabases(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithTwoDatabases, 80), nil).mustReach(t,
		"joint: a lane went on without its participant", "joint: a verdict awaited its participant", "joint: a late try had lost its transaction",
		"joint: resolved a transaction that was left prepared", "joint: rolled a prepared transaction back", "joint: a commit passed an intent",
	)
}
