package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/outcome"
)

// The log's part in snapshots, most of which is the gateway's: see gateway/run/snapshot.go.

// waitsForCaller fails a snapshot's read that would wait for a pending call of the attempt that waits for the snapshot.
// The log has no wait for the latter, so it would find no deadlock.
func (m *Machine) waitsForCaller(id *wire.Attempt, resource string) *wire.Reply {
	if id == nil {
		return nil
	}
	caller := m.attempts.Get(id)
	if caller == nil || !caller.Locks(resource, nil) {
		return nil
	}
	code := api.Error_INVALID
	if caller.Repairs > 0 { // the call may be an earlier run's, which another attempt would not have
		code = api.Error_DEADLOCK
	}
	return cluster.Failure(code, "a snapshot shows only what has committed, and workflow %q has a reversible call on %s: "+
		"take the snapshot before that call", id.Workflow, resource)
}

// claimForRead claims the resources of a call that is a snapshot by itself, after a first read of them was disturbed.
func (m *Machine) claimForRead(t *attempts.Attempt, read *wire.OpaqueRead) {
	if read.ClaimMs == 0 {
		return
	}
	if !m.claims.HasBudget(t) { // a repair's is not cut short
		m.claims.StartBudget(t, read.ClaimMs)
	}
	m.claims.ClaimQuiet(t, read.Resources)
}

// coverForRead takes the query, or nil, that is to confirm a call which is a snapshot by itself.
func (m *Machine) coverForRead(t *attempts.Attempt, read *wire.OpaqueRead) {
	if read.GetCovers() {
		m.covers.Add(&wire.Attempt{Workflow: t.Id.Workflow}, read.Resources)
	}
}

// endCovers takes an attempt that has just been decided. A snapshot's answers now count as its caller's, even if it has declined on them.
func (m *Machine) endCovers(t *attempts.Attempt, decision *api.Outcome) {
	if outcome.Final(decision) {
		m.covers.Drop(t.Id.Workflow)
	}
	seal := t.Seal()
	if seal.GetCaller() == nil || len(seal.Covered) == 0 || m.dispatch.Ended(seal.Caller) != nil {
		return
	}
	m.covers.Add(seal.Caller, seal.Covered)
	if decision.State == api.Outcome_COMMITTED {
		m.traces.KnowFromSnapshot(seal.Caller.Workflow, seal.Told)
	}
}

// tellCovers takes a seal whose changes are about to be made. A record needs no such watch, since it is never overwritten on a snapshot's word.
func (m *Machine) tellCovers(t *attempts.Attempt, seal *wire.Seal) {
	if !m.covers.Watches() || seal.Decline != nil {
		return
	}
	var changed []string
	for _, id := range seal.PendingCalls {
		changed = append(changed, t.PendingCall(id).Resources...)
	}
	for _, held := range seal.Held {
		changed = append(changed, held.Resources...)
	}
	for _, resource := range changed {
		m.covers.Changed(t.Id.Workflow, resource)
	}
}

// restsOnASnapshot lists in stale what a seal's gateway must hear of before it judges the run's writes, and reports whether there is any.
func (m *Machine) restsOnASnapshot(t *attempts.Attempt, seal *wire.Seal, stale *wire.Stale) bool {
	if seal.Decline != nil || seal.Snapshot {
		return false
	}
	stale.Covered = slices.DeleteFunc(m.covers.Of(t.Id), func(resource string) bool {
		_, known := slices.BinarySearch(seal.Covered, resource)
		return known
	})
	for _, write := range seal.UnreadWrites {
		for i, resource := range write.Resources {
			since := cmp.Or(write.Since, m.covers.Since(t.Id, resource))
			changed, known := m.covers.ChangedSince(t.Id.Workflow, resource, since)
			if changed || !known && m.changedSince(t, write.Resources[i:i+1], since) {
				stale.Overtaken = append(stale.Overtaken, resource)
			}
		}
	}
	return len(stale.Covered)+len(stale.Overtaken) > 0
}
