package pgdriver

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// applyPass is applyAll for any kind of intent. No script can hold a pass, or a step on a table that has a held column.
func (s *stepper) applyPass(ctx context.Context) error {
	if s.Rehearsed {
		return s.rehearseInPlace(ctx)
	}
	if err := s.checkLostPromises(ctx); err != nil {
		return err
	}
	if s.Pass.Kind == wire.Pass_ORDINARY {
		return s.applyAll(ctx)
	}
	s.step = -1
	if onlyKeeps(s.Steps) {
		return s.endKeeping(ctx)
	}
	rows := make([]promisedRow, len(s.Steps))
	var changes reservations
	for i, u := range s.uses {
		if !s.Steps[i].ReservesRow() {
			continue
		}
		p, err := promisingOf(ctx, s.send, u.table)
		if err != nil {
			return err
		}
		rows[i] = promisedRow{u, p, s.records[u].json}
		changes.end(p, s.Pass)
	}
	switch s.Pass.Kind {
	case wire.Pass_PROMISE:
		return s.promise(ctx, rows, changes.endings())
	case wire.Pass_RELEASE:
		_, err := s.send(ctx, changes.endings()...)
		return err
	}
	return s.applyPromised(ctx, changes.endings())
}

// applyPromised is the second pass after a yes.
func (s *stepper) applyPromised(ctx context.Context, endings []query) error {
	if _, err := s.send(ctx, endings...); err != nil {
		return err
	}
	s.outdate()
	err := s.applyAll(ctx)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.ConstraintName == heldCheck && failure.Where == "" {
		return misfitf("its held units do not end with its pins") // so it would wait for itself
	}
	return err
}

// waitOutRestore makes a second pass busy, where it would be parked, while the guard's event triggers are gone.
// They were there when it was promised, and a restore drops them first and makes them last. Otherwise:
//
//	pg_restore --clean drops the event triggers, and then a table's key     the second pass is refused, and parked
func (t *transaction) waitOutRestore(ctx context.Context, attempts []*attempt) error {
	var turnedDown []*wire.Verdict
	needsGuard := func(step driver.Step) bool {
		return step.Reservation != wire.Reservation_UNRESERVED && (step.Records == nil || !step.Records.Documents)
	}
	for i, v := range t.verdicts {
		a := attempts[i]
		isSecond := a.Pass.Kind == wire.Pass_APPLY || a.Pass.Kind == wire.Pass_RELEASE
		if isSecond && a.Replay == nil && (v.Kind == wire.Verdict_REFUSED || v.Kind == wire.Verdict_STALE) && slices.ContainsFunc(a.Steps, needsGuard) {
			turnedDown = append(turnedDown, v)
		}
	}
	if len(turnedDown) == 0 || t.driver.service.Postgres.MigrationsDrain {
		return nil
	}
	var guarded string
	t.pending = append(t.pending, query{sql: "SELECT count(*) = 2 " + eventTriggersSQL, onRow: scan(&guarded)})
	if _, err := t.send(ctx); err != nil || guarded == "t" {
		return err
	}
	for _, v := range turnedDown {
		v.Kind, v.Found, v.Rows, v.Retryable = wire.Verdict_BUSY, nil, nil, false
		v.Reason += "; it waits, since the guard's event triggers are gone, as during a restore. If none is under way" + strings.Replace(runCheck, ";", ",", 1)
	}
	return nil
}

// promise rehearses the steps, and leaves only their pins. To hold units changes their row, which a trigger
// or a constraint can notice. So it then rehearses the whole of the second pass too.
func (s *stepper) promise(ctx context.Context, rows []promisedRow, endings []query) error {
	if _, err := s.send(ctx, beginRehearsal); err != nil {
		return err
	}
	if err := s.applyAll(ctx); err != nil {
		return err
	}
	pins, step, err := pinsOf(&s.Intent, rows)
	if err != nil {
		s.step, s.records[s.uses[step]].json = step, rows[step].before
		return err
	}
	var changes reservations
	changes.make(&s.Intent, rows, pins)
	holds := slices.DeleteFunc(pins, func(p pin) bool { return p.held == 0 })
	before, held, after := make([]int64, len(holds)), make([]int64, len(holds)), make([]int64, len(holds))
	readHeld := func(into []int64) (reads []query) {
		for i, p := range holds {
			reads = append(reads, rows[p.step].readHeld(&into[i]))
		}
		return reads
	}
	_, err = s.send(ctx, slices.Concat(endRehearsal, readHeld(before), changes.makings(s.driver), readHeld(held))...)
	if errors.Is(err, errNotLate) {
		s.step = slices.IndexFunc(s.Steps, func(step driver.Step) bool { return step.ReservesRow() })
	} else if hasCode(err, sequenceExhausted) {
		return notLatef("%s", s.driver.reason(err))
	}
	if err != nil || len(holds) == 0 {
		return err
	}
	if err := s.secondPass().applyPromised(ctx, slices.Concat([]query{beginRehearsal}, endings, readHeld(after))); errors.Is(err, errStale) {
		return notLatef("a trigger on the held column changes a row that the workflow has read; have it ignore that column")
	} else if err != nil {
		return err
	}
	for i, p := range holds {
		if r := rows[p.step]; held[i] != before[i]+p.held || after[i] != before[i] {
			return r.refuse("a trigger, a rule or a policy skips or alters the update of the column " + r.held.quoted + "; have it let that through")
		}
	}
	_, err = s.send(ctx, endRehearsal...)
	return err
}

// secondPass returns a stepper for the apply that would follow a promise.
func (s *stepper) secondPass() *stepper {
	a := &attempt{Intent: s.Intent, tries: s.tries}
	a.Pass.Kind = wire.Pass_APPLY
	a.Steps = slices.DeleteFunc(slices.Clone(s.Steps), func(step driver.Step) bool { return step.Reservation == wire.Reservation_UNRESERVED })
	a.uses, a.distinct, _, _ = usages(a.Steps, func(step *driver.Step) (*table, error) { return s.tables[step.Records], nil }) // they have been admitted
	a.classify()
	second := s.newStepper(a, s.executor)
	for _, u := range a.distinct {
		first := s.distinct[slices.IndexFunc(s.distinct, func(other *usage) bool { return other.rowName() == u.rowName() })]
		second.records[u].initial, second.records[u].json = s.records[first].initial, s.records[first].initial
	}
	second.seen = second.firstSightings()
	return second
}

// readHeld returns a query that leaves into as it is if there is no row.
func (r promisedRow) readHeld(into *int64) query {
	return query{sql: "SELECT " + toUnits("t."+r.held.quoted, r.held.scale()) + " FROM " + r.Qualified + " t WHERE " + r.hasKey, params: r.segments,
		onRow: func(_ []pgconn.FieldDescription, c [][]byte) { *into = int64(parseNumber(c[0])) }}
}

// checkHeld is promising.checkHeld for a row that is locked. A rehearsal asks what a step would find if no promise were applied, so it clears the holds.
// A late write waits for no units, since it has had its own. If those were lost, the table's check refuses it, and it is parked.
func (s *stepper) checkHeld(ctx context.Context, step *driver.Step, u *usage, after []byte) error {
	if !u.mayBeHeld() || step.Op.Kind == wire.Op_GET || s.Pass.Kind == wire.Pass_APPLY && step.ReservesRow() {
		return nil
	}
	p, err := promisingOf(ctx, s.send, u.table)
	if err != nil || p.held == nil {
		return err
	}
	var held int64
	ask := promisedRow{usage: u, promising: p}.readHeld(&held)
	if s.rehearsing {
		ask.sql = "UPDATE " + u.Qualified + " t SET " + p.held.quoted + " = 0 WHERE t." + p.held.quoted + " <> 0 AND " + u.hasKey + passesHeldTrigger
	}
	if _, err := s.send(ctx, ask); err != nil {
		return err
	}
	n, _ := record.Operand(after, step.Op)
	return p.checkHeld(step.Op, n, held)
}
