package socket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// ErrNoFiles is returned when a request has waited too long for its share of the process's files.
var ErrNoFiles = errors.New("too many requests are in flight for this gateway's limit of open files")

// plentyOfFiles stands for no limit.
const plentyOfFiles = 1 << 24

// Outgoing is the budget of this process's connections to services.
var Outgoing = NewBudget(FileLimit())

// Budget keeps connections to services from taking all of a process's files. Without one
// to spare, a worker that has lost its connection cannot come back, and loses its lease.
type Budget struct {
	requests chan struct{} // a token for each that is in flight
	open     atomic.Int64
	maxOpen  int64
}

// NewBudget gives three quarters of so many files to requests. Another eighth is for
// idle connections, or each change in the mix of services would close one and dial another.
func NewBudget(files int) *Budget {
	b := &Budget{}
	b.resize(files)
	return b
}

func (b *Budget) resize(files int) {
	b.requests, b.maxOpen = make(chan struct{}, files*3/4), int64(files*7/8)
}

// Enter waits, in order, until one more request may be in flight. Unless it fails, call Leave.
func (b *Budget) Enter(ctx context.Context, maxWait time.Duration) error {
	select {
	case b.requests <- struct{}{}:
		return nil
	default:
	}
	select {
	case b.requests <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(maxWait):
		return ErrNoFiles
	}
}

// SilentShare is how many requests may be in flight to one service that has stopped answering.
func (b *Budget) SilentShare() int64 { return int64(cap(b.requests) / 4) }

// Leave ends a request.
func (b *Budget) Leave() { <-b.requests }

// Opening counts a connection, and reports whether an idle one must be closed to make room for it.
func (b *Budget) Opening() (full bool) { return b.open.Add(1) > b.maxOpen }

// Closed undoes Opening.
func (b *Budget) Closed() { b.open.Add(-1) }
