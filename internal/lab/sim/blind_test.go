package sim

import "testing"

// withBlindWrites keeps a seed's faults and homes, and has most of its calls write records that have been forgotten.
func withBlindWrites(p *plan) {
	if p.SellOut || p.Deciding.Store != "" {
		return
	}
	p.Deciding.NeverRefuses, p.RecordMemory = true, 100*ms
	p.Tools = append([]string{"restock", "restock", "restock", "put", "delete", "get", "reserve", "total"}, p.Tools[:2]...)
}

// Few seeds write a record blind while the orderer does not know it, so these are made to.
func TestSeedsWithBlindWrites(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithHomes, 30), withBlindWrites).mustReach(t,
		"log: a load for deferred writes, in an added home: false", "log: a load for deferred writes, in an added home: true",
		"log: a reader met deferred writes",
	)
}
