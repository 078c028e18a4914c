package submissions

import (
	"cmp"
	"slices"

	"github.com/google/btree"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// listing is a submission's entry in the index of those in memory, which like the shelf is by state and birth.
type listing struct {
	state state
	born  uint64
	row   *Row
}

func listingOf(row *Row) listing { return listing{row.State, row.Born, row} }

func newListing() *btree.BTreeG[listing] {
	return btree.NewG(16, func(a, b listing) bool { return a.state < b.state || a.state == b.state && a.born < b.born })
}

// List describes a page of the submissions, oldest first. It reads at most a page of each state.
func (s *Table) List(r *api.ListSubmissionsRequest) (list []*api.Submission) {
	var rows []*Row
	most := cluster.PageSize(r.Limit)
	chosen := func(in state) bool {
		return shown(in) == cmp.Or(r.State, shown(in)) && (r.Asleep == nil || *r.Asleep == (in == asleep))
	}
	for number := range api.Submission_State_name {
		if in := state(number); chosen(in) {
			rows = append(rows, s.firstInMemory(in, r.After, most)...)
		}
	}
	if chosen(asleep) { // those that this entry has edited
		rows = append(rows, s.firstInMemory(asleep, r.After, most)...)
	}
	for _, in := range restingStates {
		if chosen(in) && s.shelf.len() > 0 {
			rows = append(rows, s.firstOnShelf(in, r.After, most)...)
		}
	}
	slices.SortFunc(rows, byBirth)
	size := 0
	for _, row := range rows[:min(most, len(rows))] {
		if size > wire.PageBytes {
			break // each question may have to be read from disk
		}
		list = append(list, s.Describe(row))
		size += list[len(list)-1].SizeVT()
	}
	return cluster.Cut(list)
}

func (s *Table) firstInMemory(in state, after uint64, most int) (rows []*Row) {
	if in == running {
		return wire.First(func(yield func(*Row) bool) {
			s.allRunning(func(row *Row) bool { return row.Born <= after || yield(row) })
		}, most, byBirth)
	}
	s.listed.AscendRange(listing{state: in, born: after}, listing{state: in + 1}, func(l listing) bool {
		if l.born > after {
			rows = append(rows, l.row)
		}
		return len(rows) < most
	})
	return rows
}

func (s *Table) firstOnShelf(in state, after uint64, most int) (rows []*Row) {
	oldest := s.shelf.oldest[in]
	s.shelf.sorted.Ascend(rowsPrefix(in), rowKey(in, max(after, oldest)), func(_ string, value []byte) bool {
		if row := decodeRow(value); row.Born > after {
			rows = append(rows, row)
		}
		return len(rows) < most
	})
	switch {
	case after >= max(oldest, 1):
	case len(rows) > 0:
		s.shelf.oldest[in] = rows[0].Born
	default:
		s.shelf.oldest[in] = s.log.Position
	}
	return rows
}
