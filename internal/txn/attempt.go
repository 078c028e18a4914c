package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/leases"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/submissions"
)

// serve executes a command on behalf of an attempt.
func (m *Machine) serve(gateway uint64, command *wire.Command) *wire.Reply {
	m.noteFailedRead(command.Attempt.Workflow, command.Attempt.Grant, command.GetAbort().GetFailedRead())
	if keepAlive := command.GetKeepAlive(); keepAlive != nil {
		m.noteStalledRead(command.Attempt, keepAlive.FailedRead)
	}
	t, ended := m.find(command.Attempt)
	if t == nil && ended == nil {
		ended = m.dispatch.CheckLookup(command.Lookup, m.log.OutcomeHorizon)
	}
	if ended == nil { // not before the lookup, since a grant also ends with a commit that only a home remembers
		ended = m.fenced(t, command)
	}
	if ended != nil {
		m.abandon(gateway, command)
		return ended
	}
	if err := m.checkBar(command); err != nil {
		return &wire.Reply{Error: err}
	}
	var reason *api.Error
	if t == nil {
		t = m.attempts.Open(command.Attempt)
		reason = m.unwelcome(t, command)
		m.inherit(t, command.GetBegin().GetScope())
	}
	t.Edit()
	if lacksToken(t, command.Attempt.Token) {
		t.Tokens = append(t.Tokens, command.Attempt.Token)
	}
	if m.deferCommand(t, gateway, command) {
		return nil
	}
	if adopts(command.Attempt, t) && detachedWithoutSeal(t) && len(command.GetBegin().GetScope()) > 0 {
		m.claims.Rejoin(t)
	}
	m.adopt(t, command.Attempt)
	t.Id.Detailed = t.Id.Detailed || command.Attempt.Detailed
	if abort := command.GetAbort(); abort != nil || reason != nil {
		stopped := m.operatorStops(t, command)
		ended := m.abortRun(t, cmp.Or(abort.GetReason(), reason), toolsOf(t, command))
		if row := m.submissions.Holds(t.Id.Workflow, t.Id.Grant); row != nil && abort.GetMayRecur() {
			m.submissions.LoseToRecurrence(row, abort.Reason.GetMessage())
		}
		if stopped {
			m.cancelSubmissionOf(t, abort.Reason)
		} else if abort != nil && t.Id.Grant == 0 {
			m.noteUnheardAbort(command.Attempt)
		}
		return &wire.Reply{Outcome: ended}
	}
	if !m.follow(t, command.Attempt.Incarnation) {
		m.abandon(gateway, command)
		return moved(t)
	}
	t.ActiveUs = m.log.ClockUs
	switch body := command.Body.(type) {
	case *wire.Command_Begin:
		begun(t, gateway)
		standsBack := t.StandsBackUntilUs != 0 && len(body.Begin.Scope) > 0
		if !standsBack && m.awaitedAtBegin(t) == "" {
			return m.begin(t, body.Begin)
		}
	case *wire.Command_Query: // true only while the attempt is open, since an abort undoes what it has seen
		if quiet := body.Query.GetQuiet(); m.tooOld(quiet.GetSince()) {
			m.claims.KeepHorizons(t, quiet.Resources)
		}
		if quiet := body.Query.GetQuiet(); quiet.GetEndsClaims() {
			m.claims.DropQuiet(t, quiet.Resources)
		}
		m.coverForRead(t, body.Query.GetQuiet())
		return m.Query(body.Query)
	case *wire.Command_KeepAlive:
		t.Absent = body.KeepAlive.Absent && !t.MultiGateway
		if row := m.submissions.Holds(t.Id.Workflow, t.Id.Grant); row != nil {
			m.submissions.SetStalled(row, body.KeepAlive.Stalled)
		}
		return &wire.Reply{RestedUs: m.claims.RestedUs(t)}
	}
	w := m.scratch.waits.Next()
	*w = wire.Wait{Gateway: gateway, Command: command, SinceUs: m.log.ClockUs}
	return m.submit(t, w)
}

// begin claims an attempt's scope, and tells its gateway what the attempt has done elsewhere.
func (m *Machine) begin(t *attempts.Attempt, begin *wire.Begin) *wire.Reply {
	if t.Timestamp == 0 && !m.hasRoomToClaim(t, len(begin.Scope)) {
		return &wire.Reply{Outcome: m.abort(t, m.log.KeepsTooMuch())}
	}
	m.claims.ClaimScope(t, begin.Scope)
	return m.withWhatWasKept(t, &wire.Reply{
		PendingCalls: briefPendingCalls(t), Undoing: t.Undoing > 0, WorkflowName: m.submittedName(t.Id), FailedRead: m.submissions.Obstacle(t.Id).GetRead(),
		Races: m.submissions.Races(t.Id), HasIntent: m.anotherMayCommit(t.Id),
		ApprovalRequest: m.approvals.Request(t).GetAsk().GetDigest(), ClockUs: m.log.ClockUs, Standing: t.Standing,
	})
}

// begun notes where an attempt was begun. A caller that repeats its Begin on another gateway, with the
// same incarnation, fences neither. It is silent on one of the two, which must not have it taken for dead.
func begun(t *attempts.Attempt, gateway uint64) {
	if t.BegunOn != 0 && t.BegunOn != gateway {
		t.MultiGateway, t.Absent = true, false
	}
	t.BegunOn = gateway
}

// find returns the attempt if it is open, or a reply if it may not be.
func (m *Machine) find(id *wire.Attempt) (*attempts.Attempt, *wire.Reply) {
	for _, t := range m.attempts.Branches(id.Workflow) {
		if wire.InputsDiffer(t.Id, id) {
			return nil, outcome.Reused(id)
		}
		if t.Id.Attempt == id.Attempt {
			return t, nil
		}
	}
	if m.submittedWithOtherInput(id) {
		return nil, outcome.Reused(id)
	}
	if row := m.unconfirmed.Get(id.Workflow); row != nil {
		return nil, answerForUnconfirmed(row, id)
	}
	return nil, m.dispatch.Ended(id)
}

func moved(t *attempts.Attempt) *wire.Reply {
	return cluster.Failure(api.Error_UNAVAILABLE, "workflow %q has been resumed elsewhere", t.Id.Workflow)
}

// maxBranches bounds the open attempts of one id, since every command of the id looks at all of them.
// A branch that is refused may be tried again, and is then told of the commit if another has won.
// The SDKs know the refusal by the end of its message, and do not count it as an attempt.
const maxBranches = 128

// unwelcome says why an attempt that has just opened cannot go on.
func (m *Machine) unwelcome(t *attempts.Attempt, command *wire.Command) *api.Error {
	switch {
	case !m.leases.Admits(t.Id):
		return leases.Lost(t.Id.Lease)
	case t.Id.DeadlineUs <= m.log.ClockUs:
		return m.tooLate(t)
	case len(m.attempts.Branches(t.Id.Workflow)) > maxBranches:
		return api.Errorf(api.Error_OVERLOADED, "%d attempts of workflow %q are open already", maxBranches, t.Id.Workflow)
	case hasBegun(command):
		m.waitingLists.NoteAdmission(wire.OpenBound, t.Id.Workflow)
	case !m.mayStart(t.Id):
		return m.log.KeepsTooMuch()
	case !m.waitingLists.Admits(wire.OpenBound, t.Id.Workflow, m.countOpen()-1, uint64(m.log.Settings.MaxOpen)):
		return m.tooMany()
	}
	return nil
}

// hasBegun reports whether the first command that the log sees of an attempt follows a Begin that was answered by a peek.
// The bounds on new work were applied then. Otherwise:
//
//	a is let in by a peek, and pays for its model's steps     others reach the bound
//	a seals, which opens it in the log                        it is refused as new work
func hasBegun(first *wire.Command) bool {
	return first.GetBegin() == nil || first.Attempt.Incarnation > 0
}

// mayStart reports whether the replicas have room for a new attempt. A submitted workflow was let in by its first grant.
func (m *Machine) mayStart(id *wire.Attempt) bool {
	return id.Grant != 0 || m.log.MayKeepMore(id.Workflow)
}

// countOpen counts the attempts that MaxOpen bounds. A detached attempt may wait for a day, and must keep nobody out
// meanwhile. The bound on submissions covers those.
func (m *Machine) countOpen() uint64 {
	return uint64(m.attempts.Len() - m.submissions.CountDetached())
}

func (m *Machine) tooMany() *api.Error {
	return api.Errorf(api.Error_OVERLOADED, "%d workflows are open already", m.log.Settings.MaxOpen)
}

func (m *Machine) tooLate(t *attempts.Attempt) *api.Error {
	if m.approvals.Request(t) != nil {
		return api.Errorf(api.Error_DEADLINE, "workflow %q was not approved in time", t.Id.Workflow)
	}
	return api.Errorf(api.Error_DEADLINE, "workflow %q passed its deadline%s", t.Id.Workflow, m.describeWaitForUndo(t))
}

// follow moves an attempt to a later incarnation, and reports whether the given one is the latest.
//
// Without it, a gateway that was paused while it held a seal could wake and
// commit a run that the worker has long since repaired and replaced.
func (m *Machine) follow(t *attempts.Attempt, incarnation uint32) bool {
	if incarnation > t.Incarnation {
		t.Incarnation, t.NextSeal = incarnation, 0
		t.BegunOn, t.MultiGateway, t.Absent = 0, false, false
		m.endWaits(t, moved(t))
	}
	return incarnation == t.Incarnation
}

// abort ends an attempt, unless it has an intent. That is only revoked, and there is no outcome yet.
func (m *Machine) abort(t *attempts.Attempt, reason *api.Error) *api.Outcome {
	return m.abortRun(t, reason, t.Seal().GetTools())
}

// toolsOf returns the tools that an attempt's run has called, as far as they are known when a command ends it.
func toolsOf(t *attempts.Attempt, command *wire.Command) wire.ToolSet {
	return slices.MaxFunc([][]byte{command.GetAbort().GetTools(), command.GetSeal().GetTools(), t.Seal().GetTools()},
		func(a, b []byte) int { return len(a) - len(b) })
}

// submittedName returns the name under which an attempt's workflow was submitted, if it was.
func (m *Machine) submittedName(id *wire.Attempt) string {
	if id.Grant == 0 {
		return ""
	}
	if row := m.submissions.Get(id.Workflow); row != nil {
		return row.Name
	}
	return ""
}

// abortRun is abort for a caller that knows which tools the last run called.
func (m *Machine) abortRun(t *attempts.Attempt, reason *api.Error, tools wire.ToolSet) *api.Outcome {
	if len(t.Waits) > 0 && t.Id.Grant != 0 {
		m.submissions.Excuse(t.Id.Workflow, t.Id.Grant) // if it is out of time, it was being kept waiting
	}
	if t.HasIntent {
		m.intents.Revoke(t, reason)
		return nil
	}
	outcome := &api.Outcome{State: api.Outcome_ABORTED, Attempt: t.Id.Attempt, Epoch: m.log.Next(), Error: reason}
	m.log.Aborted++
	if reason.GetRetryable() || t.Id.Grant != 0 { // a submission goes on until its final outcome, which drops the yes
		m.approvals.LeaveYes(t)
	}
	m.remember(t, outcome, tools)
	m.end(t, outcome)
	// A function that hangs in a live worker may never release its grant.
	if row := m.submissions.Holds(t.Id.Workflow, t.Id.Grant); row != nil && reason.GetCode() == api.Error_DEADLINE {
		m.timeOut(row, t, reason.Message)
	}
	return outcome
}

// abortLeaving is abort that leaves a retry state, unless that is nil, to the next attempt of the id.
func (m *Machine) abortLeaving(t *attempts.Attempt, reason *api.Error, retryState *wire.RetryState) {
	if reason.GetCode() == api.Error_DEADLOCK {
		m.noteRefusal(deadlockBound, t.Id.Workflow)
	}
	m.abort(t, reason)
	if retryState != nil {
		m.dispatch.LeaveRetryState(t.Id.Workflow, retryState)
	}
}

// end compensates whatever pending calls a decided attempt has left, and removes it from every part.
func (m *Machine) end(t *attempts.Attempt, outcome *api.Outcome) {
	cluster.Assert(!t.Decided, "an attempt is decided once")
	t.Edit()
	t.Decided = true
	reply := m.blank()
	reply.Outcome = outcome
	m.endCovers(t, outcome)
	m.endWaits(t, reply)
	earlierUndo := t.LastUndo
	m.undoAll(t)
	if row := m.submissions.Get(t.Id.Workflow); row != nil {
		if t.LastUndo != earlierUndo {
			m.submissions.CountCompensated(row)
		}
		m.submissions.AttemptEnded(row, t.Id, t.LastUndo)
	}
	m.accounts.End(t)
	m.intents.LeavePhase(t)
	m.claims.End(t)
	m.approvals.End(t)
	m.endTraces(t, outcome)
	m.attempts.Close(t)
}

// remember writes a decision down. Call it after the effects of a commit have been given their ids.
func (m *Machine) remember(t *attempts.Attempt, decision *api.Outcome, tools wire.ToolSet) {
	row := &m.scratch.outcome
	*row = wire.OutcomeRow{Outcome: decision, Digest: t.Id.Digest, ExactDigest: t.Id.ExactDigest, ExpiresUs: m.log.ClockUs + m.log.Settings.OutcomeMemoryUs}
	row.Tools, row.Name = tools, m.submittedName(t.Id)
	if decision.State == api.Outcome_COMMITTED {
		row.LastEffect = m.log.Position
		m.addTombstone(t.Id.Workflow, row)
		m.markTombstone(t.Id.Workflow, row)
	}
	if outcome.Final(decision) {
		submission := m.submissions.Get(t.Id.Workflow)
		decision.AnswerDigests, decision.SignalDigest = submission.GetAnswerDigests(), submissions.SignalDigest(submission)
	}
	m.hashDecision(decision)
	m.dispatch.Remember(t.Id.Workflow, row)
	if outcome.Final(decision) {
		m.submissions.End(t.Id.Workflow, decision)
		m.noteEndedID(t.Id.Workflow)
		m.approvals.ForgetExpired(t.Id.Workflow)
		m.overflow.Leave(t.Id.Workflow)
	}
}

// fireTimers ends the attempts whose deadlines have come and the claims whose budgets have run out, in the order of their times.
func (m *Machine) fireTimers() {
	for {
		overdue := m.attempts.FirstOverdue()
		overrun, atUs := m.claims.FirstOverrun()
		switch {
		case overdue == nil && overrun == nil:
			return
		case overrun == nil || overdue != nil && overdue.Id.DeadlineUs <= atUs:
			m.expire(overdue)
		case overrun.Id.DeadlineUs <= m.log.ClockUs:
			m.expire(overrun)
		default:
			m.claims.Overrun(overrun)
			m.settle() // those it blocked go first, or it would just claim again
			m.claims.Wake(overrun)
		}
		m.settle()
	}
}

// expire ends an attempt whose time is up. If that is because nobody answered, the next attempt of its
// id goes to the back of the queue, but need not lose a deadlock to learn that there is one.
func (m *Machine) expire(t *attempts.Attempt) {
	if row := m.awaitsApproval(t); row != nil {
		m.submissions.GiveUp(row, m.tooLate(t).Message) // silence is not a no
	}
	var retryState *wire.RetryState
	if request := m.approvals.Request(t); request != nil {
		retryState = afterExpiry(t, request)
		m.approvals.NoteExpiry(t)
	}
	m.abortLeaving(t, m.tooLate(t), retryState)
}
