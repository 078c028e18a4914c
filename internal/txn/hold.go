package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/frontier"
)

// tendHolds looks after the intents whose holds have grown too old for a commit to rest on (I28). One that no service has
// seen is withdrawn. Any other may have been applied, so its holds must last until its verdict: see outbox.StandIn.
func (m *Machine) tendHolds() {
	for _, t := range m.intents.WithAgedHolds() {
		if t.HasIntent && !m.intents.Withdraw(t) {
			m.addStandIns(t)
		}
	}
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
		m.resources.Watch(renewablePrefix)
		m.resources.Owe(e, c.Row(i))
		m.resources.Owe(e, m.resources.Use(renewablePrefix+name))
	}
	e.Detach()
	m.outbox.Dismiss(c.StandIn)
}

// describeHold gives an effect the hold of a held call, if that has one.
func (m *Machine) describeHold(e *wire.Effect, t *attempts.Attempt, held *wire.Held) {
	if c := t.PendingCall(held.Hold); c != nil && c.StandIn != 0 {
		m.outbox.Succeed(c.StandIn, e)
		c.Edit()
		c.StandIn = 0
		return
	}
	e.Links.Hold, e.HoldExpiresWallMs = t.HoldOf(held), t.HoldExpiry(held, m.log)
	if e.Links.Hold != nil {
		e.Links.Hold.FreshForMs = t.PendingCall(held.Hold).FreshForMs // with which the outbox makes it again
		e.Links.Hold.HasNeighbours = hasNeighbours(t, t.PendingCall(held.Hold))
		if ms := t.PendingCall(held.Hold).Result.GetHoldLifetimeMs(); ms > 2*e.Links.Hold.FreshForMs+1 {
			e.Links.RaisedLifetimeMs = ms
		}
	}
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

// resourcesOwed returns the resources on which others wait for a held call's effect. A renewal takes no lock,
// so they include those of a hold that may be made again. Otherwise:
//
//	A's hold names a hall, and its purchase a seat     the purchase waits, and its expired hold is undone
//	B holds the hall's last seat                       A's hold is refused, and its purchase is parked
func (m *Machine) resourcesOwed(e *wire.Effect, held *wire.Held) []string {
	names := slices.Clip(held.Resources)
	if e.Links.Hold.GetFreshForMs() == 0 {
		return names
	}
	for _, name := range e.Links.Hold.Resources {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		m.resources.Watch(renewablePrefix)
		names = append(names, renewablePrefix+name)
	}
	return names
}

// renewablePrefix is the prefix under which a purchase is also owed on the resources of its hold. A later held call on one of those
// has no ordering key there, or is let go by it while a spare hold remains, so that call's seal waits for the purchase. Otherwise:
//
//	A's purchase waits for a mail     B commits "close the sales of that hall", which goes out at once
//	A's hold is asked for again       the venue refuses, and A's purchase is parked
const renewablePrefix = "(hold)/"

// renewableOn returns what a held call must wait for, if a committed purchase may make its hold again on the call's resource.
func (m *Machine) renewableOn(resource string) (waitFor string, found bool) {
	if !m.resources.Watched(renewablePrefix) {
		return "", false
	}
	return m.resources.Undelivered(renewablePrefix + resource)
}

// holdsOn reports whether a hold, which may be nil, has a resource or a part of it.
func holdsOn(hold *attempts.Call, resource string) bool {
	return hold != nil && slices.ContainsFunc(hold.Resources, func(name string) bool { return frontier.Overlap(name, resource) })
}

// renewable is a purchase whose hold may be made again.
type renewable struct {
	effect dispatch.Ref
	hold   *attempts.Call
}

// sparesInTheWay returns those of a run's earlier purchases whose spare holds a held call must wait for. Otherwise:
//
//	a workflow buys one of two places, and hands the rest to an agency     the purchase is made with its second hold
//	the undo of the first is slow                                          the agency gets no place
//
// Another purchase need not wait, if its own hold there has been granted beside the first.
func sparesInTheWay(t *attempts.Attempt, held *wire.Held, earlier []renewable) (purchases []dispatch.Ref) {
	for _, purchase := range earlier {
		inTheWay := func(name string) bool {
			return holdsOn(purchase.hold, name) && !holdsOn(t.PendingCall(held.Hold), name)
		}
		if slices.ContainsFunc(held.Resources, inTheWay) {
			purchases = append(purchases, purchase.effect)
		}
	}
	return purchases
}

// homeOfHeld returns the home of a committed run's held effects.
func (m *Machine) homeOfHeld(t *attempts.Attempt, seal *wire.Seal) uint32 {
	if slices.ContainsFunc(t.PendingCalls, func(c *attempts.Call) bool { return m.outbox.IsRenewing(c.StandIn) }) {
		return dispatch.BuiltIn
	}
	return m.dispatch.HomeOfHeld(t.Id.Workflow, seal.Held)
}
