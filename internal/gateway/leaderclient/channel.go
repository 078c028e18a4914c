package leaderclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

const (
	// batchBytes is where a batch is cut.
	batchBytes = 128 << 10
	// usualReplyBytes is more than nearly every reply takes.
	usualReplyBytes = 16 << 10
	// piggybackWait is how long a command that nobody waits for is held, to share an entry
	// of the log. Two commands in three are such, and an entry costs every replica a sync.
	// A patient call is held as long, but only while commands leave more often than this.
	piggybackWait = 5 * time.Millisecond
)

// call is a command or query that is not answered yet.
type call struct {
	ctx     context.Context
	id      uint64
	kind    link.Kind
	payload []byte
	patient bool              // as in wire.Query, or a command that only waits
	isWatch bool              // that waits: see watches.go
	hurried bool              // a command that is not to wait for company in the leader
	reply   chan *wire.Reply  // nil if nobody waits; closed if the link is
	heard   func(*wire.Reply) // gets the reply first, on the reader's goroutine

	prev, next *call
}

// channel is the calls that share a connection, in order.
type channel struct {
	role      link.Role
	wake      chan struct{}
	writeLock writeLock
	backlog   atomic.Int64 // len(unsent), len(piggybacked) and the sum of untaken

	mu           sync.Mutex
	ring         call // the unanswered calls, oldest first
	byID         map[uint64]*call
	unsent       []*call      // on this connection
	piggybacked  []*call      // follow unsent, with the next command that is waited for
	watches      []*call      // have yet to be sent again: see watches.go
	resending    bool         // resendMoreWatches is going to be called
	untaken      []int        // the number of commands in each frame that the leader has not taken
	abandoned    int          // since unsent was last weeded
	heldSince    time.Time    // of the first in piggybacked
	timerArmed   bool         // flushOverdue is going to be called
	lastCommands [2]time.Time // when the latest that are waited for were submitted, the newest first
	closed       bool
}

func newChannel(role link.Role) *channel {
	l := &channel{role: role, wake: make(chan struct{}, 1), byID: map[uint64]*call{}}
	l.ring.prev, l.ring.next = &l.ring, &l.ring
	return l
}

func (l *channel) submit(c *call) bool {
	l.mu.Lock()
	if l.closed {
		l.mu.Unlock()
		return false
	}
	c.prev, c.next = l.ring.prev, &l.ring
	c.prev.next, c.next.prev = c, c
	l.byID[c.id] = c
	held := l.enqueue(c)
	l.mu.Unlock()
	if !held {
		l.flush()
	}
	return true
}

// enqueue reports whether the call is held, to leave with another.
func (l *channel) enqueue(c *call) (held bool) {
	l.backlog.Add(1)
	if c.reply == nil || c.patient && l.expectsCompany(c) {
		l.hold(c)
		return true
	}
	if c.kind != link.Query {
		l.lastCommands = [2]time.Time{time.Now(), l.lastCommands[0]}
		l.takePiggybacked()
	}
	l.unsent = append(l.unsent, c)
	return false
}

// expectsCompany asks more of a command than of a query, since the last command is often the one that has led to it.
func (l *channel) expectsCompany(c *call) bool {
	if c.kind == link.Query {
		return time.Since(l.lastCommands[0]) < piggybackWait
	}
	return time.Since(l.lastCommands[1]) < piggybackWait
}

func (l *channel) hold(c *call) {
	if len(l.piggybacked) == 0 {
		l.heldSince = time.Now()
	}
	l.piggybacked = append(l.piggybacked, c)
	if !l.timerArmed {
		l.timerArmed = true
		time.AfterFunc(piggybackWait, l.flushOverdue)
	}
}

// flushOverdue is the timer's function. The timer is never stopped: on a busy connection what
// is held finds company a dozen times before it fires, and setting a timer may wake a thread.
func (l *channel) flushOverdue() {
	l.mu.Lock()
	left := piggybackWait - time.Since(l.heldSince)
	holding := len(l.piggybacked) > 0
	l.timerArmed = holding && left > 0
	if l.timerArmed {
		time.AfterFunc(left, l.flushOverdue)
	}
	l.mu.Unlock()
	if holding && left <= 0 {
		l.flushPiggybacked()
	}
}

// flushPiggybacked sends what has found no company.
func (l *channel) flushPiggybacked() {
	l.mu.Lock()
	l.takePiggybacked()
	l.mu.Unlock()
	l.flush()
}

func (l *channel) takePiggybacked() {
	l.unsent = append(l.unsent, l.piggybacked...)
	clear(l.piggybacked)
	l.piggybacked = l.piggybacked[:0]
}

// expect submits a call whose reply will be awaited.
func (l *channel) expect(c *call) *call {
	if c.reply = make(chan *wire.Reply, 1); !l.submit(c) {
		close(c.reply)
	}
	return c
}

func (l *channel) await(c *call) (*wire.Reply, error) {
	select {
	case reply, ok := <-c.reply:
		if !ok {
			return nil, ErrClosed
		}
		return reply, nil
	case <-c.ctx.Done():
		l.abandon(c)
		return nil, c.ctx.Err()
	}
}

func (l *channel) remove(id uint64) *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.byID[id]
	if c != nil {
		delete(l.byID, id)
		c.prev.next, c.next.prev = c.next, c.prev
		c.prev, c.next = nil, nil
	}
	return c
}

// rewind queues every unanswered call again. One that is answered from now on
// is still sent: were it skipped, an earlier one could be applied again after it.
func (l *channel) rewind() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsent, l.piggybacked, l.watches, l.untaken = nil, nil, nil, nil
	for c := l.ring.next; c != &l.ring; c = c.next {
		if c.isWatch {
			l.watches = append(l.watches, c)
		} else {
			l.unsent = append(l.unsent, c)
		}
	}
	l.backlog.Store(int64(len(l.unsent)))
	l.resendWatches()
}

// abandon forgets a call whose context has ended. Without a leader nothing
// empties the queue, so it is weeded whenever half of it may be such calls.
func (l *channel) abandon(c *call) {
	l.remove(c.id)
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(l.unsent)
	if l.abandoned++; 2*l.abandoned >= before {
		l.unsent = slices.DeleteFunc(l.unsent, func(c *call) bool { return c.ctx.Err() != nil })
		l.backlog.Add(int64(len(l.unsent) - before))
		l.abandoned = 0
	}
}

// next takes up to a batch of the calls that are next in the queue.
func (l *channel) next(commands, queries []*call) (_, _ []*call, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := 0
	for size := 0; n < len(l.unsent) && size < batchBytes; n++ {
		switch c := l.unsent[n]; {
		case c.ctx.Err() != nil:
		case c.kind == link.Query:
			queries, size = append(queries, c), size+len(c.payload)
		default:
			commands, size = append(commands, c), size+len(c.payload)
		}
	}
	clear(l.unsent[:n])
	if n == len(l.unsent) {
		l.unsent = l.unsent[:0] // keeps its memory
	} else {
		l.unsent = l.unsent[n:]
	}
	l.backlog.Add(int64(len(commands) - n))
	if len(commands) > 0 {
		l.untaken = append(l.untaken, len(commands))
	}
	return commands, queries, len(l.unsent) > 0
}

func (l *channel) taken() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.untaken) > 0 {
		l.backlog.Add(-int64(l.untaken[0]))
		l.untaken = l.untaken[1:]
	}
}

// read delivers replies until the connection ends.
func (l *channel) read(conn *link.Conn, onReply func(*wire.Reply), onJobs func([]*wire.Job)) {
	reply := new(wire.Reply)              // is used again unless somebody takes it
	room := make([]byte, usualReplyBytes) // decoding copies what it keeps
	for {
		kind, payload, err := conn.ReadInto(room)
		if kind == link.Taken {
			l.taken()
			continue
		}
		reply.Reset()
		if err != nil || kind != link.Reply || reply.UnmarshalVT(payload) != nil {
			return
		}
		onReply(reply)
		if reply.Id == 0 && onJobs != nil {
			onJobs(reply.Jobs)
		} else if c := l.remove(reply.Id); c != nil && c.reply != nil {
			if c.heard != nil {
				c.heard(reply)
			}
			c.reply <- reply
			reply = new(wire.Reply)
		}
	}
}

func (l *channel) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.byID {
		if c.reply != nil {
			close(c.reply)
		}
	}
	clear(l.byID)
	l.ring.prev, l.ring.next, l.closed = &l.ring, &l.ring, true
}
