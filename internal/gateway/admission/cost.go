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
	// earlyShare of a workflow's cost is counted as it begins, and the rest as it ends.
	earlyShare = 0.2
)

// cost estimates a gateway's own capacity from the CPU time that its workflows take. Unlike the delay, that is known
// before a surge has been let in.
type cost struct {
	busy average // seconds of all its cores, per second
	work average // in workflows
}

func (c *cost) advance(elapsed, busy time.Duration, admitted, ended int) {
	c.busy.add(busy.Seconds(), elapsed, costMemory)
	c.work.add(earlyShare*float64(admitted)+(1-earlyShare)*float64(ended), elapsed, costMemory)
}

// ceiling is the rate of Begins that would keep the cores at targetBusy.
// A busier gateway shares more of its wake-ups and writes, so its time grows only as about the square root of its work.
func (c *cost) ceiling() (rate float64, known bool) {
	busy := c.busy.value()
	if busy < leastBusy {
		return 0, false
	}
	return max(leastRate, c.work.value()*math.Pow(targetBusy/busy, 2)), true
}
