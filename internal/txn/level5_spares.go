package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/dispatch"
)

// TakeOver owes the undo of a spare hold, which a home has handed over while it finished the upgrade from 0.2.0.
// The item may still wait in that home's feed. It implements dispatch.Owner.
func (m owner) TakeOver(undo *wire.Effect) {
	e := m.newEffect(dispatch.BuiltIn, undo.Workflow, undo.Service)
	m.outbox.Continue(e, undo)
	if undo.Parked != nil && !m.dispatch.PredatesLoss(undo.Links.Purchase) {
		m.outbox.Park(e, undo.Parked)
		return
	}
	m.addUndoOfHold(e, undo.Links.Purchase)
}
