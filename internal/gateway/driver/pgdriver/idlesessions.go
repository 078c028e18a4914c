package pgdriver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
)

const (
	// spareLasts is how long a lane keeps a session that only a longer line would need, and how long it does without one that it has waited for in vain.
	spareLasts = time.Minute
	// longestOpening is how long a follower's new session may hold up its lane.
	longestOpening = 500 * time.Millisecond
)

var errNoSpare = errors.New("a follower has lately waited in vain for a session")

// idleSessions are a lane's, between its batches. The one that has last served well is on top, so a batch that is alone
// needs no new session even if the server has turned its followers away.
type idleSessions struct {
	mu    sync.Mutex
	stack []*laneSession
}

func (idle *idleSessions) pop() (s *laneSession) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if last := len(idle.stack) - 1; last >= 0 {
		s, idle.stack = idle.stack[last], idle.stack[:last]
	}
	return s
}

// push returns a session that is no longer needed, or nil.
func (idle *idleSessions) push(s *laneSession, onTop bool) (spare *laneSession) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if len(idle.stack) > 0 && onTop && time.Since(idle.stack[0].lastUsed) > spareLasts {
		spare, idle.stack = idle.stack[0], idle.stack[1:]
	}
	if onTop {
		idle.stack = append(idle.stack, s)
	} else {
		idle.stack = slices.Insert(idle.stack, 0, s)
	}
	return spare
}

// subordinateFor returns the session that s has in a participant, or else hands it an idle one's, since that server may have no more. It may return nil.
func (idle *idleSessions) subordinateFor(s *laneSession, participant *Driver) *laneSession {
	if own := s.subordinates[participant]; own != nil {
		return own
	}
	idle.mu.Lock()
	defer idle.mu.Unlock()
	for _, other := range slices.Backward(idle.stack) {
		if found := other.subordinates[participant]; found != nil && other.lane == s.lane && other.grant == s.grant {
			delete(other.subordinates, participant)
			return found
		}
	}
	return nil
}

func (idle *idleSessions) close() {
	for s := idle.pop(); s != nil; s = idle.pop() {
		s.close()
	}
}

// takeSession returns one of the grant's idle sessions, or a new one.
func (d *Driver) takeSession(ctx context.Context, batch *driver.Batch) (*laneSession, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	for s := d.idleSessions.pop(); s != nil; s = d.idleSessions.pop() {
		// The server may have ended a session that was idle for long, which is no failure of this batch.
		if s.lane == batch.Lane && s.grant == batch.Grant && d.primary.has(s.conn) && (time.Since(s.lastUsed) < time.Second || s.conn.Ping(ctx) == nil) {
			return s, nil
		}
		s.close()
	}
	return d.openSessionAt(ctx, batch.Place(), batch)
}

// openSessionAt is openSession for a batch that may be a follower. That one soon gives up once the batch ahead has ended. Otherwise:
//
//	a pooler is full, and lets a follower's session wait     the lane stands still until the time-out, beside a session that is idle
func (d *Driver) openSessionAt(ctx context.Context, place driver.Place, batch *driver.Batch) (*laneSession, error) {
	if !place.Follows() {
		return d.openSession(ctx, batch)
	}
	if last := d.gaveUpOpening.Load(); last != nil && time.Since(*last) < spareLasts {
		return nil, errNoSpare
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		if place.Await(ctx, line.Decided, d.service.Timeout); pause(ctx, min(longestOpening, d.longLimit()/2)) {
			d.gaveUpOpening.Store(new(time.Now()))
			cancel()
		}
	})
	return d.openSession(ctx, batch)
}

func (d *Driver) returnSession(s *laneSession, servedWell bool) {
	s.lastUsed = time.Now()
	if s.conn.IsClosed() {
		s.close()
		return
	}
	d.idleSessions.push(s, servedWell).close()
	if d.background.Err() != nil {
		d.idleSessions.close()
	}
}
