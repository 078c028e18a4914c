package driver

import "slices"

// Tables are all those that a tool's calls may use, through any function, view, trigger or cascade.
// Unless they are Known, the tool has code whose text does not show its tables, and may use any besides those listed.
type Tables struct {
	Known bool
	// These have no schemas. A table that the tool only inserts into is not among those that it uses.
	Used, Changed, Inserted []string
	// Own is the table of the tool's record, or the one to whose rows its statement only adds.
	// Overwritten are those in which a call may update or delete other rows than these, and do more than add.
	Own         string
	Overwritten []string
}

// MayChange reports whether one tool may write a table that another uses.
func (t Tables) MayChange(other Tables) bool {
	written := slices.Concat(t.Changed, t.Inserted)
	if t.Known && len(written) == 0 || other.Known && len(other.Used) == 0 {
		return false
	}
	return !t.Known || !other.Known || slices.ContainsFunc(written, func(table string) bool { return slices.Contains(other.Used, table) })
}

// TableSet has the names of some tables of a database.
type TableSet []string

// AnyTable is the name that stands for all of them.
const AnyTable = ""

// Has reports whether a table is in the set.
func (s TableSet) Has(table string) bool {
	return slices.Contains(s, table) || slices.Contains(s, AnyTable)
}
