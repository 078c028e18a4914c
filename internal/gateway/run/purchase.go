package run

import (
	"context"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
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
	if !c.isPurchase() {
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

// putPurchasesFirst follows putWritesFirst. It moves a seal's purchases to just behind its leading writes.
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
	for i, held := range all {
		if held.IsPurchase() {
			copy(all[place+1:], all[place:i])
			all[place] = held
			place++
		}
	}
}

// describePurchase marks a held call if it is one.
func (t *Attempt) describePurchase(held *wire.Held, c *Call) {
	if c.isPurchase() {
		held.Chained, held.RequestMs = true, allowanceMs(c, c.Tool.Service.Timeout)
		held.ClockErrorMs = c.Tool.Hold.Service.ClockError.Milliseconds()
		held.RateKey = c.Tool.Service.Rate.KeyOf(c.Arguments)
	}
}

// allowanceMs counts a time-out as no more than a sixth of a purchase's lifetime, so that a long one cannot make every hold useless.
func allowanceMs(purchase *Call, timeout time.Duration) int64 {
	return min(timeout, longestAllowance(purchase)).Milliseconds()
}

func longestAllowance(purchase *Call) time.Duration { return purchase.Tool.Hold.Lifetime / 6 }

// asHolder lets an attempt that has made a hold at a service pass those that have none, under that service's rate.
// It cannot keep them out for ever, since each holder was once one of them.
func (t *Attempt) asHolder(ctx context.Context, service string) context.Context {
	if slices.Contains(t.holdsAt, service) {
		return relay.ForHolder(ctx)
	}
	return ctx
}
