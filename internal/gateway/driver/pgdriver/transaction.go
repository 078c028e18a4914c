package pgdriver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

const (
	// maxSubtransactions keeps a transaction within the 64 subtransactions that a snapshot can list.
	// Beyond that, every session of the database must look in pg_subtrans to see what is visible.
	maxSubtransactions = 60
	// maxUnfolded bounds a transaction's intents, and so the time for which their rows stay locked.
	maxUnfolded = 256
	// maxReported bounds the bytes of rows in one batch's verdicts, which go into the log.
	maxReported = 256 << 10

	checkConstraintsSQL = "SET CONSTRAINTS ALL IMMEDIATE"
)

// transaction decides consecutive intents in one SQL transaction. Between intents, an empty
// savepoint called intent is open, so an intent that fails takes only its own changes with it.
type transaction struct {
	driver   *Driver
	conn     *pgconn.PgConn
	began    time.Time
	prepares bool // a promise's early steps, beside the lane
	tables   map[*catalog.Records]*table
	// restoreModes undoes checkConstraintsSQL, which would otherwise outlast its intent
	// and refuse a successor that relies on a deferred constraint.
	restoreModes []query
	pending      []query    // control statements, which go with the next round trip
	notifiers    *notifiers // see notify.go
	typeChecks   []query    // before and after its intents, if those run the user's code (types.go)
	undefined    string     // the names of the settings that it watches, with spaces between them (settings.go)
	unwatched    bool       // the user's code may define one that it cannot watch
	plain        bool       // all its intents are, so none needs a reset (plain.go)
	accompanied  bool       // another lane has a transaction in the database (beside.go)
	// lockLimit is set while the user's code may run, and says how long that may wait for a lock (cancel.go).
	lockLimit func() time.Duration
	waiting   *turn    // of the attempt that is being applied, or nil
	won       lockName // that a turn has got

	// See script.go.
	early        *earlyRead // or nil
	forecast     map[rowName]stored
	traits       codeTraits
	scriptLength int

	verdicts        []*wire.Verdict
	reported        int
	subtransactions int           // that its accepted intents may have made
	rehearsed       time.Duration // see rehearsalsTime
}

// attempt is an intent on its way through one transaction.
type attempt struct {
	driver.Intent
	tries
	uses, distinct []*usage
	surprises      int           // how many scripts have ended at it
	foregone       *wire.Verdict // if it is decided without being applied
	tried          bool          // it has been applied stepwise in this transaction
	userSteps      int           // how many of its steps run the user's code
	userWrites     bool          // some of those are not reads
	readsTwice     bool          // see stepper.readCommitted
	foundAbsent    []*usage      // by a joint rehearsal, which keeps no lock on them

	followed map[*usage]*followed // by its last stepper
}

// tries is what an intent's earlier tries mean for its next one.
type tries struct {
	failedBefore bool     // with a transient error
	replanned    bool     // after an error that an aged plan may have caused
	long         bool     // it has been given a long attempt (budget.go)
	keepsTurn    bool     // the driver has interrupted it, so it does not wait for the slow intents' share again
	missed       int      // how often a search has found something else in its place (search.go)
	turn         *turn    // see starved.go
	lockedFirst  []*table // see stepper.readFirst
}

// putOff is the last intent whose next try was left to the next transaction.
type putOff struct {
	id uint64
	tries
}

// classify notes what the attempt's steps may do besides using their own rows.
func (a *attempt) classify() {
	reads, usersReads := 0, false // a search of documents is a read too, but of a table that is Sluice's
	for i, u := range a.uses {
		if runsUserCode(&a.Steps[i], u) {
			a.userSteps++
		}
		if a.Steps[i].Result != nil {
			reads++
			usersReads = usersReads || !a.Steps[i].Call.Tool.Unlisted
		}
	}
	a.userWrites = a.userSteps > reads
	a.readsTwice = reads > 0 && a.userWrites || usersReads && slices.ContainsFunc(a.Steps, writes)
}

// controlError is the failure of one of the driver's own statements, which is no intent's fault.
type controlError struct{ cause error }

func (e controlError) Error() string { return e.cause.Error() }

// withoutControl returns the error to report. A controlError does not unwrap, or its cause would be blamed on an intent.
func withoutControl(err error) error {
	if control, ok := errors.AsType[controlError](err); ok {
		return control.cause
	}
	return err
}

// send runs the pending control statements and then queries, and returns how many of queries succeeded.
func (t *transaction) send(ctx context.Context, queries ...query) (int, error) {
	control := len(t.pending)
	succeeded, err := t.exchange(ctx, append(t.pending, queries...))
	t.pending = nil
	if errors.Is(err, errCodeChanged) {
		t.notifiers.traits.codeTraits = codeTraits{} // for this version, in case that it is an intent which changes it
		return 0, err
	}
	if succeeded < control && !errors.Is(err, errAgedSession) && !errors.Is(err, errCancelUnseen) {
		return 0, controlError{err}
	}
	return max(0, succeeded-control), err
}

func (t *transaction) exchange(ctx context.Context, queries []query) (succeeded int, err error) {
	if t.lockLimit == nil {
		return exchange(ctx, t.conn, queries...)
	}
	err = t.driver.limitLockWaits(ctx, t.conn, t.lockLimit(), t.waiting, func() (err error) {
		succeeded, err = exchange(ctx, t.conn, queries...)
		return err
	})
	return succeeded, err
}

// keep returns the statements that follow an accepted intent.
//
// It resets the session. Even a row with no trigger can run the user's code, through a default, a check, a domain,
// an index, a policy or a foreign key's action, and that code could set the next intent's tenant.
func (t *transaction) keep() []query {
	queries := append([]query{{sql: "RELEASE intent"}}, t.reset(true)...)
	return append(append(queries, t.restoreModes...), query{sql: "SAVEPOINT intent"})
}

// rollBack resets the session too, since advisory locks and a sequence's last value outlast a rollback.
// It does nothing if the pending statements already leave the savepoint empty.
func (t *transaction) rollBack() {
	if !slices.ContainsFunc(t.pending, func(q query) bool { return q.sql == "ROLLBACK TO intent" || q.sql == "SAVEPOINT intent" }) {
		t.pending = append(append(t.pending, query{sql: "ROLLBACK TO intent"}), t.reset(false)...)
	}
}

func (t *transaction) reset(accepted bool) []query {
	return t.resetAndThen(func() { t.notifiers.endAttempt(accepted) })
}

// resetAndThen calls ended when the server has got that far.
func (t *transaction) resetAndThen(ended func()) []query {
	limits := t.limits() // the first of which returns a row
	limits[0].onRow = func([]pgconn.FieldDescription, [][]byte) { ended() }
	if t.plain {
		return limits
	}
	return append(resetSession(t.conn), limits...)
}

// limits returns the statements that limit the waits of an intent's first attempt.
func (t *transaction) limits() []query {
	queries := []query{limitStatements(t.driver.limitFor(false))}
	if t.lockLimit != nil {
		queries = append(queries, query{sql: waitForLocksSQL})
	} else if t.driver.locks.stalledLately() {
		queries = append(queries, query{sql: "SET LOCAL lock_timeout = 1"})
	}
	return queries
}

// admit returns attempts for as many of the intents as fit in the transaction, and at least one.
func (t *transaction) admit(ctx context.Context, intents []driver.Intent) (attempts []*attempt, err error) {
	tableOf := func(step *driver.Step) (*table, error) {
		if t.tables[step.Records] != nil {
			return t.tables[step.Records], nil
		}
		described, err := t.driver.table(ctx, t.conn, step.Records)
		if err == nil {
			t.tables[step.Records] = described
		}
		return described, err
	}
	notified := false
	for _, intent := range intents {
		a := &attempt{Intent: intent}
		if last := t.driver.putOff.Load(); len(attempts) == 0 && last != nil && last.id == intent.ID {
			a.tries = last.tries
			a.lockedFirst = slices.Clone(a.lockedFirst)
		}
		if intent.Revoked {
			a.foregone = intent.Withdrawal()
			attempts = append(attempts, a)
			continue
		}
		var step int
		a.uses, a.distinct, step, err = usages(intent.Steps, tableOf)
		if err != nil && !recurs(err) {
			return nil, err
		} else if err != nil {
			a.foregone = t.driver.verdictFor(wire.Verdict_REFUSED, step, err)
		}
		a.classify()
		if a.foregone == nil {
			a.foregone = cmp.Or(t.admitBeside(a), t.admitSlow(a))
		}
		if len(attempts) >= maxUnfolded || a.readsTwice && len(attempts) > 0 {
			break
		}
		notifies := t.mayNotify(a)
		if notifies && notified {
			break
		}
		attempts, notified = append(attempts, a), notified || notifies
	}
	return attempts, nil
}

// admitSlow spares the lane a first attempt of an intent that has run out of time before.
// It returns a verdict if that intent must go on waiting.
func (t *transaction) admitSlow(a *attempt) *wire.Verdict {
	waiting, due := t.budget().isWaiting(a.Steps)
	if waiting && !due && !a.keepsTurn {
		return busyWithSlowIntents()
	}
	a.long = a.long || waiting
	return nil
}

// hasRoomFor reports whether an attempt fits within maxSubtransactions, after so many more.
func (t *transaction) hasRoomFor(a *attempt, more int) bool {
	return t.subtransactions+more+1+t.handlersOf(a) <= maxSubtransactions
}

// handlersOf allows for an exception block in each of an attempt's triggers and statements.
func (t *transaction) handlersOf(a *attempt) (n int) {
	if t.traits.handlesNothing {
		return 0
	}
	for i, u := range a.uses {
		if u == nil && a.Steps[i].Result == nil || u != nil && u.Triggers && record.Writes(a.Steps[i].Op) {
			n++
		}
	}
	return n
}

// decide appends verdicts for the attempts, in order. It stops early, without an error,
// if an intent cannot be applied now but those before it may still commit, or if the batch has taken long.
func (t *transaction) decide(ctx context.Context, attempts []*attempt) error {
	if err := t.decideEach(ctx, attempts); err != nil {
		return err
	}
	return t.waitOutRestore(ctx, attempts)
}

func (t *transaction) decideEach(ctx context.Context, attempts []*attempt) error {
	if slices.ContainsFunc(attempts, (*attempt).mayRunUserCode) {
		t.lockLimit = t.driver.locks.laneLimit
	}
	defer func() { t.lockLimit = nil }() // a cancellation would end the COMMIT's wait for a standby
	t.plain = !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.isPlain() })
	defer t.confirmTraits()
	t.scriptLength, t.subtransactions, t.rehearsed = longScript, 0, 0
	t.pending = slices.Concat(t.pending, t.typeChecks, []query{{sql: "SAVEPOINT intent"}}, t.limits())
	if err := t.readAhead(ctx, attempts); err != nil {
		return err
	}
	for _, a := range attempts {
		t.budget().expect(a.Steps)
	}
	for len(t.verdicts) < len(attempts) {
		next := attempts[len(t.verdicts)]
		if len(t.verdicts) > 0 && (time.Since(t.began) > maxBatchTime || !t.hasRoomFor(next, 0)) {
			return nil
		}
		if defined, err := t.hasDefinedASetting(ctx, next); err != nil {
			return err
		} else if defined {
			return t.leaveToNewSession(next)
		}
		err := t.advance(ctx, attempts[len(t.verdicts):])
		if errors.Is(err, errNotFirst) {
			next = attempts[len(t.verdicts)]
			t.driver.putOff.Store(&putOff{next.ID, tries{keepsTurn: true, turn: next.turn}})
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// advance decides the first of the attempts or prepares its next try, and decides as many of the others as fit in one script.
func (t *transaction) advance(ctx context.Context, attempts []*attempt) error {
	s := t.newScript(len(attempts))
	for i, a := range attempts[:min(len(attempts), t.scriptLength)] {
		if a.foregone == nil {
			a.foregone = t.turnAwayIfBlocked(a)
		}
		slow, due := t.budget().isSlow(a.Steps)
		if a.foregone == nil && !a.keepsTurn && !a.long && (slow && !due || t.hasRehearsedEnough(attempts[i:])) {
			a.foregone = busyWithSlowIntents()
		}
		if !s.add(ctx, a) || a.foregone == nil && slow { // its time decides whether the next slow intent is due
			break
		}
	}
	if len(s.entries) == 0 {
		return t.advanceStepwise(ctx, attempts[0])
	}
	return s.perform(ctx)
}

func (t *transaction) advanceStepwise(ctx context.Context, a *attempt) error {
	if a.long && !a.keepsTurn && !t.budget().request(a.Steps) {
		t.conclude(a, busyWithSlowIntents())
		return nil
	}
	if a.turn != nil && len(t.verdicts) > 0 { // those should not wait, nor keep their locks meanwhile
		return errNotFirst
	}
	verdict, step, err := t.applyStepwise(ctx, a)
	if err != nil {
		return t.fail(a, step, err)
	}
	if verdict.Kind == wire.Verdict_ACCEPTED {
		t.pending = append(t.pending, t.keep()...)
		t.subtransactions += 1 + t.handlersOf(a)
	} else {
		t.rollBack()
	}
	t.learn(a, verdict)
	t.conclude(a, verdict)
	return nil
}

// applyStepwise is stepper.decide, and charges its time.
func (t *transaction) applyStepwise(ctx context.Context, a *attempt) (*wire.Verdict, int, error) {
	began := time.Now()
	if a.turn != nil {
		a.turn.begin(t.began)
		t.lockLimit = t.driver.locks.laneLimit
		t.pending = append(t.pending, query{sql: waitForLocksSQL})
	}
	a.tried, t.waiting = true, a.turn
	verdict, step, err := t.newStepper(a, t).decide(ctx)
	t.waiting = nil
	switch took := time.Since(began); {
	case a.turn != nil:
		t.driver.starved.spent(a.turn, min(took, longestTurn), err == nil)
	case !a.cannotCommit() || took > rehearsalsTime: // or its round trips would make those that commit look slow
		t.budget().charge(a.Steps, took)
	}
	if a.cannotCommit() {
		t.rehearsed += time.Since(began)
	}
	if a.long {
		t.budget().spent(a.Steps, time.Since(began)-a.turn.allowance())
	}
	return verdict, step, err
}

func (t *transaction) isBlocked(a *attempt) bool {
	step, _ := t.driver.locks.blocker(a.Steps, t.won)
	return step >= 0
}

// turnAwayIfBlocked returns BUSY if one of an attempt's steps is known to be blocked, and it gets no turn.
func (t *transaction) turnAwayIfBlocked(a *attempt) *wire.Verdict {
	step, lock := t.driver.locks.blocker(a.Steps, t.won)
	if step < 0 || a.turn != nil || t.giveTurn(a, lock) {
		return nil
	}
	return stillLocked(step, lock)
}

func stillLocked(step int, lock lockName) *wire.Verdict {
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Step: uint32(step + 1), Reason: "another program still holds " + lock.String()}
}

func (t *transaction) giveTurn(a *attempt, lock lockName) bool {
	a.turn = t.driver.starved.request(lock, t.driver.turnLength())
	return a.turn != nil
}

// failOnLock answers BUSY, unless the attempt is to be applied again in a turn.
func (t *transaction) failOnLock(a *attempt, step int, err error) {
	lock := t.driver.noteBlocked(a.Steps, step)
	if a.turn == nil && t.giveTurn(a, lock) {
		return
	}
	verdict := t.driver.verdictFor(wire.Verdict_BUSY, step, err)
	verdict.Reason += "; another program holds " + lock.String()
	t.conclude(a, verdict)
}

// fail rolls an intent back after an error in one of its steps, or in its deferred constraints if step is -1.
func (t *transaction) fail(a *attempt, step int, err error) error {
	unwatched := t.failUnwatched(a, step, err)
	switch cause := causeOf(err); {
	case unwatched != nil:
		t.conclude(a, unwatched)
	case errors.Is(err, errNotFirst):
		t.rollBack()
		return err
	case errors.Is(err, errLockFirst):
		a.keepsTurn = true
	case missedOwnWrites(err) && t.doubtsMiss(a):
		a.missed++
		a.keepsTurn = true
	case cause == causeServer, t.prepares && hasCode(err, readOnlyTransaction): // the lane meets that in its own statements first
		// The trouble may be with a file or a tablespace that only this intent uses. If it is everybody's, the verdict cannot be stored.
		t.conclude(a, t.driver.verdictFor(wire.Verdict_BUSY, step, err))
	case errors.Is(err, errNoSecondSession):
		t.conclude(a, &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: err.Error()})
	case cause == causeSession:
		return err
	case cause == causePromise:
		t.conclude(a, heldVerdict(step))
	case cause == causeLock:
		t.failOnLock(a, step, err)
	case !a.replanned && t.driver.doubtsPlans(err):
		a.replanned = true
		t.rollBack()
		t.pending = append(t.pending, t.driver.renewPlans(t.conn)...)
		return nil
	case ranOutOfTime(err) && !a.long:
		a.long = true
	case cause == causeTransient && !a.failedBefore && !ranOutOfTime(err):
		a.failedBefore = true
	case recurs(err) && t.hasAccepted() && a.mayMindSharing(step, err):
		// The intents of a transaction share its now() and its id. So a history whose key is (k, now()) turns down the second
		// that updates k, although it would take the two in either order.
		t.rollBack()
		return errNotFirst
	default:
		t.conclude(a, t.driver.verdictFor(wire.Verdict_REFUSED, step, err))
	}
	t.rollBack()
	return nil
}

func (t *transaction) hasAccepted() bool {
	return slices.ContainsFunc(t.verdicts, func(v *wire.Verdict) bool { return v.Kind == wire.Verdict_ACCEPTED })
}

func (t *transaction) conclude(a *attempt, verdict *wire.Verdict) {
	verdict.Number = a.Number
	t.verdicts = append(t.verdicts, verdict)
	switch {
	case verdict.Kind != wire.Verdict_ACCEPTED:
	case a.turn != nil:
		t.won = a.turn.lock
	default:
		t.driver.starved.forget(a.Steps, t.won)
	}
}

// report adds a row to a verdict if there is room. Gateways load those that are left out.
func (t *transaction) report(verdict *wire.Verdict, u *usage, value []byte) {
	report(verdict, &t.reported, u, value)
}

func report(verdict *wire.Verdict, reported *int, u *usage, value []byte) {
	if *reported+len(value) <= maxReported {
		*reported += len(value)
		verdict.Rows = append(verdict.Rows, &wire.Row{Resource: u.resource(), Value: value})
	}
}

func (d *Driver) verdictFor(kind wire.Verdict_Kind, step int, err error) *wire.Verdict {
	if causeOf(err) == causePromise {
		return heldVerdict(step)
	}
	passing := kind == wire.Verdict_REFUSED && causeOf(err) != causeIntent
	return &wire.Verdict{Kind: kind, Step: uint32(step + 1), Reason: d.reason(err), Retryable: passing}
}

// laneLockTimeout is how long the lane waits for another program's lock. It is far below
// deadlock_timeout, so in a deadlock the lane gives way and the other program is not aborted.
const laneLockTimeout = 20 * time.Millisecond
