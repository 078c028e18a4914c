package submissions

import (
	"cmp"
	"math"
	"slices"
)

// holding is the submissions that one lease has been granted.
//
// Its count is needed for every grant, and its rows seldom. So a grant that ends stays listed until as many have ended as
// have not. To find its entry would take longer than all else that ends it.
type holding struct {
	grants   []held
	count    int
	unsorted bool // the grants may be out of order, or listed twice
	suspects suspects
	// quietUntilUs is a time before which no grant expires.
	quietUntilUs int64
}

// held is a grant, which has ended unless its row still has it.
type held struct {
	row   *Row
	grant uint64
}

func (s *Table) holding(lease uint64) *holding {
	h := s.held[lease]
	if h == nil {
		h = &holding{}
		s.held[lease] = h
	}
	return h
}

// len counts its grants.
func (h *holding) len() int { return h.count }

func (h *holding) add(row *Row) {
	if n := len(h.grants); n > 0 && h.grants[n-1].grant >= row.Grant {
		h.unsorted = true
	}
	h.grants = append(h.grants, held{row, row.Grant})
	h.count++
	h.noteEnd(row)
	h.suspects.count(row, +1)
}

// noteEnd must follow each change of a running submission's ExpiresUs.
func (h *holding) noteEnd(row *Row) { h.quietUntilUs = min(h.quietUntilUs, row.ExpiresUs) }

// remove must be followed by add, or else by the end of the row's grant.
func (h *holding) remove(row *Row) {
	h.count--
	h.suspects.count(row, -1)
	if len(h.grants) > 2*h.count+16 {
		h.tidy()
	}
}

// tidy leaves the grants that have not ended, in order.
func (h *holding) tidy() []held {
	kept := 0
	for _, g := range h.grants { // with no branch, so that the trips to the rows overlap
		h.grants[kept] = g
		if g.row.Grant == g.grant {
			kept++
		}
	}
	h.grants = slices.Delete(h.grants, kept, len(h.grants))
	if h.unsorted {
		slices.SortFunc(h.grants, func(a, b held) int { return cmp.Compare(a.grant, b.grant) })
		h.grants, h.unsorted = slices.Compact(h.grants), false
	}
	return h.grants
}

func (h *holding) byGrant() (rows []*Row) {
	for _, g := range h.tidy() {
		rows = append(rows, g.row)
	}
	return rows
}

// allRunning yields the running submissions, in no order.
func (s *Table) allRunning(yield func(*Row) bool) {
	for _, h := range s.held {
		for _, g := range h.tidy() {
			if !yield(g.row) {
				return
			}
		}
	}
}

// Overdue returns, oldest first, the submissions whose grants have expired.
func (s *Table) Overdue() (rows []*Row) {
	nowUs := s.log.ClockUs
	for _, h := range s.held {
		if nowUs < h.quietUntilUs {
			continue
		}
		h.quietUntilUs = math.MaxInt64
		for _, g := range h.tidy() {
			h.noteEnd(g.row)
			if g.row.ExpiresUs <= nowUs {
				rows = append(rows, g.row)
			}
		}
	}
	slices.SortFunc(rows, byBirth)
	return rows
}
