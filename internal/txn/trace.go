package txn

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// Some services still show a call after its undo, and nothing in their answers tells that from another program's call:
//
//	a run opens order 1, and is repaired            its next call replaces that order, which is cancelled
//	the service refuses the number as a duplicate   the run takes that for "ordered already", and commits with no order
//
// So a tool may declare that its undo leaves a **trace**. Once such a call has been undone, for whatever reason, no later seal of its
// workflow id is admitted. That is kept by id and not by attempt, since a retry or a branch would meet the same trace.
// A seal that was admitted earlier has only answers from before the undo.

const (
	traceSweepEveryUs = 60_000_000
	traceRowBytes     = 128 // in memory, apart from its names
)

// noteTrace takes a call whose undo is about to enter the outbox.
func (m *Machine) noteTrace(t *attempts.Attempt, c *attempts.Call) {
	if !c.LeavesTrace {
		return
	}
	row := m.traces.Edit(t.Id.Workflow)
	if row == nil {
		row = m.traces.Insert(t.Id.Workflow)
		row.Workflow, row.Tool = strings.Clone(t.Id.Workflow), strings.Clone(c.Tool)
		m.countTrace(row, +1)
	}
	row.UndoneUs = m.log.ClockUs
}

func (m *Machine) countTrace(row *wire.TraceRow, sign int) {
	m.log.CountKept(row.Workflow, sign*(traceRowBytes+len(row.Workflow)+len(row.Tool)))
}

// mayHaveSeenTrace returns an error for a seal that follows a trace of its id. It lets through a decline with no opaque
// answers, such as the one that ends a decline's check, which may itself have undone the call.
func (m *Machine) mayHaveSeenTrace(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	if m.traces.Len() == 0 || seal.Decline != nil && len(seal.OpaqueReads)+len(seal.PendingCalls)+len(seal.Refusals) == 0 {
		return nil
	}
	row := m.traces.Get(t.Id.Workflow)
	if row == nil {
		return nil
	}
	err := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q cannot go on, because its call of %s has been undone, and it may have taken the trace of that "+
		"for the call itself (undo_leaves_trace). Start a workflow with another id, and with arguments that the service has not seen", t.Id.Workflow, row.Tool)
	err.Retryable = false
	return err
}

// forgetTraces drops the traces that are older than outcome_memory, unless their workflows have yet to end.
func (m *Machine) forgetTraces() {
	var old []string
	for row := range m.traces.All() {
		if m.log.ClockUs-row.UndoneUs > m.log.Settings.OutcomeMemoryUs {
			old = append(old, row.Workflow)
		}
	}
	slices.Sort(old)
	for _, workflow := range old {
		if len(m.attempts.Branches(workflow)) > 0 || m.submissions.Get(workflow) != nil {
			m.traces.Edit(workflow).UndoneUs = m.log.ClockUs
			continue
		}
		m.countTrace(m.traces.Get(workflow), -1)
		m.traces.Delete(workflow)
	}
}
