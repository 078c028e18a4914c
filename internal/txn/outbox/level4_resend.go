package outbox

import "sluice/internal/transport/wire"

// resendsUnproved reports whether a Resend may lead to more than old requests that are known to be wanted.
func (o *Outbox) resendsUnproved() bool { return o.owner.Level() < 5 }

// reusesLostKeys reports whether a retry after a restore has the key that the same retry had in the lost history.
func (o *Outbox) reusesLostKeys() bool { return o.owner.Level() < 5 }

// ExemptUnproved does after the orderer's own Doubt what that does from level 5 on. No other replica has
// the state yet, so none can disagree. And a backup of level 4 is then as safe to resend as any other.
func (o *Outbox) ExemptUnproved() {
	if !o.resendsUnproved() {
		return
	}
	var ids, heads []uint64
	o.Each(func(e *wire.Effect) {
		if whyNeverResent(e) != "" {
			ids = append(ids, e.Id)
		}
		if e.Links.JobSize > 1 {
			heads = append(heads, e.Id)
		}
	})
	for _, id := range ids {
		o.Exempt(id)
	}
	for _, id := range heads {
		o.leaveWithheldBehind(o.edit(id))
	}
}

// everyRetryWaivesHold reports whether a plain retry sends a purchase for which no hold can be had.
func (o *Outbox) everyRetryWaivesHold() bool { return o.owner.Level() < 5 }

// lossEndsUndoOrder reports whether an attempt's undos go in any order once a restore has parked them.
func (o *Outbox) lossEndsUndoOrder() bool { return o.owner.Level() < 5 }
