package outbox

// A queue may send one job for each effect that arrives, and DrainRate a second more.
//
// Left to its concurrency, a long backlog goes out at several times the usual rate, and
// every row of it comes from disk. That crowds out new work: see journal/outage.md.

// burstUs is how much of its rate a queue may save up, so that a hiccup's backlog goes at once.
const burstUs = 5_000_000

// jobUs is what one job costs a service's queue, in the log's time.
func (o *Outbox) jobUs(s *service) int64 {
	if rate := o.owner.Limits(s.Name).DrainRate; rate > 0 {
		return 1_000_000 / int64(rate)
	}
	return 0
}

func (o *Outbox) earn(s *service) { s.PacedUs -= o.jobUs(s) }

// spend reports whether the queue may send a job now, and charges it for one if so.
func (o *Outbox) spend(s *service) bool {
	now := o.owner.ClockUs()
	if s.PacedUs > now {
		return false
	}
	s.PacedUs = max(s.PacedUs, now-burstUs) + o.jobUs(s)
	return true
}
