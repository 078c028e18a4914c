package check

import (
	"cmp"
	"iter"
	"slices"

	"sluice/internal/lab/history"
)

// Which commits did each of a row's transactions have? Taking the first that give its value is not enough:
//
//	a row at 140 has a maximum of 150
//	one transaction has +5, -7 and +7, and leaves 145
//	an outsider puts 3
//
// The +5 alone explains 145, but the -7 is then left to follow the outsider, and overdraws the row. So this is a
// search, which goes back when it is stuck. It seldom does: a commit fits only the transactions between its request and its answer.

// A cut is a moment between two transactions: so many of a row's uses came before it, and so much of its log.
type cut struct{ used, logged int }

// span is the moments at which a transaction can have committed.
type span struct{ from, to history.Time }

func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }
func (s span) empty() bool            { return s.from > s.to }

// matching is the search for one row's cuts.
type matching struct {
	*checker
	*row
	key      *key
	changes  map[string]*outside // by memo
	previous map[cut]cut         // of each cut that has been reached
	furthest cut
}

// match finds cuts under which all is well, if there are any. If not, it steps over what
// is wrong and goes on, and the replay or checkRow then says what that is.
func (c *checker) match(k *key) {
	m := matching{checker: c, row: k.row, key: k, changes: map[string]*outside{}, previous: map[cut]cut{}}
	for i, o := range k.outside {
		m.changes[o.ID.String()] = &k.outside[i]
	}
	for !m.search(m.furthest) && m.furthest.logged < len(m.log) {
		m.reach(m.furthest, m.force(m.furthest))
	}
	for at := m.furthest; at != (cut{}); at = m.previous[at] {
		m.cuts = append(m.cuts, at)
	}
	slices.Reverse(m.cuts)

	from, written := cut{}, 0
	for _, to := range m.cuts {
		written += m.writesBetween(from, to)
		if o := m.outsideAt(from); o != nil {
			o.follows = written
		}
		from = to
	}
}

// search reports whether the ends of both lists can be reached from a cut.
func (m *matching) search(from cut) bool {
	for at := from; at != (cut{len(m.uses), len(m.log)}); {
		switch next, found := m.untried(at); {
		case found:
			m.reach(at, next)
			at = next
		case at == from:
			return false
		default:
			at = m.previous[at]
		}
	}
	return true
}

func (m *matching) untried(from cut) (_ cut, found bool) {
	for to := range m.successors(from) {
		if _, tried := m.previous[to]; !tried {
			return to, true
		}
	}
	return cut{}, false
}

func (m *matching) reach(from, to cut) {
	m.previous[to] = from
	if cmp.Or(cmp.Compare(to.logged, m.furthest.logged), cmp.Compare(to.used, m.furthest.used)) > 0 {
		m.furthest = to
	}
}

// successors yields the cuts that one more transaction can lead to: the next in the log, or one that left the row as it was.
func (m *matching) successors(from cut) iter.Seq[cut] {
	return func(yield func(cut) bool) {
		value, gap := m.valueAt(from), span{0, never}
		if from.logged > 0 {
			gap.from = m.log[from.logged-1].Applied
		}
		if from.logged < len(m.log) {
			next := m.log[from.logged]
			gap.to = next.Applied
			if next.Memo == "" {
				for used := range m.batches(from, next.Value, next.writes, span{next.Applied, next.Applied}) {
					if !yield(cut{used, from.logged + 1}) {
						return
					}
				}
			} else if !m.answeredBefore(from, next.Applied) && !yield(cut{from.used, from.logged + 1}) {
				return
			}
		}
		if m.mayRead(from) && !yield(cut{from.used + 1, from.logged}) {
			return
		}
		for used := range m.batches(from, value, 0, gap) {
			if !yield(cut{used, from.logged}) {
				return
			}
		}
	}
}

// batches yields the end of each run of uses that can have been one transaction,
// which followed a cut, made so many writes and left a value.
func (m *matching) batches(from cut, left int64, writes int, when span) iter.Seq[int] {
	return func(yield func(int) bool) {
		value := m.valueAt(from)
		for i := from.used; i < len(m.uses); i++ {
			u, sound := m.uses[i], false
			if u.writes > 0 {
				when, writes = when.within(m.spanOf(u)), writes-u.writes
			}
			if value, sound = m.after(u, value); !sound || when.empty() {
				return
			}
			if u.writes > 0 && writes <= 0 && value == left && !yield(i+1) {
				return
			}
		}
	}
}

// force takes the next transaction in the log, whatever its time and whatever its commits were told.
// If no commits give its value, it takes one.
func (m *matching) force(from cut) cut {
	const largestBatch = 4096
	next, value, to := m.log[from.logged], m.valueAt(from), cut{from.used, from.logged + 1}
	for i := from.used; next.Memo == "" && i < min(len(m.uses), from.used+largestBatch); i++ {
		if m.uses[i].writes == 0 {
			continue
		}
		if value, _ = m.after(m.uses[i], value); value == next.Value {
			return cut{i + 1, to.logged}
		}
		if to.used == from.used {
			to.used = i + 1
		}
	}
	return to
}

func (m *matching) valueAt(at cut) int64 {
	if at.logged == 0 {
		return m.key.initial
	}
	return m.log[at.logged-1].Value
}

// outsideAt returns the outsider's change that comes next in the log, or nil.
func (m *matching) outsideAt(at cut) *outside {
	if at.logged == len(m.log) {
		return nil
	}
	return m.changes[m.log[at.logged].Memo]
}

// answeredBefore says whether the next use had been acknowledged by a moment.
func (m *matching) answeredBefore(at cut, moment history.Time) bool {
	return at.used < len(m.uses) && m.before(m.uses[at.used].acked, moment)
}

// mayRead says whether the next use only reads, and can have done so at a cut.
func (m *matching) mayRead(at cut) bool {
	if at.used == len(m.uses) || m.uses[at.used].writes > 0 {
		return false
	}
	u, o := m.uses[at.used], m.outsideAt(at)
	_, sound := m.after(u, m.valueAt(at))
	return sound && (o == nil || !m.before(o.over(), u.requested))
}

// after returns what a use makes of a value, and whether each of its steps was told the truth and kept the maximum.
func (m *matching) after(u use, value int64) (_ int64, sound bool) {
	sound = true
	for _, s := range u.steps {
		var truthful bool
		value, truthful = perform(s, value)
		sound = sound && truthful && !m.workload.KeyspaceOf(s.Key).Exceeds(value)
	}
	return value, sound
}

func (m *matching) spanOf(u use) span {
	if at := *u.transactionFor(m.key); at != 0 {
		return span{at, at}
	}
	return span{u.requested - m.slack, min(u.acked, u.released) + m.slack}
}
