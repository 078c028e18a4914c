package pgdriver

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// The user's code must never see an error that only Sluice's impatience has caused. lock_timeout raises an ordinary one:
//
//	another program holds a total's row for a moment     a trigger that updates the total times out
//	its EXCEPTION WHEN OTHERS logs that and returns      the workflow commits without the trigger's write
//
// So the user's code runs with no lock_timeout. Another session, the canceller, looks at a request that is taking long, and
// cancels it if it keeps waiting for one holder. OTHERS does not catch a cancellation. If the canceller cannot connect,
// statement_timeout ends the wait, which is a cancellation too.
//
// A handler can still name query_canceled. So nothing is kept of a request that was cancelled and did not fail of that,
// and where any code has such a handler, nothing is kept of a step that lasted until its statement_timeout.

// lockWaitSQL names the holder that session $1 waits for, lists the sessions directly in its way, and cancels it if that holder is $2.
// The holder is the transactions at the head of its queue, or only their sessions for an advisory lock, which may outlast a transaction.
// It asks the lock manager, which is costly, only if the session waits.
const lockWaitSQL = `WITH RECURSIVE waiting (kind) AS MATERIALIZED (
		SELECT wait_event FROM pg_stat_activity WHERE $1::int IN (pid, leader_pid) AND wait_event_type = 'Lock' LIMIT 1),
	ahead (pid) AS (SELECT unnest(pg_blocking_pids($1::int)) FROM waiting UNION SELECT unnest(pg_blocking_pids(pid)) FROM ahead)
	SELECT holder, array_to_string(pg_blocking_pids($1::int), ' '), CASE WHEN holder = $2 THEN pg_cancel_backend($1::int) END
	FROM (SELECT CASE WHEN $1::int IN (TABLE ahead) THEN '` + inDeadlock + `' ELSE
		(SELECT string_agg(concat(pid, '/', CASE WHEN kind <> 'advisory' THEN backend_xid END), ' ' ORDER BY pid)
			FROM ahead LEFT JOIN pg_stat_activity USING (pid) WHERE cardinality(pg_blocking_pids(pid)) = 0) END
		FROM waiting OFFSET 0) awaited (holder)`

// inDeadlock is the holder for a session that waits for itself, through others.
const inDeadlock = "deadlock"

// cancellerTimeout bounds one look, with the connecting that it may need.
const cancellerTimeout = 5 * time.Second

// cancelPattern finds the names and codes under which a handler catches a cancellation. It means the same to Go and to PostgreSQL.
const cancelPattern = `(?i)query_canceled|operator_intervention|'57014'|'57000'`

var catchingCancels = regexp.MustCompile(cancelPattern)

// catchesCancelsSQL is true if one of the user's functions may catch a cancellation. Only PL/pgSQL has an OTHERS that leaves it out.
const catchesCancelsSQL = `EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND (prosrc ~ $p$` + cancelPattern + `$p$
	OR prolang IN (SELECT oid FROM pg_language WHERE lanispl AND lanname <> 'plpgsql')))`

// mayCatchCancels reports whether an attempt may run code that would catch its statement_timeout.
func (t *transaction) mayCatchCancels(a *attempt) bool {
	return preparedOn(t.conn).catchesCancels && !a.isPlain() || slices.ContainsFunc(a.Steps, func(step driver.Step) bool {
		return step.Call != nil && catchingCancels.MatchString(step.Call.Request().Statement.SQL)
	})
}

// errCancelUnseen says that nothing of a request can be trusted, since the user's code may have caught its cancellation.
var errCancelUnseen = errors.New("it was cancelled while it waited for another program's lock")

// unseenError is errCancelUnseen with the holder that the request waited for.
type unseenError struct{ holder string }

func (unseenError) Error() string { return errCancelUnseen.Error() }
func (unseenError) Unwrap() error { return errCancelUnseen }

// holderOf returns the holder that a request was cancelled behind, or "" if that is not known.
func holderOf(err error) string {
	if unseen, ok := errors.AsType[unseenError](err); ok {
		return unseen.holder
	}
	lock, _ := errors.AsType[lockError](err)
	return lock.holder
}

// lockError stands for the error that lock_timeout would have raised.
type lockError struct {
	holder   string
	blockers []string // the process ids of the sessions that were in the way
}

func (e lockError) Error() string { return e.Unwrap().Error() }

func (e lockError) Unwrap() error {
	return &pgconn.PgError{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: lockNotAvailable, Message: "canceling statement due to lock timeout"}
}

// lockWait is what the canceller has done about one request.
type lockWait struct {
	pid   string
	ended chan struct{}

	// mu is held during a look that may cancel. The request's end waits for it, so that no later request is cancelled in its place.
	mu      sync.Mutex
	cancels int
	first   time.Time // when the first cancellation was asked for
	met     lockError
	inDoubt bool // a cancellation may still be on its way
}

// limitLockWaits makes a request on a session that has no lock_timeout, and cancels it once it has waited about limit for a lock.
func (d *Driver) limitLockWaits(ctx context.Context, conn *pgconn.PgConn, limit time.Duration, request func() error) error {
	w := &lockWait{pid: preparedOn(conn).pid, ended: make(chan struct{})}
	go d.followLockWaits(w, limit)
	err := request()
	close(w.ended)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.inDoubt:
		_ = conn.Close(ctx) // the socket is closed in any case
		return errCancelUnseen
	case w.cancels == 0 || conn.IsClosed():
		return err
	case w.cancels == 1 && ranOutOfTime(err) && time.Since(w.first) < d.limitFor(false): // too soon for a later statement's time-out
		return w.met
	}
	return unseenError{w.met.holder}
}

// withoutLockTimeout is limitLockWaits for a borrowed connection, whose reset restores the time-out.
func (d *Driver) withoutLockTimeout(ctx context.Context, conn *pgconn.PgConn, request func() error) error {
	if _, err := exchange(ctx, conn, query{sql: "SET lock_timeout = 0"}); err != nil {
		return err
	}
	return d.limitLockWaits(ctx, conn, poolLockTimeout, request)
}

// followLockWaits looks at a request until it ends. It cancels the request whenever looks that are half of limit apart find
// it waiting for one holder. In a deadlock it does not wait for that, or the server might abort the other program.
func (d *Driver) followLockWaits(w *lockWait, limit time.Duration) {
	var holder string
	var since time.Time
	interval := min(limit, poolLockTimeout) / 2
	for pause := interval; ; {
		select {
		case <-w.ended:
			return
		case <-time.After(pause):
		}
		overdue := ""
		if holder == inDeadlock || time.Since(since) >= limit/2 {
			overdue = holder
		}
		found, err := d.look(w, overdue)
		if found != holder {
			holder, since = found, time.Now()
		}
		switch {
		case err != nil:
			pause = min(2*pause, quickLimit)
		case holder == "":
			pause = max(interval, laneLockTimeout/2)
		default:
			pause = interval
		}
	}
}

// look returns the holder that a request waits for, if any. If that is overdue, it cancels the request instead.
func (d *Driver) look(w *lockWait, overdue string) (holder string, err error) {
	var conn *pgconn.PgConn
	select {
	case conn = <-d.canceller:
		defer func() { d.canceller <- conn }()
	case <-w.ended:
		return "", nil
	}
	ctx, cancel := context.WithTimeout(d.background, cancellerTimeout)
	defer cancel()
	if conn == nil || conn.IsClosed() {
		if conn, err = d.openCanceller(ctx); err != nil {
			return "", err
		}
	}
	var blockers, cancelled string
	look := query{sql: lockWaitSQL, params: texts(w.pid, overdue), onRow: scan(&holder, &blockers, &cancelled)}
	if overdue == "" {
		_, err = exchange(ctx, conn, look)
		return holder, err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-w.ended:
		return "", nil
	default:
	}
	if w.cancels == 0 {
		w.first = time.Now()
	}
	_, err = exchange(ctx, conn, look)
	w.inDoubt = w.inDoubt || err != nil && causeOf(err) == causeSession
	if cancelled == "t" {
		w.cancels++
		w.met, holder = lockError{holder, strings.Fields(blockers)}, ""
	}
	return holder, err
}

// openCanceller connects as the role that logs in, since only that role may see and cancel the driver's other sessions.
func (d *Driver) openCanceller(ctx context.Context) (*pgconn.PgConn, error) {
	config := d.pool.Config().ConnConfig.Config.Copy()
	config.RuntimeParams["application_name"] = "sluice canceller"
	d.configure(config, poolLockTimeout, cancellerTimeout, nil)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err := exchange(ctx, conn, query{sql: "SET ROLE NONE"}); err != nil {
		_ = conn.Close(ctx) // the socket is closed in any case
		return nil, err
	}
	return conn, nil
}

func (d *Driver) closeCanceller() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if conn := <-d.canceller; conn != nil {
		_ = conn.Close(ctx) // the socket is closed in any case
	}
	d.canceller <- nil
}
