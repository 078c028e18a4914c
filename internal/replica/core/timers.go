package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// TickEvery is how often Tick should be called.
const TickEvery = 10 * time.Millisecond

const (
	heartbeat       = 50 * time.Millisecond
	electionTimeout = 400 * time.Millisecond // to twice that
	preVoteRetry    = 100 * time.Millisecond // to twice that
	stagger         = 40 * time.Millisecond  // between replicas that have the same reason to campaign
	maxElapsed      = 250 * time.Millisecond // see wire.Entry
	stuckAfter      = time.Second            // for one Write or Task
	silentAfter     = time.Second            // without a Hello
)

// timers replace Raft's own election timer, which draws from crypto/rand and so
// cannot be replayed. Raft is ticked only while it leads.
type timers struct {
	lastTick time.Duration
	// clock leaves out the time for which this process did not run: a replica
	// that was itself starved has no reason to suspect the leader.
	clock time.Duration

	nextBeat              time.Duration
	heardLeader, campaign time.Duration
	writeStart, taskStart time.Duration
	handoverEnd           time.Duration
	stopping              bool
	day                   timeOfDay
	nextClockWarning      time.Duration
	proposed              struct {
		term uint64
		at   time.Duration
	}
}

// Tick lets time pass.
func (n *Node) Tick(now Time) {
	n.clock += min(now.Mono-n.lastTick, heartbeat)
	n.lastTick = now.Mono
	n.readTimeOfDay(now)
	beat := n.clock >= n.nextBeat
	if beat {
		n.nextBeat = max(n.nextBeat+heartbeat, n.clock)
		n.greetAll()
	}
	n.recover()
	switch {
	case n.raft == nil:
	case n.isLeader():
		n.tickLeader(now, beat)
	default:
		n.tickFollower()
	}
}

func (n *Node) tickLeader(now Time, beat bool) {
	if beat {
		n.raft.Tick()
		n.drain()
	}
	if (n.stopping || n.starting() && !n.stuck()) && n.clock >= n.handoverEnd || n.stuck() && n.clock >= n.handoverEnd+stuckAfter {
		n.handOver()
	}
	// While nothing commits, the log's clock stands still.
	if now.Mono-n.proposed.at >= heartbeat-TickEvery/2 && n.commit == n.log.last().Index && n.Room(true) {
		_ = n.Propose(now, nil) // no gateway waits for it
	}
}

// starting reports whether a leader has yet to apply what was logged before its term.
func (n *Node) starting() bool { return n.applied.Term != n.log.promise.Term }

func (n *Node) tickFollower() {
	// Raft ignores candidates while it knows a leader. Forget it a little early,
	// so that the first replica to time out finds the other one willing.
	if n.state.Lead != raft.None && n.clock-n.heardLeader >= electionTimeout-heartbeat {
		_ = n.raft.ForgetLeader()
	}
	promising := n.log.promise != n.saved
	if n.clock >= n.campaign && n.voter && !n.stopping && !n.installing && !promising && !n.stuck() {
		n.campaign = n.clock + n.jitter(preVoteRetry)
		_ = n.raft.Campaign()
	}
	n.drain()
}

func (n *Node) jitter(d time.Duration) time.Duration {
	return d + time.Duration(n.cfg.Rand.Int64N(int64(d)))
}

func (n *Node) resetElection() {
	n.heardLeader, n.campaign = n.clock, n.clock+n.jitter(electionTimeout)
}

// campaignSoon is for when there is probably no leader. If there is one, the
// pre-vote fails and nothing is disturbed.
func (n *Node) campaignSoon() {
	n.campaign = n.clock + TickEvery + stagger*time.Duration(slices.Index(n.cfg.Voters, n.cfg.ID))
}

// outrun campaigns at once when a replica with a shorter log has, and this one misses
// the leader too. The other cannot win, so waiting for it would only prolong the election.
func (n *Node) outrun(preVote *pb.Message) {
	shorter := Position{preVote.GetLogTerm(), preVote.GetIndex()}.Before(n.log.last())
	if shorter && n.state == (raft.SoftState{RaftState: raft.StateFollower}) && preVote.GetTerm() > n.log.promise.Term {
		n.campaign = n.clock
		n.tickFollower()
	}
}

func (n *Node) changeState(state raft.SoftState) {
	if n.isLeader() {
		n.resetElection()
	}
	n.state = state
}

// Lost says that a peer's connection was closed, which is quicker news of a
// crash than its silence.
func (n *Node) Lost(id uint64) {
	if p := n.peer(id); p != nil {
		p.lost = true
	}
	if n.raft != nil && n.state.Lead == id {
		_ = n.raft.ForgetLeader()
		n.drain()
		n.campaignSoon()
	}
}

func (n *Node) stuck() bool {
	return n.writing != nil && n.clock-n.writeStart >= stuckAfter || n.machineStuck() || n.diskLags()
}

func (n *Node) machineStuck() bool { return n.applying != nil && n.clock-n.taskStart >= stuckAfter }

// Stop makes the replica hand over its leadership, and campaign no more. It
// reports whether there is a successor to wait for.
func (n *Node) Stop() bool {
	n.stopping = true
	return n.handOver()
}

// successor is a live follower, by how well it would lead.
type successor struct {
	id             uint64
	stuck          bool
	applied, match uint64
}

// beats prefers whoever has both saved and applied the most: either alone may hide a stuck disk or machine.
func (s successor) beats(other successor) bool {
	if other.id == raft.None || s.stuck != other.stuck {
		return other.id == raft.None || other.stuck
	}
	return cmp.Or(cmp.Compare(min(s.applied, s.match), min(other.applied, other.match)), cmp.Compare(s.match, other.match)) > 0
}

// wouldDoBetter reports whether s has got past what this replica is stuck in, or has
// applied much that this one, elected for its log alone, has yet to.
// When every replica is slow, a change of leader only makes things worse.
func (n *Node) wouldDoBetter(s successor) bool {
	if !n.stuck() {
		return !s.stuck && n.log.bytes(n.applied.Index, min(s.applied, s.match)) >= n.cfg.Limits.Unapplied
	}
	if s.stuck || n.writing != nil && s.match <= n.log.written {
		return false
	}
	if !n.machineStuck() || len(n.applying.Entries) == 0 {
		return true
	}
	return s.applied >= n.applying.Entries[len(n.applying.Entries)-1].GetIndex()
}

func (n *Node) handOver() bool {
	var best successor
	n.followers(func(p *peer, progress tracker.Progress) {
		s := successor{p.id, p.hello.Stuck, p.hello.Applied, progress.Match}
		if n.isAlive(p) && !p.lost && s.match > 0 && s.beats(best) {
			best = s
		}
	})
	if best.id == raft.None || !n.stopping && !n.wouldDoBetter(best) {
		return false
	}
	n.cfg.Logger.Info("handing over leadership", "to", best.id, "stuck", n.stuck(), "stopping", n.stopping)
	n.handoverEnd = n.clock + electionTimeout + 2*heartbeat // by when Raft has given up
	n.raft.TransferLeader(best.id)
	n.drain()
	return true
}
