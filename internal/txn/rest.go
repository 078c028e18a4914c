package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// A stale run that cannot claim what it read, because that rests (claims/rest.go), is repaired only after the rest.
// With no claim it would most likely be stale again, and its model would have been paid in vain.

// restingRead returns a resource for whose rest a stale seal's repair must wait, or "".
func (m *Machine) restingRead(t *attempts.Attempt, seal *wire.Seal) string {
	for _, resource := range append(claims.WideReads(seal), m.claims.UnnamedReads(t, seal)...) {
		if m.claims.Rests(t, resource, seal.BudgetMs) {
			return resource
		}
	}
	return ""
}

func (m *Machine) awaitRest(t *attempts.Attempt, seal *wire.Seal) *claims.Blocker {
	if resource := m.restingRead(t, seal); resource != "" {
		return m.claims.AwaitRest(t, resource)
	}
	return nil
}

// putOffRepair has a seal that its decider has found stale wait for the rest, and then ask again.
// The values in this verdict would be old by then.
func (m *Machine) putOffRepair(t *attempts.Attempt, seal *wire.Seal) {
	seal.FoundStale = true
	m.claims.Wake(t)
}

// withoutOldHints has the repair of such a seal load its decider's records anew. The log's hints are from before the rest.
func withoutOldHints(seal *wire.Seal, repair *wire.Reply) *wire.Reply {
	if !seal.FoundStale {
		return repair
	}
	decided := decidedRecords(seal)
	for i, b := range repair.Bases {
		if decided[b.Resource] {
			repair.Bases[i] = &wire.Base{Resource: b.Resource, State: wire.Base_ASK_SERVICE}
		}
	}
	return repair
}
