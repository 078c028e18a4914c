// Package headroom keeps one gateway's reads from taking the sessions that commits need, on a server that allows few.
//
// Nobody tells Sluice that limit, and other programs share it. So a Budget behaves as TCP's window does: it halves while
// any gateway is refused a session, and grows slowly afterwards. Only tools' statements and loads wait for it. A lane and
// its recovery never do, and they keep the sessions that they get.
//
// Package pgdriver tells a Budget of each refusal, and closes the sessions. The log carries the word to the other gateways.
package headroom

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// halveEvery gives closed sessions time to end on the server.
	halveEvery = time.Second
	growEvery  = 2 * time.Second
	// trimEvery is how often a budget that is not whole has idle sessions closed.
	trimEvery = 250 * time.Millisecond
	// queuedAfter is how long a pooler may take to find a session its server process.
	queuedAfter = 500 * time.Millisecond
)

// Pool is the sessions that a Budget bounds.
type Pool interface {
	Sessions() int
	// Trim closes idle sessions until at most keep are open.
	Trim(keep int)
}

// Budget is safe for concurrent use.
type Budget struct {
	// Statements may have three quarters of the budget, and Loads all of it. So slow statements cannot keep a load waiting.
	Statements, Loads *Gate

	pool    Pool
	most    int
	refused atomic.Bool
	queued  atomic.Int32

	mu              sync.Mutex
	size            int
	halved, changed time.Time
}

// New returns a budget that is whole.
func New(pool Pool, connections int) *Budget {
	return &Budget{Statements: newGate(forStatements(connections)), Loads: newGate(connections), pool: pool, most: connections, size: connections}
}

func forStatements(size int) int { return max(1, size*3/4) }

// NoteRefusal says that the server had no room for a session.
func (b *Budget) NoteRefusal() { b.refused.Store(true) }

// NoteQueueing says that a new session is about to wait for a pooler, which refuses nobody. stop ends that, and reports whether it took long.
func (b *Budget) NoteQueueing() (stop func() (long bool)) {
	timer := time.AfterFunc(queuedAfter, func() { b.queued.Add(1) })
	return func() bool {
		if timer.Stop() {
			return false
		}
		b.queued.Add(-1)
		return true
	}
}

// TakeRefusal reports whether a session has been refused since it was last called, or is being kept waiting.
func (b *Budget) TakeRefusal() bool { return b.refused.Swap(false) || b.queued.Load() > 0 }

// Halve takes the word that some gateway lacks a session, and reports whether that was news. The budget then grows back until life ends.
func (b *Budget) Halve(life context.Context) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.halved) < halveEvery {
		return false
	}
	wasWhole := b.size == b.most
	b.halved = time.Now()
	b.resize(max(1, min(b.size, b.pool.Sessions())/2))
	if wasWhole {
		go b.recover(life)
	}
	return true
}

func (b *Budget) resize(size int) {
	b.size, b.changed = size, time.Now()
	b.Statements.resize(forStatements(size))
	b.Loads.resize(size)
}

func (b *Budget) recover(life context.Context) {
	for {
		size := b.growIfDue()
		if size == b.most {
			return
		}
		b.pool.Trim(size)
		select {
		case <-life.Done():
			return
		case <-time.After(trimEvery):
		}
	}
}

func (b *Budget) growIfDue() (size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.changed) >= growEvery {
		b.resize(min(b.most, b.size+1+b.size/8))
	}
	return b.size
}

// Gate is a fair semaphore that can shrink. Those who are inside then stay.
type Gate struct {
	places chan struct{} // has a token for each that is taken or withheld

	mu               sync.Mutex
	withheld, wanted int
}

func newGate(size int) *Gate { return &Gate{places: make(chan struct{}, size)} }

// Enter waits for a place.
func (g *Gate) Enter(ctx context.Context) error {
	select {
	case g.places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Leave follows an Enter that has succeeded.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.withheld < g.wanted {
		g.withheld++
	} else {
		<-g.places
	}
}

func (g *Gate) resize(size int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wanted = cap(g.places) - size
	for ; g.withheld > g.wanted; g.withheld-- {
		<-g.places
	}
	for g.withheld < g.wanted {
		select {
		case g.places <- struct{}{}:
			g.withheld++
		default:
			return
		}
	}
}
