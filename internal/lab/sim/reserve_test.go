package sim

import "testing"

func TestSeedsWithPromises(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithPromises, 80), nil).mustReach(t,
		"promise: PROMISE was ACCEPTED", "promise: PROMISE was BUSY", "promise: APPLY was ACCEPTED", "promise: APPLY was BUSY",
		"promise: its early steps were ACCEPTED", "promise: its early steps were STALE", "promise: a prepared transaction was gone",
		"promise: RELEASE was ACCEPTED", "promise: a second pass was refused", "database: a replay was ACCEPTED",
	)
}
