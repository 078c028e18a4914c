package outbox

import (
	"slices"

	"sluice/internal/transport/wire"
)

// A restore parks all the undos of an attempt, so that an operator sees them together. That would end their order (stall.go),
// though none has failed. So they are kept in a list of their own, and each waits to be sent until it is the first there.
// An undo leaves that list when it ends, or when it fails in this history.

// keepUndoOrder takes each effect at a restore, before any is parked.
func (o *Outbox) keepUndoOrder(e *wire.Effect) {
	if older := e.Links.NextUndo; older != 0 {
		e.Links.OlderUndo, o.edit(older).Links.NewerUndo = older, e.Id
	}
}

// awaitNewerUndo takes an effect that could be given out, and reports whether it must wait.
// One that is older than any key need not, since its relay will only look it up or park it.
func (o *Outbox) awaitNewerUndo(e *wire.Effect) bool {
	if e.Links.NewerUndo == 0 || e.FirstWallMs == wire.BeforeAnyKey {
		return false
	}
	e.Links.AwaitsNewerUndo = true
	e.Links.Blockers++
	return true
}

// hasFailedSinceLoss takes an undo that stalls. It has not failed if it is parked for the loss alone:
// it is still withheld, or is older than any key, so that no relay sends it.
func hasFailedSinceLoss(e *wire.Effect) bool {
	forLossAlone := e.InheritedSend != 0 && e.Parked != nil && (e.Links.Inherited || e.FirstWallMs == wire.BeforeAnyKey)
	return e.Links.Blockers == 0 && !forLossAlone
}

func (o *Outbox) leaveUndoOrder(e *wire.Effect) {
	newer, older := e.Links.NewerUndo, e.Links.OlderUndo
	e.Links.NewerUndo, e.Links.OlderUndo = 0, 0
	if newer != 0 {
		o.neighbourInOrder(newer).Links.OlderUndo = older
	}
	if older == 0 {
		return
	}
	next := o.neighbourInOrder(older)
	next.Links.NewerUndo = newer
	if newer == 0 && next.Links.AwaitsNewerUndo {
		next.Links.AwaitsNewerUndo = false
		o.unblock(next)
	}
}

// releaseInOrder lets go what waits for an effect that has left the outbox. An older undo may end at once, as when it has
// nothing to undo, and must then still find e in the list.
func (o *Outbox) releaseInOrder(e *wire.Effect, result *wire.Result, inJob uint64) {
	o.ending = append(o.ending, e)
	o.releaseFollowers(e, result, inJob)
	o.ending = slices.Delete(o.ending, len(o.ending)-1, len(o.ending))
	o.leaveUndoOrder(e)
}

func (o *Outbox) neighbourInOrder(id uint64) *wire.Effect {
	if i := slices.IndexFunc(o.ending, func(e *wire.Effect) bool { return e.Id == id }); i >= 0 {
		return o.ending[i]
	}
	return o.edit(id)
}
