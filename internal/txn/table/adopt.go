package table

// Adopt is Insert for a row that has been elsewhere, and must keep its address.
func (t *Table[K, T, R]) Adopt(key K, row R) {
	t.Insert(key)
	t.slots.find(key).row = row
}

// RememberGaps has a spilling table remember keys that have no row, as a Cold one does.
func (t *Table[K, T, R]) RememberGaps(gaps int) { t.gaps = gaps }
