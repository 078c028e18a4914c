// Package relay runs batches of work in order, on a second thread when that is free and on the
// caller's when it is not. Which thread ran a batch never shows in the result.
package relay

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	queued = 256
	// Waking a thread takes as long as several batches do, so each side spins for a while first.
	linger   = 300 * time.Microsecond
	patience = 100 * time.Microsecond
)

// Relay belongs to one goroutine at a time, its owner. Between Hold and the next
// Give, the owner may itself use whatever the batches work on.
type Relay[B any] struct {
	work  func(B)
	spare func() (more bool)
	queue chan B

	_     [64]byte // the two threads write to different cache lines
	held  bool
	given uint64

	_        [64]byte
	turn     sync.Mutex // held by whoever works
	finished atomic.Uint64
	helping  atomic.Bool
	wanted   atomic.Bool         // by the owner, which spare work must not keep waiting
	failure  atomic.Pointer[any] // a panic of the second thread
}

// New returns a relay that its owner holds. While it has no batch, the second thread calls spare, which must be brief.
func New[B any](work func(B), spare func() (more bool)) *Relay[B] {
	r := &Relay[B]{work: work, spare: spare, queue: make(chan B, queued), held: true}
	r.turn.Lock()
	return r
}

// Do runs a batch at once, after those that were given, and returns its number. The owner then holds the relay.
func (r *Relay[B]) Do(batch B) uint64 {
	r.Hold()
	r.work(batch)
	r.given++
	return r.finished.Add(1)
}

// Give leaves a batch to the second thread, and returns its number.
func (r *Relay[B]) Give(batch B) uint64 {
	if len(r.queue) == queued {
		r.Hold()
	}
	r.given++
	r.queue <- batch
	if r.held {
		r.held = false
		r.turn.Unlock()
	}
	if !r.helping.Load() {
		r.helping.Store(true)
		go r.help()
	}
	return r.given
}

// Await returns once a batch has been run.
func (r *Relay[B]) Await(number uint64) {
	if r.finished.Load() >= number {
		return
	}
	for began := time.Now(); r.finished.Load() < number; {
		if time.Since(began) > patience {
			r.Hold()
		}
	}
}

// Hold returns once every batch has been run, and keeps the second thread from working.
func (r *Relay[B]) Hold() {
	if r.held {
		return
	}
	r.wanted.Store(true)
	for began := time.Now(); !r.turn.TryLock(); {
		if time.Since(began) > patience {
			r.turn.Lock()
			break
		}
	}
	r.held = true
	r.wanted.Store(false)
	if failure := r.failure.Load(); failure != nil {
		panic(*failure)
	}
	for r.runNext() {
	}
}

func (r *Relay[B]) runNext() bool {
	select {
	case batch := <-r.queue:
		r.work(batch)
		r.finished.Add(1)
		return true
	default:
		return false
	}
}

// help is the second thread. It may miss a batch as it ends, which the owner then runs.
func (r *Relay[B]) help() {
	more := false
	for worked := time.Now(); time.Since(worked) < linger; {
		if (more || len(r.queue) > 0) && !r.wanted.Load() && r.turn.TryLock() {
			if more = r.takeTurn(); r.failure.Load() != nil {
				return
			}
			worked = time.Now()
		}
	}
	r.helping.Store(false)
}

func (r *Relay[B]) takeTurn() (more bool) {
	defer r.turn.Unlock()
	defer func() {
		if failure := recover(); failure != nil {
			r.failure.Store(new(failure))
		}
	}()
	for r.runNext() {
	}
	return r.spare()
}
