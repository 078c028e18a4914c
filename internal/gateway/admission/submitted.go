package admission

import (
	"time"

	"sluice/internal/replica/health"
)

// A submitted workflow is never held or refused here. The orderer starts no more than the cluster can take, and goes by Queueing.
// When both kinds flood a gateway, each gets about half:
//
//   - direct workflows get what submitted ones leave of the limit, and at least half of it;
//   - while submitted ones have more, the gateway overstates its queueing, so that fewer are started.

// overstated times the limit's target is more than the orderer steers to.
const overstated = 3

type shares struct {
	probes             health.Gauge
	directs, submitted average // admissions
}

func (s *shares) advance(elapsed time.Duration, direct, submitted int) {
	s.directs.add(float64(direct), elapsed, arrivalMemory)
	s.submitted.add(float64(submitted), elapsed, arrivalMemory)
}

// direct is the part of a rate of admissions that is for direct workflows.
func (s *shares) direct(rate float64) float64 { return max(rate/2, rate-s.submitted.value()) }

// CountSubmitted takes the Begin of a workflow that has a grant.
func (c *Controller) CountSubmitted() {
	c.arrived++
	c.admitted++
	c.submitted++
}

// Queueing is how long the last probes have typically waited.
func (c *Controller) Queueing() time.Duration {
	queueing := max(0, c.shares.probes.Typical()-c.limit.base)
	if c.Waiting() > 0 && c.shares.submitted.value() > c.shares.directs.value() {
		return overstated * queueing
	}
	return queueing
}

// holdsSubmitted reports whether the orderer's window must be shrinking. If that does not shorten the delay, it is not a queue.
func (c *Controller) holdsSubmitted() bool {
	return c.shares.submitted.value() >= 1 && c.limit.usual()-c.limit.base > tolerated
}
