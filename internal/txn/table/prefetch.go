package table

import (
	"unsafe"

	"sluice/internal/gotune/prefetch"
)

// A lookup is two trips to memory, and the second depends on the first. So a caller that
// will make many starts the first of each with Set.Trips, then the second of each, and only then looks up.

// usualProbes is how many entries of an index most lookups and removals read. They may lie in two cache lines.
const usualProbes = 3

// Prefetch queues the first trip of a lookup.
func (x *Index) Prefetch(trips *prefetch.Queue, h Hash) {
	if len(x.entries) > 0 {
		prefetch.Front(trips, &x.entries[uint32(h)&uint32(len(x.entries)-1)], usualProbes*unsafe.Sizeof(x.entries[0]))
	}
}

// Likely returns the row that a lookup will probably find, or 0.
func (x *Index) Likely(h Hash) uint32 {
	for row := range x.Candidates(h) {
		return row
	}
	return 0
}

// Prefetch queues the first trip of a Get or a Put.
func (p *Pages) Prefetch(h Hash) {
	if shard := p.shards[shardOf(h)]; len(shard) > 0 {
		prefetch.Of(&p.table.set.Trips, &shard[int(h)&(len(shard)-1)])
	}
}

// PrefetchValue queues the second.
func (p *Pages) PrefetchValue(h Hash) {
	shard := p.shards[shardOf(h)]
	if len(shard) == 0 {
		return
	}
	b := &shard[int(h)&(len(shard)-1)]
	for i, hash := range &b.hashes {
		if hash == uint32(h) && p.has(b.pages[i]) {
			entry := p.entries[b.pages[i]-p.first][b.offsets[i]:]
			prefetch.Front(&p.table.set.Trips, &entry[0], 64)
			return
		}
	}
	if p.has(b.spilled) {
		prefetch.Of(&p.table.set.Trips, &shard[(int(h)+1)&(len(shard)-1)])
	}
}

// Prefetch queues the first trip of a Get.
func (t *Table[K, T, R]) Prefetch(key K) { t.prefetch(key) }

func (t *Table[K, T, R]) prefetch(key K) Hash {
	hash := t.slots.hash(key)
	entries := t.slots.shard(hash).entries
	prefetch.Front(&t.set.Trips, &entries[int(hash)&(len(entries)-1)], usualProbes*unsafe.Sizeof(entries[0]))
	return hash
}

// PrefetchRow queues the second.
func (t *Table[K, T, R]) PrefetchRow(key K) { t.prefetchRow(t.slots.hash(key), unsafe.Sizeof(*R(nil))) }

func (t *Table[K, T, R]) prefetchRow(hash Hash, bytes uintptr) {
	if s := t.slots.likely(hash); s != nil {
		prefetch.Front(&t.set.Trips, s, unsafe.Sizeof(*s)+nameRoomBytes+bytes) // see newSlot
	}
}

// PrefetchNew queues the memory of so many new rows of a table that recycles.
func (t *Table[K, T, R]) PrefetchNew(rows int) {
	for _, s := range t.free[max(0, len(t.free)-rows):] {
		prefetch.Front(&t.set.Trips, s, unsafe.Sizeof(*s)+unsafe.Sizeof(*R(nil)))
	}
}

// Expect is Prefetch, and FetchExpected is then PrefetchRow for all such keys.
func (t *Table[K, T, R]) Expect(key K) { t.expected = append(t.expected, t.prefetch(key)) }

// FetchExpected follows Expect.
func (t *Table[K, T, R]) FetchExpected() { t.fetchFronts(unsafe.Sizeof(*R(nil))) }

func (t *Table[K, T, R]) fetchFronts(bytes uintptr) {
	for _, hash := range t.expected {
		t.prefetchRow(hash, bytes)
	}
	t.expected = t.expected[:0]
}

// FetchNow is FetchExpected for a caller with no other trips, and starts both. It loads only the first bytes of each row.
func (t *Table[K, T, R]) FetchNow(bytes uintptr) {
	t.set.Trips.Start()
	t.fetchFronts(bytes)
	t.set.Trips.Start()
}

// InMemory is Get for a caller that only prefetches: it neither reads the store nor remembers a gap.
func (t *Table[K, T, R]) InMemory(key K) R {
	if s := t.slots.find(key); s != nil {
		return s.row
	}
	return nil
}

// savedTogether is how many rows of a checkpoint come from memory together.
const savedTogether = 16

// Scattered is a row that can queue the trips to what it points to.
type Scattered interface{ PrefetchParts(*prefetch.Queue) }

func (s *Set) fetch(slots []saver) {
	for _, slot := range slots {
		slot.prefetch(&s.Trips)
	}
	s.Trips.Start()
	for _, slot := range slots {
		slot.prefetchParts(&s.Trips)
	}
	s.Trips.Start()
}

func (s *slot[K, T, R]) prefetch(trips *prefetch.Queue) {
	prefetch.Front(trips, s, unsafe.Sizeof(*s)+nameRoomBytes+unsafe.Sizeof(*R(nil)))
}

func (s *slot[K, T, R]) prefetchParts(trips *prefetch.Queue) {
	if row, is := any(s.row).(Scattered); is && s.row != nil && s.unsaved {
		row.PrefetchParts(trips)
	}
}
