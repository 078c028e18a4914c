package core

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxHeld bounds the answers that wait for the disk.
const maxHeld = 1 << 14

// A follower may have messagesInFlight times Limits.Message unacknowledged. For one that is catching
// up, that is read from the disk while commits wait. So it goes in chunks, each acknowledged by itself,
// and an acknowledgement makes room for only one more: see journal/scaling.md.
const messagesInFlight, chunksPerMessage = 4, 8

// Config describes a Node.
type Config struct {
	ID         uint64
	Voters     []uint64 // every replica; an odd number
	Found      bool     // may found a cluster if every replica's disk is empty
	Damaged    bool     // its data was found damaged, and was set aside
	TrustDisk  bool     // need not wait for a silent minority
	Incomplete bool     // the disk was empty at an earlier start, and has not caught up since
	Limits     Limits
	Rand       *rand.Rand // must differ from one start to the next
	Logger     *slog.Logger

	Log        Recovered
	Reader     LogReader
	Checkpoint Position

	// NotesCommits has a leader write its commit index in each entry, for whoever may recover from one disk.
	NotesCommits bool
}

// Node is one replica's part in Raft. It is not safe for concurrent use.
type Node struct {
	cfg   Config
	log   raftLog
	raft  *raft.RawNode // nil until it has joined
	state raft.SoftState
	// commit is Raft's commit index, and applied how far the Applier has come.
	commit  uint64
	applied Position
	outbox  []Message

	boot  uint64
	peers []*peer
	recovery
	timers
	checkup

	saved   Promise // durable
	writing *Write
	// Answers that wait for the current Write, and for the next.
	held, heldNext []Message

	applying *Task
	nextTask Task
	// What Raft is told when the current Task is done, and the next.
	acks, acksNext []*pb.Message
	installing     bool
}

// maxIdleEntries keeps a follower that is catching up from waiting for ticks.
const maxIdleEntries = 64

// NewNode starts from what the disk holds. It trusts none of it to be recent.
func NewNode(cfg Config) (*Node, error) {
	cfg.Voters = slices.Sorted(slices.Values(cfg.Voters))
	if len(cfg.Voters)%2 == 0 || cfg.Voters[0] == 0 || !slices.Contains(cfg.Voters, cfg.ID) {
		return nil, fmt.Errorf("replicas %v: need an odd number of ids above 0, with this one's (%d) among them", cfg.Voters, cfg.ID)
	}
	if cfg.Checkpoint.Index < cfg.Log.Base.Index || cfg.Checkpoint.Index > 0 && cfg.Log.Promise.Cluster == 0 {
		return nil, fmt.Errorf("%w: the log does not go with the checkpoint at %v", ErrDamaged, cfg.Checkpoint)
	}
	blank := cfg.Incomplete || cfg.Log.Promise.Cluster == 0
	if cfg.TrustDisk && blank {
		return nil, errors.New("--trust-disk is for a disk that has data, and this one is empty or was never filled: " +
			"wait for the other replicas, or if they are lost for good, see `sluice recover`")
	}
	n := &Node{cfg: cfg, saved: cfg.Log.Promise, commit: cfg.Checkpoint.Index, applied: cfg.Checkpoint}
	n.log = raftLog{reader: cfg.Reader, voters: cfg.Voters, checkpoint: cfg.Checkpoint}
	n.log.load(cfg.Log)
	n.cfg.Log = Recovered{}
	if !n.log.has(cfg.Checkpoint) {
		n.log.restart(cfg.Checkpoint)
	}
	n.boot, n.blank = n.nonce(), blank
	for _, id := range cfg.Voters {
		if id != cfg.ID {
			n.peers = append(n.peers, &peer{id: id, challenge: n.nonce()})
		}
	}
	n.greetAll()
	n.recover()
	return n, nil
}

func (n *Node) nonce() uint64 { return n.cfg.Rand.Uint64() | 1 }

func (n *Node) startRaft() {
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.cfg.ID,
		HeartbeatTick:             1,
		ElectionTick:              int(electionTimeout / heartbeat),
		Storage:                   &n.log,
		Applied:                   n.log.checkpoint.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             n.cfg.Limits.Message / chunksPerMessage,
		MaxCommittedSizePerReady:  2 * n.cfg.Limits.Message,
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          messagesInFlight * n.cfg.Limits.Message,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{n.cfg.Logger},
	})
	if err != nil {
		panic(err)
	}
	n.campaignSoon()
}

// Step takes a message that is not a snapshot.
func (n *Node) Step(m Message) {
	if !m.IsSnapshot() {
		n.step(m)
	}
}

// Offer takes a snapshot whose rows have all arrived. If it returns true the
// caller keeps them for a Task to install, and otherwise discards them.
func (n *Node) Offer(m Message) bool {
	if n.installing {
		return false
	}
	n.step(m)
	return n.installing
}

func (n *Node) step(m Message) {
	p := n.admit(m)
	switch {
	case p == nil:
	case m.Raft == nil:
		n.hear(p, m)
	case n.raft == nil || m.Cluster != n.saved.Cluster || !n.hasRoomFor(m.Raft):
	case m.Hello != nil:
		n.borrow(p, m)
	default:
		n.stepRaft(m.Raft)
	}
	n.recover()
}

func (n *Node) stepRaft(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote, pb.MsgTimeoutNow:
		if !n.voter {
			return
		}
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetTerm() >= n.log.promise.Term {
			n.followed = m.GetTerm()
			n.resetElection()
		}
	}
	_ = n.raft.Step(m) // only refuses what no peer sends
	n.drain()
	if m.GetType() == pb.MsgPreVote {
		n.outrun(m)
	}
}

// hasRoomFor is false while the disk or the machine is too far behind. The
// leader sends again what is dropped.
func (n *Node) hasRoomFor(m *pb.Message) bool {
	if m.GetType() == pb.MsgHeartbeat || raft.IsResponseMsg(m.GetType()) {
		return len(n.heldNext) < 2*maxHeld
	}
	if len(n.held)+len(n.heldNext) >= maxHeld {
		return false
	}
	return len(m.Entries) == 0 || !n.diskLags() && !n.machineIsStuck()
}

// machineIsStuck is false for a machine that is far behind and working. Its replica saves the log all
// the same, and reads it back itself. So it counts for a majority at once, and the leader is done with it.
func (n *Node) machineIsStuck() bool {
	return n.lags() && (n.machineStuck() || n.log.bytes(n.applied.Index, n.commit) >= n.cfg.Limits.MaxTail)
}

// lags reports whether the machine is far behind the log.
func (n *Node) lags() bool { return n.log.bytes(n.applied.Index, n.commit) >= n.cfg.Limits.Lag }

// outrunsAll reports whether every follower is there and lags. The further that
// went, the longer one of them would take to succeed this leader.
func (n *Node) outrunsAll() bool {
	keepsUpOrIsGone := func(p *peer) bool { return !n.isAlive(p) || !p.hello.Lags }
	return len(n.peers) > 0 && !slices.ContainsFunc(n.peers, keepsUpOrIsGone)
}

func (n *Node) diskLags() bool {
	limits := n.cfg.Limits
	return n.log.bytesAfter(n.log.written) >= limits.Lag ||
		n.log.bytes(n.log.checkpoint.Index, n.applied.Index) >= limits.Lag+16*limits.CheckpointBytes
}

// drain takes everything that Raft has to say. It follows every call into Raft,
// so the Node's view is never stale.
func (n *Node) drain() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if ready.SoftState != nil {
			n.changeState(*ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				n.store(m)
			case raft.LocalApplyThread:
				n.nextTask.Entries = append(n.nextTask.Entries, m.Entries...)
				n.acksNext = append(n.acksNext, m.Responses...)
			default:
				n.send(n.wrap(m))
			}
		}
	}
}

func (n *Node) store(m *pb.Message) {
	if m.Term != nil {
		n.log.promise.Term, n.log.promise.Vote, n.commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if m.Snapshot != nil {
		n.log.restart(Message{Raft: m}.SnapshotAt())
		n.nextTask, n.installing = Task{Install: true}, true
	}
	if len(m.Entries) > 0 {
		n.log.append(m.Entries)
	}
	for _, answer := range m.Responses {
		switch {
		case answer.GetType() == pb.MsgStorageAppendResp:
			_ = n.raft.Step(answer)
		case n.borrowing: // nobody leads, so there is nobody to acknowledge to
		case n.dirty():
			n.heldNext = append(n.heldNext, n.wrap(answer))
		default:
			n.held = append(n.held, n.wrap(answer))
		}
	}
	if n.writing == nil {
		n.release()
	}
}

// dirty reports whether there is something to save that no Write has held yet.
func (n *Node) dirty() bool {
	handed := n.saved
	if n.writing != nil {
		handed = n.writing.Promise
	}
	return n.log.promise != handed || n.log.reset || n.log.handed < n.log.last().Index
}

func (n *Node) release() {
	for _, m := range n.held {
		if m.To == n.cfg.ID {
			_ = n.raft.Step(m.Raft)
		} else {
			n.send(m)
		}
	}
	n.held = nil
}

func (n *Node) wrap(m *pb.Message) Message {
	return Message{Envelope: n.envelope(m.GetTo()), Raft: m}
}

func (n *Node) send(m Message) {
	if m.IsSnapshot() {
		p := n.peer(m.To)
		if p.sending {
			return // Raft will hear how the one under way ends
		}
		p.sending = true
	}
	n.outbox = append(n.outbox, m)
}

// Work returns what has come up since the last call.
func (n *Node) Work() Work {
	var w Work
	// The log may not start after the checkpoint, so a snapshot is installed first.
	if n.writing == nil && n.joined && !n.installing && n.dirty() {
		n.writing, n.writeStart = n.log.nextWrite(), n.clock
		n.held, n.heldNext = append(n.held, n.heldNext...), nil
		w.Write, n.writes.began = n.writing, n.lastTick
	}
	if n.applying == nil && n.taskIsDue() {
		n.nextTask.Leading = n.isLeader()
		n.applying, n.nextTask, n.taskStart = new(n.nextTask), Task{}, n.clock
		n.acks, n.acksNext = n.acksNext, nil
		w.Task, n.tasks.began = n.applying, n.lastTick
	}
	w.Messages, n.outbox = n.outbox, nil
	return w
}

// taskIsDue lets a follower's entries gather until the next tick. Nobody waits for
// them, and the machine runs faster through many at once, with its code in the cache.
//
// Raft hands over only so many bytes at a time. If that much waited for each tick, a follower
// would apply under 100 MB a second, fall behind for good, and so stop its leader.
func (n *Node) taskIsDue() bool {
	entries := len(n.nextTask.Entries)
	plenty := entries >= maxIdleEntries || entries > 0 && n.log.bytes(n.applied.Index, n.commit) >= n.cfg.Limits.Message
	return n.nextTask.Install || plenty || entries > 0 && (n.isLeader() || n.clock > n.taskStart)
}

// Written says that the last Write is durable.
func (n *Node) Written() {
	if n.writing.Promise != n.saved {
		n.resetElection() // an election's time runs from when its votes can be sent
	}
	n.saved, n.writing, n.log.written = n.writing.Promise, nil, n.log.handed
	n.writes.end(n.lastTick)
	n.log.cool(n.cfg.Limits.Hot)
	if n.raft != nil {
		n.release()
		n.drain()
	}
	n.recover()
}

// Applied says that the last Task is done, and where it left the machine.
func (n *Node) Applied(at Position) {
	if n.applying.Install {
		n.installing = false
	}
	n.applied, n.applying = at, nil
	n.tasks.end(n.lastTick)
	for _, ack := range n.acks {
		_ = n.raft.Step(ack)
	}
	n.acks = nil
	n.drain()
	n.recover()
}

// Checkpointed says that a checkpoint is durable, so that the log can be cut.
func (n *Node) Checkpointed(at Position) {
	if at.Index <= n.log.checkpoint.Index {
		return
	}
	n.log.checkpoint = at
	cut := min(n.log.tailStart(n.cfg.Limits.Tail), n.applied.Index)
	// Without the entries that follow its snapshot, a follower would need one snapshot after another.
	n.followers(func(p *peer, progress tracker.Progress) {
		needs := progress.Next - 1
		if progress.State == tracker.StateReplicate {
			needs = progress.Match
		}
		if n.isAlive(p) && needs >= n.log.base && n.log.bytesAfter(needs) < n.cfg.Limits.MaxTail {
			cut = min(cut, needs)
		}
	})
	n.log.compact(cut)
}

func (n *Node) followers(visit func(*peer, tracker.Progress)) {
	if !n.isLeader() {
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != n.cfg.ID {
			visit(n.peer(id), progress)
		}
	})
}

// SnapshotSent ends the sending of a snapshot.
func (n *Node) SnapshotSent(to uint64, installed bool) {
	n.peer(to).sending = false
	status := raft.SnapshotFailure
	if installed {
		status = raft.SnapshotFinish
	}
	n.raft.ReportSnapshot(to, status)
	n.drain()
}

func (n *Node) isLeader() bool { return n.state.RaftState == raft.StateLeader }

func (n *Node) leading() bool {
	return n.isLeader() && n.applied.Term == n.log.promise.Term && !n.stopping && n.clock >= n.handoverEnd
}

// Status describes the replica. Whenever Leading or Term changes, the caller
// must drop its gateways, so that they send again what is unanswered.
func (n *Node) Status() Status {
	return Status{
		ID:       n.cfg.ID,
		Cluster:  n.saved.Cluster,
		Leader:   n.state.Lead,
		Term:     n.log.promise.Term,
		Applied:  n.applied.Index,
		Last:     n.log.last().Index,
		Leading:  n.leading(),
		CaughtUp: n.voter && n.state.Lead != raft.None && n.applied.Index >= n.missed && n.applied.Term == n.log.promise.Term && !n.lags(),
		Waiting:  n.waiting,

		Committed: n.commit, Health: n.health, Yields: n.yields, SinceYield: n.lastTick - n.yielded,
	}
}

// Room reports whether the leader can take more commands. There is room for
// urgent ones well after there is none for the rest.
func (n *Node) Room(urgent bool) bool {
	limit := n.cfg.Limits.Unapplied
	if urgent {
		limit += n.cfg.Limits.Lag / 2
	}
	return n.log.bytesAfter(n.applied.Index) < limit && !n.diskLags() && (urgent || !n.outrunsAll())
}

// Replicating reports whether the log has an entry that is not committed yet.
func (n *Node) Replicating() bool { return n.commit < n.log.last().Index }

// Propose logs the batches as one entry.
func (n *Node) Propose(now Time, batches []Batch) error {
	if !n.leading() {
		return ErrNotLeading
	}
	var elapsed time.Duration
	var leadership, committed uint64
	if n.proposed.term == n.log.promise.Term {
		elapsed = min(now.Mono.Truncate(time.Microsecond)-n.proposed.at, maxElapsed)
	} else {
		leadership = n.boot + n.log.promise.Term // a copy of this disk can win the same term, but has another boot
	}
	if n.cfg.NotesCommits {
		committed = n.commit
	}
	if err := n.raft.Propose(encodeEntry(elapsed, now.Lag, n.readTimeOfDay(now), leadership, committed, batches)); err != nil {
		return fmt.Errorf("%w: %w", ErrNotLeading, err)
	}
	n.proposed.term, n.proposed.at = n.log.promise.Term, now.Mono.Truncate(time.Microsecond)
	n.drain()
	return nil
}
