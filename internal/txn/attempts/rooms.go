package attempts

import (
	"cmp"
	"slices"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
)

// rooms is the memory of the seals that wait.
type rooms struct {
	lender    *wire.Decoder // of the last commands, or nil
	own       wire.Decoder
	discarded []*wire.SealRoom
}

// BorrowFrom precedes some commands. It takes the Decoder that lends them, or nil.
func (a *Table) BorrowFrom(lender *wire.Decoder) { a.rooms.lender = lender }

// Copy returns a copy of a wait that has just arrived, and the size of its command. The messages and lists of a seal last until
// the end of the entry in which it is discarded, unless it asks for approval: package approvals keeps parts of those.
func (a *Table) Copy(t *Attempt, w *wire.Wait) (kept *wire.Wait, size int) {
	if seal := w.Command.GetSeal(); seal == nil || seal.Ask != nil {
		return wire.Copy(w), w.Command.SizeVT()
	}
	t.sealRoom, kept, size = cmp.Or(a.rooms.lender, &a.rooms.own).Keep(w)
	return kept, size
}

// Discard takes a wait that has been answered.
func (a *Table) Discard(t *Attempt, w *wire.Wait) {
	if t.sealRoom.Has(w) {
		a.rooms.discarded, t.sealRoom = append(a.rooms.discarded, t.sealRoom), nil
	}
}

// EndEntry must follow each entry of the log.
func (a *Table) EndEntry() {
	for _, room := range a.rooms.discarded {
		room.Free()
	}
	a.rooms.discarded = slices.Delete(a.rooms.discarded, 0, len(a.rooms.discarded))
}

// FetchSeals starts to load some attempts and their seals, which are about to be used. It changes nothing.
func (a *Table) FetchSeals(attempts []*Attempt) {
	for _, t := range attempts {
		prefetch.Of(a.trips, t)
	}
	a.trips.Start()
	for _, t := range attempts {
		if t.sealRoom != nil {
			t.sealRoom.Prefetch(a.trips)
		}
	}
	a.trips.Start()
	for _, t := range attempts {
		if t.sealRoom != nil {
			t.sealRoom.PrefetchParts(a.trips)
		}
	}
	a.trips.Start()
}
