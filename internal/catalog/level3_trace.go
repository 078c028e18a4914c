package catalog

import (
	"slices"
	"strings"
)

// EntriesStateTraces reports whether an entry has undo_leaves_trace, which a gateway of level 3 knows only of other tools.
func (c *Catalog) EntriesStateTraces() bool {
	return slices.ContainsFunc(inOrder(c.Tools), func(t *Tool) bool { return t.Records != nil && t.statesTrace })
}

// CheckStatedButTraces is CheckStated at level 3.
func (c *Catalog) CheckStatedButTraces(name string) error {
	return reportUnstated(name, slices.DeleteFunc(c.unstated(), func(line string) bool { return strings.HasSuffix(line, statesTrace) }))
}
