package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
)

// Push implements outbox.Owner.
func (m owner) Push(gateway uint64, job *wire.Job) {
	if job.Effects[0].Undo {
		if e := m.outbox.Edit(job.Effects[0].Id); e.Links.Account {
			m.accounts.UndoSent(e)
		}
	}
	m.push(gateway, job)
}

func (m *Machine) push(gateway uint64, job *wire.Job) {
	if m.reply != nil && m.dispatch.Rewound() == nil {
		m.scratch.pushed.Jobs = append(m.scratch.pushed.Jobs[:0], job)
		m.reply(gateway, m.marked(&m.scratch.pushed))
	}
}

// Finished implements outbox.Owner, for the effects of every home.
func (m owner) Finished(e *wire.Effect, result *wire.Result) {
	m.wakeOrdered(e)
	m.rememberReceipts(e, result)
	switch {
	case e.Links.Lost != nil:
		m.lostResolved(e)
	case e.Links.Intent != 0:
		m.intents.Answered(e, result)
	case e.Links.Attempt != 0 && !e.Undo:
		m.callFinished(e, result)
	default:
		m.delivered(e, result)
	}
}

// callFinished takes the answer to a reversible call that was in the outbox. Its attempt may be long decided.
func (m *Machine) callFinished(e *wire.Effect, result *wire.Result) {
	at := m.log.Position
	if e.Links.Account {
		m.accounts.Answered(m.resources.Get(e.Links.Resources[0]), e.Links.Delta, e.Links.SentAt, result)
	}
	if t := m.attempts.BornAt(e.Links.Attempt); t != nil && t.PendingCall(e.Id) != nil {
		if e.Grants == 1 && e.Generation == 0 {
			m.dateHold(t.PendingCall(e.Id), e.FirstWallMs, result)
		}
		m.answered(t.PendingCall(e.Id), result, at)
	} else {
		m.traces.Answered(e.Workflow, e.Id, result)
	}
}

// delivered takes the end of a committed effect or an undo.
func (m *Machine) delivered(e *wire.Effect, result *wire.Result) {
	for _, name := range m.resources.TakeOwed(e) {
		r := m.resources.Get(name)
		cluster.Assert(r != nil, "a resource has a row while an effect on it is undelivered")
		if result.Kind != wire.Result_DONE && len(e.Writes) > 0 {
			r.MarkExternal() // an operator gave up on it
		}
		if e.Links.Account {
			m.accounts.UndoAnswered(e, r, result)
		}
		if len(e.Ops) > 0 {
			m.resources.Change(r) // an operator may have made the write
		} else if e.Record != "" {
			m.loaded(r, result)
		}
		m.resources.Delivered(e, r)
	}
	if e.Links.Hold.GetResult() != nil && result.Kind != wire.Result_DONE {
		m.releaseHold(e)
	}
	m.uncountUndo(e)
	if e.Links.Heard {
		m.submissions.EffectEnded(e.Id, result)
	}
	if t := m.attempts.BornAt(e.Links.Attempt); t != nil {
		t.Edit()
		t.Undoing--
		m.claims.Wake(t)
	}
}

// Parked implements outbox.Owner, for the effects of every home.
func (m owner) Parked(e *wire.Effect) {
	m.intents.ExplainParked(e)
	if m.accounts.Revive(e) {
		return
	}
	defer m.accounts.MarkParked(e) // after the abort, whose undos follow it
	defer m.markParkedUndos(e)
	m.accounts.NoteFalseBounds(e)
	m.narrowFrom(e)
	if e.Links.Heard {
		m.scratch.refused = append(m.scratch.refused, e.Id)
	}
	// Nobody may commit on top of a write that its service has refused, or may have.
	if e.Parked.Kind == wire.Result_EXTERNAL_WRITE || len(e.Writes) > 0 && e.Links.Refusable {
		for _, name := range e.Links.Resources {
			m.resources.MarkParked(m.resources.Get(name))
		}
	}
	if t := m.attempts.BornAt(e.Links.Attempt); t != nil {
		reason := api.Errorf(api.Error_SERVICE_FAILED, "effect %d on %s is parked: %s", e.Id, e.Service, e.Parked.Reason)
		// A submission is not run again until its calls are settled and undone. Only a call in doubt that has no key is its end.
		reason.Retryable = m.log.OutwaitsOperator(t.Id) && (e.Undo || e.Parked.Keyed || e.Sends == e.HarmlessSends)
		m.abort(t, reason)
	}
}

// narrowFrom keeps a parked effect, and all that wait behind it, from holding up the readers of other resources.
func (m *Machine) narrowFrom(parked *wire.Effect) {
	m.resources.Narrow(parked)
	m.dispatch.Trace(parked, m.resources.NarrowBefore())
}

// Traced implements dispatch.Owner.
func (m owner) Traced(e *wire.Effect) { m.resources.Narrow(e) }

func (m *Machine) hasSmallBacklog(service string) bool {
	return m.dispatch.Owed(service) < m.log.Settings.LimitsOf(service).MaxBacklog/2 && m.waitingLists.Empty() && m.rates.RefuseCommit(service, m.log.ClockUs) == nil
}

// backlogged refuses new work. A repair is not that: turned away, it would have to earn its budget again.
func (m *Machine) backlogged(t *attempts.Attempt, service string) *api.Error {
	if t.Repairs > 0 || m.hasSmallBacklog(service) {
		return nil
	}
	owed, limit := m.dispatch.Owed(service), m.log.Settings.LimitsOf(service).MaxBacklog
	shutOut := m.rates.RefuseCommit(service, m.log.ClockUs)
	// Nor is an attempt that has a pending call at the service. Refused halfway, it would only add undos to the backlog.
	if slices.ContainsFunc(t.PendingCalls, func(c *attempts.Call) bool { return c.Service == service }) {
		return nil
	}
	if shutOut != nil {
		m.noteRefusal(wire.BacklogBound(service), t.Id.Workflow)
		return shutOut
	}
	// The undos of a branch that has said no would otherwise turn the next branch away, under every grant.
	if m.submissions.Races(t.Id) {
		owed -= min(owed, uint64(m.undoCounts.Get(m.undoCountKey(t.Id.Workflow, service)).GetCount()))
	}
	if !m.waitingLists.Admits(wire.BacklogBound(service), t.Id.Workflow, owed, limit) {
		return api.Errorf(api.Error_OVERLOADED, "service %s has a backlog of %d effects", service, owed)
	}
	return nil
}

func (m *Machine) resolve(r *api.ResolveRequest, timeoutsMs, lifetimesMs map[string]int64) *wire.Reply {
	switch {
	case r.Action == api.ResolveRequest_RESEND:
		return m.resend(r)
	case r.Action == api.ResolveRequest_OPEN && r.Effect == 0:
		return m.open(r)
	}
	e := cmp.Or(m.outbox.Parked(r.Effect), m.outbox.Overdue(r.Effect))
	switch {
	case e == nil:
		return m.resolveUnlisted(r.Effect)
	case m.dispatch.Unsettled(e.Links.Home) != nil:
		return &wire.Reply{Error: m.dispatch.Unsettled(e.Links.Home)}
	case m.dispatch.IsBeingResent(e):
		return cluster.Failure(api.Error_NOT_FOUND, "effect %d is no longer parked: it is being resent with its service's backlog", r.Effect)
	case r.Round == 0:
		return cluster.Failure(api.Error_INVALID, "round is required: give the one with which effect %d was listed", r.Effect)
	case r.Round != e.Round():
		// Or two operators who both found that round 1 had no effect would each have it sent again.
		return cluster.Failure(api.Error_NOT_FOUND, "effect %d is parked in round %d, not %d: it has been retried, so look at it anew",
			r.Effect, e.Round(), r.Round)
	}
	runningUntilMs := m.runningUntil(e, timeoutsMs[e.Service])
	switch retry := r.Action == api.ResolveRequest_RETRY; {
	case !retry && r.Action != api.ResolveRequest_DONE && !givesUp(r.Action):
		return cluster.Failure(api.Error_INVALID, "action must be RETRY, DONE or GIVE_UP")
	case r.Action == api.ResolveRequest_GIVE_UP && e.HasFollowersInRun():
		return cluster.Failure(api.Error_INVALID, "later effects of workflow %q wait for effect %d, and may say that it was made. Give it up with "+
			"--send-followers or --drop-followers, which in the API are GIVE_UP_AND_SEND_FOLLOWERS and GIVE_UP_AND_DROP_FOLLOWERS", e.Workflow, r.Effect)
	case r.Action == api.ResolveRequest_GIVE_UP_AND_DROP_FOLLOWERS && e.Links.Attempt != 0:
		return cluster.Failure(api.Error_INVALID, "effect %d is a reversible call or an undo. What follows it are the undos of workflow %q, "+
			"which are never dropped: give it up without --drop-followers", r.Effect, e.Workflow)
	case e.Parked == nil && r.Action != api.ResolveRequest_DONE:
		m.outbox.StopResending(r.Effect, m.log.WallMs+timeoutsMs[e.Service])
		return cluster.Failure(api.Error_NOT_FOUND, "effect %d was still being resent, and may have taken effect since you looked. "+
			"Its resends have now stopped: look at it anew once its service's timeout has passed, and resolve round %d", r.Effect, r.Round+1)
	case m.log.WallMs < runningUntilMs && r.Action != api.ResolveRequest_DONE:
		return cluster.Failure(api.Error_INVALID, "effect %d may still be running at its service, or in a worker whose answer will settle it. "+
			"If it is still parked when its timeout ends, in %d s, look at it anew and resolve it", r.Effect, (runningUntilMs-m.log.WallMs+999)/1000)
	case retry && e.Links.Lost != nil:
		return cannotRetryLost(r.Effect) // its gateway makes any that is possible as a replay
	case retry && len(e.Ops) > 0:
		return cluster.Failure(api.Error_INVALID, "effect %d cannot be sent: make its write yourself and say DONE, or GIVE_UP", r.Effect)
	case m.isNotice(e):
		if err := m.resolveUnconfirmed(e.Workflow, r); err != nil {
			return &wire.Reply{Error: err}
		}
	case retry && m.refuseUnconfirmedEffect(e) != nil:
		return m.refuseUnconfirmedEffect(e)
	case e.Links.Proxy:
		if givesUp(r.Action) {
			m.noteGivenUp(e)
			m.tellGiveUp(e)
		}
		m.dispatch.Resolve(e, r, m.configurationVersion())
	case retry && m.intents.RetryStopped(e):
	case r.Action == api.ResolveRequest_DONE && !e.Undo && m.longestLifetimeMs(e, lifetimesMs) > 0:
		// As a relay's answer does, it says how long the hold may last, which may have been raised since the call was logged.
		m.outbox.Settle(r.Effect, &wire.Result{Kind: wire.Result_DONE, Value: []byte(r.ResultJson), HoldLifetimeMs: m.longestLifetimeMs(e, lifetimesMs)})
	default:
		if givesUp(r.Action) {
			m.noteCallMayStand(e)
			m.tellGiveUp(e)
		}
		m.outbox.Resolve(r, m.configurationVersion())
	}
	m.recordResolution(e, r)
	return &wire.Reply{}
}

func givesUp(action api.ResolveRequest_Action) bool {
	return action == api.ResolveRequest_GIVE_UP ||
		action == api.ResolveRequest_GIVE_UP_AND_SEND_FOLLOWERS || action == api.ResolveRequest_GIVE_UP_AND_DROP_FOLLOWERS
}

// longestLifetimeMs returns the longest lifetime that an effect's tool has had since its version, given the present ones by route.
func (m *Machine) longestLifetimeMs(e *wire.Effect, presentMs map[string]int64) int64 {
	return max(presentMs[e.Route()], wire.LoweredLifetimeMs(m.configuration().GetLoweredLifetimes(), e.Route(), e.ConfigurationVersion))
}

// runningUntil returns until what time of day it is too early to say that a parked call had no effect. Otherwise:
//
//	a gateway stops while a worker runs a function with no key     the effect is parked, and an operator finds no mail
//	the operator retries it                                        both runs send the mail
//
// A relay says so with its doubt. The sends of a lost history are not known, and a restore has logged its own time as their
// deadline. A relay of that history may have gone on sending for as long as its lease lasted.
func (m *Machine) runningUntil(e *wire.Effect, timeoutMs int64) int64 {
	until := e.Parked.GetRunningUntilWallMs()
	if e.InheritedSend == 0 || e.Sends != e.InheritedSend {
		return until
	}
	if timeoutMs > 0 {
		timeoutMs += m.log.Settings.RelayLeaseUs / 1000
	}
	return max(until, e.DeadlineWallNs/1e6+timeoutMs)
}

// noteGivenUp marks the records of a write that its home is about to give up. The home will have no write left to follow
// before the orderer hears that it has finished (I27).
func (m *Machine) noteGivenUp(e *wire.Effect) {
	for _, name := range e.Links.Resources {
		if r := m.resources.Get(name); r != nil && r.OnlyParked {
			r.MarkExternal()
		}
	}
}
