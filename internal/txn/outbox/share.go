package outbox

import (
	"cmp"

	"sluice/internal/transport/wire"
)

// If a service makes a hold about as slowly as a purchase, the purchase may as well go instead: see preferPurchase.
// If it makes one much faster, renewals get up to half of its time, and not of its turns. Otherwise:
//
//	a backlog of purchases outlasts their holds     each turn goes to a purchase whose hold is still good
//	the venue could make every hold in a moment     those behind them expire untouched

// quickRenewals is how many renewals must fit in the time of a purchase. Each is followed by an undo.
const quickRenewals = 4

// renewsQuickly is also true until a service's first renewal has shown otherwise.
func (s *service) renewsQuickly() bool { return quickRenewals*s.RenewalUs < s.PurchaseUs }

// timeJob takes an effect that has just been delivered. A job that has failed before says nothing of its service's speed.
func (o *Outbox) timeJob(e *wire.Effect) {
	renewal := isRenewal(e.Id) && !e.Undo
	if !renewal && lifetimeMs(e) == 0 || e.Links.FirstClockUs == 0 || e.Grants != 1 || e.Failing.GetCount() > 0 {
		return
	}
	s, tookUs := o.service(e.Service), max(1, o.owner.ClockUs()-e.Links.FirstClockUs)
	if renewal {
		s.RenewalUs = movingMean(s.RenewalUs, tookUs)
	} else {
		s.PurchaseUs, s.RenewalCreditUs = movingMean(s.PurchaseUs, tookUs), tookUs
	}
}

// noteFutileRenewal follows the refusal of a second hold. More such requests, however quick, would only hold up the purchases.
func (s *service) noteFutileRenewal() { s.RenewalUs = max(s.RenewalUs, s.PurchaseUs) }

func movingMean(mean, latest int64) int64 { return (7*cmp.Or(mean, latest) + latest) / 8 }

// quickRenewal returns a renewal that gets a service's next free slot out of turn, or nil.
func (o *Outbox) quickRenewal(s *service) *wire.Effect {
	if s.RenewalCreditUs <= 0 || !s.renewsQuickly() {
		return nil
	}
	id := o.firstDue(s.Name)
	if !isRenewal(id) || o.get(id).Links.Loose || o.get(id).Failing.GetCount() > 0 || !o.spend(s) {
		return nil
	}
	s.RenewalCreditUs -= cmp.Or(s.RenewalUs, s.RenewalCreditUs)
	return o.edit(id)
}

// canQueue reports whether a purchase that is about to get a new hold leaves the slot to the next renewal, and waits for its own turn.
// If its old hold has expired then renewals are not keeping up, and it might never have a good one at its turn.
func (o *Outbox) canQueue(e *wire.Effect) bool {
	s := o.peek(e.Service)
	return s.RenewalUs != 0 && s.renewsQuickly() && e.Failing == nil && o.holdLeftUs(e) > expiryMarginUs
}
