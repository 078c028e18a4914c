package txn

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
)

// A purchase is a held call whose hold expires. No hold is renewed, so a purchase does all its waiting before the commit, where a
// repair can make the hold again and an abort is still possible (I28). Otherwise:
//
//	fifty workflows commit, and their venue sells one seat at a time     the last holds expire in that backlog
//	another program takes those seats                                    their customers are charged, and have none
//
// A seal joins a backlog only if its purchases would be answered in the first half of their holds' lifetimes, even if every request took
// its whole time-out. With no backlog it has nothing to wait for, and passes at any time in that half: a repair would only take as long again.
// The rest of the lifetime is the allowance for outages. Package outbox/hold takes over if that is not enough.
// A purchase that follows too many of its own writes for that half commits only with no backlog, and on a hold that outlasts all their time-outs.

// purchasesQueue starts the names of the queues in which seals wait for that.
const purchasesQueue = "(purchases) "

// maxKeyQueues bounds the keys that have such a queue at one service. The first seal of each is judged after every command.
const maxKeyQueues = 16

func purchasesOf(seal *wire.Seal) iter.Seq[*wire.Held] {
	return func(yield func(*wire.Held) bool) {
		for _, held := range seal.Held {
			if held.IsPurchase() && !yield(held) {
				return
			}
		}
	}
}

// tooManyPurchases says why a seal could outlast a hold by its own requests alone.
func (m *Machine) tooManyPurchases(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	for held := range purchasesOf(seal) {
		if hold, ms := t.PendingCall(held.Hold), held.LeadMs+held.RequestMs; hold != nil && ms >= hold.FreshForMs && !attempts.NeedsYoungHold(held, hold.Message()) {
			excess := "too many writes before its purchase"
			for other := range purchasesOf(seal) {
				if other != held {
					excess = "too many purchases, or writes before them"
				}
			}
			return api.Errorf(api.Error_INVALID, "workflow %q has %s: call %d and the requests that it follows, such as writes under may_refuse, "+
				"may take %d ms if each takes its service's whole timeout. They must be answered within %d ms, which is half of the lifetime of its hold, %s. "+
				"Lower those services' timeout, or make fewer in one workflow",
				t.Id.Workflow, excess, held.Index, ms, hold.FreshForMs, hold.Tool)
		}
	}
	return nil
}

// awaitPredecessors returns another run's effect that a purchase of the seal would have to follow, even by way of a write. intents.AwaitOrder sees to
// ordering keys. The seal claims what it waits for, or a stream of later commits could keep it waiting for ever.
func (m *Machine) awaitPredecessors(t *attempts.Attempt, seal *wire.Seal) *claims.Blocker {
	for _, held := range seal.Held {
		if !held.GoesFirst() {
			continue
		}
		for _, resource := range held.Resources {
			if !held.Ordered {
				break
			}
			if o := waitFor(m.resources.Undelivered(resource)); o != nil {
				m.claims.ClaimQuiet(t, held.Resources)
				return o
			}
		}
		for _, a := range seal.Records {
			if !a.Refusable || !held.Irreversible {
				continue
			}
			if r := m.resources.Get(a.Base.Resource); r != nil && r.LastWrite != 0 { // see refusableWrites
				m.claims.Claim(t, r.Name, frontier.Read)
				return &claims.Blocker{Resource: r.Name}
			}
		}
	}
	return nil
}

// turn is a request that a hold waits for: a purchase, or a write that one follows. Such a write counts as a purchase at its own service. Otherwise:
//
//	an order buys a seat and makes a note that may be refused     the note waits behind a minute of other notes
//	the purchase waits for the note                               the hold expires, though the venue is idle
type turn struct {
	purchase  *wire.Held // that needs it
	service   string
	home      uint32
	requestMs int64
	rateKey   uint64
}

// turnsOf lists a seal's turns, with the writes first.
func (m *Machine) turnsOf(t *attempts.Attempt, seal *wire.Seal) (turns []turn) {
	i := slices.IndexFunc(seal.Held, (*wire.Held).IsPurchase)
	if i < 0 {
		return nil
	}
	first, home := seal.Held[i], m.dispatch.HomeOfHeld(t.Id.Workflow, seal.Held)
	for _, a := range seal.Records {
		if a.LeadingMs != 0 {
			turns = append(turns, turn{first, a.Service, m.dispatch.HomeOfWrite(a.Base.Resource, a.Service), a.LeadingMs, 0})
		}
	}
	for _, held := range seal.Held {
		if held.LeadingMs != 0 {
			turns = append(turns, turn{first, held.Service, home, held.LeadingMs, held.RateKey})
		}
	}
	for held := range purchasesOf(seal) {
		turns = append(turns, turn{held, held.Service, home, held.RequestMs, held.RateKey})
	}
	return turns
}

// admitPurchases returns the queue that a valid seal must join, or nil if it may now commit or become an intent.
func (m *Machine) admitPurchases(t *attempts.Attempt, seal *wire.Seal) *claims.Blocker {
	if queue := m.queueForPurchases(t, seal); queue != "" {
		return &claims.Blocker{Resource: queue, InServiceQueue: true}
	}
	for _, turn := range m.turnsOf(t, seal) {
		m.dispatch.Purchases(turn.home, turn.service).AdmittedUs = m.log.ClockUs
	}
	return nil
}

// queueForPurchases returns "" if a seal need not wait: because it can be admitted, or because it needs a new hold first.
//
// A seal for which its own key's backlog is too long waits in that key's queue. Otherwise:
//
//	429s slow one merchant's key, and its seals wait     seals take turns, so those of every other merchant wait behind them
func (m *Machine) queueForPurchases(t *attempts.Attempt, seal *wire.Seal) (queue string) {
	var backlogMs int64
	var service string
	var rate, slowest rateBacklog
	turns := m.turnsOf(t, seal)
	for _, turn := range turns {
		held := turn.purchase
		freshMs := t.FreshMs(held, m.log)
		if freshMs <= 0 {
			return ""
		}
		owed := m.dispatch.Purchases(turn.home, turn.service)
		if turn.service != service { // otherwise the turn before it has waited for the same backlog
			service, rate = turn.service, m.backlogAtRate(turns, turn.service)
			backlogMs += max(m.dispatch.BacklogMs(turn.home, service, owed.Owed+m.intents.Purchases(service), turn.requestMs), rate.ms)
			if rate.ownMs > slowest.ownMs {
				slowest = rate
			}
		}
		spareMs := max(1, freshMs-held.LeadMs-held.RequestMs)
		mustWait := backlogMs >= spareMs || m.isFailing(owed, held, 2*t.PendingCall(held.Hold).FreshForMs)
		if queue != "" || !mustWait && m.claims.InServiceQueues() == 0 {
			continue
		}
		name := purchasesQueue + service
		if turn.home != 0 {
			name += " in home " + strconv.Itoa(int(turn.home))
		}
		switch ownKey := (rateBacklog{service: service, key: turn.rateKey}).queue(); {
		case m.hasOlderSeal(ownKey, t):
			queue = ownKey
		case backlogMs >= spareMs && 2*slowest.ownMs > backlogMs && m.mayHaveQueue(slowest):
			queue = slowest.queue()
		case mustWait || m.hasOlderSeal(name, t):
			queue = name
		}
	}
	return queue
}

// hasOlderSeal has seals take turns. A younger hold fits behind a longer backlog, so otherwise those could keep an old one out for ever.
func (m *Machine) hasOlderSeal(queue string, t *attempts.Attempt) bool {
	first := m.claims.FirstInServiceQueue(queue)
	return first != nil && first.Born < t.Born
}

// rateBacklog is how long the purchases that are ahead of a seal's need at half of a service's rate. The other half is for their holds, and for other calls.
type rateBacklog struct {
	service string
	key     uint64 // 0 unless all the seal's turns there have one key, with a rate of its own
	ms      int64
	ownMs   int64 // the part of ms that is known to be under that key
}

func keyQueuesOf(service string) string { return purchasesQueue + service + " with key " }

func (b rateBacklog) queue() string { return keyQueuesOf(b.service) + strconv.FormatUint(b.key, 16) }

func (m *Machine) mayHaveQueue(b rateBacklog) bool {
	return m.claims.HasServiceQueue(b.queue()) || len(slices.Collect(m.claims.ServiceQueuesFrom(keyQueuesOf(b.service)))) < maxKeyQueues
}

// backlogAtRate counts the purchases of all keys, as if they had the slowest of the seal's, if it has several.
func (m *Machine) backlogAtRate(turns []turn, service string) rateBacklog {
	b := rateBacklog{service: service}
	var intervalUs int64
	isFirst := m.countsPurchasesByKey()
	for _, turn := range turns {
		if turn.service != service {
			continue
		}
		intervalUs = max(intervalUs, m.rates.IntervalUs(service, turn.rateKey, m.log.Settings.LimitsOf(service).GetPerSecond()))
		if key := m.rates.CountsAs(service, turn.rateKey); isFirst {
			b.key, isFirst = key, false
		} else if key != b.key {
			b.key = 0
		}
	}
	owed, mayBeOwed := m.dispatch.OwedPurchases(service, b.key)
	intended, mayBeIntended := m.intents.PurchasesUnder(service, b.key)
	b.ms, b.ownMs = 2*(mayBeOwed+mayBeIntended)*intervalUs/1000, 2*(owed+intended)*intervalUs/1000
	return b
}

// isFailing reports whether a service has ended no purchase for a tenth of a lifetime beyond the time that one may take. One purchase
// is still admitted in each such span. Otherwise one that always fails would keep out all those that could show the service to be up.
func (m *Machine) isFailing(owed *wire.Purchases, held *wire.Held, lifetimeMs int64) bool {
	sinceUs := m.log.ClockUs - (lifetimeMs/10+held.LeadMs+held.RequestMs)*1000
	return owed.UnansweredUs != 0 && owed.UnansweredUs < sinceUs && owed.AdmittedUs > sinceUs
}

// withdrawalTime returns the time of day from which a relay must hand back an intent that it cannot deliver, or 0: see tendHolds.
func (m *Machine) withdrawalTime(t *attempts.Attempt, seal *wire.Seal) (wallMs int64) {
	for held := range purchasesOf(seal) {
		old := t.HoldGrowsOld(held, seal, m.log)
		wallMs = min(cmp.Or(wallMs, old), old)
	}
	return wallMs
}
