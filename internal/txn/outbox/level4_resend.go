package outbox

import (
	"slices"

	"sluice/internal/transport/wire"
)

// resendsUnproved reports whether a Resend may lead to more than old requests that are known to be wanted.
func (o *Outbox) resendsUnproved() bool { return o.owner.Level() < 5 }

// reusesLostKeys reports whether a retry after a restore has the key that the same retry had in the lost history.
func (o *Outbox) reusesLostKeys() bool { return o.owner.Level() < 5 }

// ExemptUnproved does after the orderer's own Doubt what that does from level 5 on. No other replica has
// the state yet, so none can disagree. And a backup of level 4 is then as safe to resend as any other.
func (o *Outbox) ExemptUnproved() {
	if o.resendsUnproved() {
		o.exemptUnproved()
	}
}

// ExemptAtSwitch takes a change of the level. It makes up for every other Doubt below level 5: a home's, or an older
// release's. A gateway lets no Resend through before then. It returns the parked effects that it has changed.
func (o *Outbox) ExemptAtSwitch(before, after uint32) (parked []*wire.Effect) {
	withholding := func(service string) bool { return o.peek(service).Withholding }
	if before >= 5 || after < 5 || !slices.ContainsFunc(o.Services(), withholding) {
		return nil
	}
	return o.exemptUnproved()
}

func (o *Outbox) exemptUnproved() (parked []*wire.Effect) {
	var ids, heads []uint64
	o.Each(func(e *wire.Effect) {
		if whyNeverResent(e) != "" {
			ids = append(ids, e.Id)
		}
		if e.Links.JobSize > 1 {
			heads = append(heads, e.Id)
		}
	})
	slices.Sort(ids)
	for _, id := range ids {
		if e := o.Exempt(id); e.GetParked() != nil {
			parked = append(parked, e)
		}
	}
	for _, id := range heads {
		o.leaveWithheldBehind(o.edit(id))
	}
	return parked
}

// everyRetryWaivesHold reports whether a plain retry sends a purchase for which no hold can be had.
func (o *Outbox) everyRetryWaivesHold() bool { return o.owner.Level() < 5 }

// lossEndsUndoOrder reports whether an attempt's undos go in any order once a restore has parked them.
func (o *Outbox) lossEndsUndoOrder() bool { return o.owner.Level() < 5 }
