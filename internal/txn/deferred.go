package txn

import (
	"fmt"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
)

// A write names the version that it follows and carries the new value, so that a resend cannot apply it twice. Both
// come from a load. But the answer to a put or an unbounded add does not, and its workflow should not wait for one.
//
// So such a blind access commits with no base. If the record is not known, its operations are deferred, and the
// first of them owes a load. The first base that reaches the log, from that load or from a gateway that reads the
// record, turns the deferred operations into ordinary writes, in the order of their commits. Nothing is sent for the
// record before that, so the base cannot include any of them. models/records.pml checks this.

const (
	// maxDeferredOps bounds the work of the one step that makes writes of a record's deferred operations.
	maxDeferredOps = 256
	// maxBlindCopies keeps a run's writes to a record within maxCopiedBytes: a load's answer is at most 1 MiB.
	maxBlindCopies = maxCopiedBytes >> 20
)

// mayDefer reports whether an access is valid though its record's value is not known.
// If a blind one is not, its gateway loads the record, and that base also empties the list.
func (m *Machine) mayDefer(a *wire.Access) bool {
	if !record.BlindAccess(a) {
		return false
	}
	waiting, copies := len(a.Ops), 0
	if r := m.resources.Get(a.Base.Resource); r != nil {
		waiting += int(r.DeferredOps)
	}
	for _, op := range a.Ops {
		if op.Field != "" {
			copies++
		}
	}
	return waiting <= maxDeferredOps && copies <= maxBlindCopies
}

// mustDefer reports whether a committed access cannot become a write now. The record can be external, or unfit
// for an add, only after an intent: the value may have arrived between the validation and the verdict.
func mustDefer(r *resources.Row, a *wire.Access) bool {
	return record.BlindAccess(a) && (!r.Known || r.External || !record.StillValid(nil, r.Value, a.Ops))
}

// deferWrite keeps a committed run's operations on a record until its value is known.
func (m *Machine) deferWrite(run sealedRun, a *wire.Access, r *resources.Row) {
	e := m.effectOf(run, dispatch.BuiltIn, a.Service)
	e.Record = r.Name
	for _, op := range a.Ops {
		e.Ops = append(e.Ops, wire.Copy(op))
	}
	m.noteWriteIfHeard(run.seal, e, r.Name)
	m.resources.Defer(e, r)
	m.outbox.Defer(e)
	switch {
	case r.Known || r.External || !m.honors(r, run.seal.ConfigurationVersion):
		m.parkDeferred(r, wire.Result_EXTERNAL_WRITE, "was found unfit for it while its workflow awaited a verdict")
	case len(r.Deferred) == 1:
		m.oweLoad(run, r, a.Service)
	}
}

// oweLoad has a relay load a record. The load keeps the row in use until it has finished. Otherwise:
//
//	the load finds 1, and its report is slow         a reader's base ends the deferral: 2 is written, and forgotten
//	another add is deferred, and the report comes    that add is made on 1
func (m *Machine) oweLoad(run sealedRun, r *resources.Row, service string) {
	load := m.effectOf(run, m.dispatch.HomeOfWrite(r.Name, service), service)
	load.Record = r.Name
	m.resources.Owe(load, r)
	m.dispatch.Add(load, 0)
}

// loaded takes the end of a load. Its value is old if the record is no longer deferred, since writes have followed.
func (m *Machine) loaded(r *resources.Row, result *wire.Result) {
	switch {
	case len(r.Deferred) == 0:
	case result.Loaded:
		m.learn(r, result.Value, result.Version)
	default: // an operator's word is no value
		m.parkDeferred(r, wire.Result_REFUSED, "could not be loaded, and an operator has ended that load")
	}
}

// offer takes a base that a gateway has loaded under a version of the configuration, if a deferred record needs it.
// A load from before the blind commit is good too, since nothing has been sent.
func (m *Machine) offer(base *wire.Base, version uint64) {
	r := m.resources.Get(base.GetResource())
	if r != nil && len(r.Deferred) > 0 && m.resources.Current(base) && m.honors(r, version) {
		m.learn(r, base.Value, base.Version)
	}
}

// honors reports whether a record's collection has the terms that it had at a version of the configuration.
// A gateway that has not heard of a change loads from the old table.
func (m *Machine) honors(r *resources.Row, version uint64) bool {
	if version == m.configurationVersion() {
		return true
	}
	route := m.routes()[wire.RecordsRoute(resources.Root(r.Name))]
	return route != nil && route.Since <= version
}

// learn turns a record's deferred operations into writes, given what its service holds.
func (m *Machine) learn(r *resources.Row, value []byte, version uint64) {
	r.Set(true, value, version)
	effects := r.TakeDeferred()
	for len(effects) > 0 && record.StillValid(nil, r.Value, m.outbox.Edit(effects[0]).Ops) {
		m.writeDeferred(r, m.outbox.Withdraw(effects[0]))
		effects = effects[1:]
	}
	if len(effects) > 0 { // no tool could have stored this value
		why := fmt.Sprintf("holds %.100q, on which this or an earlier add cannot be made", r.Value)
		m.parkForGood(r, effects, wire.Result_EXTERNAL_WRITE, why)
	}
}

// writeDeferred keeps the effect's id, by which its workflow's outcome is kept, and uses the record's present home.
func (m *Machine) writeDeferred(r *resources.Row, deferred *wire.Effect) {
	e := m.dispatch.New(m.dispatch.HomeOfWrite(r.Name, deferred.Service), deferred.Id, deferred.Service)
	e.Workflow, e.Leadership, e.ConfigurationVersion = deferred.Workflow, deferred.Leadership, deferred.ConfigurationVersion
	e.Links.Gateway, e.Links.Batched, e.Detailed = deferred.Links.Gateway, true, deferred.Detailed
	e.Links.Heard = deferred.Links.Heard
	previous, home := m.resources.WriteDeferred(r, deferred.Ops, e)
	m.dispatch.Add(e, 0, dispatch.Ref{ID: previous, Home: home})
}

// parkDeferred leaves all of a record's deferred operations to an operator.
func (m *Machine) parkDeferred(r *resources.Row, kind wire.Result_Kind, why string) {
	m.parkForGood(r, r.TakeDeferred(), kind, why)
}

// parkForGood lists deferred effects that will never be sent. Their record is refused until an operator has settled them all.
func (m *Machine) parkForGood(r *resources.Row, effects []uint64, kind wire.Result_Kind, why string) {
	r.MarkExternal()
	reason := &wire.Result{Kind: kind, Reason: r.Name + " " + why + "; Sluice will not send this write, so see that " +
		"the record has it, in the order of the effects' numbers, and resolve it as done, or else give it up"}
	for _, id := range effects {
		m.outbox.Abandon(id, reason)
	}
}

// doubtDeferred follows a restore. A new load cannot show whether the lost history has applied a deferred add:
//
//	an add of 5 to 10 is deferred at the backup      it is loaded and written, and the service has 15
//	the cluster is restored, and loads 15            it would write 20
func (m *Machine) doubtDeferred() {
	for _, r := range m.resources.AllDeferred() {
		m.parkDeferred(r, wire.Result_IN_DOUBT, "may have been given this write in the history that a restore has lost")
	}
}

// parkDeferredIn follows a forced change of terms, after which a load would come from another table.
func (m *Machine) parkDeferredIn(changed map[string]bool) {
	for _, r := range m.resources.AllDeferred() {
		if changed[resources.Root(r.Name)] {
			m.parkDeferred(r, wire.Result_REFUSED, "is in a collection that was dropped or changed before the record had been loaded")
		}
	}
}
