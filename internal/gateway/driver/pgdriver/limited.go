package pgdriver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/gateway/driver"
)

// A server, a role or a pooler may allow fewer sessions than the gateways together would open. See package headroom. Otherwise:
//
//	a rush of reads takes every session, and the pools keep them     the lane gets none, and nothing ever commits

var _ driver.Limited = (*Driver)(nil)

const (
	tooManyConnections = "53300"
	// unusedAfter is how long a lane's session must have been idle before it is given up. Its lane has most likely moved.
	unusedAfter = 5 * time.Second
	// maxProcessID is Linux's. A pooler announces a random number instead.
	maxProcessID = 1 << 22
)

var errPoolerIsFull = errors.New("its pooler has had no free session")

func hasNoRoom(failure *pgconn.PgError) bool {
	return failure.Code == tooManyConnections && failure.SeverityUnlocalized != "ERROR" || strings.Contains(failure.Message, "max_client_conn") // PgBouncer's
}

// noteRefusals has every session that is opened with config tell the budget if there is no room for it.
func (d *Driver) noteRefusals(config *pgconn.Config) {
	onError, admit := config.OnPgError, config.ValidateConnect
	config.OnPgError = func(conn *pgconn.PgConn, failure *pgconn.PgError) bool {
		if hasNoRoom(failure) {
			d.headroom.NoteRefusal()
		}
		return onError(conn, failure)
	}
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if conn.PID() > maxProcessID {
			stop := d.headroom.NoteQueueing()
			if err := conn.Ping(ctx); stop() && err != nil {
				return errors.Join(errPoolerIsFull, err)
			}
		}
		return admit(ctx, conn)
	}
}

// TakeRefusal implements driver.Limited.
func (d *Driver) TakeRefusal() bool { return d.headroom.TakeRefusal() }

// MakeRoom implements driver.Limited. A lane's sessions go in any case, since they include those in its participants.
func (d *Driver) MakeRoom(isFull bool) {
	for _, s := range d.idleSessions.takeUnused() {
		go s.close()
	}
	if isFull && d.headroom.Halve(d.background) {
		go func() {
			d.books.Rest()
			closeIdle(d.preparers)
			closeIdle(d.waiters.sessions)
			d.closeCanceller()
		}()
	}
}

func (idle *idleSessions) takeUnused() (unused []*laneSession) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	idle.stack = slices.DeleteFunc(idle.stack, func(s *laneSession) bool {
		isUnused := time.Since(s.lastUsed) > unusedAfter
		if isUnused {
			unused = append(unused, s)
		}
		return isUnused
	})
	return unused
}

// closeIdle takes a channel that has a session, or nil, for each place that is not in use.
func closeIdle(places chan *laneSession) {
	for range len(places) {
		select {
		case s := <-places:
			s.close()
			places <- nil
		default:
		}
	}
}

// trimmedPool implements headroom.Pool.
type trimmedPool struct{ pool *pgxpool.Pool }

func (p trimmedPool) Sessions() int { return int(p.pool.Stat().TotalConns()) }

func (p trimmedPool) Trim(keep int) {
	surplus := p.Sessions() - keep
	if surplus <= 0 {
		return
	}
	for i, conn := range p.pool.AcquireAllIdle(context.Background()) {
		if i < surplus {
			closeConnection(conn.Conn().PgConn())
		}
		conn.Release()
	}
}
