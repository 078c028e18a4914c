package attempts

import (
	"slices"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
)

// keptRooms bounds the memory that waits for later seals.
const keptRooms = 1024

// rooms is the memory of the seals that have been answered.
type rooms struct{ discarded, free []*wire.SealRoom }

// Copy returns a copy of a wait that has just arrived. The messages and lists of a seal last until the end of the
// entry in which it is discarded, unless it asks for approval: package approvals keeps parts of those.
func (a *Table) Copy(t *Attempt, w *wire.Wait) *wire.Wait {
	if seal := w.Command.GetSeal(); seal == nil || seal.Ask != nil {
		return wire.Copy(w)
	}
	if last := len(a.rooms.free) - 1; last >= 0 {
		t.sealRoom, a.rooms.free = a.rooms.free[last], a.rooms.free[:last]
	} else {
		t.sealRoom = new(wire.SealRoom)
	}
	return t.sealRoom.Keep(w)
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
		if room.Wipe(); len(a.rooms.free) < keptRooms {
			a.rooms.free = append(a.rooms.free, room)
		}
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
