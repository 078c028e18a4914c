package pgdriver

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// PostgreSQL grants a lock in the order of its queue, which the lane leaves after laneLockTimeout. So the lane would never get a
// lock that other programs pass straight on to each other. An intent that has been turned away for starvedAfter therefore gets
// a turn, in which it stays in that queue. Every other intent waits meanwhile, so all turns share a tenth of the lane's time.
//
// Waiting does not help against one long transaction. So a turn ends at once behind a transaction that was in the way
// of the last turn too, and a lock's first turn only finds out which transactions those are.

const (
	// starvedAfter is also the time from a turn that has failed to the next.
	starvedAfter = 500 * time.Millisecond
	// longestTurn counts from the start of its transaction. It is below the usual deadlock_timeout, so the lane still gives way in a deadlock.
	longestTurn = 900 * time.Millisecond
	// Turns take one part in turnShare of the time. What they have not used is kept for turnMemory.
	turnShare  = 10
	turnMemory = 5 * time.Second
	// starvationMemory is how long a lock is remembered after it has last turned an intent away.
	starvationMemory = time.Minute
)

// holdersSQL lists the transactions that session $1 waits for, directly or through others. Any role may see these.
const holdersSQL = `WITH RECURSIVE ahead (pid) AS (SELECT unnest(pg_blocking_pids($1::int)) UNION SELECT unnest(pg_blocking_pids(pid)) FROM ahead)
	SELECT DISTINCT virtualtransaction FROM pg_locks WHERE EXISTS (TABLE ahead) AND coalesce(pid, 0) IN (TABLE ahead)`

// starvation gives out turns. Forgetting it, in a restart or a change of relay, only delays them.
type starvation struct {
	mu     sync.Mutex
	locks  map[lockName]*contended
	due    time.Time // when the turns so far are within their share
	pruned time.Time
}

// contended is a lock that has turned intents away since one last got it.
type contended struct {
	met, nextTurn time.Time
	last          *turn // or nil
}

// turn is one intent's wait for a lock.
type turn struct {
	lock    lockName
	length  time.Duration
	earlier []string // the last turn's holders

	mu       sync.Mutex
	deadline time.Time
	holders  []string // that were in its way when it was last seen waiting
}

// request notes that a lock has turned an intent away, and returns a turn if it is time for one.
func (s *starvation) request(name lockName, length time.Duration) *turn {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.pruned) > starvationMemory {
		s.pruned = now
		maps.DeleteFunc(s.locks, func(_ lockName, c *contended) bool { return now.Sub(c.met) > starvationMemory })
	}
	if s.locks == nil {
		s.locks = map[lockName]*contended{}
	}
	if s.locks[name] == nil {
		s.locks[name] = &contended{nextTurn: now.Add(starvedAfter)}
	}
	c := s.locks[name]
	c.met = now
	if now.Before(c.nextTurn) || now.Before(s.due) {
		return nil
	}
	next := &turn{lock: name}
	if c.last != nil {
		next.length, next.earlier = length, c.last.lastHolders()
	}
	c.nextTurn, c.last = now.Add(starvedAfter), next
	return next
}

// spent charges a turn. If it has got its lock, then the intents that were starving beside it may have theirs at once.
func (s *starvation) spent(t *turn, took time.Duration, gotLock bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if earliest := time.Now().Add(-took - turnMemory); s.due.Before(earliest) {
		s.due = earliest
	}
	s.due = s.due.Add(turnShare * took)
	if c := s.locks[t.lock]; c != nil && gotLock {
		c.nextTurn = time.Time{}
	}
}

// forget follows an intent that has got its locks without a turn, apart from one that its transaction has won.
func (s *starvation) forget(steps []driver.Step, won lockName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(steps) && len(s.locks) > 0; i++ {
		if !writes(steps[i]) { // a read may share a lock that starves the writes
			continue
		}
		if nameOf(&steps[i]) != won {
			delete(s.locks, nameOf(&steps[i]))
		}
		if steps[i].Call == nil && tableName(steps[i].Records) != won {
			delete(s.locks, tableName(steps[i].Records))
		}
	}
}

// turnLength leaves room to commit the verdict within the request's time-out.
func (d *Driver) turnLength() time.Duration { return min(longestTurn, d.longLimit()) }

// allowance is what a turn, which may be nil, adds to its attempt's limit of time.
func (t *turn) allowance() time.Duration {
	if t == nil {
		return 0
	}
	return t.length
}

func (t *turn) begin(transactionBegan time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deadline = transactionBegan.Add(t.length)
}

// findHolders returns a query for the canceller.
func (t *turn) findHolders(pid string) query {
	var found []string
	return query{sql: holdersSQL, params: texts(pid), onRow: func(_ []pgconn.FieldDescription, columns [][]byte) {
		t.mu.Lock()
		defer t.mu.Unlock()
		found = append(found, string(columns[0]))
		t.holders = found
	}}
}

func (t *turn) lastHolders() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.holders
}

// goesOn reports whether a turn, which may be nil, is still to wait for its lock.
func (t *turn) goesOn() bool {
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Now().Before(t.deadline) && !slices.ContainsFunc(t.holders, func(holder string) bool { return slices.Contains(t.earlier, holder) })
}
