package run

import (
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/record"
)

// A purchase goes first (I28). It follows only its run's decider, the writes that may be refused, and earlier purchases. Otherwise:
//
//	a workflow mails and buys, and commits     the mail service is down, and the hold expires
//	another program takes the seat             the mail goes out, and says that the seat is bought

// isPurchase reports whether a call is sent after the commit, on a hold that expires.
func (c *Call) isPurchase() bool {
	return c.Tool.Hold != nil && c.Tool.Hold.Lifetime > 0 && c.Tool.Decider() == ""
}

// meetsHoldOf reports whether a held call is on a resource where a purchase's hold may be made again.
// The resources that the purchase names too are left to the rules for its own.
func (c *Call) meetsHoldOf(purchase *Call) bool {
	return purchase.isPurchase() && slices.ContainsFunc(purchase.reversible.Resources, func(name string) bool {
		return !slices.Contains(purchase.Resources, name) && overlap.Any([]string{name}, c.Resources)
	})
}

// checkGoesFirst fails a purchase that would have to follow anything else.
func (t *Attempt) checkGoesFirst(c *Call) *api.Error {
	if !c.isPurchase() || t.renewsHolds() {
		return nil
	}
	for _, earlier := range t.heldAhead(c) {
		if earlier.Tool.Decider() == "" && !earlier.isPurchase() && !t.isLeadingWrite(earlier) {
			return api.Errorf(api.Error_INVALID, "%s has a hold that expires, so it is sent before its workflow's other effects, and cannot follow call %d, %s, "+
				"with which it shares a resource or an order, or whose result it references: call it first", c.Tool.Name, earlier.index, earlier.Tool.Name)
		}
	}
	return nil
}

// heldAhead returns the earlier held calls that a call must follow.
func (t *Attempt) heldAhead(c *Call) (ahead []*Call) {
	for _, earlier := range t.calls[:c.index] {
		if earlier.stands() && earlier.Tool.Held() && t.mustFollow(c, earlier) {
			ahead = append(ahead, earlier)
		}
	}
	return ahead
}

// isLeadingWrite reports whether a held call is a write that may be refused, and follows only others like it, however indirectly.
func (t *Attempt) isLeadingWrite(c *Call) bool {
	for calls, i := []*Call{c}, 0; i < len(calls); i++ {
		if !calls[i].Tool.Refusable() || calls[i].isPurchase() {
			return false
		}
		calls = append(calls, slices.DeleteFunc(t.heldAhead(calls[i]), func(other *Call) bool { return slices.Contains(calls, other) })...)
	}
	return true
}

// putPurchasesFirst follows putWritesFirst. It moves a seal's purchases to just behind its leading writes, and says how long each may take.
func (t *Attempt) putPurchasesFirst(all []*wire.Held) {
	if !slices.ContainsFunc(all, (*wire.Held).IsPurchase) {
		return
	}
	place := 0
	for i, held := range all {
		if !held.Decided && (held.Irreversible || held.IsPurchase()) {
			break
		} else if held.Refusable && held.Chained {
			place = i + 1
		}
	}
	var purchasesMs int64
	lead := t.lead()
	for i, held := range all {
		if held.IsPurchase() {
			held.LeadMs = purchasesMs + allowanceMs(t.calls[held.Index], lead)
			purchasesMs += held.RequestMs
			copy(all[place+1:], all[place:i])
			all[place] = held
			place++
		}
	}
}

// markLeadingWrites follows putPurchasesFirst. It marks all that a purchase will follow after the commit, which must not wait behind other runs either.
func (t *Attempt) markLeadingWrites(seal *wire.Seal) {
	first := slices.IndexFunc(seal.Held, (*wire.Held).IsPurchase)
	if first < 0 || !t.runner.marksLeadingWrites() {
		return
	}
	requestMs := func(c *Call) int64 {
		return max(1, allowanceMs(t.calls[seal.Held[first].Index], c.Tool.Service.Timeout))
	}
	followsRefusable := slices.ContainsFunc(seal.Held, func(held *wire.Held) bool { return held.IsPurchase() && held.Irreversible })
	for i, held := range seal.Held {
		if !held.Decided && (held.Chained && i < first || !held.Chained && held.Refusable && followsRefusable) {
			c := t.calls[held.Index]
			held.LeadingMs, held.RateKey = requestMs(c), c.Tool.Service.Rate.KeyOf(c.Arguments)
		}
	}
	for _, a := range seal.Records {
		if followsRefusable && a.Refusable && slices.ContainsFunc(a.Ops, record.Writes) {
			i := slices.IndexFunc(t.calls, func(c *Call) bool { return c.counts() && c.Tool.Service.Name == a.Service })
			a.LeadingMs = requestMs(t.calls[i])
		}
	}
}

// lead returns how long the run's decider may take, and then the slowest service of its writes that may be refused.
func (t *Attempt) lead() time.Duration {
	var call, decider, writes time.Duration
	for _, c := range t.calls {
		switch {
		case !c.counts():
		case c.Tool.Decides:
			call = c.Tool.Service.Timeout
		case c.Tool.Decider() != "":
			decider = max(decider, c.Tool.Service.Timeout)
		case c.Tool.Refusable() && !c.isPurchase():
			writes = max(writes, c.Tool.Service.Timeout)
		}
	}
	return call + decider + writes
}

// describePurchase marks a held call if it is one.
func (t *Attempt) describePurchase(held *wire.Held, c *Call) {
	if c.isPurchase() && !t.renewsHolds() {
		held.Chained, held.RequestMs = true, allowanceMs(c, c.Tool.Service.Timeout)
		held.ClockErrorMs = c.Tool.Hold.Service.ClockError.Milliseconds()
		held.RateKey = c.Tool.Service.Rate.KeyOf(c.Arguments)
	}
}

// allowanceMs counts a time-out as no more than a sixth of a purchase's lifetime, so that a long one cannot make every hold useless.
func allowanceMs(purchase *Call, timeout time.Duration) int64 {
	return min(timeout, purchase.Tool.Hold.Lifetime/6).Milliseconds()
}
