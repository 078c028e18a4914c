package sim

import "testing"

func TestSeedsWithExpiringHolds(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithExpiringHolds, 30), nil).mustReach(t,
		"carrier: rescued a purchase", "carrier: refused to rescue a purchase", "carrier: sold a ticket against a new option",
		"operator: let a purchase go without an option", "operator: restored a backup",
	)
}

func TestNoOptionExpiresInABacklog(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithExpiringHolds, 6), func(p *plan) {
		if p.Holds.Lifetime > 0 {
			p.crowd()
		}
	})
}
