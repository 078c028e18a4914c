package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/health"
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
		n.examine()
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
	n.considerHandOver()
	// While nothing commits, the log's clock stands still.
	if now.Mono-n.proposed.at >= heartbeat-TickEvery/2 && n.commit == n.log.last().Index && n.Room(true) {
		_ = n.Propose(now, nil) // no gateway waits for it
	}
}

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
		n.handoverEnd = min(n.handoverEnd, n.clock)
	}
	n.state = state
	if n.isLeader() {
		n.verdict = health.Verdict{} // or on probation it would hand over at the first slow moment
	}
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
