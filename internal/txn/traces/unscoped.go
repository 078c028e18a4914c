package traces

import (
	"cmp"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The trace of a call that 0.2.0 logged has no resources, and no answer is known. So no seal follows its undo.

// touchesAll reports whether a row has such a trace.
func touchesAll(row *wire.TraceRow) bool { return row.GetTool() != "" }

// CheckNone returns an error if an id has any trace.
func (tr *Table) CheckNone(workflow string) *api.Error {
	row := tr.get(workflow)
	switch {
	case touchesAll(row):
		return mayHaveSeen(row, "and it may have taken the trace of that for the call itself")
	case len(row.GetRoutes()) > 0:
		return api.Errorf(api.Error_SERVICE_FAILED, "a call of workflow %q has been undone, and its seal does not list its answers: try again", workflow)
	}
	return nil
}

// LeaveUndescribed is Leave for such a call.
func (tr *Table) LeaveUndescribed(workflow string, c *wire.PendingCall) {
	tr.change(workflow, func(row *wire.TraceRow) {
		row.Tool, row.UndoneUs = cmp.Or(row.Tool, strings.Clone(toolOf(wire.PayloadRoute(c.Payload)))), tr.log.ClockUs
	})
}
