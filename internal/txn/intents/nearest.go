package intents

import (
	"slices"

	"sluice/internal/transport/wire"
)

// A lane is a chain of round trips to its databases, so it goes to the relay for which those are much the shortest.
// That is one in their zone, or one whose machine is not starved. No promise rests on this: a wrong move costs time.

const (
	// A relay is far if its trips take half as long again as another's, and marginUs more.
	marginUs = 1000
	// farReports in a row move a lane. Each move doubles that, up to mostDoublings times, since the lane's own work may be what slows its relay.
	farReports, mostDoublings = 3, 7
	// settledUs without a move ends the doubling.
	settledUs = 900_000_000
)

// TakeTrips takes a relay's round trips, which may be nil, and moves its lanes if another relay is much nearer.
func (in *Table) TakeTrips(gateway uint64, trips *wire.Trips) {
	if trips == nil || !in.movesNearer() {
		return
	}
	in.outbox.NoteTrips(gateway, trips)
	for _, l := range in.allLanes() {
		if l.Gateway != gateway || l.Stopped {
			continue
		}
		in.lanes.Edit(l.Service)
		if in.log.ClockUs-l.MovedNearerUs >= settledUs {
			l.MovesNearer = 0
		}
		nearer := in.muchNearer(l, trips)
		if l.FarReports++; nearer == 0 {
			l.FarReports = 0
		} else if l.FarReports >= farReports<<min(l.MovesNearer, mostDoublings) {
			l.MovesNearer, l.MovedNearerUs = l.MovesNearer+1, in.log.ClockUs
			in.grantLane(l, nearer)
		}
	}
}

// muchNearer returns the nearest relay if the lane's own is far, and otherwise 0.
func (in *Table) muchNearer(l *lane, own *wire.Trips) (nearest uint64) {
	used := slices.DeleteFunc(slices.Clone(own.Trips), func(t *wire.Trip) bool { return t.Database != l.Service && l.uses[t.Database] == 0 })
	longestUs, _ := slowestOf(own, used)
	toBeatUs := (longestUs - marginUs) * 2 / 3
	for gateway, trips := range in.outbox.Trips() {
		if us, known := slowestOf(trips, used); known && us < toBeatUs {
			nearest, toBeatUs = gateway, us
		}
	}
	return nearest
}

// slowestOf returns the longest of a relay's trips to some databases, since a batch waits for them all.
func slowestOf(trips *wire.Trips, to []*wire.Trip) (us int64, known bool) {
	for _, wanted := range to {
		i := slices.IndexFunc(trips.GetTrips(), func(t *wire.Trip) bool { return t.Database == wanted.Database })
		if i < 0 {
			return 0, false
		}
		us = max(us, trips.Trips[i].MeanUs)
	}
	return us, true
}
