package pgdriver

import (
	"context"
	"errors"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// All the sessions that a driver uses are on one server, which took writes when they were opened. A session outlives the moment at
// which its address led to that server, as in a switchover. Otherwise:
//
//	the pool opens a session on a standby, which falls behind     the address leads to the primary again
//	a workflow reads 0, and another program adds 100              the lane repeats that read in the pool's session, finds 0, and stores 1
//
// So a session that reaches another server than the last one did starts a new term, and no session of an earlier term is used again.

var (
	errNotPrimary = errors.New("the server is a standby, or is read-only; the url must reach the primary")
	errOldServer  = errors.New("the url has begun to reach another server")
)

// serverSQL tells servers apart by their start, since a standby shares its primary's system identifier, and a proxy hides its address.
const serverSQL = `SELECT pg_catalog.current_setting('transaction_read_only'), extract(epoch FROM pg_catalog.pg_postmaster_start_time())`

// primary is the server that the newest session has reached.
type primary struct {
	mu      sync.Mutex
	started string
	term    uint64
}

// admit is the first thing that a session does. If it fails, the url's next host is tried.
func (p *primary) admit(ctx context.Context, conn *pgconn.PgConn) error {
	var readOnly, started string
	if _, err := exchange(ctx, conn, query{sql: serverSQL, parseAgain: true, onRow: scan(&readOnly, &started)}); err != nil {
		return err
	}
	if readOnly == "on" {
		return errNotPrimary
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.started != started {
		p.started = started
		p.term++
	}
	preparedOn(conn).term = p.term
	return nil
}

// has reports whether a session is of the present term.
func (p *primary) has(conn *pgconn.PgConn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return preparedOn(conn).term == p.term
}

// mayLend is called before the pool lends a connection. The pool drops one for which it returns false.
func (d *Driver) mayLend(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if !d.primary.has(conn.PgConn()) {
		return false, nil
	}
	err := d.renewPooledPlans(ctx, conn.PgConn())
	return err == nil, err
}
