package pgdriver

import (
	"context"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A declining run's intent ends with a step that is always stale, and so asks only if its other steps hold together. In a joint intent that
// step would free one database's locks before another had its own. So it is left out. Each database locks the intent's rows, applies
// its steps, takes the writes back, and keeps the locks. It has then accepted an intent that changes nothing, and its batch goes on. Otherwise:
//
//	every sixth order is refused a charge after its credit     each of those ends a batch, and takes a transaction of its own
//	the lane decides three intents in each transaction         orders that nobody could refuse wait for minutes

func isJointRehearsal(intent driver.Intent) bool {
	return len(intent.Participants) > 0 && endsStale(intent.Steps)
}

// endsStale reports whether the last step is a check that no value passes.
func endsStale(steps []driver.Step) bool {
	if len(steps) == 0 {
		return false
	}
	last := steps[len(steps)-1].Op
	return last.GetKind() == wire.Op_CHECK && last.Min != nil && last.Max != nil && *last.Min > *last.Max && !last.Refused
}

// rehearseInPlace is applyAll for one database's steps of a joint rehearsal. readFirst has locked their rows outside of its savepoint.
func (s *stepper) rehearseInPlace(ctx context.Context) error {
	s.pending = append(s.pending, beginRehearsal)
	if err := s.applyEach(ctx); err != nil {
		return err
	}
	s.pending = append(s.pending, endRehearsal...)
	s.foundAbsent = slices.DeleteFunc(slices.Clone(s.distinct), func(u *usage) bool {
		return s.records[u].initial != nil || putsBlindly(&s.Steps[u.firstStep])
	})
	return nil
}

// putsBlindly reports whether no answer depends on what a row held before its first step.
func putsBlindly(first *driver.Step) bool { return first.Op.Kind == wire.Op_PUT && !first.Exact }

// restsOnAnAbsentRow reports whether a fold lacks a lock on one of the rows that give an intent its answers.
func (in *foldedIntent) restsOnAnAbsentRow() bool {
	return slices.ContainsFunc(in.distinct, func(u *usage) bool {
		return in.rows[u.firstStep].start == nil && !putsBlindly(&in.Steps[u.firstStep])
	})
}
