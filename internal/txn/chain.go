package txn

import (
	"bytes"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/intents"
	"sluice/internal/txn/loops"
)

// Overwrites of one row wait for each other's verdicts, so the row takes one in each trip to its database. In a **chain**, the
// first seal in the row's queue is repaired at once, with the value that the intents before it will leave. Its next seal follows
// those in the lane, where the database checks its read like any other. So a turn is one repair, however long the lane is.
//
// That **pending value** may never commit. A gateway asks for it only if the collection chains and the worker fences its
// run (gateway/run/fence.go). The log's part of the fence is that no verdict on a pending value ends an attempt, except a yes.

func chains(a *wire.Access) bool { return a.Chains }

func restsOnPending(seal *wire.Seal) bool {
	return slices.ContainsFunc(seal.Records, func(a *wire.Access) bool { return a.Base.GetPending() })
}

// mayChain has an attempt that keeps missing wait for committed values in the end, as the claims of its repair then let it finish.
// The chain stands still meanwhile, so that must be rare even in a slow lane.
func (m *Machine) mayChain(t *attempts.Attempt, seal *wire.Seal) bool {
	return slices.ContainsFunc(seal.Records, chains) && !seal.FoundStale && t.Repairs < m.maxChainedRepairs() && m.claims.Misses(t) < loops.MaxChainMisses
}

// awaitPlaceInChain has a seal that only reads a row, as a decline does, wait for the older overwrites. No claim of theirs stops it. Otherwise:
//
//	each pending value is replaced before its run ends     after eight, it waits for committed values, and the chain stands still until the lane is empty
func (m *Machine) awaitPlaceInChain(t *attempts.Attempt, seal *wire.Seal) *claims.Blocker {
	if !m.mayChain(t, seal) || !m.passesTurnsEarly() {
		return nil
	}
	return m.claims.AwaitOverwrites(t, seal)
}

// chain returns the repair of a seal that waits for intents which will change what it has read, or nil if the seal must wait.
func (m *Machine) chain(t *attempts.Attempt, seal *wire.Seal, o *claims.Blocker) *wire.Reply {
	if !m.mayChain(t, seal) || m.restingRead(t, seal) != "" {
		return nil
	}
	pending := map[string]*wire.Base{}
	for _, a := range seal.Records {
		if !a.Chains {
			continue
		}
		if value, known := m.intents.Pending(seal, a.Base.Resource); known && !bytes.Equal(value, a.Base.Value) {
			pending[a.Base.Resource] = wire.PendingBase(a.Base.Resource, value)
		}
	}
	if pending[o.Resource] == nil {
		return nil
	}
	repair, _ := m.validate(t, seal)
	for i, b := range repair.Bases {
		if p := pending[b.Resource]; p != nil && b.State == wire.Base_KNOWN { // or the reply has no room
			repair.Bases[i] = p
		}
	}
	m.startRepair(t, seal, repair)
	return repair
}

// missedInChain reports whether a verdict shows another value in a chained row than its seal has read.
func (m *Machine) missedInChain(t *attempts.Attempt, seal *wire.Seal, v *wire.Verdict) bool {
	if v.Kind != wire.Verdict_STALE || !m.mayChain(t, seal) && !restsOnPending(seal) {
		return false
	}
	rows := intents.RowsOf(v)
	return slices.ContainsFunc(seal.Records, func(a *wire.Access) bool {
		row := rows.Find(a.Base.Resource)
		return a.Chains && row != nil && !bytes.Equal(row.Value, a.Base.Value)
	})
}

// returnToChain has such a seal repaired in its turn. So its gateway counts no stale verdict, and those that have missed together
// are not all given one value. It must not follow another intent as it is. Otherwise:
//
//	A has read what B would leave, and B what A would     each misses, and follows the other again, for ever
func (m *Machine) returnToChain(t *attempts.Attempt, seal *wire.Seal) {
	seal.NeedsRepair = true
	if m.passesTurnsEarly() {
		m.claims.NoteMiss(t)
	}
	m.claims.Release(t) // which a slow repair has kept, so that no add waits for a second pause of its model
	m.claims.Wake(t)
}

// describeUnchainedQueue tells an operator of a queue that a chain would shorten.
func (m *Machine) describeUnchainedQueue(w *wire.Wait, shown *api.Wait) {
	seal := w.Command.GetSeal()
	if a := claims.Overwrite(seal, w.Resource); a.GetDecided() && !a.Chains && seal.Decider.GetKind() == wire.Decider_LANE {
		queueUs, turnUs := m.claims.Pace(w.Resource)
		shown.QueueMs, shown.TurnMs = new(queueUs/1000), new(turnUs/1000)
	}
}
