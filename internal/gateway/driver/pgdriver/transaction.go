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
	// maxReported bounds the bytes of rows in one batch's verdicts, which go into the log.
	maxReported = 256 << 10

	checkConstraintsSQL = "SET CONSTRAINTS ALL IMMEDIATE"
)

// transaction decides consecutive intents in one SQL transaction. Between intents, an empty
// savepoint called intent is open, so an intent that fails takes only its own changes with it.
type transaction struct {
	driver *Driver
	conn   *pgconn.PgConn
	began  time.Time
	tables map[*catalog.Records]*table
	// restoreModes undoes checkConstraintsSQL, which would otherwise outlast its intent
	// and refuse a successor that relies on a deferred constraint.
	restoreModes []query
	pending      []query // control statements, which go with the next round trip
	guesses      map[*usage]*stored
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

	verdicts []*wire.Verdict
	reported int
}

// attempt is an intent on its way through one transaction.
type attempt struct {
	driver.Intent
	tries
	uses, distinct []*usage
	plan           *plan         // nil if it must be applied stepwise
	foregone       *wire.Verdict // if it is decided without being applied
	tried          bool          // it has been applied stepwise in this transaction
	userSteps      int           // how many of its steps run the user's code
	userWrites     bool          // some of those are not reads
	readsTwice     bool          // see stepper.readCommitted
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

// afterPlan returns the statements that follow an intent's plan in its pipeline.
func (t *transaction) afterPlan(a *attempt) []query {
	if a.isPlain() {
		return []query{{sql: "RELEASE intent"}, {sql: "SAVEPOINT intent"}}
	}
	return append([]query{{sql: checkConstraintsSQL}}, t.keep()...)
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
func (t *transaction) rollBack() {
	t.pending = append(append(t.pending, query{sql: "ROLLBACK TO intent"}), t.reset(false)...)
}

func (t *transaction) reset(accepted bool) []query {
	limits := t.limits() // the first of which returns a row
	limits[0].onRow = func([]pgconn.FieldDescription, [][]byte) { t.notifiers.endAttempt(accepted) }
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
	subtransactions, notified := 0, false
	for _, intent := range intents {
		a := &attempt{Intent: intent}
		if last := t.driver.putOff.Load(); len(attempts) == 0 && last != nil && last.id == intent.ID {
			a.tries = last.tries
			a.lockedFirst = slices.Clone(a.lockedFirst)
		}
		if intent.Revoked {
			a.foregone = &wire.Verdict{Kind: wire.Verdict_REVOKED}
			attempts = append(attempts, a)
			continue
		}
		var step int
		a.uses, a.distinct, step, err = usages(intent.Steps, tableOf)
		if err != nil && causeOf(err) != causeIntent {
			return nil, err
		} else if err != nil {
			a.foregone = t.driver.verdictFor(wire.Verdict_REFUSED, step, err)
		}
		a.classify()
		if a.foregone == nil {
			a.foregone = cmp.Or(t.admitBeside(a), t.admitSlow(a))
		}
		subtransactions += a.subtransactions()
		if (subtransactions > maxSubtransactions || a.readsTwice) && len(attempts) > 0 {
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
	waiting, due := t.driver.long.isWaiting(a.Steps)
	if waiting && !due && !a.keepsTurn {
		return busyWithSlowIntents()
	}
	a.long = a.long || waiting
	return nil
}

// subtransactions allows for the intent's savepoint, and for an exception block in each trigger or statement.
func (a *attempt) subtransactions() int {
	n := 1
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
	if slices.ContainsFunc(attempts, (*attempt).mayRunUserCode) {
		t.lockLimit = t.driver.locks.laneLimit
	}
	defer func() { t.lockLimit = nil }() // a cancellation would end the COMMIT's wait for a standby
	t.plain = !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.isPlain() })
	t.pending = slices.Concat(t.pending, t.typeChecks, []query{{sql: "SAVEPOINT intent"}}, t.limits())
	if err := t.guess(ctx, attempts); err != nil {
		return err
	}
	for _, a := range attempts {
		t.driver.long.expect(a.Steps)
		if a.foregone == nil && !a.long && a.userSteps <= maxPipelinedCalls && !t.mayCatchCancels(a) {
			a.plan = t.driver.planOf(a, t.guesses)
		}
		if t.mayDefineASetting(a) {
			a.plan = nil // in a pipeline, its successor would run before its settings are looked at
		}
	}
	for len(t.verdicts) < len(attempts) {
		if len(t.verdicts) > 0 && time.Since(t.began) > maxBatchTime {
			return nil
		}
		next := attempts[len(t.verdicts)]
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

// guess reads the records that are overwritten without a get, so that a plan can choose between INSERT and UPDATE.
func (t *transaction) guess(ctx context.Context, attempts []*attempt) error {
	var queries []query
	var read []*usage
	for _, a := range attempts {
		if t.mayDefineASetting(a) {
			continue // it gets no plan, and the read would run its table's policies
		}
		for _, u := range a.distinct {
			first := &a.Steps[u.firstStep]
			overwrites := first.Op.Kind == wire.Op_PUT || first.Op.Kind == wire.Op_DELETE
			if overwrites && !first.Exact && !t.isBlocked(a) {
				t.guesses[u] = &stored{}
				queries, read = append(queries, u.read(noLock, t.guesses[u])), append(read, u)
			}
		}
	}
	if len(queries) == 0 {
		return nil
	}
	succeeded, err := t.send(ctx, queries...)
	for i, u := range read {
		if i >= succeeded || t.guesses[u].spelling != u.id {
			delete(t.guesses, u) // the intent meets the same trouble stepwise
		}
	}
	if err != nil && causeOf(err) == causeSession {
		return err
	}
	t.rollBack() // even after success, since the reads have run the tables' policies
	return nil
}

// advance decides the first of the attempts or prepares its next attempt, and pipelines as many of the others as it
// can.
func (t *transaction) advance(ctx context.Context, attempts []*attempt) error {
	var queries []query
	var starts, ends []int // of each attempt's queries
	var sent []*attempt
	watch := t.newStopwatch()
	for _, a := range attempts {
		if a.foregone == nil {
			a.foregone = t.turnAwayIfBlocked(a)
		}
		slow, due := t.driver.long.isSlow(a.Steps)
		if a.foregone == nil && !a.keepsTurn && slow && !due && !a.long {
			a.foregone = busyWithSlowIntents()
		}
		if a.foregone == nil && (a.plan == nil || a.turn != nil) {
			break
		}
		if a.foregone == nil {
			queries, sent = append(queries, watch.read(len(sent) > 0)), append(sent, a)
		}
		starts = append(starts, len(queries))
		if a.foregone == nil {
			queries = append(append(queries, a.plan.queries...), t.afterPlan(a)...)
		}
		ends = append(ends, len(queries))
		if a.foregone == nil && slow {
			break // its time decides whether the next slow intent is due
		}
	}
	if len(starts) == 0 {
		return t.advanceStepwise(ctx, attempts[0], attempts[1:])
	}
	succeeded, err := 0, error(nil)
	if len(queries) > 0 {
		succeeded, err = t.send(ctx, append(queries, watch.read(false))...)
	}
	if err != nil && causeOf(err) == causeSession {
		return err
	}
	watch.charge(&t.driver.long, sent)
	for i, a := range attempts[:len(starts)] {
		switch done := succeeded - starts[i]; {
		case a.foregone != nil:
			t.conclude(a, a.foregone)
		case succeeded >= ends[i]:
			t.conclude(a, t.accepted(a))
		case done < 0 && hasCode(err, guardFailed): // the stopwatch stopped the pipeline before this intent
			t.rollBack()
			return nil
		case done < 0 || done > len(a.plan.queries) || done == len(a.plan.queries) && a.isPlain():
			return controlError{err}
		case hasCode(err, guardFailed) || hasCode(err, uniqueViolation) || causeOf(err) == causeIntent && (a.plan.guessed || a.plan.indirect):
			// The error may be the plan's own. It may insert a row that an earlier intent has inserted since, and be turned
			// down by a trigger that an update would pass. Or the user's code may have changed the search path under its guards.
			t.rollBack()
			a.plan = nil
			return nil
		default:
			step := append(a.plan.steps, -1)[done]
			a.plan = nil
			return t.fail(a, step, err)
		}
	}
	return err
}

func (t *transaction) advanceStepwise(ctx context.Context, a *attempt, later []*attempt) error {
	if a.long && !a.keepsTurn && !t.driver.long.request(a.Steps) {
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
	} else {
		t.rollBack()
		for _, row := range verdict.Rows {
			dropFailingPlans(later, row)
		}
	}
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
	verdict, step, err := t.stepwise(ctx, a)
	t.waiting = nil
	if a.turn == nil {
		t.driver.long.charge(a.Steps, time.Since(began))
	} else {
		t.driver.starved.spent(a.turn, min(time.Since(began), longestTurn), err == nil)
	}
	if a.long {
		t.driver.long.spent(a.Steps, time.Since(began)-a.turn.allowance())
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
	case errors.Is(err, errSearchMissed) && t.doubtsMiss(a):
		a.missed++
		a.keepsTurn = true
	case cause == causeServer:
		// The trouble may be with a file or a tablespace that only this intent uses. If it is everybody's, the verdict cannot be stored.
		t.conclude(a, t.driver.verdictFor(wire.Verdict_BUSY, step, err))
	case errors.Is(err, errNoSecondSession):
		t.conclude(a, &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: err.Error()})
	case cause == causeSession:
		return err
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
	case cause == causeIntent && t.hasAccepted() && a.mayMindSharing():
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

func (t *transaction) accepted(a *attempt) *wire.Verdict {
	verdict := &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
	for _, u := range a.distinct {
		v, written := a.plan.written[u]
		if !written || a.plan.indirect {
			continue
		}
		if text, err := u.encode(v); err == nil {
			t.report(verdict, u, text)
		}
	}
	return verdict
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
	passing := kind == wire.Verdict_REFUSED && causeOf(err) != causeIntent
	return &wire.Verdict{Kind: kind, Step: uint32(step + 1), Reason: d.reason(err), Retryable: passing}
}

// laneLockTimeout is how long the lane waits for another program's lock. It is far below
// deadlock_timeout, so in a deadlock the lane gives way and the other program is not aborted.
const laneLockTimeout = 20 * time.Millisecond
