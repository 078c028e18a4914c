package txn

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/approvals"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// requestApproval opens a valid seal's approval request. It returns nil if the attempt has aborted instead,
// or has been given a late yes, after which it must be validated again.
func (m *Machine) requestApproval(t *attempts.Attempt, seal *wire.Seal) *claims.Blocker {
	if m.approvals.UseLateYes(t, seal.Ask) {
		m.endWaitForPerson(t)
		return nil
	}
	if reason := m.approvals.Outrun(t); reason != nil {
		row := m.submissions.Holds(t.Id.Workflow, t.Id.Grant)
		if m.abortLeaving(t, reason, turnOf(t)); row != nil {
			m.submissions.Outrun(row, reason.Message)
		}
		return nil
	}
	limit := m.log.Settings.MaxApprovals
	hasPlace := m.approvals.Called(t) || m.approvals.WithinShare(seal.Ask)
	if !hasPlace && !m.waitingLists.Admits(wire.ApprovalBound, t.Id.Workflow, uint64(m.approvals.Len()), uint64(limit)) {
		m.abort(t, api.Errorf(api.Error_OVERLOADED, "%d workflows are waiting for approval already", limit))
		return nil
	}
	m.approvals.Open(t, seal)
	m.renewLookups(t)
	return m.suspendForApproval(t)
}

// turnOf returns what an attempt that ends for want of a yes leaves to the next one of its id, which
// then need not lose a deadlock to learn that it must take turns.
func turnOf(t *attempts.Attempt) *wire.RetryState {
	if t.Contested == "" {
		return nil
	}
	return &wire.RetryState{Resource: t.Contested}
}

// suspendForApproval drops all of an attempt's claims while a person decides (P7). Its scope is not claimed again.
// Its pending calls stand until another attempt waits for one of them: see yield. An attended attempt claims what it read instead.
func (m *Machine) suspendForApproval(t *attempts.Attempt) *claims.Blocker {
	if m.approvals.Attended(t) {
		m.claimReads(t, t.Seal())
	}
	m.dropClaims(t)
	m.detachForApproval(t)
	return &claims.Blocker{Resource: approvals.Person}
}

// dropClaims spares the claims of an attended attempt's repair (P15).
func (m *Machine) dropClaims(t *attempts.Attempt) {
	if untilUs := m.approvals.AttendedUntil(t); untilUs != 0 {
		m.claims.KeepUntil(t, untilUs)
	} else {
		m.claims.Release(t)
	}
	m.claims.ReleaseScope(t)
	m.claims.ReleaseAdvisory(t, nil)
	m.claims.WakeWaitersFor(t)
}

// awaitsPerson reports whether an attempt is in a wait that may take hours, and so must be in nobody's way.
func (m *Machine) awaitsPerson(t *attempts.Attempt) bool {
	return (m.approvals.AwaitsPerson(t) || detachedWithoutSeal(t)) && !m.approvals.Attended(t)
}

// tendTurns is part of each sweep.
func (m *Machine) tendTurns(elapsedUs int64) {
	m.endTurnsWithoutSlots()
	for _, t := range m.approvals.TendTurns(elapsedUs, m.claims.AwaitedOn) {
		m.resumeSeal(t)
	}
}

// endTurnsWithoutSlots keeps an attended submission from holding others up while it waits for their slots. Otherwise:
//
//	an attended submission leaves its worker     rivals take every slot, and wait for its claims
//	a person says yes, and it needs a worker     nothing moves until the turn is over, and the record then rests for minutes
func (m *Machine) endTurnsWithoutSlots() {
	if !m.approvals.AnyTurns() {
		return
	}
	lacksSlot := func(t *attempts.Attempt) bool {
		return m.approvals.Attended(t) && m.submissions.LacksSlot(t.Id.Workflow)
	}
	for _, t := range m.claims.Holders(lacksSlot) {
		if detachedWithoutSeal(t) {
			m.approvals.EndTurn(t)
			m.dropClaims(t)
		}
	}
}

// resumeSeal has a seal decided again, now that it has its yes or its turn.
func (m *Machine) resumeSeal(t *attempts.Attempt) {
	m.endWaitForPerson(t)
	m.claims.Wake(t)
	if row := m.awaitsApproval(t); row != nil {
		m.submissions.Approve(row)
	}
}

// maxYields bounds the attempts that yield to waiting commands in one entry, so that they cannot hold up the log.
const maxYields = 1024

// makeWay has a blocker's holder yield, and reports whether that waits for a person. The holders that the command would
// meet next yield with it. To find each by trying the command again would take a look at all the others.
func (m *Machine) makeWay(o *claims.Blocker) bool {
	if m.approvals.AnyTurns() && m.approvals.SendBack(o.Holder) {
		m.dropClaims(o.Holder)
	}
	switch {
	case !m.awaitsPerson(o.Holder):
		return false
	case m.scratch.yields == maxYields:
		return true // see resumeYields
	}
	holders := []*attempts.Attempt{o.Holder}
	if o.Holders != nil {
		holders = slices.Compact(wire.First(o.Holders, maxYields-m.scratch.yields, attempts.ByBirth))
	}
	for _, t := range holders {
		if !m.yield(t) {
			break
		}
		t.Yielded = strings.Clone(o.Resource)
		m.scratch.yields++
	}
	return true
}

// resumeYields wakes the commands for which an earlier entry had no time to make way.
func (m *Machine) resumeYields() {
	for _, t := range m.claims.Holders(m.awaitsPerson) {
		m.claims.WakeWaitersFor(t)
	}
}

// yield compensates the pending calls of an attempt if that waits for a person, and reports whether it does. It is
// called when another attempt waits for one of those calls. All go, since each may have been made on top of the last.
func (m *Machine) yield(t *attempts.Attempt) bool {
	if !m.awaitsPerson(t) {
		return false
	}
	t.Edit()
	if seal := t.Seal(); seal != nil {
		t.Contested = cmp.Or(changesAndReads(t, seal), t.Contested)
	}
	m.undoAll(t)
	return true
}

// endWaitForPerson is the one rule for the end of a wait, be that for a yes or for an answer (I29): what a service
// told the attempt before now must be asked again.
func (m *Machine) endWaitForPerson(t *attempts.Attempt) {
	t.Edit()
	t.ResumedAt = m.log.Position
	m.accounts.ExpireReadings(t)
}

// redo sends a seal back to make its reversible calls again. Its yes stands if its effects stay the same,
// so it claims what it read, like any repair.
func (m *Machine) redo(t *attempts.Attempt, seal *wire.Seal) *wire.Reply {
	reply, _ := m.validate(t, seal)
	m.startRepair(t, seal, reply)
	return reply
}

// decideApproval applies a person's approval or denial. A denial ends every branch of the workflow (I29).
func (m *Machine) decideApproval(command uint64, v *api.ApprovalDecision) *wire.Reply {
	approved, denial, reply := m.approvals.Decide(command, v)
	switch {
	case approved != nil:
		m.resumeSeal(approved)
	case denial != nil:
		for _, t := range slices.Clone(m.attempts.Branches(v.Workflow)) {
			m.abort(t, denial)
		}
	default:
		m.noteLateAnswer(v.Workflow)
	}
	return reply
}
