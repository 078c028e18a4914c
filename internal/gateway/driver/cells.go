package driver

// Cells is the part of one table that a read uses, or that a write may overwrite.
// The zero value stands for all that code may use whose text does not show its tables.
type Cells struct {
	Table   string // without its schema
	Columns []string
	// Fixed has the columns whose values the tool's condition dictates. Each has the parameters, or the
	// segments of a record's key, of which it must equal one. It has none if it must be a constant.
	Fixed map[string][]int

	Shown []string // of a read: the columns that its result has
	Total bool     // of a read: its result is no single row's value
	Cause Cause    // of a write
	Gone  bool     // of a write: it deletes these rows, and inserts none into their table
}

// Cause is how a write comes to overwrite some cells. If that takes several steps, the last of their causes in this list counts.
type Cause int

const (
	Direct Cause = iota // the write itself, a function that it calls, or a view that it goes through
	Fired               // a trigger, a rule or a foreign key
	Swept               // one of those, after a delete
)

// MayShareTable reports whether two parts can be of the same table.
func (c Cells) MayShareTable(other Cells) bool {
	return c.Table == other.Table || c.Table == "" || other.Table == ""
}
