package outbox

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox/hold"
)

// Each visits every effect, in no order. It is slow, and visit must change nothing.
func (o *Outbox) Each(visit func(*wire.Effect)) {
	o.effects.Each(func(e *effect) {
		if !e.Links.Proxy {
			visit(e.message())
		}
	})
}

// Doubt marks every effect as one that another relay may have sent, in a
// history that was lost. Once an operator allows it (see Resend), its relay resends it under its key,
// looks it up, or parks it, as after a crash. Grants go on from the given one.
// A parked effect may have been retried, so a refusal no longer shows that it had no effect.
func (o *Outbox) Doubt(grants uint64, loss *wire.Loss) {
	sinceMs := loss.MayHaveSentSince
	var ids []uint64
	o.Each(func(e *wire.Effect) { ids = append(ids, e.Id) })
	for _, id := range ids {
		e := o.edit(id)
		e.FirstWallMs = min(cmp.Or(e.FirstWallMs, sinceMs(e)), sinceMs(e))
		e.Grants, e.Sends, e.DeadlineWallNs = e.Grants+1, e.Sends+1, max(e.DeadlineWallNs, o.owner.WallMs()*1e6)
		e.InheritedSend = e.Sends
		e.Links.FirstClockUs = 0 // a restore moves the log's clock on by more than has passed
		o.skipHoldRounds(e)
		o.keepUndoOrder(e)
		e.Links.NeverResent = e.Links.NeverResent || loss.Later && o.withholds(e) || whyNeverResent(e) != ""
		e.Links.Inherited = e.Links.Inherited || e.Parked == nil
		if e.Parked != nil {
			e.Parked = doubted(e.Parked)
		}
	}
	for _, name := range o.Services() {
		o.service(name).Grants = grants
		o.service(name).Withholding = true
		o.service(name).ResendFrom = 0
	}
	slices.Sort(ids)
	for _, id := range ids {
		e := o.edit(id)
		if e == nil || isPurchase(e) && o.tell(e, hold.Restored, nil, nil) != hold.Withhold {
			continue
		}
		if e.Parked == nil && e.Links.Blockers == 0 {
			o.parkInherited(e)
		}
	}
}

// inDoubtIfInherited turns a refusal into doubt, where a lost history may have made the effect all the same:
//
//	a mail follows a write, and both are delivered     after a restore the write is given up, so the mail is "not sent"
//	an undo is refused, and the log makes it again     after a restore the service remembers only that it refused the old key
func inDoubtIfInherited(e *wire.Effect, result *wire.Result) *wire.Result {
	if e.InheritedSend == 0 || result.Kind != wire.Result_REFUSED {
		return result
	}
	return &wire.Result{
		Kind: wire.Result_IN_DOUBT, Reason: "the cluster was restored, and the history that was lost may have made it; since then: " + result.Reason,
	}
}

func doubted(parked *wire.Result) *wire.Result {
	kind := parked.Kind
	if kind == wire.Result_REFUSED {
		kind = wire.Result_IN_DOUBT
	}
	return &wire.Result{
		Kind: kind, RunningUntilWallMs: parked.RunningUntilWallMs,
		Reason: "the cluster was restored, and it may have been retried since; before that: " + parked.Reason,
	}
}
