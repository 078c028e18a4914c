package driver

import "slices"

// Tables are all those that a tool's calls may use, through any function, view, trigger or cascade.
// The zero value stands for code whose text does not show them.
type Tables struct {
	Known         bool
	Used, Written []string // without their schemas
}

// MayChange reports whether one tool may write a table that another uses.
func (t Tables) MayChange(other Tables) bool {
	if t.Known && len(t.Written) == 0 {
		return false
	}
	return !t.Known || !other.Known || slices.ContainsFunc(t.Written, func(table string) bool { return slices.Contains(other.Used, table) })
}
