package resources

import (
	"sluice/internal/gotune/prefetch"
	"sluice/internal/txn/table"
)

// Expect starts to load what is remembered of a resource that is about to be used. It changes nothing.
// Call it for many, and then FetchExpected.
func (t *Table) Expect(name string) {
	hash := table.HashName(name)
	t.byName.Prefetch(t.trips, hash)
	t.cache.Prefetch(hash)
	t.expected = append(t.expected, hash)
}

// FetchExpected starts to load the rows and cached values that Expect has found. It appends
// the rows to a list. They are only guesses, and good for nothing but further prefetches.
func (t *Table) FetchExpected(rows []*Row) []*Row {
	for _, hash := range t.expected {
		if number := t.byName.Likely(hash); number != 0 {
			rows = append(rows, t.rows.At(number))
			prefetch.Of(t.trips, rows[len(rows)-1])
		}
		t.cache.PrefetchValue(hash) // which a row replaces when it is no longer used
	}
	t.expected = t.expected[:0]
	return rows
}

// ExpectRow is Expect for a resource whose row has been loaded, and may soon be unused.
func (t *Table) ExpectRow(r *Row) {
	t.byName.Prefetch(t.trips, r.hash)
	t.cache.Prefetch(r.hash)
	if r.parent != nil {
		prefetch.Of(t.trips, r.parent)
	}
}

// ExpectNew starts to load the memory for so many new rows.
func (t *Table) ExpectNew(rows int) { t.rows.PrefetchNew(rows) }

// expectUnused starts to load what the cache has of the rows that are about to go there.
func (t *Table) expectUnused() {
	for _, r := range t.unused {
		if !r.InUse() {
			t.cache.PrefetchValue(r.hash)
		}
	}
	t.trips.Start()
}
