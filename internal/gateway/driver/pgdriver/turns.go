package pgdriver

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// PostgreSQL grants a lock to those who wait for it, and the lane must not wait. So a lock that other programs
// pass straight from one transaction to the next would never come to the lane. Another session takes a **turn** for it:
//
//  1. It queues for that one lock, outside the lane.
//  2. Once it has the lock, it shows that with an advisory lock, for which each gateway that has waiting workflows looks.
//  3. Those workflows seal again. The lane decides them in that session's open transaction, as it would in its own.
//
// The session does nothing else before it has the lane's row, so no verdict rests on any of this.

const (
	// starvedAfter is how long a step must have been blocked before a session queues for it.
	starvedAfter = 800 * time.Millisecond
	// starvedMemory is how long after its last time-out a step is taken to be still waiting.
	starvedMemory = 10 * time.Second
	// queueTime bounds one wait in the queue. It is below deadlock_timeout, so no other program is aborted because of it.
	queueTime = 800 * time.Millisecond
	// turnTime is how long a session keeps its lock if no workflow comes.
	turnTime = 500 * time.Millisecond
	// maxTurns bounds the sessions that queue.
	maxTurns      = 4
	lookEvery     = 50 * time.Millisecond
	turnClass     = "1936487785" // the first key of those advisory locks
	showTurnSQL   = "SELECT pg_try_advisory_xact_lock_shared(" + turnClass + ", $1::int)"
	shownTurnsSQL = `SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND classid = ` + turnClass + ` AND objsubid = 2
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
)

// takeLockSQL is a statement that takes the lock which session $1 waits for, or NULL. A session that waits for a row holds or
// awaits a lock on one version of it. A table's stronger locks are left out, since a wait for one shuts out every workflow on that table.
const takeLockSQL = `(SELECT CASE
		WHEN locktype = 'tuple' THEN format('SELECT FROM ONLY %s WHERE ctid = (SELECT currtid2(%1$L, ''(%s,%s)'')) FOR %s', relation::regclass, page, tuple,
			CASE mode WHEN 'AccessShareLock' THEN 'KEY SHARE' WHEN 'RowShareLock' THEN 'SHARE' WHEN 'ExclusiveLock' THEN 'NO KEY UPDATE' ELSE 'UPDATE' END)
		WHEN locktype = 'advisory' THEN format('SELECT pg_advisory_xact_lock%s(%s)', CASE WHEN mode = 'ShareLock' THEN '_shared' END,
			CASE WHEN objsubid = 1 THEN (classid::int8 << 32 | objid::int8)::text ELSE format('(%s)::int, (%s)::int', classid::int, objid::int) END)
		WHEN mode = 'AccessShareLock' THEN format('SELECT FROM ONLY %s LIMIT 0', relation::regclass)
		WHEN mode IN ('RowShareLock', 'RowExclusiveLock') THEN format('LOCK TABLE ONLY %s IN ROW EXCLUSIVE MODE', relation::regclass) END
	FROM pg_locks WHERE pid = $1::int AND (locktype = 'tuple' OR NOT granted AND locktype IN ('advisory', 'relation')) LIMIT 1)`

// turns is the sessions that queue for this gateway's lane, and this gateway's workflows that wait for any lane's.
type turns struct {
	mu      sync.Mutex
	lane    driver.Batch          // names the lane and the grant of the last request
	blocked map[lockName]blockage // the steps that have lately timed out
	queued  map[lockName]*turn    // by turnName
	waiters map[chan struct{}][]string
	looking bool
	off     bool // for a test of the probes alone
}

type blockage struct{ since, until time.Time }

type turn struct {
	session *laneSession // while it has the lock, and the lane has not taken it
	taken   chan struct{}
}

// turnName is what workflows share a turn by. A statement's lock often does not depend on its arguments.
func (n lockName) turnName() lockName {
	if n.tool != "" {
		n.key = ""
	}
	return n
}

// turnKey is the second key of the advisory lock that shows a turn.
func (n lockName) turnKey() string {
	return strconv.Itoa(int(crc32.ChecksumIEEE(fmt.Appendf(nil, "%#v", n)) >> 1))
}

func (n lockName) isWantedBy(intent driver.Intent) bool {
	return !intent.Revoked && slices.ContainsFunc(intent.Steps, func(step driver.Step) bool {
		return nameOf(&step).turnName() == n || step.Call == nil && tableName(step.Records) == n
	})
}

// isStarved notes that a step has timed out, and reports whether it has been doing so for starvedAfter.
func (ts *turns) isStarved(name lockName) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(ts.blocked, func(_ lockName, b blockage) bool { return !now.Before(b.until) })
	since := cmp.Or(ts.blocked[name].since, now)
	ts.blocked[name] = blockage{since, now.Add(starvedMemory)}
	return now.Sub(since) > starvedAfter
}

// forget has steps count as blocked no more, unless they time out again within grace.
func (ts *turns) forget(steps []driver.Step, grace time.Duration) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i := 0; i < len(steps) && len(ts.blocked) > 0; i++ {
		name, until := nameOf(&steps[i]), time.Now().Add(grace)
		if b := ts.blocked[name]; b.until.After(until) {
			ts.blocked[name] = blockage{b.since, until}
		}
	}
}

// queueFor has a session queue for a lock, and reports whether it did. It does not if one does so already, or too many queue.
func (d *Driver) queueFor(name lockName, lock ...query) bool {
	ts := &d.turns
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.queued[name] != nil || len(ts.queued) >= maxTurns || ts.off {
		return false
	}
	t, lane := &turn{taken: make(chan struct{})}, ts.lane
	ts.queued[name] = t
	go func() {
		if s := d.awaitLock(&lane, name, lock); s != nil {
			ts.mu.Lock()
			t.session = s
			ts.mu.Unlock()
			select {
			case <-t.taken:
			case <-time.After(turnTime):
			case <-d.background.Done():
			}
		}
		ts.mu.Lock()
		unused := t.session
		delete(ts.queued, name)
		ts.mu.Unlock()
		unused.close()
	}()
	return true
}

// queueForRecord is queueFor for a row with its table, or for the table alone.
func (d *Driver) queueForRecord(name lockName, records *catalog.Records) bool {
	t := d.cachedTable(records)
	if t == nil {
		return false
	}
	table, _ := t.lockQuery(tableName(records)) // only a key can be at fault
	own, err := t.lockQuery(name)
	return err == nil && d.queueFor(name, table, own)
}

// awaitLock returns a session of the lane's whose transaction has a lock, or nil.
func (d *Driver) awaitLock(lane *driver.Batch, name lockName, lock []query) *laneSession {
	ctx, cancel := context.WithTimeout(d.background, d.service.RetryTimeout)
	defer cancel()
	s, err := d.openSession(ctx, lane)
	if err != nil {
		return nil
	}
	patience := query{sql: "SET LOCAL lock_timeout = " + milliseconds(queueTime)}
	// The reset undoes that patience, and whatever a policy of the row's table has set.
	queries := slices.Concat([]query{{sql: "BEGIN"}, patience}, lock, resetSession(s.conn), []query{{sql: showTurnSQL, params: texts(name.turnKey())}})
	for rollBack := []query{}; ; rollBack = []query{{sql: "ROLLBACK"}} {
		s.queuedAt = time.Now()
		_, err = exchange(ctx, s.conn, append(rollBack, queries...)...)
		if err == nil {
			return s
		} else if causeOf(err) != causeLock && !ranOutOfTime(err) {
			s.close()
			return nil
		}
	}
}

// take returns the session that has a lock for a batch's first intent, if there is one, and how many
// of the intents the next transaction may have. Only those that want its lock share a turn, whose now() is a little old.
func (ts *turns) take(batch *driver.Batch) (s *laneSession, intents int) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.lane, intents = driver.Batch{Lane: batch.Lane, Grant: batch.Grant, After: batch.After + 1}, len(batch.Intents)
	for name, t := range ts.queued {
		if t.session == nil || t.session.lane != batch.Lane || t.session.grant != batch.Grant {
			continue
		}
		first := slices.IndexFunc(batch.Intents, name.isWantedBy)
		if first > 0 {
			intents = min(intents, first)
		} else if first == 0 {
			for intents = 1; intents < len(batch.Intents) && name.isWantedBy(batch.Intents[intents]); intents++ {
			}
			s, t.session = t.session, nil
			close(t.taken)
			return s, intents
		}
	}
	return nil, intents
}

var _ driver.Queuer = (*Driver)(nil)

// OnTurn implements driver.Queuer.
func (d *Driver) OnTurn(tool string, records *catalog.Records, key string) (come <-chan struct{}, stop func()) {
	keys := []string{lockName{tool: tool}.turnKey()}
	if records != nil {
		keys = []string{tableName(records).turnKey(), lockName{collection: records.Name, key: key}.turnKey()}
	}
	ts, waiter := &d.turns, make(chan struct{})
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.waiters[waiter] = keys
	if !ts.looking {
		ts.looking = true
		go d.lookForTurns()
	}
	return waiter, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		delete(ts.waiters, waiter)
	}
}

// lookForTurns wakes the waiters whose turn has come, until none is left.
func (d *Driver) lookForTurns() {
	for ts, looking := &d.turns, true; looking; {
		d.pause(lookEvery)
		shown := d.shownTurns()
		ts.mu.Lock()
		for waiter, keys := range ts.waiters {
			if slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(shown, key) }) {
				close(waiter)
				delete(ts.waiters, waiter)
			}
		}
		looking = len(ts.waiters) > 0 && d.background.Err() == nil
		ts.looking = looking
		ts.mu.Unlock()
	}
}

func (d *Driver) shownTurns() (keys []string) {
	ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
	defer cancel()
	conn, err := d.pool.Acquire(ctx)
	if err != nil {
		return nil
	}
	defer conn.Release()
	list := query{sql: shownTurnsSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) { keys = append(keys, string(c[0])) }}
	_, _ = exchange(ctx, conn.Conn().PgConn(), list) // a waiter that is not woken still asks again
	return keys
}
