package outbox

import (
	"slices"

	"sluice/internal/transport/wire"
)

// sendsFollowersUnasked reports whether the later effects of a run go out when an earlier one is given up.
func (o *Outbox) sendsFollowersUnasked() bool { return o.owner.Level() < 4 }

// believesReportOutOfTurn reports whether an effect that still waits may be reported as made. A purchase may wait for just its renewal.
func (o *Outbox) believesReportOutOfTurn(e *wire.Effect) bool {
	return o.owner.Level() < 4 || e.Links.Blockers == 1 && o.awaitsRenewal(e)
}

// forgetEndedOutOfTurn takes from an effect that is about to release others those that such a report has ended. A replica of
// an older release stops here instead, so none disagrees. Only an effect that a restore has inherited can have any.
func (o *Outbox) forgetEndedOutOfTurn(e *wire.Effect) {
	if mayBeInherited := e.Links.Inherited || e.InheritedSend != 0 || e.Generation != 0 || e.Parked != nil; !mayBeInherited {
		return
	}
	e.Links.Followers = slices.DeleteFunc(e.Links.Followers, func(id uint64) bool { return !o.Has(id) })
	for _, id := range []*uint64{&e.Links.Successor, &e.Links.NextUndo} {
		if *id != 0 && !o.Has(*id) {
			*id = 0
		}
	}
}
