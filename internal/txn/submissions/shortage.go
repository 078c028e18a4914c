package submissions

import (
	"cmp"
	"math"
	"slices"

	"sluice/api"
)

// These bound the time for which a scrape holds the applying thread: in one line, and in those of all names together.
const maxGroupsLookedAt, maxGroupsInAll = 256, 1024

// DescribeNames looks at every worker, so it is only for an operator.
func (s *Table) DescribeNames() (names []*api.NameStatus) {
	byName, looksLeft := map[string]*api.NameStatus{}, maxGroupsInAll
	for _, q := range s.queues {
		if q.users > 0 {
			byName[q.name] = &api.NameStatus{Name: q.name, OldestDueMs: q.longestWaitMs(s.nowMs(), &looksLeft)}
			names = append(names, byName[q.name])
		}
	}
	for taker := range s.takers.All() {
		if taker.Slots == 0 {
			continue
		}
		free := max(int(taker.Slots)-s.holding(taker.Lease).len(), 0)
		for _, name := range taker.Names {
			byName[name].Workers++
			byName[name].FreeSlots += uint64(free)
		}
	}
	slices.SortStableFunc(names, func(a, b *api.NameStatus) int { return cmp.Compare(b.GetOldestDueMs(), a.GetOldestDueMs()) })
	return names
}

// longestWaitMs returns nil if no submission is due.
func (q *queue) longestWaitMs(nowMs int64, looksLeft *int) *int64 {
	dueMs := int64(math.MaxInt64)
	for _, l := range q.lines() {
		dueMs = min(dueMs, l.earliestDueMs(looksLeft))
	}
	if dueMs > nowMs {
		return nil
	}
	return new(nowMs - dueMs)
}

// earliestDueMs looks at the heads whose turn is next, and at those of the first groups. No index has a line by due time, since every submission would pay for it.
func (l *line) earliestDueMs(looksLeft *int) int64 {
	dueMs := int64(math.MaxInt64)
	for _, heads := range l.heads {
		if next, found := heads.Min(); found {
			dueMs = min(dueMs, next.DueMs)
		}
	}
	head, _ := l.rows.Min()
	for looks := 1; head != nil; looks++ {
		dueMs = min(dueMs, head.DueMs)
		if looks == maxGroupsLookedAt || *looksLeft == 0 {
			break
		}
		head = l.headAfter(head)
		*looksLeft--
	}
	return dueMs
}

// headAfter returns the first of the group that follows a row's, or nil.
func (l *line) headAfter(row *Row) (next *Row) {
	l.rows.AscendGreaterOrEqual(&Row{Key: row.Key, Priority: row.Priority, DueMs: math.MaxInt64, Born: math.MaxUint64}, func(first *Row) bool {
		next = first
		return false
	})
	return next
}
