package sim

import "testing"

func TestSeedsWithRatesAndQuotas(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithRates, 30), nil).mustReach(t,
		"service: answered 429", "relay: waited for a permit", "relay: found its service slowed", "relay: found its service paused",
	)
}
