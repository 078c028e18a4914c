package submissions

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// When Sluice gives up, it tells code or it parks, and never both (W19). Otherwise:
//
//	a supplier refuses an order, which is parked     a stage hears of that, and refunds the customer
//	an operator retries the order                    the goods are sent for nothing

// listens reports whether a listener's stage will be run with what it hears now, and needs no operator for that.
func (s *Table) listens(l *wire.Listener) bool {
	row := s.hearer(l)
	return row != nil && row.State != parked && !outlivedRestore(s.log.Restored, row)
}

// GiveUp parks a submission, or has it fail if code listens for that.
func (s *Table) GiveUp(row *Row, reason string) {
	s.giveUp(row, func() { row.Reason = reason })
}

func (s *Table) giveUp(row *Row, change func()) {
	if EndsUnread(row) {
		s.transition(row, gaveUp, func() {
			change()
			row.Reason = row.Stage.UnreadRefusal + ". The stage's own failure: " + row.Reason
		})
		return
	}
	if row.OnFailure == "" && !slices.ContainsFunc(row.Joins, s.listens) {
		s.transition(row, gaveUp, change)
		return
	}
	s.transition(row, gaveUpAloud, change)
	s.failing = append(s.failing, row.Workflow)
}

// NextFailing returns a submission that has been given up with a listener, or nil.
// Before the next command, the caller must fail it, or else Park it.
func (s *Table) NextFailing() *Row {
	for len(s.failing) > 0 {
		row := s.Get(s.failing[0])
		s.failing = s.failing[1:]
		if row.GetState() == parked {
			return row
		}
	}
	return nil
}

// tellEnd takes a submission that is ending. The outcome is nil if only a home knows it.
func (s *Table) tellEnd(row *Row, outcome *api.Outcome) {
	if len(row.Joins) == 0 && row.OnFailure == "" {
		return
	}
	e := &api.Ending{Name: row.Name, Workflow: row.Workflow}
	switch outcome.GetState() {
	case api.Outcome_COMMITTED:
		e.State, e.ResultJson = api.Ending_DONE, outcome.ResultJson
	case api.Outcome_ABORTED:
		e.State, e.Reason = api.Ending_FAILED, outcome.Error.GetMessage()
	}
	if e.State == api.Ending_FAILED && s.MayHaveCommitted(row) {
		e.State = api.Ending_PENDING // a cancellation keeps it from running again, and does not show that it has not run
	}
	for _, join := range row.Joins {
		if stage := s.hearer(join); stage != nil {
			s.hear(stage, join.Slot, e)
		}
	}
	if e.State == api.Ending_FAILED && row.OnFailure != "" {
		s.submitHandler(row, outcome.Epoch, e)
	}
}

// JoinsOf returns the slots that would hear of an id's end now.
func (s *Table) JoinsOf(workflow string) []*wire.Listener {
	return slices.DeleteFunc(slices.Clone(s.Get(workflow).GetJoins()), func(join *wire.Listener) bool { return s.hearer(join) == nil })
}

// TakeBack tells the joins that have heard of a commit that it never reached a majority. Nor then did any later grant, so no run has seen it.
func (s *Table) TakeBack(joins []*wire.Listener, reason string) {
	for _, join := range joins {
		if row := s.Get(join.Workflow); row.GetBorn() == join.Born {
			s.fill(row, join.Slot, &api.Ending{State: api.Ending_FAILED, Reason: reason})
		}
	}
}

// submitHandler checks no bound, since the handler takes the place of the submission that has failed.
func (s *Table) submitHandler(failed *Row, epoch uint64, failure *api.Ending) {
	r := &api.SubmitRequest{Workflow: fmt.Sprintf("%son-failure@%d", wire.OwnerOf(failed.Name), epoch), Name: failed.OnFailure, InputJson: s.Input(failed)}
	r.Key, r.Priority = failed.Key, failed.Priority
	handler := s.Add(&wire.Submit{Request: r})
	if handler.Born > epoch { // or somebody has taken its id
		handler.Stage = &wire.Stage{}
		s.addSlot(handler, failure)
	}
}

// SkipHandler takes a submission that a person is cancelling.
func (s *Table) SkipHandler(row *Row) { s.rows.Edit(row.Workflow).OnFailure = "" }

// effectKey names no submission's blob, since an effect's id is a position of its own.
func effectKey(effect uint64) string { return string(binary.BigEndian.AppendUint64(nil, effect)) }

func (s *Table) listenerOf(effect uint64) *wire.Listener {
	return s.blobs.Get(effectKey(effect)).GetListener()
}

// ListensTo reports whether a stage would be run with the news that an effect has been refused.
func (s *Table) ListensTo(effect uint64) bool { return s.listens(s.listenerOf(effect)) }

// RequireReading takes a refused effect that is given up only because its stage listens.
func (s *Table) RequireReading(effect uint64, reason string) {
	l := s.listenerOf(effect)
	row := s.hearer(l)
	s.rows.Edit(row.Workflow).Stage.UnreadRefusal = fmt.Sprintf("its parent's call of %s was refused, and this stage would end without having read that. "+
		"Make up for the call, in the stage's code or by hand, and then run `sluice submissions retry`. The refusal: %.300s",
		s.blobs.Get(slotKey(row, l.Slot)).Ending.Name, strings.ToValidUTF8(reason, ""))
}

// NoteReading takes what a release says of its runs.
func (s *Table) NoteReading(row *Row, sawRefusal bool) {
	if row.Stage.GetUnreadRefusal() != "" {
		s.rows.Edit(row.Workflow).Stage.LastReleaseSawRefusal = sawRefusal
	}
}

// EndsUnread reports whether no code would have heard of a refusal if a stage failed now. Its listeners are not shown the refusal.
func EndsUnread(row *Row) bool {
	return row.Stage.GetUnreadRefusal() != "" && !row.Stage.LastReleaseSawRefusal
}

// ParkedForRefusal reports whether a stage is listed with the refusal that it was to make up for.
func ParkedForRefusal(row *Row) bool {
	return row.State == parked && row.Stage.GetUnreadRefusal() != "" && strings.Contains(row.Reason, row.Stage.UnreadRefusal)
}

// EffectGivenUp tells an effect's stage in the step that decides this, since the stage may time out before a home has ended the effect.
func (s *Table) EffectGivenUp(effect uint64, reason string) {
	l := s.listenerOf(effect)
	if row := s.hearer(l); row != nil {
		s.fill(row, l.Slot, &api.Ending{State: api.Ending_FAILED, Reason: reason})
	}
}

// EffectEnded takes an effect that has left its outbox. If it was neither made nor given up, it has been dropped with one that was.
func (s *Table) EffectEnded(effect uint64, result *wire.Result) {
	l := s.listenerOf(effect)
	if l == nil {
		return
	}
	s.blobs.Delete(effectKey(effect))
	row := s.hearer(l)
	if row == nil {
		return
	}
	e := s.blobs.Get(slotKey(row, l.Slot)).Ending
	if result.Kind == wire.Result_DONE {
		e = &api.Ending{State: api.Ending_DONE, ResultJson: string(result.WholeValue())}
	} else if e.State != api.Ending_FAILED {
		e = &api.Ending{State: api.Ending_DROPPED}
	}
	s.hear(row, l.Slot, e)
}
