package pgdriver

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
)

// spareLasts is how long a lane keeps a session that only a longer line would need.
const spareLasts = time.Minute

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
