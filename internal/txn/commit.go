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
	e := m.effect(t, gateway, a.Service)
	for _, op := range a.Ops {
		if record.Writes(op) {
			write := &wire.Write{Resource: r.Name, Version: r.Version}
			if a.Atomic {
				write.Previous = r.Value
			}
			r.Value, _ = record.Apply(r.Value, op)
			write.Value = r.Value
			e.Writes = append(e.Writes, write)
			r.Version++
		}
	}
	e.Links.Batched, e.Links.Lanes = true, []string{recordLane + r.Name}
	if a.Atomic {
		joinServiceLane(e)
	}
	m.owe(e, r)
	m.outbox.Add(e, 0)
	m.written.add(e.Id, r.Name)
}

// release owes a held effect to its service. chain is the last of the run's chained effects, before and after.
func (m *Machine) release(t *try, gateway uint64, held *wire.Held, chain uint64) uint64 {
	e := m.effect(t, gateway, held.Service)
	e.Payload, e.Links.Index, e.Links.Quoted = held.Payload, held.Index, held.Quoted
	e.Links.QuotedPaths = held.QuotedPaths
	for _, resource := range held.Resources {
		m.owe(e, m.resource(m.asWatched(resource)))
		if held.Ordered {
			e.Links.Lanes = append(e.Links.Lanes, resourceLane+resource)
		}
	}
	if held.Lane != "" {
		e.Links.Lanes = append(e.Links.Lanes, keyLane+held.Lane)
	}
	if held.Atomic {
		joinServiceLane(e)
	}
	if held.Atomic || !held.Chained {
		m.outbox.Add(e, 0)
		return chain
	}
	m.outbox.Add(e, chain)
	return e.Id
}

func joinServiceLane(e *wire.Effect) {
	e.Links.Batched, e.Links.Atomic, e.Links.Lanes = true, true, []string{serviceLane + e.Service}
}

func (m *Machine) effect(t *try, gateway uint64, service string) *wire.Effect {
	e := m.outbox.New(m.next(), service)
	e.Workflow, e.Links.Gateway = t.Id.Workflow, gateway
	e.Leadership, e.ConfigurationVersion = m.cluster.Leadership, m.configurationVersion()
	return e
}
