package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// smallCommandBytes is the size up to which a command may wait whatever the replicas keep. The bound on open attempts covers those.
const smallCommandBytes = 2 << 10

// outgrowsMemory reports whether an attempt must abort instead of making a new reversible call, or sending a large command (W9).
// Its abort frees what it keeps. It cannot wait for room, since it may hold what the others need in order to finish.
// The oldest always goes on, so one workflow after another ends.
func (m *Machine) outgrowsMemory(t *attempts.Attempt, command *wire.Command) bool {
	if m.log.MayGrow(t.Id.Workflow) || t.HasIntent || command.GetLogCall() == nil && command.SizeVT() <= smallCommandBytes {
		return false
	}
	age := m.ageOf(t)
	for other := range m.attempts.All() {
		if m.ageOf(other) < age {
			return true
		}
	}
	return false
}

// ageOf returns the position from which an attempt's age counts. A submitted workflow keeps its age from one attempt to the next.
func (m *Machine) ageOf(t *attempts.Attempt) uint64 {
	if row := m.submissions.Get(t.Id.Workflow); row != nil {
		return row.Born
	}
	return t.Born
}
