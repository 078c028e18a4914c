package outbox

import "sluice/internal/transport/wire"

// A trace finds the effects that wait behind a parked one, however indirectly, so that the orderer can count them on their
// own resources: see resources.Table.Narrow. There may be millions, so a trace goes on from sweep to sweep.
// It has a bound, from which on ids are of no interest, and it reaches each effect once for each bound.

// Trace starts a trace at an effect or a proxy, if there is one with that id.
func (o *Outbox) Trace(id, before uint64) {
	if id >= before {
		return
	}
	if e := o.get(id); e == nil || e.Links.TracedBefore >= before {
		return
	}
	o.edit(id).Links.TracedBefore = before
	if !o.tracing.has(id) {
		o.tracing.add(id)
	}
}

// ContinueTraces visits as many of the effects that traces have reached as one step may.
func (o *Outbox) ContinueTraces(visit func(e *wire.Effect, before uint64)) {
	for left := ResentPerSweep; left > 0 && o.tracing.count() > 0; left-- {
		id := o.tracing.firstAfter(0, 1)[0]
		o.tracing.remove(id)
		e := o.get(id)
		if e == nil {
			continue
		}
		for _, follower := range e.Links.Followers {
			o.Trace(follower, e.Links.TracedBefore)
		}
		if !e.Links.Proxy {
			visit(e, e.Links.TracedBefore)
		}
	}
}
