package check

import (
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// A backlog at a service with a rate cannot go faster than that rate. So a second does not count towards
// an effect's lateness if its service took at least half of its rate in it, or had just asked for a pause.

const second = history.Time(time.Second / time.Microsecond)

// readRates finds the busy seconds of each service that has a rate, and its share of 429s.
func (c *checker) readRates() {
	c.busy, c.Throttled = map[string]map[history.Time]bool{}, map[string]float64{}
	for name, service := range c.history.Manifest.AsRun(c.workload).Services {
		if c.Throttled[name] = 0; service.Rate == 0 {
			continue
		}
		busy, takenIn := map[history.Time]bool{}, map[history.Time]float64{}
		var taken, throttled float64
		for s := range c.history.Served(name) {
			at := s.Reached / second
			if s.Throttled {
				throttled++
				busy[at], busy[at+1] = true, true
				continue
			}
			taken++
			takenIn[at]++
			busy[at] = busy[at] || takenIn[at] >= service.Rate/2
		}
		c.busy[name], c.Throttled[name] = busy, throttled/max(taken, 1)
	}
}

// busyTime is how long an effect's service was busy between two moments.
func (c *checker) busyTime(e *history.Effect, from, to history.Time) (total time.Duration) {
	busy := c.busy[services[e.Kind]]
	for at := from / second; len(busy) > 0 && at < to/second; at++ {
		if busy[at] {
			total += time.Second
		}
	}
	return total
}

var services = [history.Refusal + 1]string{
	history.Write: workload.Inventory, history.Reversal: workload.Ledger, history.Message: workload.Email,
	history.Booking: workload.Carrier, history.Cancellation: workload.Carrier,
}
