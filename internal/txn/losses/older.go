package losses

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// What the tail has dropped cannot be replayed, but the homes can name it: see txn/outcome/marks.go.

// Last returns the id of the newest entry.
func (t *Tail) Last() uint64 { return t.row.Row.Last }

// Bit stands for a database that has a floor, in a mark. All after the 63rd share one, so a search may list more than was lost.
func (t *Tail) Bit(database string) uint64 {
	i := slices.IndexFunc(t.row.Row.Histories, func(h *wire.HistoryRow) bool { return h.Floor.Database == database })
	return 1 << min(uint(i), 63)
}

// Older returns the search for what a database lacks beyond the tail, given its reach and what Report has returned for that.
func (t *Tail) Older(r *wire.Reach, forgotten uint64) *wire.MarkSearch {
	search := &wire.MarkSearch{Database: t.Bit(r.Database), ClockUs: t.log.ClockUs}
	if r.Lane != "" {
		search.Incarnation, search.After, search.Through = r.Incarnation, r.Number, r.Number+forgotten
		return search
	}
	search.Server, search.Through = strings.Clone(r.Server), t.Last()
	if i := slices.IndexFunc(t.pages, func(p *wire.TailPage) bool { return r.In(p.Reaches) != nil }); i >= 0 {
		search.Through = t.pages[i].First - 1
	}
	return search
}

// keepEarlier takes the reaches that leave a floor. An audit cannot tell whether a dropped entry of another lane has written
// to a database or only read it. Otherwise:
//
//	A writes to west through east's lane, and the tail drops A     B commits in west's lane
//	west is restored to before A                                   B is replayed, and A is neither named nor counted
func (t *Tail) keepEarlier(h *wire.HistoryRow) {
	if KeepsMarks(t.log) {
		for _, r := range h.Floor.Reaches {
			h.Earlier = raise(h.Earlier, r)
		}
	}
}

// lowerEarlier returns where a database is in each earlier lane whose writes it lacks.
func lowerEarlier(h *wire.HistoryRow, has []*wire.Reach) (lacked []*wire.Reach) {
	for _, r := range h.Earlier {
		if number := r.In(has).GetNumber(); number < r.Number {
			r.Number = number
			lacked = append(lacked, wire.Copy(r))
		}
	}
	return lacked
}
