package submissions

import (
	"maps"
	"math"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// The waker finds the shelved submissions whose wait is over, without the state machine waiting for the disk (W16).
// Between entries the machine plans an **errand**, which another goroutine runs. That reads a little of some lines,
// and the rows and inputs which they lead to, and hands those to the machine. Every replica does so.
// The leader also logs what it has found, as a Wake. So a slow disk makes sleepers late, and holds nobody else up.
//
// Nothing here is replicated. A wrong errand can only make a submission late.

const (
	// wakeEveryUs is the pace: 5,000 a second. What was not used for wakeBurstUs is lost.
	wakeEveryUs, wakeBurstUs = 200, 60_000
	// maxWoken is how many submissions of one name and priority may be woken and wait for a worker. The rest of a stampede stays on disk.
	maxWoken = 1000
	// Those that have keys take turns only in memory, and one key's may wait long for its concurrency. So all names share more room for those.
	maxWokenWithKeys = maxSubmissions / keysShare / 2
	// An errand reads on past what it may wake, by so many rows and so long, so that followers have those before their Wake.
	readAheadRows, readAheadMs = 300, 200
	// maxSearches and maxPassed bound an errand, and the submissions that one of its searches reads in vain.
	maxSearches, maxPassed = 64, 2000
)

// A purpose is what a search of a line looks for.
type purpose int

const (
	belowWatermark purpose = iota // sleepers that a restore must park
	fitting                       // unfit submissions that a live schema may parse, or that a restore must park
	comingDue                     // sleepers
	purposes
)

// shelved is what a name's queue knows of the shelf.
type shelved struct {
	sleepers, unfitShelved int64
	woken, wokenWithKeys   [ranks]int
	cursors                [purposes][ranks]cursor
}

func (sh *shelved) searchAnew(p purpose) {
	for rank := range ranks {
		sh.cursors[p][rank].rewind(place{})
	}
}

func (s *Table) countWoken(row *Row, change int) {
	if row.Woken && row.Key != "" {
		s.queue(row.Name).wokenWithKeys[rankOf(row)] += change
		s.waker.wokenWithKeys += change
	} else if row.Woken {
		s.queue(row.Name).woken[rankOf(row)] += change
	}
}

// cursor spares a search the start of its line, where the store keeps a tombstone for each submission that has left.
type cursor struct {
	from    place // nothing that is wanted stands before this
	rewound place // the least place that has been added since the last errand was planned
	readTo  place // the last whose row has been read ahead
}

var endOfLine = place{math.MaxInt64, math.MaxUint64}

func earlier(p, q place) place {
	if q.before(p) {
		return q
	}
	return p
}

func (c *cursor) rewind(to place) {
	c.from, c.rewound, c.readTo = earlier(c.from, to), earlier(c.rewound, to), earlier(c.readTo, to)
}

type waker struct {
	wokenWithKeys int              // of all names
	spentToUs     int64            // the time whose allowance has been used
	turn          int              // the queue at which the next errand starts
	searches      []*search        // of the last errand, and
	read          *table.ReadAhead // the rows that it has read
}

func (w *waker) allowance(nowUs int64) int {
	return int(max(0, nowUs+wakeBurstUs-max(w.spentToUs, nowUs)) / wakeEveryUs)
}

func (w *waker) spend(nowUs int64) { w.spentToUs = max(w.spentToUs, nowUs) + wakeEveryUs }

// search is an errand's work in one line.
type search struct {
	cursor *cursor // which only the machine's goroutine may use
	queue  int

	in     state
	prefix string
	wants  func(*Row) bool // is given what the line has of a row
	dueMs  int64           // it wakes up to here,
	lastMs int64           // and reads up to here
	room   int             // for so many

	from, readTo place // which running it moves on
	ran          bool
}

// NextErrand returns nil if no wait is about to end. The errand before must have ended.
func (s *Table) NextErrand() func(table.Store) *wire.Command {
	w := &s.waker
	for _, done := range w.searches {
		if c := done.cursor; done.ran {
			c.from, c.readTo, w.turn = earlier(done.from, c.rewound), earlier(done.readTo, c.rewound), done.queue+1
		}
	}
	if w.read != nil {
		s.shelf.set.Keep(w.read)
	}
	w.searches, w.read = nil, nil
	if s.shelf.total.Asleep+s.shelf.total.Unfit == 0 {
		return nil
	}
	for i := 0; i < len(s.queues) && len(w.searches) < maxSearches; i++ {
		queue := (w.turn + i) % len(s.queues)
		if q := s.queues[queue]; q.sleepers+q.unfitShelved == 0 {
			continue
		}
		for rank := range ranks {
			s.planSearches(queue, rank)
		}
	}
	if w.searches == nil {
		return nil
	}
	searches, allowance, snapshot, readBlob := w.searches, w.allowance(s.log.ClockUs), s.shelf.sorted.Snapshot(), s.blobs.Reader()
	read := s.shelf.set.ReadAhead()
	w.read = read
	return func(store table.Store) *wire.Command {
		read.Store = store
		e := errand{sorted: snapshot(read), readInput: func(row *Row) { readBlob(read, blobKey(row, nil)) }, allowance: allowance}
		return e.run(searches)
	}
}

func (s *Table) planSearches(queue, rank int) {
	q, restored, nowMs := s.queues[queue], s.log.Restored, s.nowMs()
	plan := func(p purpose, r search) {
		c := &q.cursors[p][rank]
		r.cursor, r.queue, r.prefix, r.from, r.readTo = c, queue, linePrefix(r.in, rank, q.name), c.from, c.readTo
		c.rewound = endOfLine
		s.waker.searches = append(s.waker.searches, &r)
	}
	if q.sleepers > 0 && restored != nil && q.cursors[belowWatermark][rank].from.dueMs <= restored.DueMs {
		wants := func(row *Row) bool { return mayHaveRun(restored, row) }
		plan(belowWatermark, search{in: asleep, wants: wants, dueMs: restored.DueMs, lastMs: restored.DueMs, room: math.MaxInt})
	}
	room := min(maxWoken-q.woken[rank], max(maxWoken-q.wokenWithKeys[rank], maxWokenWithKeys-s.waker.wokenWithKeys))
	if room <= 0 || !s.hasMemoryFor(q.name) {
		return
	}
	if q.unfitShelved > 0 && q.cursors[fitting][rank].from != endOfLine {
		schemas := slices.Collect(maps.Keys(q.schemas))
		wants := func(row *Row) bool { return mayHaveRun(restored, row) || fitsAny(row, schemas) }
		plan(fitting, search{in: unfit, wants: wants, dueMs: math.MaxInt64, lastMs: math.MaxInt64, room: room})
	}
	if q.sleepers > 0 && q.cursors[comingDue][rank].from.dueMs <= nowMs+readAheadMs {
		plan(comingDue, search{in: asleep, wants: func(*Row) bool { return true }, dueMs: nowMs, lastMs: nowMs + readAheadMs, room: room})
	}
}

type errand struct {
	sorted    *table.Sorted
	readInput func(*Row)
	allowance int
}

func (e *errand) run(searches []*search) *wire.Command {
	found := map[state][]uint64{}
	for _, r := range searches {
		if e.allowance > 0 {
			found[r.in] = append(found[r.in], e.search(r)...)
		}
	}
	if len(found[asleep])+len(found[unfit]) == 0 {
		return nil
	}
	return &wire.Command{Body: &wire.Command_Wake{Wake: &wire.Wake{Asleep: found[asleep], Unfit: found[unfit]}}}
}

// search returns the births of those to wake. It leaves the cursor at the first of them, since the Wake may be lost.
func (e *errand) search(r *search) (births []uint64) {
	next, ahead, passed := endOfLine, 0, 0
	e.sorted.Ascend(r.prefix, r.prefix+r.from.key(), func(key string, value []byte) bool {
		at := placeIn(key)
		if at.dueMs > r.lastMs || ahead == readAheadRows || passed == maxPassed {
			next = earlier(next, at)
			return false
		}
		row := decodeRow(value)
		row.State, row.DueMs, row.Born = r.in, at.dueMs, at.born
		if !r.wants(row) {
			passed++
			return true
		}
		next = earlier(next, at)
		if r.readTo.before(at) {
			e.sorted.Get(rowKey(r.in, at.born))
			e.readInput(row)
			r.readTo = at
		}
		if at.dueMs <= r.dueMs && len(births) < min(r.room, e.allowance) {
			births = append(births, at.born)
		} else {
			ahead++
		}
		return true
	})
	r.from, r.ran = next, true
	e.allowance -= len(births)
	return births
}
