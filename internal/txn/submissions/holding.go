package submissions

import (
	"cmp"
	"maps"
	"slices"
)

// holding is the submissions that one lease has been granted.
type holding struct {
	rows     map[*Row]bool
	suspects suspects
}

func (s *Table) holding(lease uint64) *holding {
	if s.held[lease] == nil {
		s.held[lease] = &holding{rows: map[*Row]bool{}}
	}
	return s.held[lease]
}

// len counts its grants.
func (h *holding) len() int { return len(h.rows) }

func (h *holding) add(row *Row) {
	h.rows[row] = true
	h.suspects.count(row, +1)
}

func (h *holding) remove(row *Row) {
	delete(h.rows, row)
	h.suspects.count(row, -1)
}

func (h *holding) byGrant() []*Row {
	return slices.SortedFunc(maps.Keys(h.rows), func(a, b *Row) int { return cmp.Compare(a.Grant, b.Grant) })
}

// Overdue returns, oldest first, the submissions whose grants have expired.
func (s *Table) Overdue() (rows []*Row) {
	for _, h := range s.held {
		for row := range h.rows {
			if row.ExpiresUs <= s.log.ClockUs {
				rows = append(rows, row)
			}
		}
	}
	slices.SortFunc(rows, byBirth)
	return rows
}
