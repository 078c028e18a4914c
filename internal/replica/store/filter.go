package store

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/replica/core"
)

const (
	keysPerWord = 5 // when a filter is full, and about 1% of absent keys pass it
	minKeys     = 1 << 20
	maxWords    = 32 << 20 // 256 MB; a larger store makes more absent keys pass
	// leastRowBytes is a guess, by which the size of the files gives room for a first filter.
	leastRowBytes = 32
	// fillRows is how many rows are read into the next filter in one slice.
	fillRows = 500_000
)

// filter is a Bloom filter of the keys under a prefix, which keeps a key's five bits in one word.
type filter struct {
	prefix []byte
	seed   maphash.Seed
	words  []atomic.Uint64
	room   int // for further keys
}

func newFilter(prefix []byte, keys int) *filter {
	words := make([]atomic.Uint64, min(keys/keysPerWord, maxWords))
	return &filter{prefix: prefix, seed: maphash.MakeSeed(), words: words, room: keys}
}

func (f *filter) covers(key []byte) bool { return f != nil && bytes.HasPrefix(key, f.prefix) }

// locate gives the same bits to keys that differ only in zeros at their end, since those are asked for together.
func (f *filter) locate(key []byte) (word *atomic.Uint64, mask uint64) {
	for len(key) > 0 && key[len(key)-1] == 0 {
		key = key[:len(key)-1]
	}
	hash := maphash.Bytes(f.seed, key)
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *filter) add(key []byte) {
	if f.covers(key) {
		word, mask := f.locate(key)
		word.Or(mask)
		f.room--
	}
}

func (f *filter) lacks(key []byte) bool {
	if !f.covers(key) {
		return false
	}
	word, mask := f.locate(key)
	return word.Load()&mask != mask
}

// filters know which rows under one prefix are absent, in one trip to memory. The machine asks
// for the outcome and the submission of every new id, and Pebble's own filters take it some dozens of trips.
//
// A filter cannot forget or grow, so when the current one is full the next is filled from
// the rows, a slice at a time. So is the first, and until then every key is looked for.
type filters struct {
	current atomic.Pointer[filter]

	// Only Save uses these.
	next  *filter
	from  []byte // next has the keys before this one, and all that were saved since it was made
	found int    // by filling next, or else current
}

func (db *database) lacks(key []byte) bool {
	for i := range db.probed {
		if db.probed[i].current.Load().lacks(key) {
			return true
		}
	}
	return db.filters.current.Load().lacks(key)
}

// Lacks implements table.Filter.
func (s *Store) Lacks(key []byte) bool { return s.db.filters.current.Load().lacks(key) }

// PrefetchLacks implements table.Filter.
func (s *Store) PrefetchLacks(trips *prefetch.Queue, key []byte) {
	if f := s.db.filters.current.Load(); f.covers(key) {
		word, _ := f.locate(key)
		prefetch.Of(trips, word)
	}
}

func (db *database) addToFilters(rows core.Rows) error {
	for i := range db.probed {
		if err := db.probed[i].add(rows); err != nil {
			return err
		}
	}
	return db.filters.add(rows)
}

// add must come before the rows are written.
func (f *filters) add(rows core.Rows) error {
	current := f.current.Load()
	if current == nil && f.next == nil {
		return nil
	}
	for _, chunk := range rows {
		err := chunk.Each(func(key, value []byte) error {
			if value != nil {
				current.add(key)
				f.next.add(key)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// renew reads up to that many rows into the next filter, if one is needed.
func (f *filters) renew(db *database, prefix []byte, rows int) error {
	if f.next == nil {
		if current := f.current.Load(); current != nil && current.room > 0 {
			return nil
		}
		stored, err := db.EstimateDiskUsage(rowKey(nil, prefix), append(rowKey(nil, prefix), 0xff))
		if err != nil {
			return classify(err)
		}
		f.next = newFilter(prefix, max(minKeys, int(stored/leastRowBytes), 2*f.found))
		f.from, f.found = prefix, 0
	}
	whole := true
	err := scan(db, f.next.prefix, f.from, func(key, _ []byte) bool {
		if rows--; rows < 0 {
			f.from, whole = bytes.Clone(key), false
			return false
		}
		f.next.add(key)
		f.found++
		return true
	})
	if err == nil && whole {
		f.current.Store(f.next)
		f.next = nil
	}
	return err
}
