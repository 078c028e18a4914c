package sim

import "testing"

func TestSeedsWithParallelCalls(t *testing.T) {
	summary := Sweep(t.Context(), FirstSeedWithParallelCalls, 80, 2, failure(t))
	for _, path := range []string{
		"worker: made calls side by side", "gateway: a call waited for another of its attempt", "workflow: repaired", "workflow: declined",
	} {
		if summary.Paths[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
