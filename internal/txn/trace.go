package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/outcome"
)

// This file tells package traces what happens to calls and answers.

// noteAnswersBeneath takes the answers that a run has had before a call that has just been logged.
// Those that a commit has overtaken since they were given are left out.
func (m *Machine) noteAnswersBeneath(t *attempts.Attempt, answers []*wire.Told) {
	var unchanged []*wire.Told
	for _, told := range answers {
		if !m.changedSince(t, told.Resources, told.Since) {
			unchanged = append(unchanged, told)
		}
	}
	m.traces.Know(t.Id.Workflow, unchanged)
}

// noteTrace takes a call whose undo is about to enter the outbox.
func (m *Machine) noteTrace(t *attempts.Attempt, c *attempts.Call) {
	switch {
	case m.mayLeaveUndescribedTrace(c):
		m.traces.LeaveUndescribed(t.Id.Workflow, &c.PendingCall)
	case !c.LeavesTrace:
	default:
		m.traces.Leave(t.Id.Workflow, &c.PendingCall)
	}
}

// endTraces takes an attempt that has been decided, and whose calls have been compensated.
func (m *Machine) endTraces(t *attempts.Attempt, decision *api.Outcome) {
	if !m.traces.Empty() && len(m.attempts.Branches(t.Id.Workflow)) == 1 {
		m.traces.End(t.Id.Workflow, outcome.Final(decision))
	}
}

func (m *Machine) isBeingTried(workflow string) bool {
	return len(m.attempts.Branches(workflow)) > 0 || m.submissions.Get(workflow) != nil
}
