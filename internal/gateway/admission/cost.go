package admission

import "time"

const (
	// targetBusy is the share of its cores that a limit leaves a gateway using. The rest clears the queue that a collection leaves.
	targetBusy = 0.95
	// Below leastBusy, most of the time goes to waking up, and says little about what more workflows would cost.
	leastBusy  = 0.5
	costMemory = 4 * time.Second
)

// cost estimates a gateway's own capacity from the CPU time that its workflows take. Unlike the delay, that is known
// before a surge has been let in.
type cost struct {
	busy average // seconds of all its cores, per second
	work average // in workflows. Half of each counts as it begins, and half as it ends
}

func (c *cost) advance(elapsed, busy time.Duration, admitted, ended int) {
	c.busy.add(busy.Seconds(), elapsed, costMemory)
	c.work.add(float64(admitted+ended)/2, elapsed, costMemory)
}

// ceiling is the rate of Begins that would keep the cores at targetBusy.
func (c *cost) ceiling() (rate float64, known bool) {
	if c.busy.value() < leastBusy {
		return 0, false
	}
	return max(leastRate, c.work.value()*targetBusy/c.busy.value()), true
}
