package main

import (
	"context"
	"fmt"
	"math"
)

const (
	// halvings narrow the gap between a scale that holds and one that does not from a factor of 2 to one of 1.19.
	halvings = 2
	// leastScale ends a search in which nothing holds.
	leastScale = 0.005
)

// search returns the run at the highest scale at which no workflow fails, and the p99 added wait is within the limit.
func (t trial) search(ctx context.Context, measure func(context.Context, trial) (result, error)) (best result, _ error) {
	holds, fails, dir := 0.0, math.Inf(1), t.dir
	for left := halvings; t.Scale >= leastScale; {
		t.dir = fmt.Sprintf("%s-at-%.3f", dir, t.Scale)
		r, err := measure(ctx, t)
		if err != nil {
			return result{}, err
		}
		if r.Workflows.Failed == 0 && float64(r.AddedWait.P99) <= float64(t.within.Milliseconds()) {
			holds, best = t.Scale, r
		} else {
			fails = t.Scale
		}
		switch {
		case holds == 0:
			t.Scale /= 2
		case math.IsInf(fails, 1):
			t.Scale *= 2
		case left == 0:
			return best, nil
		default:
			t.Scale, left = math.Sqrt(holds*fails), left-1
		}
	}
	return result{}, fmt.Errorf("%s keeps a p99 of %v at no scale down to %v", t.system, t.within, leastScale)
}
