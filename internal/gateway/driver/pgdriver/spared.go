package pgdriver

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A step that follows a snapshot must spare the tables that the snapshot has read (I52). If it overwrites one, its intent is
// stale, and the verdict names those tables. The gateway then has the snapshot's read validated, or fails the step's call.

// overwroteError lists the tables that a step has overwritten, although it was to spare one of them.
type overwroteError []string

func (e overwroteError) Error() string {
	return fmt.Sprint("a step overwrites ", strings.Join(e, ", "), ", which a snapshot may have read")
}

func (e overwroteError) Unwrap() error { return errStale }

// mustSpare reports whether a step must be observed. A write to a plain table changes only its own row, which its gateway has judged.
// A promise's late writes are owed, so only its first pass can stop those.
func (a *attempt) mustSpare(step int) bool {
	isOwed := a.Replay != nil || a.Pass.Kind == wire.Pass_APPLY && a.Steps[step].ReservesRow() || a.Pass.Kind == wire.Pass_RELEASE
	return len(a.Steps[step].Spares) > 0 && !isOwed && (a.uses[step] == nil || !a.uses[step].Plain)
}

func (a *attempt) mustSpareAny() bool {
	for step := range a.Steps {
		if a.mustSpare(step) {
			return true
		}
	}
	return false
}

// observer returns nil unless the present step must be observed.
func (s *stepper) observer() *observation {
	if s.step >= 0 && s.mustSpare(s.step) {
		return &observation{}
	}
	return nil
}

// checkSpared follows a step's write, which has itself affected so many rows. The observation may be nil.
func (o *observation) checkSpared(step *driver.Step, rows int64) error {
	if o == nil {
		return nil
	}
	overwritten := o.overwritten(step.OwnTable, rows)
	if slices.ContainsFunc(overwritten, step.Spares.Has) {
		return overwroteError(overwritten)
	}
	return nil
}

// writeSparing makes the present step's write of a record.
func (s *stepper) writeSparing(ctx context.Context, w rowWrite, into *stored) error {
	o := s.observer()
	if err := s.executor.writeRow(ctx, w, into, o); err != nil || o == nil {
		return err
	}
	if w.before == nil {
		return o.checkSpared(&s.Steps[s.step], 0)
	}
	return o.checkSpared(&s.Steps[s.step], 1)
}

// runDeferred checks the deferred constraints. Any step may have fired their triggers, so it blames the first that was to spare what those overwrite.
func (s *stepper) runDeferred(ctx context.Context) error {
	if !s.mustSpareAny() {
		return s.executor.checkConstraints(ctx, s.isPlain(), nil)
	}
	var o observation
	if err := s.executor.checkConstraints(ctx, false, &o); err != nil {
		return err
	}
	for step := range s.Steps {
		if err := o.checkSpared(&s.Steps[step], 0); err != nil && s.mustSpare(step) {
			s.step = step
			return err
		}
	}
	return nil
}
