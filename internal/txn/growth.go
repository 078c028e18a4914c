package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/loops"
	"sluice/internal/txn/record"
)

// smallCommandBytes is the size up to which a command may wait whatever the replicas keep. The bound on open attempts covers those.
const smallCommandBytes = 2 << 10

// fewClaims is, likewise, how many resources an attempt may always claim at once.
const fewClaims = 4

// outgrowsMemory reports whether an attempt must abort instead of making a new reversible call, or sending a large command (W9).
// Its abort frees what it keeps. It cannot wait for room, since it may hold what the others need in order to finish.
func (m *Machine) outgrowsMemory(t *attempts.Attempt, command *wire.Command) bool {
	if m.log.MayGrow(t.Id.Workflow) || t.HasIntent || command.GetLogCall() == nil && command.SizeVT() <= smallCommandBytes {
		return false
	}
	return m.hasElder(t)
}

// hasRoomToClaim reports whether an attempt may claim so many resources (W9).
func (m *Machine) hasRoomToClaim(t *attempts.Attempt, resources int) bool {
	return resources <= fewClaims || m.log.MayGrow(t.Id.Workflow) || !m.hasElder(t)
}

// countClaims returns the most resources that a seal's repair claims.
func countClaims(t *attempts.Attempt, seal *wire.Seal, ranges ranges) int {
	claims := len(seal.Searches) + len(seal.Unsteady)
	for _, a := range seal.Records {
		if (record.Exact(a.Ops) || t.Repairs >= loops.MaxUnclaimedRepairs) && !ranges.cover(a) {
			claims++
		}
	}
	for _, read := range seal.OpaqueReads {
		claims += len(read.Resources)
	}
	return claims
}

// hasElder is false of the oldest open attempt. That one always goes on, so one workflow after another ends.
func (m *Machine) hasElder(t *attempts.Attempt) bool {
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
