package catalog

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// EntriesStateTraces reports whether an entry has undo_leaves_trace, which a gateway of level 3 knows only of other tools.
func (c *Catalog) EntriesStateTraces() bool {
	return slices.ContainsFunc(inOrder(c.Tools), func(t *Tool) bool { return t.Records != nil && t.statesTrace })
}

// CheckStatedButTraces is CheckStated at level 3, which asks for no isolation either.
func (c *Catalog) CheckStatedButTraces(name string) error {
	isNew := func(line string) bool {
		return strings.HasSuffix(line, statesTrace) || strings.HasSuffix(line, statesIsolation)
	}
	return reportUnstated(name, slices.DeleteFunc(c.unstated(), isNew))
}

// StatesTrace reports whether a tool has undo_leaves_trace.
func (t *Tool) StatesTrace() bool { return t.statesTrace }

// ErasingTools returns the reversible tools that say undo_leaves_trace = false.
func (c *Catalog) ErasingTools() *wire.ErasingTools {
	erasing := &wire.ErasingTools{}
	for _, t := range inOrder(c.Tools) {
		if t.statesTrace && !t.UndoLeavesTrace {
			erasing.Routes = append(erasing.Routes, wire.ToolRoute(t.Name))
		}
	}
	return erasing
}
