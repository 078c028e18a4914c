package losses

import (
	"slices"

	"sluice/internal/transport/wire"
)

// LeaveLevel4 gives each database its first floor, from what level 4 has kept. It leaves out what an audit has found to be lost.
// The tail does not say which participants an intent has written to, so their part comes from the lanes.
func (t *Tail) LeaveLevel4(lanes []*wire.LaneState) {
	lostKeys := map[string]bool{} // a statement may be in the tail twice, and is named once
	var kept []*wire.Confirmed
	for _, p := range t.pages {
		for i, c := range p.Decode() {
			for _, database := range c.Databases {
				if t.isNamed(p, database, p.First+uint64(i)) {
					lostKeys[c.Key] = !c.IsIntent()
				} else if !c.IsIntent() || c.Lane == database || c.Lane == wire.ReplayLane(database) {
					mark := c.Mark()
					mark.Databases = []string{database}
					kept = append(kept, mark)
				}
			}
		}
	}
	for _, c := range kept {
		if database := c.Databases[0]; !lostKeys[c.Key] && !(c.IsIntent() && t.isReportedLost(c.ReachIn(database))) {
			t.Require(database, c)
		}
	}
	for _, l := range lanes {
		for _, written := range l.Written {
			r := &wire.Reach{Database: written.Service, Lane: l.Service, Incarnation: l.Incarnation, Number: written.Number}
			if !t.isReportedLost(r) {
				floor := t.editHistory(r.Database).Floor
				floor.Reaches = raise(floor.Reaches, r)
			}
		}
	}
}

func (t *Tail) isNamed(p *wire.TailPage, database string, id uint64) bool {
	return slices.ContainsFunc(t.named.Get(p.First).GetLosses(), func(l *wire.Lacking) bool {
		return l.Database == database && slices.Contains(l.Ids, id)
	})
}

func (t *Tail) isReportedLost(r *wire.Reach) bool {
	reported := r.In(t.row.Row.Reported)
	return reported != nil && reported.Number < r.Number
}
