package pgdriver

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// applyPass is applyAll for any kind of intent. No script can hold a pass, or a step on a table that has a held column.
func (s *stepper) applyPass(ctx context.Context) error {
	if s.Pass.Kind == wire.Pass_ORDINARY {
		return s.applyAll(ctx)
	}
	s.step = -1
	rows := make([]promisedRow, len(s.Steps))
	var changes reservations
	for i, u := range s.uses {
		if s.Steps[i].Reservation == wire.Reservation_UNRESERVED {
			continue
		}
		p, err := promisingOf(ctx, s.send, u.table)
		if err != nil {
			return err
		}
		rows[i] = promisedRow{u, p, s.records[u].json}
		changes.end(p, s.Pass)
	}
	if s.Pass.Kind == wire.Pass_PROMISE {
		return s.promise(ctx, rows)
	}
	if _, err := s.send(ctx, changes.endings()...); err != nil || s.Pass.Kind == wire.Pass_RELEASE {
		return err
	}
	s.outdate()
	err := s.applyAll(ctx)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.ConstraintName == heldCheck && failure.Where == "" {
		return misfitf("the pins that count its held units are gone") // so it would wait for itself
	}
	return err
}

// promise rehearses the steps, and leaves only their pins.
func (s *stepper) promise(ctx context.Context, rows []promisedRow) error {
	if _, err := s.send(ctx, beginRehearsal); err != nil {
		return err
	}
	if err := s.applyAll(ctx); err != nil {
		return err
	}
	pins, step, err := pinsOf(s.Steps, rows)
	if err != nil {
		s.step, s.records[s.uses[step]].json = step, rows[step].before
		return err
	}
	var changes reservations
	changes.make(s.Pass, pins...)
	_, err = s.send(ctx, slices.Concat(endRehearsal, changes.makings())...)
	return err
}

// checkHeld is promising.checkHeld for a row that is locked. A rehearsal asks what a step would find if no promise were applied, so it clears the holds.
// An apply waits for no units, since it has had its own. If those were lost, the table's check refuses it, and it is parked.
func (s *stepper) checkHeld(ctx context.Context, step *driver.Step, u *usage, after []byte) error {
	if !u.mayBeHeld() || step.Op.Kind == wire.Op_GET || s.Pass.Kind == wire.Pass_APPLY {
		return nil
	}
	p, err := promisingOf(ctx, s.send, u.table)
	if err != nil || p.held == nil {
		return err
	}
	var text string
	ask := query{sql: "SELECT t." + p.held.quoted + " FROM " + u.Qualified + " t WHERE " + u.hasKey, params: u.segments, onRow: scan(&text)}
	if s.rehearsing {
		ask.sql = "UPDATE " + u.Qualified + " t SET " + p.held.quoted + " = 0 WHERE t." + p.held.quoted + " <> 0 AND " + u.hasKey
	}
	if _, err := s.send(ctx, ask); err != nil {
		return err
	}
	held, _ := strconv.ParseInt(text, 10, 64) // 0 if there is no row
	return p.checkHeld(step.Op, after, held)
}
