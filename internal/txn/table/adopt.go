package table

// Adopt is Insert for a row that has been elsewhere, and must keep its address.
func (t *Table[K, T, R]) Adopt(key K, row R) {
	t.Insert(key)
	t.slots.find(key).row = row
}

// RememberGaps has a spilling table remember keys that have no row, as a Cold one does.
func (t *Table[K, T, R]) RememberGaps(gaps int) { t.gaps = gaps }

// Reader returns a function with which any goroutine can read a row's bytes from a store. They may be out of date.
func (t *Table[K, T, R]) Reader() func(store Store, key K) []byte {
	apart := &Table[K, T, R]{set: new(Set), prefix: t.prefix}
	return func(store Store, key K) []byte { return store.Get(apart.encodeKey(key)) }
}

// Snapshot is quick, and returns a function that gives one other goroutine a table to read.
// That has every row which has not changed since, and may have any version of the others.
func (s *Sorted) Snapshot() func(Store) *Sorted {
	changed, saving := s.changed.Clone(), s.saving // which never changes
	return func(store Store) *Sorted {
		return &Sorted{set: &Set{store: store}, prefix: s.prefix, changed: changed, saving: saving}
	}
}
