package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/record"
	"sluice/internal/wire"
)

// Lanes of different kinds never share a name.
const (
	recordLane   = "r"
	resourceLane = "o"
	keyLane      = "k"
	serviceLane  = "s"
)

// commit gives a validated run its epoch, puts its effects in the outbox, and ends its other branches.
func (m *Machine) commit(t *try, gateway uint64, seal *wire.Seal) {
	outcome := &api.Outcome{State: api.Outcome_COMMITTED, Try: t.Id.Try, Epoch: m.next(), ResultJson: string(seal.Result)}
	if seal.Ask != nil {
		outcome.ApprovedBy = t.Yes.GetBy()
	}
	for _, a := range seal.Records {
		if !a.Account && slices.ContainsFunc(a.Ops, record.Writes) {
			m.write(t, gateway, a)
		}
	}
	var chain uint64
	for _, held := range seal.Held {
		chain = m.release(t, gateway, held, chain)
	}
	for _, id := range seal.Postings {
		m.keep(t, id)
	}
	m.cluster.Committed++
	m.remember(t, outcome)
	for _, branch := range slices.Clone(m.byWorkflow[t.Id.Workflow]) {
		m.end(branch, outcome)
	}
}

// write makes a run's writes the record's committed value, and owes each to its service.
func (m *Machine) write(t *try, gateway uint64, a *wire.Access) {
	r := m.resource(a.Base.Resource)
	if !r.Known {
		r.Known, r.Value, r.Version = true, a.Base.Value, a.Base.Version
	}
	memo := m.effect(memoWrite, t, gateway, a.Service, a)
	memo.from = int32(len(m.sheaf.writes))
	for _, op := range a.Ops {
		if record.Writes(op) {
			w := write{version: r.Version, previous: r.Value}
			r.Value, _ = record.Apply(r.Value, op)
			w.value = r.Value
			m.sheaf.writes = append(m.sheaf.writes, w)
			r.Version++
		}
	}
	memo.to = int32(len(m.sheaf.writes))
	m.owe(r, false)
	m.written.add(memo.effect, r.Name)
}

// release owes a held effect to its service. chain is the last of the run's chained effects, before and after.
func (m *Machine) release(t *try, gateway uint64, held *wire.Held, chain uint64) uint64 {
	memo := m.effect(memoRelease, t, gateway, held.Service, held)
	memo.from = int32(len(m.sheaf.names))
	for _, resource := range held.Resources {
		r := m.resource(m.asWatched(resource))
		m.owe(r, false)
		m.sheaf.names = append(m.sheaf.names, r.Name)
	}
	memo.to = int32(len(m.sheaf.names))
	if held.Atomic || !held.Chained {
		return chain
	}
	memo.after = chain
	return memo.effect
}

// effect starts the memo for a new effect, which the caller fills in before it writes another.
func (m *Machine) effect(kind memoKind, t *try, gateway uint64, service string, subject any) *memo {
	m.bound(service).atMost++
	memo := m.note(kind, gateway, subject)
	memo.effect, memo.workflow, memo.born = m.next(), t.Id.Workflow, t.Born
	return memo
}
