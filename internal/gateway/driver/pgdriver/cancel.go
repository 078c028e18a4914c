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
	"sluice/internal/transport/wire"
)

// The user's code must never see an error that only Sluice's impatience has caused. lock_timeout raises an ordinary one:
//
//	another program holds a total's row for a moment     a trigger that updates the total times out
//	its EXCEPTION WHEN OTHERS logs that and returns      the workflow commits without the trigger's write
//
// So the user's code runs with no lock_timeout. Another session, the canceller, looks at a request that is taking long, and
// cancels it if it keeps waiting for one lock. OTHERS does not catch a cancellation. If the canceller cannot connect,
// statement_timeout ends the wait, which is a cancellation too (see failUnwatched).
//
// A handler can still name query_canceled. So nothing is kept of a request that was cancelled and did not fail of that,
// and where any code has such a handler, nothing is kept of a step that lasted until its statement_timeout.

// lockWaitSQL describes the lock that session $1 waits for, lists the sessions in its way, and cancels it if that lock is $2.
// It reads pg_locks, which is costly, only if the session waits.
const lockWaitSQL = `WITH waiting AS MATERIALIZED (SELECT pid FROM pg_stat_activity WHERE $1::int IN (pid, leader_pid) AND wait_event_type = 'Lock')
	SELECT lock, array_to_string(pg_blocking_pids($1::int), ' '), CASE WHEN lock = $2 THEN pg_cancel_backend($1::int) END
	FROM (SELECT l::text AS lock FROM pg_locks l
		WHERE EXISTS (SELECT FROM waiting) AND NOT granted AND pid IN (TABLE waiting) ORDER BY pid LIMIT 1) awaited`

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

// unseenCancel is errCancelUnseen with what the canceller has seen for itself, which no handler can hide.
type unseenCancel struct {
	blockers []string
}

func (unseenCancel) Error() string { return errCancelUnseen.Error() }

func (unseenCancel) Unwrap() error { return errCancelUnseen }

// blockersOf returns the sessions that were in the way of a request that was cancelled.
func blockersOf(err error) []string {
	if unseen, ok := errors.AsType[unseenCancel](err); ok {
		return unseen.blockers
	}
	lock, _ := errors.AsType[lockError](err)
	return lock.blockers
}

// lockError stands for the error that lock_timeout would have raised.
type lockError struct {
	blockers []string // the process ids of the sessions that were in the way
}

func (e lockError) Error() string { return e.Unwrap().Error() }

func (e lockError) Unwrap() error {
	return &pgconn.PgError{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: lockNotAvailable, Message: "canceling statement due to lock timeout"}
}

// lockWait is what the canceller has done about one request.
type lockWait struct {
	pid   string
	turn  *turn // or nil
	ended chan struct{}
	inWay []string // at the last look. The wait may end by itself during the look that cancels it, which then finds nobody

	// mu is held during a look that may cancel. The request's end waits for it, so that no later request is cancelled in its place.
	mu       sync.Mutex
	cancels  int
	first    time.Time // when the first cancellation was asked for
	blockers []string
	inDoubt  bool // a cancellation may still be on its way
}

// limitLockWaits makes a request on a session that has no lock_timeout, and cancels it once it has waited about limit for a lock,
// and its turn is over, if it has one.
func (d *Driver) limitLockWaits(ctx context.Context, conn *pgconn.PgConn, limit time.Duration, turn *turn, request func() error) error {
	w := &lockWait{pid: preparedOn(conn).pid, turn: turn, ended: make(chan struct{})}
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
		return lockError{w.blockers}
	}
	return unseenCancel{w.blockers}
}

// withoutLockTimeout is limitLockWaits for a borrowed connection, whose reset restores the time-out.
func (d *Driver) withoutLockTimeout(ctx context.Context, conn *pgconn.PgConn, request func() error) error {
	if _, err := exchange(ctx, conn, query{sql: "SET lock_timeout = 0"}); err != nil {
		return err
	}
	return d.limitLockWaits(ctx, conn, poolLockTimeout, nil, request)
}

// followLockWaits looks at a request until it ends, and cancels it whenever two looks in a row find it waiting for the same lock.
func (d *Driver) followLockWaits(w *lockWait, limit time.Duration) {
	for lock, pause := "", limit/2; ; {
		select {
		case <-w.ended:
			return
		case <-time.After(pause):
		}
		var err error
		switch lock, err = d.look(w, lock); {
		case err != nil:
			pause = min(2*pause, quickLimit)
		case lock == "" || w.turn.goesOn():
			lock, pause = "", max(limit, laneLockTimeout)/2
		default:
			pause = limit / 2
		}
	}
}

// look returns the lock that a request waits for, if any. If that is the lock which the last look found, it cancels the request.
func (d *Driver) look(w *lockWait, last string) (lock string, err error) {
	var conn *pgconn.PgConn
	select {
	case conn = <-d.canceller:
		defer func() { d.canceller <- conn }()
	case <-w.ended:
		return "", nil
	}
	defer func() {
		if err != nil {
			d.cancellerFailure.Store(new(err))
		} else {
			d.cancellerFailure.Store(nil)
		}
	}()
	ctx, cancel := context.WithTimeout(d.background, cancellerTimeout)
	defer cancel()
	if conn == nil || conn.IsClosed() {
		if conn, err = d.openCanceller(ctx); err != nil {
			return "", err
		}
	}
	var blockers, cancelled string
	look := query{sql: lockWaitSQL, params: texts(w.pid, last), onRow: scan(&lock, &blockers, &cancelled)}
	defer func() { w.inWay = strings.Fields(blockers) }()
	if last == "" {
		_, err = exchange(ctx, conn, look)
		if err == nil && lock != "" && w.turn != nil {
			_, err = exchange(ctx, conn, w.turn.findHolders(w.pid))
		}
		return lock, err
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
		w.blockers, lock = slices.Concat(w.blockers, w.inWay, strings.Fields(blockers)), ""
	}
	return lock, err
}

// failUnwatched returns a verdict for an attempt that ran out of time while the canceller was failing, and otherwise nil.
// The attempt may have waited for a lock, which is no reason to refuse it, nor to let it hold the lane for longer. It may
// also be slow. So it waits outside the lane as it would for a lock, and has a long attempt when no probe finds one.
func (t *transaction) failUnwatched(a *attempt, step int, err error) *wire.Verdict {
	d := t.driver
	failure := d.cancellerFailure.Load()
	if failure == nil || t.lockLimit == nil || !ranOutOfTime(err) {
		return nil
	}
	d.noteBlocked(a.Steps, step)
	t.budget().postpone(a.Steps)
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Step: uint32(step + 1), Reason: "it ran out of time, and may have waited for a lock. " +
		`The session that ends such waits has failed (see "Privileges" in docs/configuration.md): ` + d.reason(*failure)}
}

// checkCanceller makes a look that finds nothing, which needs the same privileges as any other.
func (d *Driver) checkCanceller(ctx context.Context, conn *pgconn.PgConn) error {
	_, err := exchange(ctx, conn, query{sql: "SET ROLE NONE"}, query{sql: lockWaitSQL, params: texts("0", "")})
	if err != nil {
		return setupf("the role that logs in must be able to end its own sessions' waits for locks: %s", d.reason(err))
	}
	return nil
}

// openCanceller connects as the role that logs in, since only that role may see and cancel the driver's other sessions.
func (d *Driver) openCanceller(ctx context.Context) (*pgconn.PgConn, error) {
	config := d.pool.Config().ConnConfig.Config.Copy()
	config.RuntimeParams["application_name"] = "sluice canceller"
	d.configure(config, poolLockTimeout, cancellerTimeout, nil)
	conn, err := d.primary.login.connect(ctx, config)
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
