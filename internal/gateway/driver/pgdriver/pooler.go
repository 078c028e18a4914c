package pgdriver

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// The driver keeps settings and prepared statements in its sessions, and cancels and ends them by their process ids. A pooler in transaction
// mode would lend those processes to other programs, who would get the settings and the cancellations. So such a session is refused before it sets anything.

var errSharedSession = errors.New("the url leads to a pooler in transaction or statement mode, such as PgBouncer with pool_mode = transaction; " +
	"Sluice pools its own sessions, so give it the server's address, or a pool in session mode")

// poolerTrust is for how long a pooler that has kept two sessions apart is not tried again.
const poolerTrust = 10 * time.Second

// poolerCheck finds out whether a pooler shares server processes between its clients.
type poolerCheck struct {
	service string
	trusted sync.Map    // an address to the time until which it is
	refuses atomic.Bool // the last session was refused
}

// check is given the id of the process that has answered a session's first query.
func (c *poolerCheck) check(ctx context.Context, conn *pgconn.PgConn, pid, address string, login login, plain *pgconn.Config) error {
	direct := pid == strconv.FormatUint(uint64(conn.PID()), 10) // a pooler announces an id of its own
	if until, ok := c.trusted.Load(address); !direct && (!ok || time.Now().After(until.(time.Time))) {
		if err := tryPooler(ctx, conn, pid, login, plain); err != nil {
			if errors.Is(err, errSharedSession) && !c.refuses.Swap(true) {
				slog.Error("the database cannot be used", "service", c.service, "error", err)
			}
			return err
		}
		c.trusted.Store(address, time.Now().Add(poolerTrust))
	}
	c.refuses.Store(false)
	return nil
}

// tryPooler fails if a session's process changes, or serves a second session. A pooler that hands out the process
// which was freed last does the second, and any other does the first.
func tryPooler(ctx context.Context, conn *pgconn.PgConn, pid string, login login, plain *pgconn.Config) error {
	brief, cancel := context.WithTimeout(ctx, lookTimeout) // a pool in session mode may have no second process to give
	defer cancel()
	if second, err := login.connect(brief, plain); err == nil {
		defer closeConnection(second)
		if other, _ := processOf(brief, second); other == pid {
			return errSharedSession
		}
	}
	for range 3 {
		if now, err := processOf(ctx, conn); err != nil {
			return err
		} else if now != pid {
			return errSharedSession
		}
	}
	return nil
}

func processOf(ctx context.Context, conn *pgconn.PgConn) (pid string, err error) {
	_, err = exchange(ctx, conn, query{sql: "SELECT pg_catalog.pg_backend_pid()", parseAgain: true, onRow: scan(&pid)})
	return pid, err
}

// Obstacle implements driver.Obstructed. A driver that has not connected yet does so, without waiting for that.
func (d *Driver) Obstacle() string {
	refuses := d.primary.pooler.refuses.Load()
	if (refuses || d.pool.Stat().AcquireCount() == 0) && d.trying.TryLock() {
		go func() {
			defer d.trying.Unlock()
			ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
			defer cancel()
			_ = d.pool.Ping(ctx)             // the check notes what matters
			pause(d.background, lookTimeout) // since anybody may ask
		}()
	}
	if !refuses {
		return ""
	}
	return d.reason(errSharedSession)
}
