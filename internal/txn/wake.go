package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// NextErrand implements core.Shelver.
func (m *Machine) NextErrand() func(table.Store) *wire.Command { return m.submissions.NextErrand() }

// Probed implements core.Shelver.
func (m *Machine) Probed() [2][]byte { return m.submissions.Probed() }

// WantsCheckpoint implements core.Shelver.
func (m *Machine) WantsCheckpoint() bool { return m.submissions.WantsCheckpoint() }
