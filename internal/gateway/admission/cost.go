package admission

import (
	"math"
	"time"
)

const (
	// targetBusy is the share of its cores that a limit leaves a gateway using. The rest clears the queue that a collection leaves.
	targetBusy = 0.94
	// Below leastBusy, most of the time goes to waking up, and says little about what more workflows would cost.
	leastBusy  = 0.5
	costMemory = 4 * time.Second
	// leastGrowth is the factor by which the rate may always exceed its average. A limit that starts too low is slow to rise.
	leastGrowth = 2
	// earlyShare of a workflow's cost is counted as it begins, and the rest as it ends.
	earlyShare = 0.2
)

// cost estimates a gateway's own capacity from the CPU time that its workflows take. Unlike the delay, that is known
// before a surge has been let in.
type cost struct {
	busy average // seconds of all its cores, per second
	work average // in workflows

	lastOccupancy float64
	occupancy     average
	admitted      average
}

func (c *cost) advance(elapsed, busy time.Duration, admitted, ended int) {
	c.busy.add(busy.Seconds(), elapsed, costMemory)
	c.work.add(earlyShare*float64(admitted)+(1-earlyShare)*float64(ended), elapsed, costMemory)
	c.occupancy.hold(c.lastOccupancy, elapsed, costMemory)
	c.admitted.add(float64(admitted), elapsed, leastMemory)
}

// ceiling is the lower of the two below.
func (c *cost) ceiling() (rate float64, known bool) {
	rate = min(c.ownCeiling(), c.sharedCeiling())
	return max(leastRate, rate), !math.IsInf(rate, 1)
}

// sharedCeiling bounds how fast the rate grows while the gateway's or the leader's cores have little idle time.
// Each gateway multiplies its own rate, so together they keep to the leader's ceiling without knowing of each other.
//
// It never lowers the rate. Cores that are full may still have room, since batches grow with the load, and other programs give way.
func (c *cost) sharedCeiling() float64 {
	occupancy := c.occupancy.value()
	if occupancy < leastBusy {
		return math.Inf(1)
	}
	return c.admitted.value() * max(leastGrowth, room(occupancy))
}

// ownCeiling is the rate of Begins that would keep the cores at targetBusy.
func (c *cost) ownCeiling() float64 {
	busy := c.busy.value()
	if busy < leastBusy {
		return math.Inf(1)
	}
	return c.work.value() * room(busy)
}

// room is the factor by which work may grow until the cores are at targetBusy.
// A busier process shares more of its wake-ups and writes, so its time grows only as about the square root of its work.
func room(busy float64) float64 { return math.Pow(targetBusy/busy, 2) }
