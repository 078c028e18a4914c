package check

import (
	"slices"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// A backlog at a service with a rate cannot go faster than that rate. So a second does not count towards
// an effect's lateness if its service took at least half of its rate in it. Nor does the second after a 429.
// That ends once twice as many effects have been delivered as could have been ahead of it.

const second = history.Time(time.Second / time.Microsecond)

const (
	mostThrottled = 0.1
	// learningThrottles allows for the requests that are under way before the first 429 tells of a limit.
	learningThrottles = 100
)

// queue has the effects of one kind: when their workflows arrived, and when they reached the stub. Each list is sorted.
type queue struct{ arrived, reached []history.Time }

func (c *checker) readQueues() {
	c.queues = map[history.Kind]*queue{}
	for kind, service := range services {
		if c.busy[service] != nil {
			c.queues[history.Kind(kind)] = new(queue)
		}
	}
	for number := 0; len(c.queues) > 0 && number < c.history.Len(); number++ {
		c.history.Read(number, &c.w)
		for _, e := range c.w.Effects {
			if q := c.queues[e.Kind]; q != nil {
				q.arrived, q.reached = append(q.arrived, c.w.Scheduled), append(q.reached, e.Reached)
			}
		}
	}
	for _, q := range c.queues {
		slices.Sort(q.arrived)
		slices.Sort(q.reached)
	}
}

// lastTurn is when the queue stops excusing an effect that has been due since some time.
func (q *queue) lastTurn(due history.Time) history.Time {
	arrived, _ := slices.BinarySearch(q.arrived, due+1)
	gone, _ := slices.BinarySearch(q.reached, due)
	if place := gone + 2*max(arrived-gone, 0); place < len(q.reached) {
		return q.reached[place]
	}
	return never
}

// readRates finds how much of each second a service with a rate was busy, and its share of 429s.
func (c *checker) readRates() {
	c.busy, c.Throttled = map[string]map[history.Time]time.Duration{}, map[string]float64{}
	for name, service := range c.history.Manifest.AsRun(c.workload).Services {
		if c.Throttled[name] = 0; service.Rate == 0 {
			continue
		}
		busy, takenIn := map[history.Time]time.Duration{}, map[history.Time]float64{}
		var taken float64
		var throttled []history.Time
		for s := range c.history.Served(name) {
			if s.Throttled {
				throttled = append(throttled, s.Reached)
				continue
			}
			taken++
			at := s.Reached / second
			takenIn[at]++
			if takenIn[at] >= service.Rate/2 {
				busy[at] = time.Second
			}
		}
		addPauses(busy, throttled)
		c.busy[name], c.Throttled[name] = busy, float64(len(throttled))/max(taken, 1)
		c.checkPaced(name, float64(len(throttled)), taken)
	}
	c.readQueues()
}

func (c *checker) checkPaced(service string, throttled, taken float64) {
	if throttled > learningThrottles+mostThrottled*taken {
		c.report(Unpaced, "%s answered 429 to %.0f requests, and took %.0f", service, throttled, taken)
	}
}

// addPauses counts the second for which each 429 asked.
func addPauses(busy map[history.Time]time.Duration, throttled []history.Time) {
	slices.Sort(throttled)
	var counted history.Time
	for _, asked := range throttled {
		for counted = max(counted, asked); counted < asked+second; {
			at := counted / second
			next := min((at+1)*second, asked+second)
			busy[at], counted = min(busy[at]+next.Sub(counted), time.Second), next
		}
	}
}

// busyTime is how long an effect's service was busy between two moments.
func (c *checker) busyTime(e *history.Effect, from, to history.Time) (total time.Duration) {
	busy := c.busy[services[e.Kind]]
	if q := c.queues[e.Kind]; q != nil {
		to = min(to, q.lastTurn(from))
	}
	for at := from / second; len(busy) > 0 && at < to/second; at++ {
		total += busy[at]
	}
	return total
}

var services = [history.Refusal + 1]string{
	history.Write: workload.Inventory, history.Reversal: workload.Ledger, history.Message: workload.Email,
	history.Booking: workload.Carrier, history.Cancellation: workload.Carrier,
}
