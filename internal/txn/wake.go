package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// NextErrand implements core.Shelver.
func (m *Machine) NextErrand() func(table.Store) *wire.Command { return m.submissions.NextErrand() }

// ProbedPrefix implements core.Shelver.
func (m *Machine) ProbedPrefix() []byte { return m.submissions.ProbedPrefix() }

// WantsCheckpoint implements core.Shelver.
func (m *Machine) WantsCheckpoint() bool { return m.submissions.WantsCheckpoint() }
