package txn

import (
	"slices"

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
	if m.undoCounts.Len() == 0 || m.undoCounts.Get(undoCountKey(t.Id.Workflow, service)) == nil {
		return nil
	}
	return &claims.Blocker{Resource: "its compensations", Holder: t}
}

func undoCountKey(workflow, service string) string { return service + "\x00" + workflow }

// undoesCall tells the compensation of an attempt's call from other effects, and from the release of a committed hold.
func undoesCall(e *wire.Effect) bool { return e.Undo && e.Links.Attempt != 0 }

// countUndo takes a compensation that is about to enter the outbox.
func (m *Machine) countUndo(e *wire.Effect) {
	if m.log.Level() < 3 {
		return
	}
	m.submissions.OweUndo(e)
	key := undoCountKey(e.Workflow, e.Service)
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
	key := undoCountKey(e.Workflow, e.Service)
	if row := m.undoCounts.Edit(key); row.GetCount() > 1 {
		row.Count--
	} else if row != nil {
		m.undoCounts.Delete(key)
		for _, t := range m.attempts.Branches(e.Workflow) {
			if len(t.Waits) > 0 {
				m.claims.Wake(t)
			}
		}
	}
}

// countEarlierUndos counts the compensations that are in the outbox when level 3 begins.
func (m *Machine) countEarlierUndos() {
	var ids []uint64
	m.outbox.Each(func(e *wire.Effect) {
		if undoesCall(e) {
			ids = append(ids, e.Id)
		}
	})
	slices.Sort(ids)
	for _, id := range ids {
		m.countUndo(m.outbox.Edit(id))
	}
}
