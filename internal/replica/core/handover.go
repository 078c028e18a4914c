package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"sluice/internal/replica/health"
)

// Each replica works out the delay with which it would serve as leader, and tells the others. A leader hands over once
// its delay has been much worse than a follower's for a second. So it need not know whether its CPU, its disk or a link is at fault.
//
// A leader does more work than a follower, so the load alone may make it the slowest. That must not send the lead round:
//
//	all three have the same CPU limit, which only the leader hits     1 hands over to 2, and is quick again
//	2 hits the limit                                                  2 hands over to 1
//
// So a replica that has handed over goes on saying how slow it was, as Health.Excuses, until the move has proved right.

const (
	// ownWorkShare discounts a replica's writes and tasks. They grow with the load, and a commit need not wait for the leader's disk.
	ownWorkShare = 4
	// A move was right if the old leader is still slow after sickWithoutLead, or the new one has been well for wellWithLead.
	sickWithoutLead, wellWithLead = 2 * time.Second, 10 * time.Second
	// Nothing is excused for longer than excuseFor. Being health.Unusable is never put down to the load.
	excuseFor, maxExcuse = 5 * time.Minute, health.Unusable / 5
	// transferTime is by when Raft has given a transfer up.
	transferTime = electionTimeout + 2*heartbeat
)

// Health is what a replica says of how well it would lead.
type Health struct {
	health.Reach
	Write, Task time.Duration // what one typically takes, or the one under way has taken
	State       health.State
	Excuses     time.Duration // a leader whose delay is not much worse than this stays
	// Spare is how much of the last spareWindow it did not spend on applying entries. It is 0 until that is known.
	Spare time.Duration
}

// Slow reports whether the replica has been much worse than another for long enough not to lead.
func (h Health) Slow() bool { return h.State >= health.Slow }

type checkup struct {
	health        Health
	writes, tasks stopwatch
	spare         spareMeter
	verdict       health.Verdict

	handoverTo      uint64
	handoverEnd     time.Duration // by timers.clock
	yields          uint64        // how often it has handed over for being slow,
	yielded, proven time.Duration // when it last did, and when that move will have proved right
}

// stopwatch times Writes or Tasks, by the ticks.
type stopwatch struct {
	health.Gauge
	began time.Duration
}

func (s *stopwatch) end(now time.Duration) { s.Add(now - s.began) }

func (s *stopwatch) read(now time.Duration, running bool) time.Duration {
	if running {
		return max(s.Typical(), now-s.began)
	}
	return s.Typical()
}

// Reached says how well the gateways reach this replica. Call it before each Tick.
func (n *Node) Reached(reach health.Reach) { n.health.Reach = reach }

// delayOf sums a replica's Health up. One that at most half as many gateways reach as reach another cannot serve.
func (n *Node) delayOf(h Health, stuck bool) time.Duration {
	most := n.health.Gateways
	for _, p := range n.peers {
		if n.isAlive(p) {
			most = max(most, p.health.Gateways)
		}
	}
	delay := h.Delay + (h.Write+h.Task)/ownWorkShare
	if stuck || most > 0 && h.Gateways <= most/2 {
		return max(delay, health.Unusable)
	}
	return delay
}

func (n *Node) delay() time.Duration { return n.delayBeside(n.peers...) }

// examine runs before each round of Hellos. It goes by the monotonic clock, since timers.clock hardly moves in a starved process.
func (n *Node) examine() {
	now, h, was := n.lastTick, &n.health, n.health
	h.Write, h.Task = n.writes.read(now, n.writing != nil), n.tasks.read(now, n.applying != nil)
	if h.Spare = n.spare.update(h.Spare, n.clock); n.installing {
		h.Spare, n.spare.known = 0, 0 // a snapshot spares it the entries
	}
	best := n.delay()
	for _, p := range n.peers {
		if n.isAlive(p) {
			best = min(best, n.delayOf(p.health, p.hello.Stuck))
		}
	}
	n.verdict.Observe(now, n.delay(), best)
	switch h.State = n.verdict.State(now); {
	case h.Slow() && !was.Slow():
		n.cfg.Logger.Warn("this replica is sick: it is much slower than another, and so should not lead",
			"gateways", h.Gateways, "ping", h.Delay, "write", h.Write, "apply", h.Task, "spare", h.Spare, "best_other", best)
	case !h.Slow() && was.Slow():
		n.cfg.Logger.Info("this replica is well again")
	}
	n.reviewMove(now, best)
}

// reviewMove stops excusing the leader once this replica's last move has proved right.
func (n *Node) reviewMove(now, best time.Duration) {
	leader := n.health
	if p := n.peer(n.state.Lead); p != nil {
		leader = p.health
	}
	if leader.State != health.Well {
		n.proven = now + wellWithLead
	}
	stillSick := !n.isLeader() && now-n.yielded >= sickWithoutLead && n.health.Slow() && health.MuchWorse(n.delay(), best)
	if stillSick || now >= n.proven || now-n.yielded >= excuseFor {
		n.health.Excuses = 0
	}
}

func (n *Node) excused() bool {
	excuse := n.health.Excuses
	for _, p := range n.peers {
		if n.isAlive(p) {
			excuse = max(excuse, p.health.Excuses)
		}
	}
	return !health.MuchWorse(n.delay(), excuse)
}

// considerHandOver runs at each of a leader's ticks.
func (n *Node) considerHandOver() {
	switch {
	case n.clock+transferTime < n.handoverEnd:
		n.transfer() // Raft gives up sooner than a successor can answer over a slow link.
	case n.clock < n.handoverEnd:
	case n.stopping:
		n.Stop()
	case n.health.Slow() && n.clock >= n.handoverEnd+stuckAfter && !n.excused() && n.handOver("it is sick", n.servesBetter):
		n.yields, n.yielded = n.yields+1, n.lastTick
		if n.delay() < health.Unusable {
			n.health.Excuses = min(n.delay(), maxExcuse)
		}
	case n.starting():
		n.handOver("it has much to apply", n.hasAppliedMore)
	}
}

// starting reports whether a leader has yet to apply what was logged before its term.
func (n *Node) starting() bool { return n.applied.Term != n.log.promise.Term }

// Stop makes the replica hand over its leadership, and campaign no more. It
// reports whether there is a successor to wait for.
func (n *Node) Stop() bool {
	n.stopping = true
	return n.handOver("it is stopping", func(successor) bool { return true })
}

// successor is a live follower, by how well it would lead.
type successor struct {
	*peer
	delay time.Duration
	match uint64
}

// done is how far it has both saved and applied the log.
func (s successor) done() uint64 { return min(s.hello.Applied, s.match) }

func (s successor) beats(other successor) bool {
	if better := health.MuchWorse(other.delay, s.delay); better || health.MuchWorse(s.delay, other.delay) {
		return better
	}
	if s.health.Slow() != other.health.Slow() {
		return other.health.Slow()
	}
	return cmp.Or(cmp.Compare(s.done(), other.done()), cmp.Compare(s.match, other.match)) > 0
}

// servesBetter reports whether s is much quicker than this replica, hears it, and could start at once.
func (n *Node) servesBetter(s successor) bool {
	return health.MuchWorse(n.delayBeside(s.peer), s.delay) && s.hello.Leader == n.cfg.ID &&
		n.log.bytes(s.done(), n.applied.Index) < n.cfg.Limits.Lag
}

// hasAppliedMore reports whether s has applied much that this replica, elected for its log alone, has yet to.
func (n *Node) hasAppliedMore(s successor) bool {
	return s.delay < health.Unusable && n.log.bytes(n.applied.Index, s.done()) >= n.cfg.Limits.Unapplied
}

// handOver picks the best of the followers that would do, and reports whether there is one.
func (n *Node) handOver(why string, wouldDo func(successor) bool) bool {
	var best successor
	n.followers(func(p *peer, progress tracker.Progress) {
		s := successor{p, n.delayOf(p.health, p.hello.Stuck), progress.Match}
		if n.isAlive(p) && !p.lost && s.match > 0 && wouldDo(s) && (best.peer == nil || s.beats(best)) {
			best = s
		}
	})
	if best.peer == nil {
		return false
	}
	n.cfg.Logger.Info("handing over leadership", "to", best.id, "because", why, "delay", n.delay(), "its_delay", best.delay)
	n.handoverTo, n.handoverEnd = best.id, n.clock+transferTime+2*min(n.health.Delay, health.Unusable)
	n.transfer()
	return true
}

func (n *Node) transfer() {
	n.raft.TransferLeader(n.handoverTo)
	n.drain()
}
