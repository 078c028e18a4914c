package sim

import (
	"runtime"
	"sync"
	"testing"
)

func TestMain(m *testing.M) {
	SpareTheCollector(cap(cores))
	m.Run()
}

// cores has a token for each seed that is being played, by whichever test.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// play plays seeds side by side, and fails for each that breaks a promise. Unless scenario is nil, it changes their plans.
func play(t *testing.T, seeds []uint64, scenario func(*plan)) Summary {
	t.Helper()
	results := make([]Result, len(seeds))
	var playing sync.WaitGroup
	for i, seed := range seeds {
		cores <- struct{}{}
		playing.Go(func() {
			results[i] = runScenario(seed, scenario, nil)
			<-cores
		})
	}
	playing.Wait()
	summary := Summary{Paths: map[string]Reach{}}
	for _, r := range results {
		summary.add(r)
		if scenario == nil {
			failure(t)(r)
		} else if r.Failure != "" {
			t.Errorf("with the dice of seed %d: %s", r.Seed, r.Failure)
		}
	}
	return summary
}

func failure(t *testing.T) func(Result) {
	return func(r Result) {
		if r.Failure != "" {
			t.Error(r)
		}
	}
}

// mustReach fails for each path that no seed has taken.
func (s Summary) mustReach(t *testing.T, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if s.Paths[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func seedsFrom(first uint64, count int) []uint64 {
	return seedsWhere(first, count, func(uint64) bool { return true })
}

// seedsWhere picks out seeds with a feature that few have.
func seedsWhere(first uint64, count int, wanted func(seed uint64) bool) (seeds []uint64) {
	for seed := first; len(seeds) < count; seed++ {
		if wanted(seed) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// planOf returns a scenario that has one seed's plan, whatever the dice.
func planOf(seed uint64) func(*plan) {
	var drawn plan
	runScenario(seed, func(p *plan) { drawn = *p }, nil)
	return func(p *plan) { *p = drawn }
}
