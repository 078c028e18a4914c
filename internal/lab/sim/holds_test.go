package sim

import "testing"

func TestSeedsWithExpiringHolds(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithExpiringHolds, 30), nil).mustReach(t,
		"carrier: renewed an option", "carrier: refused a second option on a seat", "carrier: sold a ticket against a renewed option",
	)
}
