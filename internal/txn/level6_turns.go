package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/loops"
)

// passesTurnsEarly is false at level 6, where a chain has no tickets, counts no misses and keeps no place for a reader,
// and where a repair gives up all its claims or none.
func (m *Machine) passesTurnsEarly() bool { return m.log.Level() >= 7 }

func (m *Machine) maxChainedRepairs() uint32 {
	if !m.passesTurnsEarly() {
		return 8
	}
	return loops.MaxChainedRepairs
}

// makeWayAtLevel6 stands for makeWayForSuccessor.
func (m *Machine) makeWayAtLevel6(t *attempts.Attempt, seal *wire.Seal) {
	if m.isRepairInQuickLane(t) && m.claims.UnnamedReads(t, seal) == nil && m.claims.HeldUs(t) < quickRepairUs+m.intents.VerdictWithinUs(t) {
		m.claims.Release(t)
	}
	if m.mayChain(t, seal) && m.claims.UnnamedReads(t, seal) == nil && (t.Repairs == 0 || restsOnPending(seal) || m.claims.HeldUs(t) < quickRepairUs) {
		m.claims.Release(t)
	}
}
