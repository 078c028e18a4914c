package sim

import "testing"

func TestSeedsWithExpiringHolds(t *testing.T) {
	summary := Sweep(t.Context(), FirstSeedWithExpiringHolds, 30, 2, failure(t))
	for _, path := range []string{
		"carrier: renewed an option", "carrier: refused a second option on a seat", "carrier: sold a ticket against a renewed option",
	} {
		if summary.Paths[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
