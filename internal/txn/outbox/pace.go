package outbox

import "cmp"

// A queue may send one job for each effect that arrives, and a set number a second more.
//
// Left to its concurrency, a long backlog goes out at several times the usual rate, and
// every row of it comes from disk. That crowds out new work: see journal/outage.md.

const (
	// burstUs is how much of its rate a queue may save up, so that a hiccup's backlog goes at once.
	burstUs = 5_000_000
	// leastRate keeps a long outage of a quiet service from taking as long again to make up.
	leastRate = 2500
	// A report of congestion speaks for the last congestedUs, in which a backlog shrinks at 1/slowdown of its rate.
	congestedUs, slowdown = 500_000, 8
)

// watchFill is called before an effect joins the queue.
func (o *Outbox) watchFill(s *service) {
	now := o.owner.ClockUs()
	if s.Head == s.Tail && o.line.count(s.Name) == 0 {
		s.QueuedUs, s.FillRate = now, 0
	}
	s.FillRate = max(s.FillRate, int64(s.Owed)*1_000_000/(now-s.QueuedUs+burstUs))
}

// jobUs is what one job costs a service's queue, in the log's time. Unless
// a rate is set, a backlog takes a little less time to clear than it took to build.
func (o *Outbox) jobUs(s *service) int64 {
	return 1_000_000 / cmp.Or(int64(o.owner.Limits(s.Name).DrainRate), max(leastRate, s.FillRate+s.FillRate/8))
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

// SlowDrains follows a gateway's report that commands are queueing. A drain can keep the state machine's one thread
// busy with reads of the disk, and admission control would then refuse new work to make room for old.
//
// Jobs that arrivals have earned still go, so a backlog shrinks under any load. A rate that an operator has set stands.
func (o *Outbox) SlowDrains() {
	now := o.owner.ClockUs()
	for _, name := range o.Services() {
		if s := o.peek(name); s.Head == s.Tail && o.Postponed(name)+o.line.count(name) == 0 || o.owner.Limits(name).DrainRate != 0 {
			continue
		}
		s := o.service(name)
		spanUs := min(now-s.YieldedUs, congestedUs) // so that the reports of several gateways count once
		s.PacedUs += spanUs - spanUs/slowdown
		s.YieldedUs = now
	}
}
