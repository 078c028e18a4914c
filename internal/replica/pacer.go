package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
)

const (
	// spareEvery is how often new entries go to a follower that a majority does not need.
	spareEvery = 10 * time.Millisecond
	// lateAfter is how long the log may go without a commit before every follower is needed.
	lateAfter = 2 * time.Millisecond
)

// peer is the way to another replica.
type peer struct {
	id   uint64
	conn atomic.Pointer[link.Conn] // nil while there is none
	due  atomic.Bool               // something is queued that should not wait
	fed  atomic.Bool               // it was sent committed entries, since its reader last looked

	// Only a turn uses these.
	news   core.Message // of a commit, which any later append repeats
	held   bool         // entries are queued that may wait
	sentAt time.Duration
	acked  uint64
}

func (p *peer) put(m core.Message) {
	if conn := p.conn.Load(); conn != nil {
		conn.Put(link.Message, m.Append)
	}
}

func (p *peer) hurry(now time.Duration) {
	p.held, p.sentAt = false, now
	p.due.Store(true)
}

// send follows every turn.
func (p *peer) send() {
	if conn := p.conn.Load(); conn != nil && p.due.Swap(false) {
		conn.Send()
	}
}

// pacer decides when messages leave. Every packet of entries costs its follower a sync,
// and a commit needs only a majority. So entries go at once to the quickest followers, and
// in batches to the spare ones, unless a commit is late. To Raft it is all delay and loss.
type pacer struct {
	ranked     []*peer // quickest first
	commit     uint64
	waitsSince time.Duration // for the next commit
	waits      bool
	allUntil   time.Duration // no follower is spare until then
}

func (c *pacer) peer(id uint64) *peer {
	for _, p := range c.ranked {
		if p.id == id {
			return p
		}
	}
	return nil
}

// hear ranks followers by who was the first to acknowledge the most.
func (c *pacer) hear(m core.Message) {
	if p := c.peer(m.From); p != nil && m.Raft.GetType() == raftpb.MsgAppResp && !m.Raft.GetReject() {
		p.acked = m.Raft.GetIndex()
		slices.SortStableFunc(c.ranked, func(a, b *peer) int { return cmp.Compare(b.acked, a.acked) })
	}
}

// lost makes a peer the last that is counted on.
func (c *pacer) lost(id uint64) {
	c.hear(core.Message{Envelope: core.Envelope{From: id}, Raft: &raftpb.Message{Type: raftpb.MsgAppResp.Enum()}})
}

// queue takes a message that is not a snapshot.
func (c *pacer) queue(m core.Message, leading bool, now time.Duration) {
	p := c.peer(m.To)
	appends := leading && m.Raft.GetType() == raftpb.MsgApp
	switch {
	case appends && len(m.Raft.Entries) == 0 && m.Raft.GetCommit() > 0:
		p.news = m
		return
	case !appends && p.news.Raft != nil:
		p.put(p.news)
	}
	p.news = core.Message{}
	p.put(m)
	switch catchingUp := m.Raft.GetIndex() < m.Raft.GetCommit(); {
	case !appends:
		p.hurry(now)
	case catchingUp:
		p.fed.Store(true)
		p.hurry(now)
	default:
		p.held = true
	}
}

// pace ends a turn, by choosing whose entries leave now.
func (c *pacer) pace(leading bool, commit uint64, replicating bool, now time.Duration) {
	if commit != c.commit || !c.waits {
		c.waitsSince = now
	}
	if c.commit, c.waits = commit, replicating; now-c.waitsSince >= lateAfter {
		c.allUntil = now + spareEvery
	}
	for rank, p := range c.ranked {
		needed := rank < len(c.ranked)/2 || now < c.allUntil || !leading
		if p.held && (needed || now-p.sentAt >= spareEvery) {
			p.hurry(now)
		}
	}
}
