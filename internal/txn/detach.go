package txn

import (
	"bytes"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/submissions"
)

// The attempt of a submitted workflow is detached while it waits for a person: it leaves its worker and that worker's
// lease, and stays open. The next worker adopts it, runs the function from its recorded steps, and finds its reversible
// calls made already (W5). Were the attempt aborted instead:
//
//	a workflow charges, and asks to mail the receipt     it aborts, is refunded, and a person says yes
//	it runs again, charges, and gets another receipt     that mail is not the one that was approved, so it asks again

// maxDetachedUs is how long an attempt that has no approval request keeps its reversible calls without a worker.
// Its submission outlasts that, and starts another attempt.
const maxDetachedUs = 24 * 3600 * 1_000_000

// fenced returns the reply to a command that comes from a worker which no longer has the workflow, or nil (W4).
// t is the command's attempt, if that is open.
//
//	an attempt is detached, and its worker does not hear     another worker adopts it, and charges
//	the first worker gives up, and aborts the attempt        the second worker's run is lost, and with it the yes
func (m *Machine) fenced(t *attempts.Attempt, command *wire.Command) *wire.Reply {
	id := command.Attempt
	if id.Grant == 0 && (t == nil || t.Id.Grant == 0 || command.GetAbort() != nil) {
		return nil // it is no submission's, or an operator aborts it
	}
	if row := m.submissions.Holds(id.Workflow, id.Grant); row != nil {
		if t != nil && adopts(id, t) && t.Id.Attempt != row.Attempt {
			return suspended(id) // somebody runs the id directly, and this is their attempt
		}
		return nil
	}
	if t != nil && t.HasIntent && t.Id.Grant == id.Grant && !detached(t) {
		return nil // it may yet commit, so its worker is told the verdict
	}
	return suspended(id)
}

func suspended(id *wire.Attempt) *wire.Reply {
	reason := api.Errorf(api.Error_SUSPENDED, "submitted workflow %q has left this worker", id.Workflow)
	return &wire.Reply{Outcome: &api.Outcome{State: api.Outcome_ABORTED, Attempt: id.Attempt, Error: reason}}
}

// adopts reports whether a command comes under another grant than its attempt has.
func adopts(id *wire.Attempt, t *attempts.Attempt) bool {
	return id.Grant != 0 && id.Grant != t.Id.Grant
}

// adopt gives a detached attempt to the worker whose first command this is. Incarnations start again, since the grant
// fences all earlier ones.
func (m *Machine) adopt(t *attempts.Attempt, id *wire.Attempt) {
	if !adopts(id, t) {
		return
	}
	m.endWaits(t, suspended(t.Id))
	t.Id.Grant, t.Id.Lease = id.Grant, m.submissions.Get(id.Workflow).Lease
	t.Incarnation, t.NextSeal, t.BegunOn, t.MultiGateway, t.Absent = 0, 0, 0, false, false
	if id.DeadlineUs != 0 { // which an abort may lack
		m.attempts.SetDeadline(t, id.DeadlineUs)
	}
	m.endWaitForPerson(t)
	m.forgetRefusals(t)
}

// forgetRefusals has an adopted run make its refused calls again, since a refusal is the usual reason to pause:
//
//	a seat is refused, and the workflow asks a person to free it     the person does so, and answers
//	the next run is given the old refusal                            it commits "sold out", and the service was never asked
//
// A call that is refused later, but was sent before now, is left to validation: see approvals.Stale.
func (m *Machine) forgetRefusals(t *attempts.Attempt) {
	refused := func(c *attempts.Call) bool {
		return c.Result != nil && c.Result.Kind != wire.Result_DONE && !m.approvals.KeepsRefusal(t, c)
	}
	t.RefusedBefore = nil
	for _, c := range t.PendingCalls {
		if refused(c) {
			t.RefusedBefore = append(t.RefusedBefore, bytes.Clone(c.Name))
		}
	}
	m.undo(t, refused)
}

// withWhatWasKept adds to the reply to a Begin what an adopted run needs in order to leave the attempt's calls standing.
func (m *Machine) withWhatWasKept(t *attempts.Attempt, reply *wire.Reply) *wire.Reply {
	if row := m.submissions.Get(t.Id.Workflow); row != nil && row.Attempt == t.Id.Attempt {
		reply.BuriedReads, reply.RefusedBefore, reply.ApprovedAt = m.submissions.BuriedReads(row), t.RefusedBefore, m.approvals.ApprovedAt(t)
	}
	return reply
}

// detachForApproval frees the worker of a submission whose attempt has asked for approval. The seal stays, so a yes
// commits it with no worker if it is still valid.
func (m *Machine) detachForApproval(t *attempts.Attempt) {
	if row := m.submissions.Get(t.Id.Workflow); row.GetState() == api.Submission_APPROVED && row.Attempt == t.Id.Attempt {
		m.submissions.AwaitApproval(row, t.Id.Attempt) // its turn has come, and it needed no worker to ask
	}
	row := m.submissions.Holds(t.Id.Workflow, t.Id.Grant)
	if row == nil {
		return
	}
	t.Id.Lease = 0
	m.submissions.AwaitApproval(row, t.Id.Attempt)
	seal := t.Seal()
	m.submissions.KeepBuriedReads(row, seal.BuriedReads)
	seal.BuriedReads = nil // so that they need not stay in memory
	for _, w := range t.Waits {
		m.answer(w.Gateway, w.Command, suspended(t.Id))
	}
}

// resumeApproved finds a worker for each approved seal that has been sent back for repair.
func (m *Machine) resumeApproved() {
	for _, row := range m.submissions.Approved() {
		t := m.attempts.Get(&wire.Attempt{Workflow: row.Workflow, Attempt: row.Attempt})
		if t != nil && len(t.Waits) == 0 {
			m.detachWithoutSeal(t)
			m.submissions.Resume(row)
			m.settle()
		}
	}
}

// pause detaches the attempt of a submission that has a question. t is nil if the log has not heard of the attempt.
func (m *Machine) pause(row *submissions.Row, t *attempts.Attempt, question *api.Question, buried []*wire.BuriedRead) {
	switch {
	case t == nil:
		m.submissions.Pause(row, question, row.Attempt)
	case t.Seal() == nil: // a run that is sealed has no question
		if row.WastedAnswers > 0 {
			m.approvals.AskQuestionAgain(t)
		}
		m.detachWithoutSeal(t)
		m.submissions.Pause(row, question, t.Id.Attempt)
		m.submissions.KeepBuriedReads(row, buried)
		m.approvals.NoteBuriedReads(t, buried)
	}
}

// askedInVain counts the last answer as wasted if its run has paused with no more calls and questions than the run before.
// If that keeps happening, it parks the submission and reports true.
// t is as in pause, and number is the question's place in its run, or 0 from a worker that does not say.
func (m *Machine) askedInVain(row *submissions.Row, t *attempts.Attempt, number uint32) bool {
	if t != nil && t.Seal() != nil || number == 0 {
		return false
	}
	progress := number
	if t != nil {
		progress += uint32(len(t.PendingCalls))
	}
	reason := m.submissions.CountPause(row, progress)
	if reason == "" {
		return false
	}
	if t != nil {
		m.abort(t, api.Errorf(api.Error_REQUESTED, "%s", reason))
	}
	m.submissions.GiveUp(row, reason)
	return true
}

// detachWithoutSeal leaves an attempt with no worker, no claim and no command. Its pending calls stand
// until another attempt waits for one of them: see yield.
func (m *Machine) detachWithoutSeal(t *attempts.Attempt) {
	t.Edit()
	t.Id.Lease = 0
	m.attempts.SetDeadline(t, m.log.ClockUs+maxDetachedUs)
	m.endWaits(t, suspended(t.Id))
	m.dropClaims(t)
}

// detachedWithoutSeal reports whether an attempt is detached and has no seal.
func detachedWithoutSeal(t *attempts.Attempt) bool { return detached(t) && len(t.Waits) == 0 }

func detached(t *attempts.Attempt) bool { return t.Id.Grant != 0 && t.Id.Lease == 0 }

// awaitsApproval returns the submission whose detached attempt this is, if that waits for a yes.
func (m *Machine) awaitsApproval(t *attempts.Attempt) *submissions.Row {
	if row := m.submissions.Get(t.Id.Workflow); row.GetState() == api.Submission_AWAITING_APPROVAL && row.Attempt == t.Id.Attempt {
		return row
	}
	return nil
}
