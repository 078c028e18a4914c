package losses

import (
	"cmp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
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
	for _, r := range h.Floor.Reaches {
		h.Earlier = raise(h.Earlier, r)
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

// Vouch takes an operator's word that a database has the commits that an entry stands for, or their writes made by hand.
// A replay or a receipt has recorded that under a mark.
func (t *Tail) Vouch(database string, older, mark *wire.Confirmed) {
	t.Require(database, mark)
	h, vouched := t.editHistory(database), older.Mark().Under(mark)
	vouched.FormerName, vouched.Copies[0].Server = older.FormerName, older.Older.GetServer()
	h.Vouched = cluster.KeepLast(h.Vouched, vouched, keptReaches)
}

// recallVouched has a database that lacks such a mark show those commits themselves again.
// Statements have no numbers to show, so it returns their servers, each with the number 0. Otherwise:
//
//	a migration drops Sluice's tables, and the operator says that A is there     a backup from before A is restored
//	A has been reported once, and the tail has dropped it                        the replay succeeds, and nobody hears of A
func (t *Tail) recallVouched(h *wire.HistoryRow, has []*wire.Reach) (servers []*wire.Reach) {
	h.Vouched = slices.DeleteFunc(h.Vouched, func(v *wire.Confirmed) bool {
		if v.ReachIn(h.Floor.Database).In(has).GetNumber() >= v.Number {
			return false
		}
		switch r := v.Copies[0].ReachIn(cmp.Or(v.FormerName, h.Floor.Database)); {
		case r.Lane == "":
			r.Number, servers = 0, append(servers, r)
		case v.FormerName == "":
			h.Earlier = raise(h.Earlier, r)
		default: // the next audit of that name finds it
			floor := t.editHistory(v.FormerName).Floor
			floor.Reaches = raise(floor.Reaches, r)
		}
		return true
	})
	return servers
}
