package table

// Single is a table of one row.
type Single[T any, R Row[T]] struct {
	// Row keeps its address. Call Edit before changing it.
	Row   R
	table *Table[uint64, T, R]
}

// LoadSingle opens the row under a prefix, and starts it empty if the store has none.
func LoadSingle[T any, R Row[T]](set *Set, prefix byte) Single[T, R] {
	table := Resident[uint64, T, R](set, prefix)
	row := table.Get(0)
	if row == nil {
		row = table.Insert(0)
	}
	return Single[T, R]{Row: row, table: table}
}

// SavedSingle returns the row of a table of one row as the last checkpoint has it, or nil. Any goroutine may call it.
func SavedSingle[T any, R Row[T]](scan Scan, prefix byte) (row R) {
	scan([]byte{prefix}, []byte{prefix}, func(_, value []byte) bool {
		row, _ = Decode[T, R](value) // a damaged row is as good as none
		return false
	})
	return row
}

// Edit returns the row, which the caller may change until the next checkpoint starts.
func (s Single[T, R]) Edit() R { return s.table.Edit(0) }
