package core

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A replica cannot tell from its disk whether the disk is old, so every start is
// treated as if it had forgotten votes and acknowledgements:
//
//  1. Each peer fences its earlier runs, and forgets what they acknowledged.
//  2. Each peer then reports its term and last entry. The replica joins at the
//     highest term, and counts its vote in that term as spent.
//  3. It neither votes nor campaigns until its log is as up to date as theirs.
//     It catches up from the leader, or borrows from a peer if there is none.
//
// journal/returning-replicas.md has the argument.
type recovery struct {
	blank   bool   // its disk was empty, and step 3 has not been done since
	joined  bool   // step 2 is decided; Raft starts once that is durable
	voter   bool   // step 3 is done
	missed  uint64 // the last index at that moment
	waiting string

	followed  uint64   // the last term in which it heard a leader
	cursor    Position // the last entry that it was lent
	borrowing bool
}

type peer struct {
	id           uint64
	boot         uint64 // the only run of it that is listened to
	challenge    uint64 // ours, for it to echo
	echo         uint64 // its challenge
	wrongCluster bool   // it belongs to another cluster
	lost         bool   // its connection has closed since it was last heard
	sending      bool   // a snapshot is on its way to it

	reported bool // it has fenced our earlier runs, and the rest is set
	heard    time.Duration
	cluster  uint64
	hello    Hello
	health   Health
	clocks   Clocks
	clocksAt int64  // when they were heard, in milliseconds of the monotonic clock
	term     uint64 // the highest it reported
	// floor is the lowest last entry it reported. Each report covers all that
	// this replica may have acknowledged, and a higher one may be a tail that
	// was never saved and that nobody has any more.
	floor Position
}

func (n *Node) peer(id uint64) *peer {
	for _, p := range n.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (n *Node) isAlive(p *peer) bool { return p.reported && n.clock-p.heard < silentAfter }

func (n *Node) envelope(to uint64) Envelope {
	e := Envelope{From: n.cfg.ID, To: to, Cluster: n.saved.Cluster, Boot: n.boot}
	if p := n.peer(to); p != nil {
		e.Knows = p.boot
	}
	return e
}

func (n *Node) hello(p *peer) *Hello {
	h := &Hello{
		Challenge: p.challenge, Echo: p.echo,
		Term: n.log.promise.Term, Leader: n.state.Lead, Last: n.log.last(), Found: n.cfg.Found, Blank: n.blank,
		Applied: n.applied.Index, Stuck: n.stuck(), Lags: n.lags(),
	}
	for _, other := range n.peers {
		if n.isAlive(other) {
			h.Hears |= n.bit(other)
		}
	}
	if n.mayBorrow() && p == n.lender() {
		h.Borrow, h.Cursor, h.Commit = true, n.cursor, n.log.at(n.commit)
	}
	return h
}

func (n *Node) greet(p *peer) {
	n.send(Message{Envelope: n.envelope(p.id), Hello: n.hello(p), Clocks: n.clocks(), Health: new(n.health)})
}

func (n *Node) greetAll() {
	for _, p := range n.peers {
		n.greet(p)
	}
}

// admit returns the sender, if the message is between its current run and ours.
func (n *Node) admit(m Message) *peer {
	p := n.peer(m.From)
	if p == nil || m.To != n.cfg.ID || m.Hello == nil && m.Raft == nil {
		return nil
	}
	wasWrongCluster := p.wrongCluster
	if p.wrongCluster = m.Cluster != 0 && n.log.promise.Cluster != 0 && m.Cluster != n.log.promise.Cluster; p.wrongCluster {
		if !wasWrongCluster {
			n.cfg.Logger.Error("refusing a replica of another cluster", "peer", p.id)
		}
		return nil
	}
	if m.Raft == nil {
		n.shakeHands(p, m)
	}
	if m.Boot != p.boot || m.Knows != n.boot {
		return nil
	}
	return p
}

// shakeHands learns a peer's new run. Without the challenge, a delayed Hello
// could bring back a dead run, and with it an acknowledgement of entries that
// its successor no longer has.
func (n *Node) shakeHands(p *peer, m Message) {
	restarted := m.Boot != p.boot && m.Hello.Echo == p.challenge
	if restarted {
		p.boot, p.challenge, p.cluster = m.Boot, n.nonce(), m.Cluster
		n.Lost(p.id)
		n.forgetProgress(p.id)
	}
	if restarted || m.Hello.Challenge != p.echo {
		p.echo = m.Hello.Challenge
		n.greet(p)
	}
}

// forgetProgress makes a leader find out anew what a follower has. Raft never
// lowers its record of that, and would tell the follower to commit entries it
// has lost. Removing and adding the follower is the only way to reset it short
// of an election. That is local and never logged, and it is safe because with an
// odd number of voters a majority of the others is a majority of all.
func (n *Node) forgetProgress(id uint64) {
	if !n.isLeader() {
		return
	}
	for _, change := range []pb.ConfChangeType{pb.ConfChangeRemoveNode, pb.ConfChangeAddNode} {
		n.raft.ApplyConfChange(&pb.ConfChange{Type: change.Enum(), NodeId: &id})
	}
	n.drain()
}

func (n *Node) hear(p *peer, m Message) {
	h := m.Hello
	if !p.reported || h.Last.Before(p.floor) {
		p.floor = h.Last
	}
	p.reported, p.lost, p.heard, p.hello = true, false, n.clock, *h
	p.clocks, p.clocksAt, p.health = m.Clocks, n.lastTick.Milliseconds(), n.healthIn(m)
	p.term, p.cluster = max(p.term, h.Term, h.Last.Term), max(p.cluster, m.Cluster)
	if h.Borrow && m.Cluster == n.saved.Cluster {
		n.lend(p, h)
	}
}

// recover takes whichever steps have become possible.
func (n *Node) recover() {
	if n.voter {
		return
	}
	was := n.waiting
	if n.waiting = n.advance(); n.waiting == "" {
		n.voter, n.blank, n.missed = true, false, n.log.last().Index
	} else if n.waiting != was {
		n.cfg.Logger.Debug("may not vote yet", "waiting", n.waiting)
	}
}

// Complete reports whether the disk has all that the replica needed in order to vote.
func (n *Node) Complete() bool {
	return n.voter && n.log.written >= min(n.missed, n.log.last().Index)
}

// advance returns what the replica is waiting for.
func (n *Node) advance() string {
	if n.blank && n.majorityLostData() {
		if n.peersDisagree() {
			return "for the others to be of one cluster: after `sluice recover`, empty every disk but the recovered one"
		}
		return "for `sluice recover`: most replicas have lost their data, so commits may have been lost too"
	}
	if !n.joined {
		if waiting := n.join(); waiting != "" {
			return waiting
		}
	}
	if n.raft == nil {
		if n.dirty() || n.writing != nil {
			return "for its own disk"
		}
		n.startRaft()
		n.greetAll()
	}
	for _, p := range n.peers {
		if n.counts(p) && n.log.last().Before(p.floor) {
			return fmt.Sprintf("to catch up with replica %d", p.id)
		}
	}
	if n.installing {
		return "for a snapshot to be installed"
	}
	return ""
}

// majorityLostData reports whether this blank replica and the other blank ones are a majority of a
// cluster that has a history. A commit may have been on those alone, and the survivor cannot tell.
// A cluster that was just founded or restored has one entry at most.
func (n *Node) majorityLostData() bool {
	blanks, hasHistory := 1, false
	for _, p := range n.peers {
		if p.hello.Blank {
			blanks++
		}
		hasHistory = hasHistory || p.hello.Last.Index > 1
	}
	return hasHistory && blanks > len(n.cfg.Voters)/2
}

// peersDisagree reports whether two peers have the data of different clusters.
func (n *Node) peersDisagree() bool {
	var cluster uint64
	for _, p := range n.peers {
		if cluster != 0 && p.cluster != 0 && p.cluster != cluster {
			return true
		}
		cluster = max(cluster, p.cluster)
	}
	return false
}

// counts is false for a silent peer that the operator has said not to wait for, unless another
// peer still hears it. Then it is not dead, and may be making a majority with the original of this disk.
func (n *Node) counts(p *peer) bool {
	hears := func(witness *peer) bool { return n.isAlive(witness) && witness.hello.Hears&n.bit(p) != 0 }
	return !n.cfg.TrustDisk || n.clock < silentAfter || n.isAlive(p) || slices.ContainsFunc(n.peers, hears)
}

// bit stands for a peer in Hello.Hears.
func (n *Node) bit(p *peer) uint64 { return 1 << slices.Index(n.cfg.Voters, p.id) }

func (n *Node) join() (waiting string) {
	promise, heard := n.log.promise, 1
	term := max(promise.Term, n.log.last().Term)
	for _, p := range n.peers {
		switch {
		case !n.counts(p):
			continue
		case p.wrongCluster || p.cluster != 0 && promise.Cluster != 0 && p.cluster != promise.Cluster:
			return fmt.Sprintf("for replica %d, which belongs to another cluster", p.id)
		case !p.reported:
			return fmt.Sprintf("to hear from replica %d", p.id)
		}
		promise.Cluster, term = max(promise.Cluster, p.cluster), max(term, p.term)
		heard++
	}
	if heard <= len(n.cfg.Voters)/2 {
		return "to hear from a majority"
	}
	if promise.Cluster == 0 {
		if n.cfg.Damaged {
			return "for a replica that has the data, as its own was damaged and is set aside in damaged/; " +
				"if none has it, restore a backup"
		}
		if heard < len(n.cfg.Voters) || !n.isFounder() {
			return "for a cluster to be founded, as its disk is empty"
		}
		promise.Cluster = n.nonce()
	}
	// A vote for itself, without a campaign, keeps it from voting twice in this term.
	if term > promise.Term || term > 0 && promise.Vote == raft.None {
		promise.Term, promise.Vote = term, n.cfg.ID
	}
	n.log.promise, n.joined = promise, true
	return ""
}

// isFounder picks one of the replicas that were told to found, so that the cluster gets one identity.
func (n *Node) isFounder() bool {
	for _, p := range n.peers {
		if p.hello.Found && p.id < n.cfg.ID {
			return false
		}
	}
	return n.cfg.Found
}

func (n *Node) mayBorrow() bool {
	return n.raft != nil && !n.voter && !n.installing && n.state.Lead == raft.None
}

// lender is the live peer with the most up-to-date log, if that is ahead of ours.
// When all replicas restart, two are usually behind the third. They cannot elect
// it before they have caught up, so they copy its log first.
func (n *Node) lender() *peer {
	var lender *peer
	best := n.log.last()
	for _, p := range n.peers {
		if n.isAlive(p) && best.Before(p.hello.Last) {
			lender, best = p, p.hello.Last
		}
	}
	return lender
}

func (n *Node) lend(p *peer, h *Hello) {
	if n.raft == nil || n.installing || n.state.Lead != raft.None || !h.Last.Before(n.log.last()) {
		return
	}
	m := Message{Envelope: n.envelope(p.id), Hello: n.hello(p), Raft: &pb.Message{From: new(n.cfg.ID), To: new(p.id)}}
	for _, prev := range []Position{h.Last, h.Cursor, h.Commit} {
		if prev.Index >= h.Commit.Index && n.log.has(prev) {
			m.Raft.Type, m.Raft.Commit = pb.MsgApp.Enum(), new(n.commit)
			m.Raft.Index, m.Raft.LogTerm = &prev.Index, &prev.Term
			m.Raft.Entries, _ = n.log.Entries(prev.Index+1, n.log.last().Index+1, n.cfg.Limits.Message)
			n.send(m)
			return
		}
	}
	if h.Commit.Index < n.log.base {
		m.Raft.Type = pb.MsgSnap.Enum()
		m.Raft.Snapshot, _ = n.log.Snapshot()
		n.send(m)
	}
}

// borrow lets Raft take lent entries as if from a leader, and acknowledges nothing.
func (n *Node) borrow(p *peer, m Message) {
	if !n.mayBorrow() || !n.log.last().Before(m.Hello.Last) {
		return
	}
	// The entries may replace some that a leader knows us to have, so leave its term.
	term := max(n.log.promise.Term, m.Hello.Term, n.followed+1)
	lent := m.Raft
	n.borrowing = true
	_ = n.raft.Step(&pb.Message{
		Type: lent.Type, From: lent.From, To: lent.To, Term: &term,
		Index: lent.Index, LogTerm: lent.LogTerm, Entries: lent.Entries, Commit: lent.Commit, Snapshot: lent.Snapshot,
	})
	_ = n.raft.ForgetLeader()
	n.drain()
	n.borrowing = false
	if len(lent.Entries) == 0 {
		return
	}
	end := PositionOf(lent.Entries[len(lent.Entries)-1])
	if n.log.has(end) && (n.cursor.Before(end) || !n.log.has(n.cursor)) {
		n.cursor = end
		n.greet(p)
	}
}

// healthIn returns the Health that came with a Hello. A replica of 0.2.0 sends none, and is taken
// to be as well placed as this one. So only its being stuck, or this one's disk or machine, tells the two apart.
func (n *Node) healthIn(m Message) Health {
	if m.Health == nil {
		return Health{Reach: n.health.Reach}
	}
	return *m.Health
}
