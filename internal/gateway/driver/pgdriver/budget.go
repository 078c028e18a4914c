package pgdriver

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Every commit on a database waits while the lane applies an intent, so an intent's time there is limited.
// Its first attempt gets quickLimit. If that is not enough it gets one long attempt, of up to longLimit
// for all its steps together. Long attempts share a quarter of the lane's time. An intent that needs one
// while none is due is answered BUSY, and so waits outside the lane.

const (
	quickLimit = 250 * time.Millisecond
	// restFactor is how much time other intents get after a long attempt, as a multiple of what it took.
	restFactor = 3
	// maxScriptedCalls bounds the steps of a scripted intent that run the user's code. The server limits
	// each statement separately, so only the stepper can limit the sum of many.
	maxScriptedCalls = 8
)

// longLimit leaves room to commit the verdict within the request's time-out.
func (d *Driver) longLimit() time.Duration { return d.service.Timeout / 4 }

// limitFor returns how long the user's code may run in an attempt.
func (d *Driver) limitFor(long bool) time.Duration {
	if long {
		return d.longLimit()
	}
	return min(quickLimit, d.longLimit())
}

var errTooSlow = errors.New("its steps took too long")

// ranOutOfTime reports whether err ended an attempt because of its time limit.
func ranOutOfTime(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, errTooSlow) || ok && failure.Code == queryCanceled && failure.Routine != raiseRoutine
}

func limitStatements(limit time.Duration) query {
	return query{sql: "SELECT set_config('statement_timeout', $1, true)", params: texts(milliseconds(limit))}
}

// longAttempts rations the long attempts. Forgetting it, in a restart or a change of relay, only allows one early.
type longAttempts struct {
	mu      sync.Mutex
	due     time.Time
	waiting map[[sha256.Size]byte]bool // the intents that were turned away before due, by digestOf

	kinds    map[string]*kindAccount // see slowkinds.go
	quickest *kindAccount

	unrationed bool // for preparations, and for tests, to which a busy machine's statements must not look slow
}

// budget returns the accounts that a transaction's time counts towards. A preparation holds up no lane, so nothing rations it.
func (t *transaction) budget() *longAttempts {
	if t.prepares {
		return &t.driver.longPreparations
	}
	return &t.driver.long
}

// digestOf recognises an intent that is sealed again, under a new number.
func digestOf(steps []driver.Step) (digest [sha256.Size]byte) {
	hash := sha256.New()
	for i := range steps {
		fmt.Fprintf(hash, "%#v %d %d %q\n", nameOf(&steps[i]), steps[i].Op.GetKind(), steps[i].Op.GetDelta(), steps[i].Op.GetValue())
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// request reports whether an intent may have a long attempt now, and otherwise remembers that it needs one.
func (l *longAttempts) request(steps []driver.Step) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !time.Now().Before(l.due) {
		return true
	}
	if l.waiting == nil {
		l.waiting = map[[sha256.Size]byte]bool{}
	}
	l.waiting[digestOf(steps)] = true
	return false
}

// postpone remembers that an intent needs a long attempt when it comes again.
func (l *longAttempts) postpone(steps []driver.Step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		l.waiting = map[[sha256.Size]byte]bool{}
	}
	l.waiting[digestOf(steps)] = true
	if now := time.Now(); now.After(l.due) {
		l.due = now // or isWaiting would take it to have gone
	}
}

// isWaiting reports whether an intent is known to need a long attempt, and whether one is due.
func (l *longAttempts) isWaiting(steps []driver.Step) (waiting, due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		return false, false
	}
	if time.Since(l.due) > time.Minute { // those that were turned away have gone
		clear(l.waiting)
	}
	return l.waiting[digestOf(steps)], !time.Now().Before(l.due)
}

// spent records a long attempt. One that turns out to be quick, as after a pause of the server, costs nothing.
func (l *longAttempts) spent(steps []driver.Step, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, digestOf(steps))
	l.restAfter(took - quickLimit)
}

// restAfter puts off the next slow attempt, after one that took so much more than it was allowed. The caller holds mu.
func (l *longAttempts) restAfter(excess time.Duration) {
	if due := time.Now().Add(restFactor * max(0, excess)); due.After(l.due) && !l.unrationed {
		l.due = due
	}
}

// rehearsalsTime is how much of a transaction that has other work goes to the intents of declining runs. No script can hold one, so each takes several round trips.
const rehearsalsTime = 50 * time.Millisecond

func (a *attempt) cannotCommit() bool { return a.Rehearsed || endsStale(a.Steps) }

// hasRehearsedEnough reports whether the first of some attempts cannot commit, and must make way for one that can.
func (t *transaction) hasRehearsedEnough(attempts []*attempt) bool {
	mayCommit := func(a *attempt) bool { return !a.cannotCommit() }
	return t.rehearsed >= rehearsalsTime && !t.budget().unrationed && attempts[0].cannotCommit() && slices.ContainsFunc(attempts, mayCommit)
}

func busyWithSlowIntents() *wire.Verdict {
	return &wire.Verdict{Kind: wire.Verdict_BUSY, AwaitsShare: true,
		Reason: "its statements are slow, and other slow workflows have used up their share of the lane"}
}
