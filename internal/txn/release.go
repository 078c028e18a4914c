package txn

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/intents"
	"sluice/internal/txn/record"
)

// Ordering keys of different kinds never share a name.
const (
	resourceKeyPrefix = "o"
	userKeyPrefix     = "k"
	undoKeyPrefix     = "u"
)

// sealedRun is a run that is being committed. Its gateway is the preferred relay of its effects.
type sealedRun struct {
	attempt *attempts.Attempt
	gateway uint64
	seal    *wire.Seal
}

// owesWrites reports whether a commit puts an access's writes in the outbox.
func owesWrites(a *wire.Access) bool {
	return !a.Account && !a.Decided && !a.Embedded && slices.ContainsFunc(a.Ops, record.Writes)
}

// write makes a run's writes the record's committed value, and owes them to its service, after the record's earlier writes.
func (m *Machine) write(run sealedRun, a *wire.Access) {
	m.recentWrites.add(m.log.Position, a.Base.Resource)
	r := m.resources.Use(a.Base.Resource)
	if mustDefer(r, a) {
		m.deferWrite(run, a, r)
		return
	}
	e := m.effectOf(run, m.dispatch.HomeOfWrite(a.Base.Resource, a.Service), a.Service)
	previous, home := m.resources.Write(r, a, e)
	// A write that may be refused goes alone, or its refusal would park the sound writes before it too.
	e.Links.Refusable, e.Links.Batched = a.Refusable, !a.Refusable
	m.noteWriteIfHeard(run.seal, e, a.Base.Resource)
	e.Links.Admitted = a.LeadingMs != 0
	m.dispatch.Add(e, 0, dispatch.Ref{ID: previous, Home: home})
}

// refusableWrites returns the last write that is owed to each of a run's records, where its service may refuse it.
//
// A service that does not decide commits can refuse a write after the commit. Nothing can mend that,
// but nothing irreversible should follow from it, so such effects wait for the writes that their run made or read (I27).
func (m *Machine) refusableWrites(seal *wire.Seal) (effects []dispatch.Ref) {
	for _, a := range seal.Records {
		if !a.Refusable {
			continue
		}
		if r := m.resources.Get(a.Base.Resource); r != nil && r.LastWrite != 0 {
			effects = append(effects, dispatch.Ref{ID: r.LastWrite, Home: r.LastWriteHome})
		}
	}
	return effects
}

// restsOnLostWrite reports whether a run used a record whose write has been given up since its validation.
// That can happen only while an intent awaits its verdict, and there may be no effect left to follow:
//
//	A writes x, B reads that and gets an intent     the store refuses A's write, and an operator gives it up
//	B's decider accepts                             B's mail would confirm a value that was never stored
//
// A write that is only parked is still there to follow, as for any other commit.
func (m *Machine) restsOnLostWrite(seal *wire.Seal) bool {
	return seal.Decider != nil && slices.ContainsFunc(seal.Records, func(a *wire.Access) bool {
		if !a.Refusable {
			return false
		}
		r := m.resources.Get(a.Base.Resource)
		return r != nil && r.External && !r.OnlyParked
	})
}

// release puts a committed run's held effects in the outbox. Apart from a deciding call, no held effect gets there in any
// other way (I4). The chained ones go out in the order of their calls (I23).
// They are added last, so that the irreversible ones among them can wait for all the others that may be refused.
func (m *Machine) release(run sealedRun, decided []byte) {
	t, seal := run.attempt, run.seal
	home, refusable := m.dispatch.HomeOfHeld(t.Id.Workflow, seal.Held), m.refusableWrites(seal)
	var chain uint64
	var purchases []purchase
	for _, chained := range []bool{false, true} {
		for _, held := range seal.Held {
			if held.Decided || held.Chained != chained {
				continue
			}
			e := m.effectOf(run, home, held.Service)
			describeHeld(e, held)
			m.noteIfHeard(seal, e)
			m.describeHold(e, t, held)
			if e.Links.Admitted && m.countsPurchasesByKey() {
				e.Links.RateKey = held.RateKey
			}
			m.resources.OweOpaque(e, m.resourcesOwed(e, held))
			if call := intents.DecidingCall(seal); chained && chain == 0 && call.GetReferenced() {
				m.outbox.Reference(call, decided, e)
			}
			after := sparesInTheWay(t, held, purchases)
			e.Links.AwaitsSpares = len(after) > 0
			if e.Links.Hold.GetFreshForMs() != 0 {
				purchases = append(purchases, purchase{dispatch.RefOf(e), t.PendingCall(held.Hold)})
			}
			if held.Irreversible {
				e.Links.Orphaned = m.restsOnLostWrite(seal)
				m.dispatch.Add(e, chain, append(after, refusable...)...)
			} else {
				m.dispatch.Add(e, chain, after...)
			}
			if chained {
				chain = e.Id
			}
			if held.Refusable {
				refusable = append(refusable, dispatch.RefOf(e))
			}
		}
	}
}

// describeHeld makes an effect the one that a held call asks for.
func describeHeld(e *wire.Effect, held *wire.Held) {
	e.Payload, e.Links.Index, e.Links.Referenced = held.Payload, held.Index, held.Referenced
	e.Links.ReferencedPaths = held.ReferencedPaths
	e.Links.Refusable, e.Links.Irreversible = held.Refusable, held.Irreversible
	e.Links.Admitted = held.LeadingMs != 0
	for _, resource := range held.Resources {
		if held.Ordered {
			e.Links.OrderingKeys = append(e.Links.OrderingKeys, resourceKeyPrefix+resource)
		}
	}
	if held.OrderingKey != "" {
		e.Links.OrderingKeys = append(e.Links.OrderingKeys, userKeyPrefix+held.OrderingKey)
	}
}

// owedUnderKey reports whether an effect with one of the user's ordering keys has yet to finish.
func (m *Machine) owedUnderKey(key string) bool { return m.dispatch.HasKey(userKeyPrefix + key) }

// wakeOrdered wakes the seals that wait for a finished effect's ordering key to be free.
func (m *Machine) wakeOrdered(e *wire.Effect) {
	if !m.claims.AnyWaitsOnName() {
		return
	}
	for _, key := range e.Links.OrderingKeys {
		if key, ok := strings.CutPrefix(key, userKeyPrefix); ok {
			m.claims.WakeWaitersOnName(intents.OrderingResource(key))
		}
	}
}

func (m *Machine) effectOf(run sealedRun, home uint32, service string) *wire.Effect {
	e := m.newEffect(home, run.attempt.Id.Workflow, service)
	e.Links.Gateway, e.Detailed = run.gateway, run.attempt.Id.Detailed
	e.ConfigurationVersion = run.seal.ConfigurationVersion // the present one, unless that has changed since an intent
	return e
}

// newEffect starts an effect, whose id is the next position.
func (m *Machine) newEffect(home uint32, workflow, service string) *wire.Effect {
	e := m.dispatch.New(home, m.log.Next(), service)
	e.Workflow, e.Leadership, e.ConfigurationVersion = workflow, m.log.Leadership, m.configurationVersion()
	return e
}
