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

// beforeAllHints is the position of a pending value. Once no intent writes its row, any hint knows better.
const beforeAllHints = 1

func chains(a *wire.Access) bool { return a.Chains }

func restsOnPending(seal *wire.Seal) bool {
	return slices.ContainsFunc(seal.Records, func(a *wire.Access) bool { return a.Base.GetPending() })
}

// mayChain has an attempt that keeps missing wait for committed values in the end, as the claims of its repair then let it finish.
func mayChain(t *attempts.Attempt, seal *wire.Seal) bool {
	return t.Repairs < loops.MaxChainedRepairs && !seal.FoundStale && slices.ContainsFunc(seal.Records, chains)
}

// chain returns the repair of a seal that waits for intents which will change what it has read, or nil if the seal must wait.
func (m *Machine) chain(t *attempts.Attempt, seal *wire.Seal, o *claims.Blocker) *wire.Reply {
	if !mayChain(t, seal) || m.restingRead(t, seal) != "" {
		return nil
	}
	pending := map[string]*wire.Base{}
	for _, a := range seal.Records {
		if !a.Chains {
			continue
		}
		if value, known := m.intents.Pending(seal, a.Base.Resource); known && !bytes.Equal(value, a.Base.Value) {
			pending[a.Base.Resource] = &wire.Base{Resource: a.Base.Resource, Value: value, Position: beforeAllHints, Pending: true}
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

// makeWayForChain follows the start of an intent, and lets the next seal of the chain go. A slow repair keeps its claims, as in makeWayForSuccessor.
// A fenced one has asked no model, however long a starved machine has made it.
func (m *Machine) makeWayForChain(t *attempts.Attempt) {
	seal := t.Seal()
	if mayChain(t, seal) && m.claims.UnnamedReads(t, seal) == nil && (t.Repairs == 0 || restsOnPending(seal) || m.claims.HeldUs(t) < quickRepairUs) {
		m.claims.Release(t)
	}
}

// missedInChain reports whether a verdict shows another value in a chained row than its seal has read.
func missedInChain(t *attempts.Attempt, seal *wire.Seal, v *wire.Verdict) bool {
	if v.Kind != wire.Verdict_STALE || !mayChain(t, seal) && !restsOnPending(seal) {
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
