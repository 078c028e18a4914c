package traces

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A call that 0.3.0 logged has no target. It is known only by one digest of its whole undo, and only if that takes something from its result.

func (tr *Table) checkAgainstUntargeted(workflow string, c *wire.PendingCall) *api.Error {
	if undo := undoOf(c); undo != 0 {
		switch row := tr.get(workflow); {
		case slices.Contains(row.GetUndos(), undo):
			return mayHaveSeen(row, "and the service has answered a new call with the one that was undone")
		case touchesAll(row):
			return mayHaveSeen(row, "and the service may have answered a new call with the one that was undone")
		}
	}
	return nil
}

// undoOf returns that digest, or 0.
func undoOf(c *wire.PendingCall) uint64 { return digestOf(c.UndoDigest, c.Result, c.UndoPaths) }
