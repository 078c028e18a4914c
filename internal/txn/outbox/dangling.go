package outbox

import (
	"slices"

	"sluice/internal/transport/wire"
)

// forgetEndedOutOfTurn takes from an effect that is about to release others those that have ended before it. After a restore,
// 0.2.0 believed the report of an effect that still waited, and left its links. Only an effect that a restore has inherited can have any.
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
