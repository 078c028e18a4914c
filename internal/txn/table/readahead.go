package table

import "maps"

// So many rows of at most so many bytes are kept. The store's own cache has the others.
const maxAheadRows, maxAheadBytes = 10_000, 2 << 10

// aheadStore is a Set's store. It answers from what another goroutine has read, once for each row.
//
// Those answers hold until the next checkpoint is saved. Until then the tables hide whatever has changed.
type aheadStore struct {
	Store
	rows  map[string][]byte
	saves uint64
}

func (s *aheadStore) Get(key []byte) []byte {
	if value, found := s.rows[string(key)]; found {
		delete(s.rows, string(key))
		return value
	}
	return s.Store.Get(key)
}

func (s *aheadStore) checkpointSaved() {
	clear(s.rows)
	s.saves++
}

// ReadAhead is a Store for one other goroutine, which sets Store and reads rows that the Set is about to need.
type ReadAhead struct {
	Store
	rows  map[string][]byte
	saves uint64
}

// ReadAhead starts one.
func (s *Set) ReadAhead() *ReadAhead {
	return &ReadAhead{rows: map[string][]byte{}, saves: s.store.saves}
}

// Get implements Store. The caller must not change the value.
func (r *ReadAhead) Get(key []byte) []byte {
	value := r.Store.Get(key)
	if value != nil && len(value) <= maxAheadBytes {
		r.rows[string(key)] = value
	}
	return value
}

// Keep takes what has been read ahead, unless that may be out of date.
func (s *Set) Keep(r *ReadAhead) {
	if r.saves == s.store.saves && len(s.store.rows) < maxAheadRows {
		maps.Copy(s.store.rows, r.rows)
	}
}

// Reader returns a function with which one other goroutine can read a row's bytes from a store. They may be out of date.
func (t *Table[K, T, R]) Reader() func(store Store, key K) []byte {
	apart := &Table[K, T, R]{set: new(Set), prefix: t.prefix}
	return func(store Store, key K) []byte { return store.Get(apart.encodeKey(key)) }
}

// Snapshot is quick, and returns a function that gives one other goroutine a table to read.
// That has every row which has not changed since, and may have any version of the others.
func (s *Sorted) Snapshot() func(Store) *Sorted {
	changed, saving := s.changed.Clone(), s.saving // which never changes
	return func(store Store) *Sorted {
		return &Sorted{set: NewSet(store), prefix: s.prefix, changed: changed, saving: saving, readOnce: true}
	}
}
