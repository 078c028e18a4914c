package txn

import (
	"fmt"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// earlierUndos has a new reversible call wait while its workflow has a compensation outstanding at the same service.
// Resources do not see to that, since entries commute and a tool may name none:
//
//	an attempt charges and aborts, and its refund keeps failing     its SDK tries the workflow again
//	the next attempt charges too, and aborts                        the card is charged five times, with no refund
func (m *Machine) earlierUndos(t *attempts.Attempt, service string) *claims.Blocker {
	if m.undoCounts.Len() == 0 || m.undoCounts.Get(m.undoCountKey(t.Id.Workflow, service)) == nil {
		return nil
	}
	return &claims.Blocker{Resource: "its compensations", Holder: t}
}

// parkedUndo says why a new reversible call would wait until an operator acts, or returns nil. command may be of any kind.
func (m *Machine) parkedUndo(t *attempts.Attempt, command *wire.Command) *api.Error {
	call := command.GetLogCall().GetPendingCall()
	if call == nil || m.undoCounts.Len() == 0 {
		return nil
	}
	for _, effect := range m.undoCounts.Get(m.undoCountKey(t.Id.Workflow, call.Service)).GetParked() {
		if e := m.outbox.Parked(effect); e != nil {
			reason := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q cannot call %s again before an earlier call of that id is undone. "+
				"That waits for parked effect %d: settle it with `sluice resolve`, and run the workflow again. It is parked because: %s",
				t.Id.Workflow, call.Service, e.Id, e.Parked.Reason)
			reason.Retryable = m.log.OutwaitsOperator(t.Id)
			return reason
		}
	}
	return nil
}

// markParkedUndos notes a parked call or undo at each service where its workflow has an undo that cannot go without it.
func (m *Machine) markParkedUndos(parked *wire.Effect) {
	if parked.Links.Attempt == 0 || m.undoCounts.Len() == 0 {
		return
	}
	over := func(id uint64) bool { return id == parked.Id || m.outbox.Parked(id) == nil }
	seen := map[uint64]bool{}
	for ids := []uint64{parked.Id}; len(ids) > 0; ids = ids[1:] {
		e := m.outbox.Edit(ids[0])
		if e == nil || seen[e.Id] || e.Links.Attempt != parked.Links.Attempt {
			continue
		}
		seen[e.Id], ids = true, append(ids, e.Links.Followers...)
		if row := m.undoCounts.Edit(m.undoCountKey(e.Workflow, e.Service)); row != nil && e.Undo {
			row.Parked = append(slices.DeleteFunc(row.Parked, over), parked.Id)
		}
	}
	m.wakeBranches(parked.Workflow)
}

func (m *Machine) wakeBranches(workflow string) {
	for _, t := range m.attempts.Branches(workflow) {
		if len(t.Waits) > 0 {
			m.claims.Wake(t)
		}
	}
}

// describeWaitForUndo ends the error of an attempt whose time ran out in earlierUndos. For any other it is empty.
func (m *Machine) describeWaitForUndo(t *attempts.Attempt) string {
	for _, w := range t.Waits {
		call := w.Command.GetLogCall().GetPendingCall()
		if call != nil && m.earlierUndos(t, call.Service) != nil {
			return fmt.Sprintf(" while it waited for the undo of an earlier call of that id to %s. "+
				"Run it again once that is delivered; `sluice history show %s` lists any parked effect in the way", call.Service, t.Id.Workflow)
		}
	}
	return ""
}

// undoCountKey is valid until the next use of scratch.name.
func (m *Machine) undoCountKey(workflow, service string) string {
	return m.scratch.name.Join(service, "\x00", workflow)
}

// undoesCall tells the compensation of an attempt's call from other effects, and from the release of a committed hold.
func undoesCall(e *wire.Effect) bool { return e.Undo && e.Links.Attempt != 0 }

// countUndo takes a compensation that is about to enter the outbox.
func (m *Machine) countUndo(e *wire.Effect) {
	m.submissions.OweUndo(e)
	key := m.undoCountKey(e.Workflow, e.Service)
	row := m.undoCounts.Edit(key)
	if row == nil {
		row = m.undoCounts.Insert(key)
	}
	row.Count++
}

// uncountUndo takes any effect that has left the outbox.
func (m *Machine) uncountUndo(e *wire.Effect) {
	if m.undoCounts.Len() == 0 || !undoesCall(e) {
		return
	}
	m.submissions.UndoEnded(e)
	key := m.undoCountKey(e.Workflow, e.Service)
	if row := m.undoCounts.Edit(key); row.GetCount() > 1 {
		row.Count--
	} else if row != nil {
		m.undoCounts.Delete(key)
		m.wakeBranches(e.Workflow)
	}
}
