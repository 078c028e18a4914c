package outbox

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
)

// A purchase has one renewal at a time. If the undo of an old hold is in the way of the next hold, it is put off: each renewal
// passes it to the next, and it goes on under its old key when none is left. It must not go side by side with a request for a hold:
//
//	a venue's undo names the seat that it chose     the hold of seat 1 runs out, while its undo keeps failing
//	a later hold gets seat 1 again                  the undo gets through, before the log knows that it must spare that seat

// maxSparedHolds bounds the undos that are put off. One is dropped when so many later holds have been made.
const maxSparedHolds = 16

// putOff takes a loose undo out of the outbox, and returns it with those that were to follow it.
func (o *Outbox) putOff(undo *wire.Effect) []*wire.Effect {
	others := takeUndosPutOff(undo)
	first := wire.Copy(undo)
	o.finishJob(undo, &wire.Result{Kind: wire.Result_IN_DOUBT})
	return append([]*wire.Effect{first}, others...)
}

func takeUndosPutOff(r *wire.Effect) (undos []*wire.Effect) {
	undos, r.Links.UndosPutOff = r.Links.UndosPutOff, nil
	return undos
}

// passUndos gives some undos to the renewal that has their id, or starts the first of them if there is none.
func (o *Outbox) passUndos(undos []*wire.Effect) {
	if len(undos) == 0 {
		return
	}
	r := o.edit(undos[0].Id)
	if r == nil {
		r, undos = o.Adopt(undos[0]), undos[1:]
		r.Failing = cmp.Or(r.Failing, &wire.Failing{})
		o.awaitTurn(r, o.owner.ClockUs())
		o.dirty[r.Service] = true
	}
	r.Links.UndosPutOff = append(r.Links.UndosPutOff, undos...)
}

// spareNewHold has the undos that follow a renewal spare the hold that it has made.
func spareNewHold(r *wire.Effect, hold []byte) {
	for _, undo := range r.Links.UndosPutOff {
		undo.SparedHolds = append(undo.SparedHolds, hold)
	}
	r.Links.UndosPutOff = slices.DeleteFunc(r.Links.UndosPutOff, func(undo *wire.Effect) bool {
		return len(undo.SparedHolds) > maxSparedHolds
	})
}

// undoUnsentHold takes an effect that a relay has reported as made. If no request has named its present hold, the report
// is from a relay that had an older one, and slept through its lease.
func (o *Outbox) undoUnsentHold(e *wire.Effect) {
	if !e.Links.HoldUnsent || e.Links.Hold.Result == nil || e.Links.HoldMaybeUsed == nil {
		return
	}
	e.Links.HoldRound++ // the next round may be needed to undo what a renewal is making: see undoUnusedHold
	undo := &wire.Effect{Id: renewalID(e), Service: e.Links.Hold.Service, Links: &wire.Links{Loose: true}}
	describeRenewal(undo, e, true)
	undo.RenewedHold = e.Links.HoldMaybeUsed
	o.passUndos([]*wire.Effect{wire.Copy(undo)})
}
