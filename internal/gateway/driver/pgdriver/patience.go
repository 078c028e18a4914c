package pgdriver

import (
	"maps"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
)

// A lock goes to those who stay in its queue, and a request that gives up starts again at the end. So if other programs
// kept a row busy with transactions of 30 ms, a lane that always gave up after 20 ms would never write it.
//
// But to wait longer is no use against one transaction that keeps its lock, and it holds up every other intent.
// So the wait for a step doubles each time that the step times out behind a new holder, and is short again behind the same one.

// queueMemory is how long after its last time-out a step is remembered.
const queueMemory = 30 * time.Second

// queues remembers the steps that have timed out on a lock. Forgetting them only repeats a few time-outs.
type queues struct {
	mu     sync.Mutex
	byStep map[lockName]queue
	swept  time.Time
}

type queue struct {
	holder   string // at the last time-out, if the canceller saw it
	moving   bool   // the time-out before that had another holder
	patience time.Duration
	met      time.Time
}

// note records that a step has timed out behind a holder, which may be "". Its patience grows no further than most.
func (l *queues) note(step *driver.Step, holder string, most time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.swept) > queueMemory {
		maps.DeleteFunc(l.byStep, func(_ lockName, q queue) bool { return time.Since(q.met) > queueMemory })
		l.swept = time.Now()
	}
	if l.byStep == nil {
		l.byStep = map[lockName]queue{}
	}
	q := l.byStep[nameOf(step)]
	q.moving = q.holder != "" && holder != "" && holder != q.holder
	if q.moving {
		q.patience = min(2*max(q.patience, poolLockTimeout), most)
	}
	q.holder, q.met = holder, time.Now()
	l.byStep[nameOf(step)] = q
}

// patience returns how long some steps deserve to wait for a lock, which is 0 unless one of them has met a queue that moves.
// met says that one of them has timed out lately, so that the canceller should find out who holds its lock.
func (l *queues) patience(steps []driver.Step) (patience time.Duration, met bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.byStep) == 0 {
		return 0, false
	}
	for i := range steps {
		q, found := l.byStep[nameOf(&steps[i])]
		if !found || time.Since(q.met) > queueMemory {
			continue
		}
		met = true
		if q.moving {
			patience = max(patience, q.patience)
		}
	}
	return patience, met
}

// limitLockWaits has the canceller end the transaction's waits for locks, unless lock_timeout will do for all its attempts.
func (t *transaction) limitLockWaits(attempts []*attempt) {
	var longest time.Duration
	needed := false
	for _, a := range attempts {
		patience, met := t.driver.queues.patience(a.Steps)
		longest, needed = max(longest, patience), needed || met || a.mayRunUserCode()
	}
	if needed {
		t.lockLimit = func() time.Duration { return max(longest, t.driver.locks.laneLimit()) }
	}
}
