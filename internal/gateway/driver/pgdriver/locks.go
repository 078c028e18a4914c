package pgdriver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/txn/record"
)

const (
	// poolLockTimeout is how long a load or a probe waits for a lock before it frees its connection for others.
	poolLockTimeout = 50 * time.Millisecond
	// maxLockWait is how long after a lock time-out the lane waits only 1 ms for any lock.
	maxLockWait = 10 * laneLockTimeout
	// maxBackoff bounds the time for which a step is turned away because of a lock that no probe can see.
	maxBackoff = time.Second
)

// locks remembers what other programs have locked, so that the lane answers BUSY at once and does not wait again.
//
// A locked row or table is watched by one probe, however many wait for it. Some locks cannot be probed: a foreign
// key's parent, an insert that is not yet committed, or whatever a trigger or a statement takes. A step that keeps
// meeting one of those is turned away for a time that doubles.
type locks struct {
	mu      sync.Mutex
	watches map[lockName]*watch
	stalled time.Time     // the lane's last lock time-out
	probes  chan struct{} // limits the connections that probes use
}

// lockName is a record, a collection's whole table, or a call.
type lockName struct {
	collection, tool string
	key              string // or the call's arguments
	wholeTable       bool
}

func nameOf(step *driver.Step) lockName {
	if step.Call != nil {
		return lockName{tool: step.Call.Tool.Name, key: string(step.Call.Arguments)}
	}
	return lockName{collection: step.Records.Name, key: step.Key}
}

func (n lockName) String() string {
	switch {
	case n.tool != "":
		return "a lock that " + n.tool + " needs"
	case n.wholeTable:
		return "a lock on the table of " + n.collection
	case n.collection != "":
		return "a lock that " + n.collection + "/" + n.key + " needs"
	}
	return "a lock"
}

func tableName(records *catalog.Records) lockName {
	return lockName{collection: records.Name, wholeTable: true}
}

type watch struct {
	unlocked chan struct{} // closed when the watch ends
	ended    bool
	turns    chan struct{} // sends one waiter back to the lane in each starvedAfter, where it may get a turn (starved.go)
	// blocking says that a lock has been met. A probe that a waiter asked for has met none at first.
	blocking bool
	backoff  time.Duration
	probed   time.Time // when the probe began that found no lock. It stays zero if the watch is abandoned
	wanted   time.Time // the probe stops once nobody has asked about the lock for a while after this
}

func (l *locks) stalledLately() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.stalled) < maxLockWait
}

// laneLimit returns how long the lane waits for a lock now.
func (l *locks) laneLimit() time.Duration {
	if l.stalledLately() {
		return time.Millisecond
	}
	return laneLockTimeout
}

// blocker returns the first step that is known to be blocked and its lock, or else -1. It passes over the lock that the caller holds.
func (l *locks) blocker(steps []driver.Step, held lockName) (step int, name lockName) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := 0; i < len(steps) && len(l.watches) > 0; i++ {
		if steps[i].Call == nil && record.Writes(steps[i].Op) {
			if name = tableName(steps[i].Records); name == held { // which has kept the probes from its rows too
				continue
			} else if l.blocks(name) {
				return i, name
			}
		}
		if name = nameOf(&steps[i]); name != held && l.blocks(name) {
			return i, name
		}
	}
	return -1, lockName{}
}

func (l *locks) blocks(name lockName) bool {
	w := l.watches[name]
	if w == nil || w.ended || !w.blocking {
		return false
	}
	w.wantUntil(time.Now())
	return true
}

func (w *watch) wantUntil(t time.Time) {
	if t.After(w.wanted) {
		w.wanted = t
	}
}

// noteBlocked records that a step timed out on a lock. If step is -1, a deferred constraint did, and the last write is blamed.
func (d *Driver) noteBlocked(steps []driver.Step, step int) (blamed lockName) {
	d.locks.mu.Lock()
	defer d.locks.mu.Unlock()
	d.locks.stalled = time.Now()
	for i, s := range slices.Backward(steps) {
		if i == step || step < 0 && (s.Call != nil || record.Writes(s.Op)) {
			d.watch(nameOf(&s), s.Records, true)
			if s.Call == nil {
				d.watch(tableName(s.Records), s.Records, false)
			}
			return nameOf(&s)
		}
	}
	return lockName{}
}

// watch returns the running watch of a lock, and starts one if need be. The caller holds locks.mu.
func (d *Driver) watch(name lockName, records *catalog.Records, blocking bool) *watch {
	last := d.locks.watches[name]
	if last != nil && !last.ended {
		last.blocking = last.blocking || blocking
		return last
	}
	w := &watch{unlocked: make(chan struct{}), turns: make(chan struct{}), blocking: blocking, wanted: time.Now()}
	if last != nil {
		w.backoff = last.backoff
	}
	if blocking {
		w.backoff = min(max(2*w.backoff, laneLockTimeout/2), maxBackoff)
	}
	d.locks.watches[name] = w
	go d.runWatch(name, records, w)
	return w
}

func (d *Driver) runWatch(name lockName, records *catalog.Records, w *watch) {
	l := &d.locks
	seen := false
	for sent := time.Now(); ; {
		if began := time.Now(); records == nil || d.background.Err() != nil || !d.probe(name, records) {
			w.probed = began
			break
		}
		seen = true
		l.mu.Lock()
		w.blocking, w.backoff = true, 0
		abandoned := time.Since(w.wanted) > maxBackoff
		l.mu.Unlock()
		if abandoned {
			break
		}
		if time.Since(sent) >= starvedAfter {
			select {
			case w.turns <- struct{}{}:
				sent = time.Now()
			default:
			}
		}
	}
	l.mu.Lock()
	backOff := !seen && w.blocking
	l.mu.Unlock()
	if backOff {
		d.pause(w.backoff)
	}
	l.mu.Lock()
	w.ended = true
	close(w.unlocked)
	l.mu.Unlock()

	d.pause(maxLockWait) // a step that is blocked again within this time doubles the backoff
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.watches[name] == w {
		delete(l.watches, name)
	}
}

func (d *Driver) pause(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-d.background.Done():
	}
}

// probe waits a little for a lock, lets it go at once, and reports whether another program still has it.
// After any other failure the lane must find out for itself.
func (d *Driver) probe(name lockName, records *catalog.Records) (locked bool) {
	d.locks.probes <- struct{}{}
	defer func() { <-d.locks.probes }()
	ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
	defer cancel()
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
		t, err := d.table(ctx, conn, records)
		if err != nil {
			return err
		}
		lock, err := t.lockQuery(name)
		if err != nil {
			return err
		}
		_, err = exchange(ctx, conn, query{sql: "BEGIN"}, lock, query{sql: "ROLLBACK"})
		if err != nil {
			_, _ = exchange(ctx, conn, query{sql: "ROLLBACK"}) // or else the pool drops the connection
		}
		return err
	})
	return err != nil && causeOf(err) == causeLock
}

func (t *table) lockQuery(name lockName) (query, error) {
	switch {
	case name.wholeTable && t.MayLockTable:
		return query{sql: "LOCK TABLE " + t.Qualified + " IN ROW EXCLUSIVE MODE"}, nil
	case name.wholeTable:
		return query{sql: "SELECT FROM " + t.Qualified + " LIMIT 0"}, nil
	}
	r, err := t.row(name.key)
	if err != nil {
		return query{}, err
	}
	u := usage{row: r, writes: true}
	b := r.build()
	return b.query("SELECT FROM " + t.Qualified + " t WHERE " + t.hasKey + " AND " + b.unannounced() + u.lock()), nil
}

// AwaitUnlocked implements driver.Decider.
func (d *Driver) AwaitUnlocked(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// The table comes first, so that while it is locked its waiters share one probe whatever their rows.
	for _, name := range []lockName{tableName(records), {collection: records.Name, key: key}} {
		// A watch that was under way may have been abandoned, or have had its last probe before the lock was taken.
		for asked, probed := time.Now(), (time.Time{}); probed.Before(asked); {
			d.locks.mu.Lock()
			w := d.watch(name, records, false)
			w.wantUntil(deadline)
			d.locks.mu.Unlock()
			select {
			case <-w.unlocked:
				probed = w.probed
			case <-w.turns:
				return driver.Answer{Kind: driver.Retry, Particular: true}
			case <-ctx.Done():
				return driver.Answer{Kind: driver.Retry, Reason: "another program still holds a lock on " + records.Name + "/" + key}
			}
		}
	}
	return driver.Answer{Kind: driver.Done}
}
