package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/frontier"
)

// tendHolds looks after the intents whose holds have used half of their lifetime (I28). One that has never been sent is withdrawn.
// Any other may yet commit, so others wait on its holds' resources, for the reason of resourcesOwed.
func (m *Machine) tendHolds() {
	for _, t := range m.intents.WithAgedHolds() {
		if t.HasIntent && !m.intents.Withdraw(t) {
			m.intents.PinHolds(t)
		}
	}
}

// dateHold counts a hold's age from when its request may first have left, and not from before its wait for a permit.
// The result must come from the only relay that can have sent the call, which was given it at givenWallMs.
func (m *Machine) dateHold(c *attempts.Call, givenWallMs int64, result *wire.Result) {
	if c.FreshForMs == 0 || result.UnsentMs <= 0 {
		return
	}
	c.Edit()
	laterMs := max(0, min(givenWallMs+result.UnsentMs, m.log.WallMs)-c.MadeWallMs)
	c.MadeWallMs += laterMs
	c.MadeClockUs = min(c.MadeClockUs+laterMs*1000, m.log.ClockUs)
}

// describeHold gives an effect the hold of a held call, if that has one.
func (m *Machine) describeHold(e *wire.Effect, t *attempts.Attempt, held *wire.Held) {
	e.Links.Hold, e.HoldExpiresWallMs = t.HoldOf(held), t.HoldExpiry(held, m.log)
	if e.Links.Hold == nil {
		return
	}
	c := t.PendingCall(held.Hold)
	e.Links.Hold.FreshForMs = c.FreshForMs
	if ms := c.Result.GetHoldLifetimeMs(); ms > 2*c.FreshForMs+1 {
		e.Links.RaisedLifetimeMs = ms
	}
	if held.IsPurchase() {
		e.Links.Admitted, e.Links.ClockErrorMs = true, held.ClockErrorMs
		e.Links.HoldOverInUs = max(1, c.OverByUs+held.ClockErrorMs*1000-m.log.ClockUs)
		e.Links.HoldEndsInMs = max(1, e.HoldExpiresWallMs-m.log.WallMs)
	}
}

// resourcesOwed returns the resources on which others wait for a held call's effect. A rescue takes no lock,
// so they include those of a hold that may be made again. Otherwise:
//
//	A's hold names a hall, and its purchase a seat     the purchase waits, and its hold expires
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
		m.resources.Watch(holdPrefix)
		names = append(names, holdPrefix+name)
	}
	return names
}

// holdPrefix is the prefix under which a purchase is also owed on the resources of its hold. A later held call on one of those
// has no ordering key there, or is let go by it while a spare hold remains, so that call's seal waits for the purchase. Otherwise:
//
//	A's purchase waits in an outage   B commits "close the sales of that hall", which goes out at once
//	A's hold is asked for again       the venue refuses, and A's purchase is parked
const holdPrefix = "(hold)/"

// purchaseOn returns what a held call must wait for, if a committed purchase may make its hold again on the call's resource.
func (m *Machine) purchaseOn(resource string) (waitFor string, found bool) {
	if !m.resources.Watched(holdPrefix) {
		return "", false
	}
	return m.resources.Undelivered(holdPrefix + resource)
}

// holdsOn reports whether a hold, which may be nil, has a resource or a part of it.
func holdsOn(hold *attempts.Call, resource string) bool {
	return hold != nil && slices.ContainsFunc(hold.Resources, func(name string) bool { return frontier.Overlap(name, resource) })
}

// purchase is an effect whose hold may be made again.
type purchase struct {
	effect dispatch.Ref
	hold   *attempts.Call
}

// sparesInTheWay returns those of a run's earlier purchases whose spare holds a held call must wait for: see outbox.staysOwed.
// Another purchase need not wait, if its own hold there has been granted beside the first.
func sparesInTheWay(t *attempts.Attempt, held *wire.Held, earlier []purchase) (purchases []dispatch.Ref) {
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
