package core

import (
	"slices"
	"time"
)

// A leader whose machine is full limits the cluster, though its pings are quick. That is either the load or its processor.
// Followers apply the same log, so the time that they take for it tells which:
//
//	the leader applies for 95% of its time, and the followers for 85%     none would do better, and nothing moves
//	the leader applies for 95%, and a follower for 65%                    that follower outpaces the leader
//
// To be outpaced counts as a delay, so the rules of handover.go decide when the lead moves, and keep it from going round.
// journal/outpaced-leader.md has the reasons for the numbers.

const (
	// spareWindow is about how far Health.Spare looks back. It outlasts a collection of garbage.
	spareWindow = 4 * time.Second
	// A leader is full above fullPercent of its time. A follower outpaces it with under outpacePercent of the leader's time.
	fullPercent, outpacePercent = 85, 75
	// outpacedDelay is about what a command waits for a full machine. It is within maxExcuse.
	outpacedDelay = 150 * time.Millisecond
)

// spareMeter keeps Health.Spare.
type spareMeter struct {
	worked               time.Duration
	readAt, workedAtRead time.Duration
	known                time.Duration // how much of the last spareWindow it has measured
}

// Worked says for how long the machine has applied entries since the replica started, with the task under way. Call it before each Tick.
// Queries are left out, since only a leader has any.
func (n *Node) Worked(total time.Duration) { n.spare.worked = total }

// update goes by timers.clock, so time in which the process did not run is not spare. Nor is much of it work,
// or a stall of all the replicas would count against whichever was applying.
func (m *spareMeter) update(spare, clock time.Duration) time.Duration {
	elapsed, worked := clock-m.readAt, m.worked-m.workedAtRead
	m.readAt, m.workedAtRead = clock, m.worked
	m.known += elapsed - m.known*elapsed/spareWindow
	return max(0, spare-spare*elapsed/spareWindow+elapsed-min(worked, 2*elapsed))
}

// isOutpacedBy is false for a follower that has time only because it lacks entries.
// Time that was not measured is neither the leader's work nor the follower's rest, or a leader that has just started would seem full.
func (n *Node) isOutpacedBy(p *peer) bool {
	own, its := n.spare.known-n.health.Spare, spareWindow-p.health.Spare
	return n.isLeader() && 100*own > fullPercent*spareWindow && 100*its < outpacePercent*own &&
		n.isAlive(p) && n.log.bytes(p.hello.Applied, n.applied.Index) < 2*n.cfg.Limits.Unapplied
}

// delayBeside is this replica's delay, for a comparison with some others.
func (n *Node) delayBeside(others ...*peer) time.Duration {
	delay := n.delayOf(n.health, n.stuck())
	if slices.ContainsFunc(others, n.isOutpacedBy) {
		delay += outpacedDelay
	}
	return delay
}
