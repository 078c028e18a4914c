package admission

import "time"

const (
	// TickEvery is how often Tick must be called.
	TickEvery = 25 * time.Millisecond
	// leastOpen attempts may always be open. Fewer cannot be the cause of a queue.
	leastOpen = 128

	// arrivalMemory is the time over which new workflows are counted. Their rate is compared with
	// the average rate of admissions. Above surgeFrom times that, they are a surge. Below overFrom times that, the
	// overload is over, so they no longer wait behind its backlog, which gets the rest of the capacity.
	arrivalMemory       = time.Second
	surgeFrom, overFrom = 1.5, 0.75
)

// Decide takes the answer to a Begin: 0 if it is admitted, and otherwise when to ask again.
// It must not call the Controller.
type Decide func(retryAfter time.Duration)

// Controller is one gateway's admission control. Its zero value admits everyone. It is not safe for
// concurrent use. Times are since any one moment shortly before the first call.
type Controller struct {
	limit    limit
	cost     cost
	arrivals average // of new workflows
	// carried is how many attempts were open, on average, when there was last no limit, queue or surge.
	carried float64

	// Since the last tick.
	arrived, admitted, submitted int
	busy                         time.Duration

	limited bool
	needed  time.Duration // when the limit was set, or last refused a Begin
	permits float64
	queue   queue
	shares  shares
}

// Observe takes the delay of a probe. Probes go one at a time.
func (c *Controller) Observe(now, delay time.Duration) {
	c.limit.observe(now, delay)
	c.shares.probes.Add(delay)
}

// Spend takes CPU time that the gateway has used, divided by the number of its cores.
func (c *Controller) Spend(busy time.Duration) { c.busy += busy }

// Limit is how many Begins a second are admitted, or 0 while all are.
func (c *Controller) Limit() int {
	if !c.limited {
		return 0
	}
	return max(1, int(c.rate()))
}

// Congested reports whether the delay is on its way to the target, so that work which can wait should.
func (c *Controller) Congested() bool { return c.limit.load(c.limit.mean) > lowLoad }

// Busy reports whether there is a limit, or a queue such as a limit or the orderer's window keeps.
func (c *Controller) Busy() bool { return c.limited || c.limit.load(c.limit.mean) > 1 }

// Waiting is how many Begins have no answer yet.
func (c *Controller) Waiting() int { return len(c.queue.waiting) }

// Begin calls decide once: at once if there is no limit, and otherwise from a Tick, within about maxWait.
func (c *Controller) Begin(now time.Duration, workflow string, decide Decide) {
	if !c.limited {
		c.arrived++
		c.admitted++
		decide(0)
		return
	}
	over := c.arrivals.value() < overFrom*c.limit.admitted.value()
	if c.queue.add(now, workflow, over, decide) {
		c.arrived++
	}
}

// Tick sets or lifts the limit, and answers Begins. open counts the admitted attempts that make work.
func (c *Controller) Tick(now time.Duration, open int) {
	elapsed := now - c.limit.now
	c.arrivals.add(float64(c.arrived), elapsed, arrivalMemory)
	c.cost.advance(elapsed, c.busy, c.admitted, int(c.limit.open)+c.admitted-open)
	c.limit.advance(now, c.admitted, open, c.limited || c.holdsSubmitted())
	c.shares.advance(elapsed, c.admitted-c.submitted, c.submitted)
	c.arrived, c.admitted, c.submitted, c.busy = 0, 0, 0, 0
	if c.limited {
		c.ration(now, elapsed, open)
		return
	}
	surging := c.arrivals.value() > surgeFrom*c.limit.admitted.value()
	if c.limit.quick(now) && !surging {
		c.carried = c.limit.opened.value()
	}
	ceiling, known := c.cost.ceiling()
	switch {
	case open < leastOpen:
	case surging && known && c.arrivals.value() > ceiling:
		c.limit.expect(ceiling)
		c.limited, c.needed = true, now
	case c.limit.standing(now, surging):
		c.limited, c.needed = true, now
	}
}

func (c *Controller) rate() float64 {
	if ceiling, known := c.cost.ceiling(); known {
		return min(ceiling, c.limit.rate())
	}
	return c.limit.rate()
}

// mayBeOpen is how many attempts may be open whatever the rate is. While probes are quick, that is somewhat more than were
// carried before the limit. The rate follows recent admissions, so alone it would keep a sick node's pace long after its recovery.
func (c *Controller) mayBeOpen(now time.Duration) int {
	if !c.limit.quick(now) {
		return leastOpen
	}
	return max(leastOpen, int(gain*c.carried))
}

func (c *Controller) ration(now, elapsed time.Duration, open int) {
	rate := c.rate()
	c.permits = min(c.permits+c.shares.direct(rate)*elapsed.Seconds(), 1+rate*maxWait.Seconds())
	c.admitted = min(max(int(c.permits), c.mayBeOpen(now)-open), c.Waiting())
	c.permits = max(0, c.permits-float64(c.admitted))
	c.queue.admit(c.admitted, elapsed)
	if c.queue.refuseOverdue(now, c.limit.admitted.value()) {
		c.needed = now
	}
	// After maxHint, every workflow that was refused has come back or has given up.
	if c.Waiting() == 0 && now-c.needed > maxHint {
		c.limited, c.permits, c.queue = false, 0, queue{}
	}
}
