package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
)

// addTombstone takes the row of a commit that is about to be remembered. A derived id needs no tombstone, since its parent has one.
func (m *Machine) addTombstone(workflow string, row *wire.OutcomeRow) {
	if !m.submissions.Get(workflow).GetDerived() {
		outcome.AddTombstone(row, m.log.ClockUs, m.log.Settings.IdMemoryUs)
	}
}
