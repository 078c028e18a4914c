package pgdriver

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A fold skips a row that another program has locked, so it would never get one that other programs pass straight on to each
// other. A waiter therefore stays in that row's queue, in a session of its own. Once it has the lock, the gateways' probes say that the
// row is free. Their intents come again, and the lane makes that fold in the waiter's transaction. Nobody else waits meanwhile.
//
// That transaction began before others that have committed since, so its now() is in the past. An intent that could store
// that time has no waiter. It takes its turn in the lane instead (starved.go).

const (
	// maxWaiters bounds their sessions, and maxAwaited the rows that take turns with those.
	maxWaiters, maxAwaited = 4, 1024
	// longestWait is how long a waiter stays in a queue before it gives its session to the next.
	longestWait = 3 * time.Second
	// longestHold is how long a waiter keeps a row from other programs, for an intent that may never come.
	longestHold = 5 * poolLockTimeout

	// A waiter that has its row says so with an advisory lock, since the workflows may be waiting on any gateway.
	announceSQL = `SELECT pg_advisory_xact_lock(hashtext('sluice'), hashtext($1))`
)

// unannounced returns a condition that is false while a waiter has the row.
func (b *builder) unannounced() string {
	return "(SELECT pg_try_advisory_xact_lock_shared(hashtext('sluice'), hashtext(" + b.param([]byte(b.resource())) + ")))"
}

// waiters are one driver's. Forgetting them, in a restart or a change of relay, only loses their places.
type waiters struct {
	mu       sync.Mutex
	byRow    map[string]*waiter // by the resource of its first row
	sessions chan *laneSession  // has an idle one, or nil, for each that is not in use
}

type waiter struct {
	rows  []*usage
	lane  *driver.Batch // only names its session
	asked time.Time     // when an intent last found those rows busy
	held  chan *laneSession
}

func newWaiters() *waiters {
	w := &waiters{byRow: map[string]*waiter{}, sessions: make(chan *laneSession, maxWaiters)}
	for range maxWaiters {
		w.sessions <- nil
	}
	return w
}

func (w *waiters) exist() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.byRow) > 0
}

// queueFor has a waiter lock some rows for the lane of a session.
func (d *Driver) queueFor(rows []*usage, s *laneSession) {
	d.waiters.mu.Lock()
	defer d.waiters.mu.Unlock()
	if w := d.waiters.byRow[rows[0].resource()]; w != nil {
		w.asked = time.Now()
	} else if len(d.waiters.byRow) < maxAwaited {
		w = &waiter{rows: rows, lane: &driver.Batch{Lane: s.lane, Grant: s.grant, After: 1}, asked: time.Now(), held: make(chan *laneSession)}
		d.waiters.byRow[rows[0].resource()] = w
		go d.runWaiter(w)
	}
}

func (d *Driver) runWaiter(w *waiter) {
	for over := false; !over; {
		timedOut := d.waitOnce(w)
		d.waiters.mu.Lock()
		if over = !timedOut || time.Since(w.asked) > 2*starvedAfter; over {
			delete(d.waiters.byRow, w.rows[0].resource())
		}
		d.waiters.mu.Unlock()
	}
}

func (d *Driver) waitOnce(w *waiter) (timedOut bool) {
	var s *laneSession
	select {
	case s = <-d.waiters.sessions:
	case <-d.background.Done():
		return false
	}
	ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
	defer cancel()
	var err error
	if s == nil || s.lane != w.lane.Lane || s.grant != w.lane.Grant || s.conn.IsClosed() || !d.primary.has(s.conn) {
		s.close()
		s, err = d.openSession(ctx, w.lane)
	}
	if err == nil {
		_, err = exchange(ctx, s.conn, w.lockQueries(min(longestWait, d.longLimit()/2))...)
	}
	if err == nil {
		select {
		case w.held <- s:
			return false
		case <-time.After(longestHold):
		case <-ctx.Done():
		}
	}
	d.giveBack(ctx, s)
	return err != nil && causeOf(err) == causeLock
}

// lockQueries keeps the waits that follow the first below deadlock_timeout in all, so that no other program is aborted for the waiter.
func (w *waiter) lockQueries(wait time.Duration) []query {
	queries := []query{{sql: "BEGIN"}}
	var announcements []query
	for _, u := range w.rows {
		queries = append(queries, query{sql: "SELECT set_config('lock_timeout', $1, true)", params: texts(milliseconds(wait))},
			query{sql: "SELECT FROM " + u.Qualified + " t WHERE " + u.hasKey + u.lock(), params: u.segments})
		announcements = append(announcements, query{sql: announceSQL, params: texts(u.resource())})
		wait = longestTurn / time.Duration(len(w.rows))
	}
	return slices.Concat(queries, announcements, []query{{sql: "SET LOCAL lock_timeout = " + milliseconds(laneLockTimeout)}})
}

// giveBack ends the use of a waiter's session, which may be nil.
func (d *Driver) giveBack(ctx context.Context, s *laneSession) {
	if s != nil && s.rollBack(ctx) != nil {
		s.close()
	}
	d.waiters.sessions <- s
	if d.background.Err() != nil {
		d.waiters.closeIdle()
	}
}

func (w *waiters) closeIdle() {
	for {
		select {
		case s := <-w.sessions:
			s.close()
		default:
			return
		}
	}
}

// take returns the session of a waiter that has locked a row for a session's lane, or nil.
func (w *waiters) take(r row, s *laneSession) *laneSession {
	w.mu.Lock()
	defer w.mu.Unlock()
	if waiter := w.byRow[r.resource()]; waiter != nil && waiter.lane.Lane == s.lane && waiter.lane.Grant == s.grant {
		select {
		case held := <-waiter.held:
			return held
		default:
		}
	}
	return nil
}

// mayStoreTheTime reports whether the intent may insert a row with a default that reads its transaction's clock, or write a table in order, as for a logger.
func (in *foldedIntent) mayStoreTheTime() bool {
	for i, r := range in.rows {
		if (r.in.Dated && r.start == nil || r.in.InOrder) && in.uses[i].writes {
			return true
		}
	}
	return false
}

// joinWaiters moves each part into the transaction of a waiter that has one of its rows, if there is one.
func (f *fold) joinWaiters() {
	for _, in := range f.intents {
		if in.mayStoreTheTime() {
			return // the fold would end here
		}
		for _, r := range in.rows {
			p := r.in.part
			if !p.skips || p.waiter != nil {
				continue
			}
			if p.waiter = p.driver.waiters.take(r.row, p.session); p.waiter != nil {
				p.conn, f.certain = p.waiter.conn, false
				if p != f.parts[0] { // The session that prepares must also commit, so the two change places.
					p.session, p.waiter, p.waiter.rowCreated = p.waiter, p.session, true
				}
			}
		}
	}
}

// leaveWaiters follows the fold's transactions.
func (f *fold) leaveWaiters(ctx context.Context) {
	for _, p := range f.parts {
		if p.waiter != nil {
			_ = p.within(ctx, 1, func(ctx context.Context) error {
				p.driver.giveBack(ctx, p.waiter)
				return nil
			})
		}
	}
}

// queueForBusyRows follows the fold's verdicts.
func (f *fold) queueForBusyRows() {
	for i, v := range f.verdicts {
		if v.Kind != wire.Verdict_BUSY {
			continue
		}
		in := f.intents[i]
		for _, p := range f.parts {
			isOthers := func(u *usage) bool { return in.rows[u.firstStep].state != rowBusy || in.rows[u.firstStep].in.part != p }
			if busy := slices.DeleteFunc(slices.Clone(in.distinct), isOthers); len(busy) > 0 && p.session != nil {
				p.driver.queueFor(busy, p.session)
			}
		}
	}
}
