package txn

import (
	"sluice/api"
	"sluice/internal/wire"
)

// unlisted limits a service that the settings do not name, so that what is owed to it still reaches a courier.
var unlisted = &wire.ServiceLimits{Concurrency: 1024, MaxBacklog: 1 << 20}

// hear takes a notice from the desk.
func (m *Machine) hear(n *notice) {
	switch {
	case n.parked != nil:
		m.parked(n)
	case n.try != 0 && !n.undo:
		m.answered(n)
	default:
		m.finished(n)
	}
}

func (m *Machine) finished(n *notice) {
	for _, name := range n.resources {
		r := m.resources.Edit(name)
		if !n.done && (n.account || n.wrote) {
			r.Foreign = true // an operator gave up on it
		}
		if n.undo {
			r.OwedDebits -= min(0, n.delta)
			m.change(r)
		}
		m.delivered(n, r)
	}
	if n.try == 0 {
		return
	}
	if t := m.tries.Edit(n.try); t != nil {
		t.Undoing--
		m.wake(t)
	}
}

func (m *Machine) parked(n *notice) {
	if r := m.resources.Edit(n.result.Resource); r != nil {
		r.Foreign = true // it may belong to any effect of an atomic job
	} else if n.result.Kind == wire.Result_FOREIGN_WRITE {
		for _, name := range n.resources {
			m.resources.Edit(name).Foreign = true
		}
	}
	if t := m.tries.Get(n.try); t != nil {
		reason := api.Errorf(api.Error_SERVICE_FAILED, "effect %d on %s is parked: %s", n.effect, n.parked.Service, n.result.Reason)
		reason.Retryable = false
		m.abort(t, reason)
	}
}

func (m *Machine) limits(service string) *wire.ServiceLimits { return limits(m.settings(), service) }

func limits(settings *wire.Settings, service string) *wire.ServiceLimits {
	for _, limits := range settings.Services {
		if limits.Name == service {
			return limits
		}
	}
	return unlisted
}

func (m *Machine) backlogged(service string) *api.Error {
	limit := m.limits(service).MaxBacklog
	if m.bound(service).atMost < limit {
		return nil
	}
	if owed := m.outbox().Owed(service); owed >= limit {
		return api.Errorf(api.Error_OVERLOADED, "service %s has a backlog of %d effects", service, owed)
	}
	return nil
}

func (m *Machine) resolve(r *api.ResolveRequest) *wire.Reply {
	e := m.outbox().Parked(r.Effect)
	switch {
	case e == nil:
		return failure(api.Error_NOT_FOUND, "effect %d is not parked", r.Effect)
	case r.Round != 0 && r.Round != e.Generation+1:
		return failure(api.Error_NOT_FOUND, "effect %d has been retried and parked again: look at it anew", r.Effect)
	}
	switch r.Action {
	case api.ResolveRequest_RETRY:
		m.editOutbox().Retry(r.Effect)
	case api.ResolveRequest_DONE:
		m.editOutbox().Settle(r.Effect, &wire.Result{Kind: wire.Result_DONE, Value: []byte(r.ResultJson)})
	case api.ResolveRequest_GIVE_UP:
		m.editOutbox().Settle(r.Effect, &wire.Result{Kind: wire.Result_REFUSED})
	default:
		return failure(api.Error_INVALID, "action must be RETRY, DONE or GIVE_UP")
	}
	m.recordResolution(e, r)
	return &wire.Reply{}
}
