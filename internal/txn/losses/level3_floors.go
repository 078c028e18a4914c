package losses

import (
	"slices"

	"sluice/internal/transport/wire"
)

// RequireCounts follows LeaveLevel4 in a cluster that has been at level 3, which kept nothing of a lane but its count.
// A database must have the numbers that precede the tail, and they count as forgotten, so their loss bars it. Otherwise:
//
//	a backup of level 3 is restored beside an older dump     the restore starts a new lane     the last pallet is sold again
func (t *Tail) RequireCounts(lanes []*wire.LaneState) {
	var counts []*wire.Reach
	for _, l := range lanes {
		counts = append(counts, &wire.Reach{Database: l.Service, Lane: l.Service, Incarnation: l.Incarnation, Number: l.Decided})
	}
	for _, p := range t.pages {
		for _, c := range p.Decode() {
			if count := c.ReachIn(c.Lane).In(counts); count != nil {
				count.Number = min(count.Number, c.Number-1)
			}
		}
	}
	isNeedless := func(count *wire.Reach) bool { return count.Number == 0 || t.isReportedLost(count) }
	for _, count := range slices.DeleteFunc(counts, isNeedless) {
		row, floor := t.row.Edit(), t.editHistory(count.Database).Floor
		row.Forgotten, floor.Reaches = raise(row.Forgotten, count), raise(floor.Reaches, count)
	}
}
