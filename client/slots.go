package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
)

// slots counts a worker's running functions. The cluster counts grants, and a function that ignores its context outlives its grant.
type slots struct {
	taken   chan struct{}
	overdue atomic.Bool // a workflow has waited in vain
}

var errNoSlot = api.Errorf(api.Error_UNAVAILABLE, "its worker's slots are taken by overdue workflows")

func newSlots(count int) *slots { return &slots{taken: make(chan struct{}, count)} }

// take returns a function that frees the slot, and may be called again. It waits for at most handBackFor.
func (s *slots) take(ctx context.Context) (free func(), err error) {
	select {
	case s.taken <- struct{}{}:
	default:
		select {
		case s.taken <- struct{}{}:
		case <-ctx.Done():
			return nil, ErrStopping
		case <-time.After(handBackFor):
			s.overdue.Store(true)
			return nil, errNoSlot
		}
	}
	return sync.OnceFunc(func() { <-s.taken }), nil
}

// waitIfOverdue waits for a free slot if a workflow has been handed back for want of one. To ask for more would only delay them.
func (s *slots) waitIfOverdue(ctx context.Context) {
	if !s.overdue.Swap(false) {
		return
	}
	select {
	case s.taken <- struct{}{}:
		<-s.taken
	case <-ctx.Done():
	}
}
