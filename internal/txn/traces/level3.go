package traces

import (
	"cmp"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// At level 3 a trace has no resources, no answer is known, and no seal follows the undo.

// touchesAll reports whether a row has a trace from level 3.
func touchesAll(row *wire.TraceRow) bool { return row.GetTool() != "" }

// LeaveOnAll is Leave at level 3.
func (tr *Table) LeaveOnAll(workflow, tool string) {
	tr.change(workflow, func(row *wire.TraceRow) {
		row.Tool, row.UndoneUs = cmp.Or(row.Tool, strings.Clone(tool)), tr.log.ClockUs
	})
}

// LeaveUndescribed is Leave at level 4 for a call from level 3.
func (tr *Table) LeaveUndescribed(workflow string, c *wire.PendingCall) {
	tr.LeaveOnAll(workflow, toolOf(wire.PayloadRoute(c.Payload)))
}

// CheckNone returns an error if an id has any trace.
func (tr *Table) CheckNone(workflow string) *api.Error {
	row := tr.get(workflow)
	switch {
	case touchesAll(row):
		return mayHaveSeen(row, "and it may have taken the trace of that for the call itself")
	case len(row.GetRoutes()) > 0:
		return api.Errorf(api.Error_SERVICE_FAILED, "a call of workflow %q has been undone, and its gateway is not at protocol level 4: try again", workflow)
	}
	return nil
}

// Forget is Sweep at level 3, which keeps a trace in memory for outcome_memory.
func (tr *Table) Forget(isOpen func(workflow string) bool) {
	for _, row := range tr.idleFor(tr.log.Settings.OutcomeMemoryUs, isOpen) {
		tr.drop(row)
	}
}
