package pgdriver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver"
	"sluice/internal/jsonvalue"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// stepper applies one intent a statement at a time, and judges each result in the driver. It defines what
// the steps mean. A script (script.go) runs it against a forecast, and sends many intents' statements at once.
type stepper struct {
	*transaction
	*attempt
	executor   executor
	step       int // that is being applied, or -1
	records    map[*usage]*followed
	seen       sightings
	spent      time.Duration // on steps that run the user's code
	rehearsing bool          // nothing will be committed
}

// followed is a record as the stepper last read it.
type followed struct {
	stored
	json    []byte
	initial []byte  // before the intent
	held    []value // all that the intent has found in it, if it has a generated column
	current bool    // nothing has been written since, to this row or to one whose triggers could change it
}

var (
	errStale = errors.New("a step would get another answer")
	// errNotFirst says that an intent cannot be judged until the earlier intents of its transaction have committed.
	errNotFirst = errors.New("the intent must be the first of its transaction")
	// errLockFirst says that an intent must be applied again, now that attempt.lockedFirst has another table.
	errLockFirst = errors.New("the intent must lock a table before it reads its rows")
)

func (t *transaction) newStepper(a *attempt, executor executor) *stepper {
	s := &stepper{transaction: t, attempt: a, executor: executor, records: make(map[*usage]*followed, len(a.distinct))}
	for _, u := range a.distinct {
		s.records[u] = &followed{}
	}
	return s
}

// send hides the transaction's, so that nothing passes by the stepper's executor.
func (s *stepper) send(ctx context.Context, queries ...query) (int, error) {
	return s.executor.send(ctx, queries...)
}

// decide returns the intent's verdict if that is ACCEPTED or STALE, and otherwise an error and its step.
// Unless the intent is accepted, the caller must roll back.
func (s *stepper) decide(ctx context.Context) (verdict *wire.Verdict, step int, err error) {
	if err := s.timed(false, func() error { return s.readFirst(ctx) }); err != nil {
		return nil, s.step, err
	}
	for _, r := range s.records {
		r.initial = r.json
	}
	s.followed, s.seen = s.records, s.firstSightings()
	err = s.applyPass(ctx)
	if errors.Is(err, errHeld) {
		return heldVerdict(s.step), s.step, nil
	}
	if hasCode(err, uniqueViolation) {
		s.rollBack()
		err = s.blameInsert(ctx, err)
	}
	if err != nil && !errors.Is(err, errStale) {
		return nil, s.step, err
	}
	verdict = s.verdict(err == nil)
	if tables, overwrote := errors.AsType[overwroteError](err); overwrote {
		verdict.Overwrote, verdict.Reason, verdict.Found = tables, tables.Error(), nil
	}
	return verdict, s.step, nil
}

// readFirst locks and reads all of the intent's records.
//
// An intent that locks a table against readers, as TRUNCATE does, shuts out the second session that would confirm
// an absent row there. It takes that lock now instead, and then no other program can insert the row.
func (s *stepper) readFirst(ctx context.Context) error {
	for _, table := range s.lockedFirst {
		if _, err := s.send(ctx, query{sql: "LOCK TABLE " + table.Qualified}); err != nil {
			return err
		}
	}
	if err := s.read(ctx, s.distinct...); err != nil {
		return err
	}
	for _, u := range s.distinct {
		if !u.MayLockRows && s.records[u].value != nil && s.Pass.Kind != wire.Pass_RELEASE {
			s.step = u.firstStep
			return u.checkLocks()
		}
	}
	return nil
}

func (s *stepper) applyEach(ctx context.Context) error {
	for i := range s.Steps {
		s.step = i
		apply := func() error { return s.apply(ctx, &s.Steps[i], s.uses[i]) }
		if err := s.timed(runsUserCode(&s.Steps[i], s.uses[i]), apply); err != nil {
			return err
		}
	}
	s.step = -1
	return nil
}

func (s *stepper) applyAll(ctx context.Context) error {
	if err := s.applyEach(ctx); err != nil {
		return err
	}
	s.outdate()
	err := s.timed(false, func() error { return s.runDeferred(ctx) })
	if err == nil && s.readsTwice {
		err = s.readCommitted(ctx)
	}
	if err == nil {
		err = s.confirmAbsent(ctx)
	}
	if err != nil {
		return err
	}
	return s.read(ctx, slices.DeleteFunc(slices.Clone(s.distinct), func(u *usage) bool { return !u.writes })...)
}

// timed runs part of an attempt within the time that the attempt has left. A part that is
// not counted must fit in that time too, but takes none of it from the parts that follow.
func (s *stepper) timed(counted bool, part func() error) error {
	if s.spent > s.limit() {
		return errTooSlow
	}
	if s.long || s.turn != nil {
		// An earlier step may have taken a role that may not call set_config.
		s.pending = append(s.pending, query{sql: "SET LOCAL statement_timeout = " + milliseconds(s.timeLeft()), parseAgain: true})
	}
	began, limit := time.Now(), s.timeLeft()
	err := part()
	if counted {
		s.spent += time.Since(began)
	}
	answered := err == nil || errors.Is(err, errStale) || recurs(err)
	if answered && time.Since(began) >= limit && s.mayCatchCancels(s.attempt) {
		return errTooSlow
	}
	return err
}

func (s *stepper) limit() time.Duration { return s.driver.limitFor(s.long) + s.turn.allowance() }

// timeLeft is never so short that one of the driver's own statements would run out of it.
func (s *stepper) timeLeft() time.Duration {
	return max(s.limit()-s.spent, s.driver.limitFor(false))
}

// readCommitted makes the intent's SQL reads once more, in another session, now that its writes hold their locks.
//
// A SQL read locks nothing. Suppose that it finds n = 1, another program then commits n = 2, and the intent's
// statement then stores the 1 + 1 that its run worked out: the other program's update would be lost. Any
// update that the intent has overwritten was committed before now, so the other session sees it, while it sees
// none of the intent's own. Nor would it see those of earlier intents, so this one is the first of its transaction.
func (s *stepper) readCommitted(ctx context.Context) error {
	for i := range s.Steps {
		if !s.Steps[i].ReadsCommitted() {
			continue
		}
		s.step = i
		if err := s.timed(true, func() error { return s.repeatReadApart(ctx, &s.Steps[i]) }); err != nil {
			return err
		}
	}
	s.step = -1
	return nil
}

// repeatReadApart runs a SQL read in another session, which sees nothing that the lane's transaction has written.
func (s *stepper) repeatReadApart(ctx context.Context, step *driver.Step) error {
	if s.hasAccepted() {
		return errNotFirst
	}
	err := s.driver.readApart(ctx, s.timeLeft(), func(other *transaction) error { return other.repeatRead(ctx, step) })
	if s.isOwnLock(err) {
		return misfitf("the workflow locks a table against all readers, as TRUNCATE, ALTER TABLE and REFRESH MATERIALIZED VIEW do, so its read "+
			"%s cannot be checked after its writes; use DELETE or REFRESH MATERIALIZED VIEW CONCURRENTLY", step.Call.Tool.Name)
	}
	return s.apart(ctx, err)
}

// mayLeaveASetting reports whether the read that is being applied could define a setting for a later step. No rollback would
// undo that, and the later step would find an empty value, not an undefined one. Such a read comes before all of an intent's writes.
func (s *stepper) mayLeaveASetting(read *driver.Step) bool {
	return s.mayDefineASetting(s.attempt) && !read.Call.Tool.Unlisted && s.step < len(s.Steps)-1
}

// isOwnLock reports whether a second session has waited for the lane's own, which no number of tries would change.
func (s *stepper) isOwnLock(err error) bool {
	return slices.Contains(blockersOf(err), preparedOn(s.conn).pid)
}

// apart is given the result of a request on one of the pool's connections. It keeps the loss
// of that session, or a server that has no room for it, from being taken for the loss of the lane's.
func (s *stepper) apart(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, errStale) || s.isOwnLock(err) || causeOf(err) != causeSession || ctx.Err() != nil {
		return err
	}
	if control, ok := errors.AsType[controlError](err); ok {
		err = control.cause
	}
	return fmt.Errorf("%w: %s", errNoSecondSession, s.driver.reason(err))
}

// confirmAbsent looks once more for the rows that the intent found absent, now that its writes hold their locks.
//
// An absent row has no lock. Suppose that a get finds none, another program then inserts it, and the intent's
// statement then overwrites or deletes it. Or that program goes on to read a row which the intent has yet to write, so
// that each has missed the other's write. A row that is inserted after this last look simply comes after the intent.
// A delete that found no row has locked nothing either, and has missed a row that is there now.
func (s *stepper) confirmAbsent(ctx context.Context) error {
	var absent []*usage
	for _, u := range s.distinct {
		r, first := s.records[u], s.Steps[u.firstStep].Op.Kind
		inserted := r.value != nil && s.userSteps == 0 // which would have failed on another program's row
		if r.initial == nil && first != wire.Op_PUT && !inserted {
			absent = append(absent, u)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	u, err := s.findCommitted(ctx, s.userSteps > 0, absent...)
	if u != nil {
		s.step = u.firstStep
	}
	return err
}

// findCommitted fails with errStale, and returns the record, if another program has inserted one that the intent found
// absent. With apart it asks another session, as it must once the user's code has run: a row that the intent's own trigger or statement
// has inserted is no conflict, and that is the kind which another session cannot see.
func (s *stepper) findCommitted(ctx context.Context, apart bool, absent ...*usage) (*usage, error) {
	absent = slices.DeleteFunc(slices.Clone(absent), func(u *usage) bool { return slices.Contains(s.lockedFirst, u.table) })
	if len(absent) == 0 {
		return nil, nil
	}
	found := make([]stored, len(absent))
	var reads []rowRead
	for i, u := range absent {
		reads = append(reads, rowRead{u, noLock, &found[i]})
	}
	var err error
	if apart {
		err = s.apart(ctx, s.executor.readRowsApart(ctx, reads...))
	} else {
		_, err = s.executor.readRows(ctx, reads...)
	}
	i := slices.IndexFunc(found, func(row stored) bool { return row.value != nil })
	switch {
	case s.isOwnLock(err) && s.hasAccepted():
		return nil, errNotFirst
	case s.isOwnLock(err):
		blocked := slices.IndexFunc(found, func(row stored) bool { return row.spelling == "" })
		s.lockedFirst = append(s.lockedFirst, absent[max(0, blocked)].table)
		return nil, errLockFirst
	case err != nil || i < 0:
		return nil, err
	case apart && len(s.verdicts) > 0: // an earlier intent may have deleted the row, which the other session cannot see yet
		return nil, errNotFirst
	}
	u, r := absent[i], s.records[absent[i]]
	r.json, err = u.recordOf(found[i])
	r.initial = r.json
	return u, cmp.Or(err, errStale)
}

// readApart gives read a transaction on one of the pool's connections, and rolls that back.
func (d *Driver) readApart(ctx context.Context, limit time.Duration, read func(*transaction) error) error {
	conn, err := d.acquire(ctx)
	if err != nil {
		return err
	}
	defer d.resetAndRelease(ctx, conn)
	other := &transaction{driver: d, conn: conn.Conn().PgConn(), pending: []query{{sql: "BEGIN"}, {sql: waitForLocksSQL}, limitStatements(limit)}}
	other.lockLimit = func() time.Duration { return poolLockTimeout }
	err = read(other)
	_, _ = exchange(ctx, other.conn, query{sql: "ROLLBACK"}) // or else the pool drops the connection
	return err
}

func (s *stepper) verdict(accepted bool) *wire.Verdict {
	v := &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
	if !accepted {
		v.Kind, v.Step, v.Reason = wire.Verdict_STALE, uint32(s.step+1), "a SQL read has another result now"
		if u := s.uses[s.step]; u != nil {
			v.Found, v.Reason = s.records[u].json, u.resource()+" has changed"
		}
	}
	for _, u := range s.distinct {
		noteOverwritten(v, u, s.records[u].initial)
		if !accepted {
			s.report(v, u, s.records[u].initial)
		} else if u.writes && s.Pass.Kind.Writes() && !s.Rehearsed {
			s.report(v, u, s.records[u].json)
		}
	}
	return v
}

// read locks and reads records in one round trip.
func (s *stepper) read(ctx context.Context, uses ...*usage) error {
	if len(uses) == 0 {
		return nil
	}
	reads := make([]rowRead, len(uses))
	for i, u := range uses {
		reads[i] = rowRead{u, u.lock(), &s.records[u].stored}
	}
	succeeded, err := s.executor.readRows(ctx, reads...)
	for i, u := range uses {
		if err == nil {
			err = s.noteRead(ctx, u)
		} else if i < succeeded {
			continue
		}
		if err != nil {
			s.step = u.firstStep
			return err
		}
	}
	return err
}

func (s *stepper) noteRead(ctx context.Context, u *usage) (err error) {
	r := s.records[u]
	if r.slipped {
		if _, err := s.executor.readRows(ctx, rowRead{u, u.lock(), &r.stored}); err != nil {
			return err
		}
		if r.slipped {
			return lockError{}
		}
	}
	if r.value == nil && u.RowSecurity {
		// A locking read skips the rows that a policy lets the role see but not update.
		var visible, afterwards stored
		if _, err := s.executor.readRows(ctx, rowRead{u, noLock, &visible}, rowRead{u, u.lock(), &r.stored}, rowRead{u, noLock, &afterwards}); err != nil {
			return err
		}
		if r.value == nil && afterwards.address != visible.address {
			return lockError{} // Another program has replaced it, and no policy need have hidden it.
		}
		if r.value == nil {
			r.stored = visible
		}
	}
	r.json, err = u.recordOf(r.stored)
	r.current = true
	if len(u.generated(r.value)) > 0 {
		r.held = append(r.held, r.value)
	}
	return err
}

func (s *stepper) outdate() {
	for _, r := range s.records {
		r.current = false
	}
}

func (s *stepper) apply(ctx context.Context, step *driver.Step, u *usage) error {
	switch {
	case step.Searched != nil:
		return s.searchInPlace(ctx, step)
	case step.InPlace:
		return s.readInPlace(ctx, step)
	case step.Result != nil && s.mayLeaveASetting(step):
		return s.repeatReadApart(ctx, step)
	case step.Result != nil:
		return s.repeatRead(ctx, step)
	case step.Call != nil && s.mustBeExact():
		return inexact("the SQL of %s may store other values than it did, or overwrite newer ones", step.Call.Tool.Name)
	case step.Call != nil:
		if step.Call.Tool.Collection() != "" {
			clear(s.seen)
		}
		s.outdate()
		o := s.observer()
		count, err := s.executor.runCall(ctx, step.Call, o)
		if err != nil {
			return err
		}
		return o.checkSpared(step, count)
	}
	if err := s.refresh(ctx, u); err != nil {
		return err
	}
	r := s.records[u]
	if step.Exact {
		expected, ok := u.expected(step)
		if err := s.restoreReadBack(ctx, u, expected); err != nil {
			return err
		}
		if !ok || !matches(r.value, expected) {
			return errStale
		}
		s.seen.note(u, r.json)
	}
	after, refused := record.Apply(r.json, step.Op)
	if refused != step.Op.Refused || r.value == nil && !s.rehearsing && u.needsItsRow(step) {
		return errStale
	}
	if err := s.checkHeld(ctx, step, u, after); err != nil || !record.Writes(step.Op) {
		return err
	}
	return s.putWithoutUndoing(ctx, u, after)
}

func (s *stepper) put(ctx context.Context, u *usage, after []byte) error {
	v, err := u.parseValue(after)
	if err != nil {
		return err
	}
	if err := s.write(ctx, u, v); err != nil {
		return err
	}
	return s.checkGenerated(ctx, u, v)
}

// checkGenerated follows a write. A put may give a generated column a value that the row has held, as when
// it puts back what it read, or the value that the row now has. Any other would be dropped without a word.
func (s *stepper) checkGenerated(ctx context.Context, u *usage, put value) error {
	for _, i := range u.generated(put) {
		held := func(member string) bool {
			same := func(v value) bool { return v[i] != "" && jsonvalue.EqualFunc(v[i], member, jsonvalue.SameOrRounded) } // a worker may have read it into a float
			return slices.ContainsFunc(s.records[u].held, same)
		}
		if held(put[i]) {
			continue
		}
		var converted value // 9 is the 9.00 of a numeric(8,2)
		if _, err := s.send(ctx, u.convert(put, []int{i}, &converted)); err != nil {
			return err
		}
		if !held(converted[0]) {
			return misfitf("the column %s of %s is generated, and cannot be given another value; leave that member out",
				u.columns[i].quoted, u.resource())
		}
	}
	return nil
}

// refresh reads a record again if a write may have changed it.
//
// A missing row has no lock. Suppose that a get finds none, another program inserts it, and the intent then puts
// it: the put would overwrite a row that the get did not see. A rehearsal overwrites nothing. Nor may it
// ask for a second connection, since it holds one of the pool's, and all the others may be held by rehearsals too.
func (s *stepper) refresh(ctx context.Context, u *usage) error {
	r := s.records[u]
	if r.current {
		return nil
	}
	wasMissing, step := r.value == nil && r.initial == nil, s.step
	err := s.read(ctx, u)
	s.step = step
	if err != nil || !wasMissing || r.value == nil || s.rehearsing {
		return err
	}
	_, err = s.findCommitted(ctx, true, u)
	return err
}

// blameInsert tells a duplicate that another program has just inserted under a record's key, which
// makes the intent stale, from any other duplicate, which is a refusal. The caller has rolled the steps back.
func (s *stepper) blameInsert(ctx context.Context, duplicate error) error {
	step := s.step
	if err := s.read(ctx, s.distinct...); err != nil {
		return err
	}
	for _, u := range s.distinct {
		if r := s.records[u]; r.initial == nil && r.json != nil {
			r.initial, s.step = r.json, u.firstStep
			return errStale
		}
	}
	s.step = step
	return duplicate
}

// write makes a record hold after, and refuses the intent if the database silently did not.
func (s *stepper) write(ctx context.Context, u *usage, after value) error {
	r := s.records[u]
	before := r.stored
	after = u.keepRespelled(before.value, u.keepOmitted(before.value, after))
	var changed []int
	if before.value != nil && after != nil {
		changed = u.changes(before.value, after)
	}
	if (before.value == nil) == (after == nil) && len(changed) == 0 {
		return nil
	}
	if err := s.checkReplayed(ctx, rowWrite{u, before.value, after, changed}); err != nil {
		return err
	}
	s.outdate()
	if err := s.writeSparing(ctx, rowWrite{u, before.value, after, changed}, &r.stored); err != nil {
		return err
	}
	if err := s.noteRead(ctx, u); err != nil {
		return err
	}
	skipped := (r.value == nil) != (after == nil) || r.address == before.address
	if len(changed) > 0 && r.value != nil {
		var err error
		skipped, err = s.ignored(ctx, u, before, after, given(after, changed))
		if err != nil {
			return err
		}
	}
	if skipped {
		return misfitf("a trigger, a rule or a row security policy skipped the write to %s", u.resource())
	}
	return nil
}

// ignored reports whether an update left its columns as they were, though the new values differ from the old.
// They may differ only in spelling, as 1.501 does from the 1.50 in a numeric(8,2).
func (s *stepper) ignored(ctx context.Context, u *usage, before stored, after value, columns []int) (bool, error) {
	now := s.records[u].stored
	if len(columns) == 0 { // only defaults were assigned, and those are not known here
		return now.address == before.address, nil
	}
	if slices.ContainsFunc(columns, func(i int) bool { return now.value[i] != before.value[i] }) {
		return false, nil
	}
	var converted value
	if _, err := s.send(ctx, u.convert(after, columns, &converted)); err != nil {
		return false, err
	}
	for n, i := range columns {
		if converted[n] != before.value[i] {
			return true, nil
		}
	}
	return false, nil
}

// repeatRead runs a SQL read as Send does, in a read-only subtransaction.
func (t *transaction) repeatRead(ctx context.Context, step *driver.Step) error {
	result := t.driver.newResult(step.Call)
	t.pending = append(t.pending, query{sql: "SAVEPOINT reading"}, query{sql: "SET LOCAL transaction_read_only = on"})
	q, err := t.callQuery(ctx, step.Call)
	if err == nil {
		q.onRow, q.count = result.add, &result.count
		_, err = t.send(ctx, q)
	}
	if err != nil && !recurs(err) {
		return err
	}
	t.pending = append(t.pending, query{sql: "ROLLBACK TO reading"}, query{sql: "RELEASE reading"})
	if err == nil {
		err = checkCount(step.Call, result.count)
	} else if hasCode(err, protocolViolation) {
		err = t.miscounted(ctx, step.Call, err)
	}
	if err != nil {
		t.driver.doubtsPlans(err) // an aged plan then makes the intent stale only once
		refusal, refused := t.driver.refusal(err)
		if !refused {
			return err
		}
		// The gateway may have put words of its own around the reason.
		if step.Result.Kind != wire.Result_REFUSED || !bytes.Contains([]byte(step.Result.Reason), []byte(refusal.Reason)) {
			return errStale
		}
		return nil
	}
	if step.Result.Kind != wire.Result_DONE || !sameRows(q.sql, step.Result.Value, result.value()) {
		return errStale
	}
	return nil
}

// miscounted returns the error that Send gives for a statement with the wrong number of parameters, or else violation.
func (t *transaction) miscounted(ctx context.Context, call *driver.Call, violation error) error {
	if _, err := t.send(ctx); err != nil {
		return err
	}
	statement := call.Request().Statement
	described, err := t.conn.Prepare(ctx, "", statement.SQL, nil)
	if err != nil {
		return violation
	}
	return cmp.Or(checkParameters(statement, described.ParamOIDs), violation)
}

var orderBy = regexp.MustCompile(`(?is)\border\b.*\bby\b`)

// sameRows compares two results of a statement. Without ORDER BY, either order is a correct answer.
func sameRows(sql string, a, b []byte) bool {
	if len(a) != len(b) || orderBy.MatchString(sql) {
		return bytes.Equal(a, b)
	}
	sorted := func(result []byte) (rows []string) {
		for _, row := range gjson.GetBytes(result, "rows").Array() {
			rows = append(rows, row.Raw)
		}
		slices.Sort(rows)
		return append(rows, gjson.GetBytes(result, "count").Raw)
	}
	return bytes.Equal(a, b) || slices.Equal(sorted(a), sorted(b))
}
