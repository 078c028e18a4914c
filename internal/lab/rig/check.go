package rig

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sluice/api"
)

// Check holds all that happened against the promises. Call it once, when every workflow has ended and nothing is owed.
func (w *World) Check() error {
	for number := range w.fates {
		w.checkEffects(number)
	}
	for i := range w.shards {
		w.checkValues(&w.shards[i])
	}
	if w.violations == 0 {
		return nil
	}
	return fmt.Errorf("the synthetic workflows had %d violations, such as:\n%s", w.violations, strings.Join(slices.Sorted(maps.Values(w.examples)), "\n"))
}

// checkOutcome takes what a workflow's home remembers of it.
func (w *World) checkOutcome(number int, remembered *api.Outcome) {
	f := w.lockFate(number)
	defer f.mu.Unlock()
	if remembered.GetState() != f.state || remembered.GetEpoch() != f.epoch {
		w.violation("%s was told %v at epoch %d, and is remembered as %v at %d",
			idOf(number, f.salt), f.state, f.epoch, remembered.GetState(), remembered.GetEpoch())
	}
}

func (w *World) checkEffects(number int) {
	f, standing := &w.fates[number], 0
	for _, e := range f.effects {
		if e.id != 0 && e.undoneBy == 0 {
			standing++
		}
	}
	if f.started && f.epoch == 0 {
		w.violation("%s has no outcome", idOf(number, f.salt))
	} else if standing != f.wanted {
		w.violation("%s is %v, and %d of its effects stand in place of %d", idOf(number, f.salt), f.state, standing, f.wanted)
	}
}

// checkValues replays the committed workflows in the order of their epochs.
func (w *World) checkValues(s *shard) {
	slices.SortFunc(s.uses, func(a, b use) int { return cmp.Compare(a.epoch, b.epoch) })
	changes := map[uint64]int64{}
	for _, u := range s.uses {
		if value := initial + changes[u.cell]; u.read && u.seen != value {
			w.violation("the commit at epoch %d read %d, where the serial order has %d", u.epoch, u.seen, value)
		}
		if u.put {
			changes[u.cell] = u.n - initial
		} else {
			changes[u.cell] += u.n
		}
	}
	for name := range s.cells {
		changes[name] += 0 // so that a cell which no commit used is compared too
	}
	for name, change := range changes {
		if stored := s.cells[name].change; stored != change {
			w.violation("the record or account with the hash %x ends at %d, where the serial order has %d", name, initial+stored, initial+change)
		}
	}
}
