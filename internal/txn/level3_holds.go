package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/frontier"
)

// renewsHolds reports whether a hold is kept alive for as long as its purchase is owed: see outbox/level3_renewals.go.
func (m *Machine) renewsHolds() bool { return m.log.Level() < 4 }

// describeRenewable adds what renewals need to an effect that has just been given a hold.
func (m *Machine) describeRenewable(e *wire.Effect, hold *attempts.Call) {
	if hold.StandIn == 0 {
		e.Links.Hold.HasNeighbours = m.renewsHolds() && hasNeighbours(hold.Attempt, hold)
		return
	}
	m.outbox.Succeed(hold.StandIn, e)
	hold.Edit()
	hold.StandIn = 0
}

func (m *Machine) addStandIns(t *attempts.Attempt) {
	seal := t.Seal()
	aged := t.AgedHolds(seal, m.log)
	for _, held := range seal.Held {
		if seal.Decline != nil || held.Decided || !slices.Contains(aged, held.Hold) || t.PendingCall(held.Hold).StandIn != 0 {
			continue
		}
		e := m.effectOf(sealedRun{t, t.Waits[0].Gateway, seal}, dispatch.BuiltIn, held.Service)
		e.Payload = held.Payload
		m.describeHold(e, t, held)
		c := t.PendingCall(held.Hold)
		c.Edit()
		c.StandIn = e.Id
		m.intents.PinToo(t, c.Resources) // for the reason of resourcesOwed: the call's own lock lets in a hold that commutes
		m.outbox.StandIn(e)
	}
}

// dismissStandIn ends the stand-in of a call that is being undone. Others wait on the call's resources until its spare holds are gone too.
func (m *Machine) dismissStandIn(c *attempts.Call) {
	e := m.outbox.Edit(c.StandIn)
	for i, name := range c.Resources {
		m.resources.Watch(holdPrefix)
		m.resources.Owe(e, c.Row(i))
		m.resources.Owe(e, m.resources.Use(holdPrefix+name))
	}
	e.Detach()
	m.outbox.Dismiss(c.StandIn)
}

// hasNeighbours reports whether a call is a hold that expires, and another such hold may be on its resources at the same time.
// That is one that commutes with it, or one of its own workflow.
func hasNeighbours(t *attempts.Attempt, hold *attempts.Call) bool {
	if hold == nil || hold.FreshForMs == 0 || len(hold.Resources) == 0 {
		return false
	}
	return len(hold.Commutes) > 0 || slices.ContainsFunc(t.PendingCalls, func(other *attempts.Call) bool {
		return other != hold && other.FreshForMs != 0 && slices.ContainsFunc(other.Resources, func(name string) bool {
			return slices.ContainsFunc(hold.Resources, func(own string) bool { return frontier.Overlap(own, name) })
		})
	})
}

// homeOfHeld returns the home of a committed run's held effects.
func (m *Machine) homeOfHeld(t *attempts.Attempt, seal *wire.Seal) uint32 {
	if slices.ContainsFunc(t.PendingCalls, func(c *attempts.Call) bool { return m.outbox.IsRenewing(c.StandIn) }) {
		return dispatch.BuiltIn
	}
	return m.dispatch.HomeOfHeld(t.Id.Workflow, seal.Held)
}

// TakeOver implements outbox.Owner, for the effects of every home.
func (m owner) TakeOver(undo *wire.Effect) {
	e := m.newEffect(dispatch.BuiltIn, undo.Workflow, undo.Service)
	m.outbox.Continue(e, undo)
	if undo.Parked != nil && !m.dispatch.PredatesLoss(undo.Links.Purchase) {
		m.outbox.Park(e, undo.Parked)
		return
	}
	m.addUndoOfHold(e, undo.Links.Purchase)
}
