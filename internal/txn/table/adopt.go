package table

// Adopt is Insert for a row that has been elsewhere, and must keep its address.
func (t *Table[K, T, R]) Adopt(key K, row R) {
	t.Insert(key)
	t.slots.find(key).row = row
}

// RememberGaps has a spilling table remember, for a checkpoint or two, up to so many keys that were asked for and have no row.
func (t *Table[K, T, R]) RememberGaps(gaps int) { t.gaps = gaps }
