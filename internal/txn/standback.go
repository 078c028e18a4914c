package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// A request for approval that expires has cost a turn on its resources, and its caller may try again at once. If nobody
// is answering that workflow, it takes turns for ever, and keeps those that can finish from theirs:
//
//	six workflows that nobody answers ask, expire and ask again     a seventh is answered, but often too late
//	each needs one account for a second in order to ask             the seventh can ask only once in seven seconds
//
// So the next attempt of an id whose request has expired **stands back** while others claim the resource that it had
// to yield (P14). It has no timestamp, claim or pending call meanwhile, so nobody waits for it. An answer that comes too
// late ends that, since it shows that a person attends to the workflow. So does a limit, so that it cannot starve.

const (
	// standBackUs is counted from the request that expired, so one that was open for longer holds nothing back.
	standBackUs = 120_000_000
	// otherWorkflows stands for the resource in the wait of an attempt that stands back.
	otherWorkflows = "(workflows that may be answered)"
)

// afterExpiry returns what an attempt whose request has expired leaves to the next one of its id, or nil.
func afterExpiry(t *attempts.Attempt, request *wire.ApprovalRequest) *wire.RetryState {
	if t.Yielded == "" {
		return turnOf(t)
	}
	return &wire.RetryState{Resource: t.Contested, Yielded: t.Yielded, StandsBackUntilUs: request.SinceUs + standBackUs}
}

// inherit gives an attempt that has just opened the retry state of its id. scope is that of its first command.
func (m *Machine) inherit(t *attempts.Attempt, scope []string) {
	retryState := m.dispatch.RetryState(t.Id.Workflow)
	if retryState.GetStandsBackUntilUs() <= m.log.ClockUs {
		m.claims.Inherit(t, scope, retryState)
		return
	}
	t.Contested, t.Yielded = retryState.Resource, retryState.Yielded
	t.StandsBackUntilUs = min(retryState.StandsBackUntilUs, m.log.ClockUs+max(0, t.Id.DeadlineUs-m.log.ClockUs)/4)
}

// standBack returns a blocker if an attempt's command must wait for that reason. Otherwise the attempt takes its place.
func (m *Machine) standBack(t *attempts.Attempt, command *wire.Command) *claims.Blocker {
	if t.StandsBackUntilUs == 0 {
		return nil
	}
	asksForTurn := command.GetBegin() != nil || command.GetLogCall() != nil || command.GetOpaqueRead() != nil
	if asksForTurn && m.mustStandBack(t) {
		return &claims.Blocker{Resource: otherWorkflows}
	}
	if t.StandsBackUntilUs = 0; t.Contested != "" {
		m.claims.Inherit(t, command.GetBegin().GetScope(), turnOf(t))
	}
	return nil
}

func (m *Machine) mustStandBack(t *attempts.Attempt) bool {
	return m.log.ClockUs < t.StandsBackUntilUs && t.Timestamp == 0 && m.claims.Frontier(t.Yielded) != nil
}

// wakeThoseThatStandBack is part of each sweep.
func (m *Machine) wakeThoseThatStandBack() {
	m.claims.WakeChosenWaitersOnName(otherWorkflows, func(t *attempts.Attempt) bool { return !m.mustStandBack(t) })
}

// noteLateAnswer takes a person's answer that fits no request of its workflow.
func (m *Machine) noteLateAnswer(workflow string) {
	if retryState := m.dispatch.RetryState(workflow); retryState.GetStandsBackUntilUs() != 0 {
		m.dispatch.LeaveRetryState(workflow, &wire.RetryState{Resource: retryState.Resource})
	}
	for _, t := range m.attempts.Branches(workflow) {
		if t.StandsBackUntilUs != 0 {
			t.Edit()
			t.StandsBackUntilUs = m.log.ClockUs
		}
	}
}
