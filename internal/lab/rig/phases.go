package rig

import (
	"math"
	"time"

	"sluice/internal/lab/workload"
)

// settleFor is how long after a change of the rate the commits take to follow it.
const settleFor = 8 * time.Second

// phase is a stretch of the load at one rate. Its times count from the start.
type phase struct {
	from, measuredFrom, until time.Duration
	gateways                  int // that start workflows
	firstWorkflow             int
}

type phases []*phase

func phasesOf(w *workload.Workload, gateways int) (all phases, workflows int) {
	var from time.Duration
	for _, load := range w.Load {
		p := &phase{from: from, until: from + load.For.Truncate(time.Millisecond), firstWorkflow: workflows}
		p.gateways = int(math.Round(float64(gateways) * load.Rate / w.PeakRate()))
		p.measuredFrom = min(max(w.Warmup, from+settleFor), p.until-load.For/4)
		all, workflows, from = append(all, p), workflows+p.gateways*int(load.For.Milliseconds()), p.until
	}
	return all, workflows
}

// at returns nil before and after the load.
func (all phases) at(t time.Duration) *phase {
	for _, p := range all {
		if p.from <= t && t < p.until {
			return p
		}
	}
	return nil
}

// measuring is at, but nil while the phase is still settling.
func (all phases) measuring(t time.Duration) *phase {
	if p := all.at(t); p != nil && t >= p.measuredFrom {
		return p
	}
	return nil
}
