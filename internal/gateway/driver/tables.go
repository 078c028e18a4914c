package driver

import "slices"

// Tables are all those that a tool's calls may use, through any function, view, trigger or cascade.
// The zero value stands for code whose text does not show them.
type Tables struct {
	Known bool
	// These have no schemas. A table that the tool only inserts into is not among those that it uses.
	Used, Changed, Inserted []string
	// Swept are those among Changed from which it deletes, or whose rows it does not pick by their whole key.
	Swept []string
}

// MayChange reports whether one tool may write a table that another uses.
func (t Tables) MayChange(other Tables) bool {
	written := slices.Concat(t.Changed, t.Inserted)
	if t.Known && len(written) == 0 || other.Known && len(other.Used) == 0 {
		return false
	}
	return !t.Known || !other.Known || slices.ContainsFunc(written, func(table string) bool { return slices.Contains(other.Used, table) })
}
