package submissions

import (
	"cmp"
	"math"
	"strings"

	"github.com/google/btree"

	"sluice/api"
)

// The ranks of the priorities.
const (
	high = iota
	normal
	low
	ranks
)

func rankOf(row *Row) int {
	switch row.Priority {
	case api.Priority_HIGH:
		return high
	case api.Priority_LOW:
		return low
	}
	return normal
}

// line is some waiting submissions of one name. Those that share a key and a priority are a group, in which they go by their due times.
// It is only an index: the order follows from the rows, so a replica that has restarted finds the same.
type line struct {
	rows  *btree.BTreeG[*Row]        // group by group
	heads [ranks]*btree.BTreeG[*Row] // the first of each group, by turn. That of a full key may be left out
	pivot Row                        // scratch for head
}

func newLine() *line {
	l := &line{rows: btree.NewG(16, byGroup)}
	for rank := range l.heads {
		l.heads[rank] = btree.NewG(16, func(a, b *Row) bool { return byTurn(a, b) < 0 })
	}
	return l
}

func compareGroups(a, b *Row) int {
	if a.Key != b.Key {
		return strings.Compare(a.Key, b.Key)
	}
	return rankOf(a) - rankOf(b)
}

func byGroup(a, b *Row) bool {
	if order := compareGroups(a, b); order != 0 {
		return order < 0
	}
	return sooner(a, b)
}

func sooner(a, b *Row) bool { return a.DueMs < b.DueMs || a.DueMs == b.DueMs && a.Born < b.Born }

// byTurn orders the heads of groups by how long they have waited: since they were due, or since their group's last grant.
func byTurn(a, b *Row) int {
	return cmp.Or(cmp.Compare(max(a.DueMs, a.TurnMs), max(b.DueMs, b.TurnMs)), cmp.Compare(max(a.Born, a.Turn), max(b.Born, b.Turn)))
}

// head returns the first of a group, or nil.
func (l *line) head(key string, priority api.Priority) (first *Row) {
	l.pivot.Key, l.pivot.Priority, l.pivot.DueMs = key, priority, math.MinInt64
	// Most lines have one group. A search of a backlog would fetch a row from memory for each comparison.
	if least, found := l.rows.Min(); !found || compareGroups(least, &l.pivot) == 0 {
		return least
	}
	l.rows.AscendGreaterOrEqual(&l.pivot, func(row *Row) bool {
		if compareGroups(row, &l.pivot) == 0 {
			first = row
		}
		return false
	})
	return first
}

func (l *line) add(row *Row) {
	head := l.head(row.Key, row.Priority)
	l.rows.ReplaceOrInsert(row)
	if head != nil && sooner(head, row) {
		return
	}
	if head != nil {
		l.heads[rankOf(row)].Delete(head)
	}
	l.heads[rankOf(row)].ReplaceOrInsert(row)
}

func (l *line) remove(row *Row) (found bool) {
	if least, _ := l.rows.Min(); least == row {
		_, found = l.rows.DeleteMin()
	} else {
		_, found = l.rows.Delete(row)
	}
	if _, wasHead := l.heads[rankOf(row)].Delete(row); wasHead {
		l.admit(row.Key, row.Priority)
	}
	return found
}

// admit has a group wait for its turn, unless it is empty.
func (l *line) admit(key string, priority api.Priority) {
	if head := l.head(key, priority); head != nil {
		l.heads[rankOf(head)].ReplaceOrInsert(head)
	}
}
