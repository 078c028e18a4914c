package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/leases"
	"sluice/internal/txn/submissions"
)

// serveSubmission executes the commands about submitted workflows. It reports false for any other.
func (m *Machine) serveSubmission(gateway uint64, command *wire.Command) (reply *wire.Reply, served bool) {
	switch body := command.Body.(type) {
	case *wire.Command_Submit:
		return m.submitWorkflow(body.Submit, command.Lookup), true
	case *wire.Command_Signal:
		return m.signal(command.Attempt, body.Signal, command.Lookup), true
	case *wire.Command_Watch:
		return m.watchSubmission(body.Watch, &wire.Waiter{Gateway: gateway, Command: command.Id}), true
	case *wire.Command_Take:
		return m.take(body.Take, &wire.Waiter{Gateway: gateway, Command: command.Id}), true
	case *wire.Command_Steer:
		return m.steer(body.Steer), true
	case *wire.Command_RecordSteps:
		m.submissions.RecordAll([]*api.RecordSteps{body.RecordSteps})
	case *wire.Command_GatheredSteps:
		m.submissions.RecordAll(body.GatheredSteps.GetRecords())
	case *wire.Command_Release:
		m.releaseGrant(body.Release, nil)
	case *wire.Command_PauseWithReads:
		m.releaseGrant(body.PauseWithReads.Release, body.PauseWithReads.Reads)
	case *wire.Command_UnansweredTake:
		m.submissions.EndTake(body.UnansweredTake)
	case *wire.Command_Excuse:
		m.noteFailedRead(body.Excuse.GetWorkflow(), body.Excuse.GetGrant(), body.Excuse.GetFailedRead())
		m.submissions.Excuse(body.Excuse.GetWorkflow(), body.Excuse.GetGrant())
	case *wire.Command_Wake:
		m.submissions.Wake(body.Wake)
		return nil, true // nobody waits for it
	case *wire.Command_EndedBefore:
		m.submissions.End(body.EndedBefore, nil)
	case *wire.Command_Repeated:
		if !m.submissions.Get(body.Repeated).GetDerived() {
			m.submissions.End(body.Repeated, nil)
		}
	default:
		return nil, false
	}
	return m.blank(), true
}

// watchSubmission changes nothing unless the request waits.
func (m *Machine) watchSubmission(r *api.GetSubmissionRequest, waiter *wire.Waiter) *wire.Reply {
	if withheld := m.withheldSubmission(r.Workflow); withheld != nil {
		return &wire.Reply{Submission: withheld}
	}
	return m.submissions.Watch(r, waiter)
}

// submittedWithOtherInput keeps a workflow that is run directly from ending a submission with a result that is not its own.
// An id that an intent is about to submit counts too, since nothing can stop that commit.
func (m *Machine) submittedWithOtherInput(id *wire.Attempt) bool {
	return wire.InputsDiffer(m.submissions.Get(id.Workflow), id) || wire.InputsDiffer(m.intents.Submits(id.Workflow), id)
}

func (m *Machine) take(take *wire.Take, waiter *wire.Waiter) *wire.Reply {
	if lease := take.Request.Lease; lease == 0 || !m.leases.Admits(&wire.Attempt{Lease: lease, Workflow: take.Owner}) {
		return &wire.Reply{Error: leases.Lost(lease)}
	}
	if take.Request.LacksOffers() {
		return cluster.Failure(api.Error_INVALID, "this worker gives no schemas for its workflows' inputs, and might drop a field of one: upgrade its SDK")
	}
	return m.submissions.Take(take, waiter)
}

// releaseGrant takes a worker's word that it no longer runs a submission. A late or repeated one names an old grant.
func (m *Machine) releaseGrant(r *api.Release, buried []*wire.BuriedRead) {
	row := m.submissions.Holds(r.Workflow, r.Grant)
	if row == nil {
		return
	}
	if submissions.OperatorAborted(row, r.Attempt) && m.cancel(row, cmp.Or(r.Reason, "aborted on request")).GetCode() != api.Error_SEALED {
		return
	}
	m.submissions.NoteReading(row, r.SawRefusal)
	t := m.releasedAttempt(row, r.Attempt)
	if r.Kind == api.Release_PAUSE {
		if !m.askedInVain(row, t, r.QuestionNumber) {
			m.submissions.Win(row, r.Attempt)
			m.pause(row, t, r.Question, buried)
		}
		return
	}
	if t != nil {
		m.abort(t, api.Errorf(api.Error_REQUESTED, "its worker has released it"))
	}
	switch {
	case r.Kind == api.Release_PARK:
		m.submissions.GiveUp(row, r.Reason)
	case row.LostBranch != "":
		m.submissions.LoseRace(row)
	case r.Kind == api.Release_HUNG:
		m.submissions.TimeOut(row, r.Reason)
	case r.Kind == api.Release_FAIL && submissions.EndsUnread(row):
		m.submissions.GiveUp(row, r.Reason)
	case r.Kind == api.Release_FAIL && m.fail(row, api.Errorf(api.Error_FAILED, "%s", r.Reason)):
	case r.Kind == api.Release_RAISED:
		m.submissions.Raise(row, r.Reason)
	case r.Kind == api.Release_UNFIT:
		m.submissions.HandBack(row, r.Reason)
	default:
		m.submissions.Retry(row, r.Reason, int64(r.RetryAfterMs))
	}
}

// expireGrants takes submissions away from functions that hang in live workers. An open attempt has a deadline of its
// own, but that does not cover these:
//
//	an attempt has only read, so the log has not heard of it     its gateway dies, and its function hangs
//	an attempt loses a deadlock                                  its function hangs, and never hears of that
func (m *Machine) expireGrants() {
	for _, row := range m.submissions.Overdue() {
		switch {
		case len(m.attemptsUnder(row.Workflow, row.Grant)) > 0:
		case row.Attempted:
			m.submissions.Retry(row, "its attempt aborted, and its function did not return", 0)
		default:
			m.submissions.Lose(row, "its function did not return within the timeout")
		}
	}
}

// attemptsUnder returns the open attempts of a grant.
func (m *Machine) attemptsUnder(workflow string, grant uint64) (under []*attempts.Attempt) {
	for _, t := range m.attempts.Branches(workflow) {
		if t.Id.Grant == grant {
			under = append(under, t)
		}
	}
	return under
}

// releasedAttempt returns the attempt that a release is about, or nil if the log has not heard of it.
func (m *Machine) releasedAttempt(row *submissions.Row, attempt uint32) *attempts.Attempt {
	for _, t := range m.attemptsUnder(row.Workflow, row.Grant) {
		if row.Branches <= 1 || t.Id.Attempt == attempt {
			return t
		}
	}
	return nil
}

// abortLosers ends the branches of the grants that have ended, except one that waits for a person (W14). Otherwise:
//
//	branches 0 and 1 charge, and 0 asks for approval, which ends the grant     the worker's abort of 1 is fenced
//	branch 1's charge stands until its deadline                                and blocks all who need its resources
func (m *Machine) abortLosers() {
	for races := m.submissions.EndedRaces(); len(races) > 0; races = m.submissions.EndedRaces() {
		for _, race := range races {
			for _, t := range m.attemptsUnder(race.Workflow, race.Grant) {
				if !detached(t) {
					m.abort(t, suspended(t.Id).Outcome.Error)
				}
			}
		}
		m.settle()
		m.tellListeners()
	}
}

// timeOut takes a submission's attempt that has run out of time. Branches have one time-out, so their grant ends with the last.
func (m *Machine) timeOut(row *submissions.Row, t *attempts.Attempt, reason string) {
	switch {
	case row.Branches > 1 && t.Id.DeadlineUs > m.log.ClockUs: // it was idle
		m.submissions.LoseToRecurrence(row, reason)
	case row.Branches <= 1 || len(m.attemptsUnder(row.Workflow, row.Grant)) == 0:
		m.submissions.TimeOut(row, reason)
	}
}

// fail gives a submission's id a final outcome that is no commit, and so ends the submission.
// It reports false if an attempt has an intent, which may yet commit.
func (m *Machine) fail(row *submissions.Row, reason *api.Error) bool {
	if m.hasIntent(row.Workflow) {
		return false
	}
	for _, t := range slices.Clone(m.attempts.Branches(row.Workflow)) {
		m.abort(t, api.Errorf(api.Error_REQUESTED, "%s", reason.Message))
	}
	failure := &api.Outcome{State: api.Outcome_ABORTED, Epoch: m.log.Next(), Error: reason, AnswerDigests: row.AnswerDigests}
	failure.SignalDigest = submissions.SignalDigest(row)
	m.dispatch.Remember(row.Workflow, &wire.OutcomeRow{
		Outcome: failure, Digest: row.Digest, ExactDigest: row.ExactDigest, ExpiresUs: m.log.ClockUs + m.log.Settings.OutcomeMemoryUs, Name: row.Name,
	})
	m.noteEndedID(row.Workflow)
	m.approvals.ForgetExpired(row.Workflow)
	m.submissions.End(row.Workflow, failure)
	return true
}

func (m *Machine) hasIntent(workflow string) bool {
	return slices.ContainsFunc(m.attempts.Branches(workflow), (*attempts.Attempt).GetHasIntent)
}

// steer takes a person's word about a submission. The reply has no submission if that has ended.
func (m *Machine) steer(r *api.SteerRequest) *wire.Reply {
	if withheld := m.withheldSubmission(r.Workflow); withheld != nil {
		return cluster.Failure(api.Error_INVALID, "%s", withheld.Reason)
	}
	allowed := r.Action == api.SteerRequest_RETRY && !r.InBulk && m.allowCalls(r.Workflow)
	row := m.submissions.Get(r.Workflow)
	if row == nil {
		return &wire.Reply{MayCallAgain: allowed}
	}
	switch r.Action {
	case api.SteerRequest_ANSWER:
		if err := m.submissions.Answer(row, &api.RecordedStep{Key: r.Key, ResultJson: r.AnswerJson}); err != nil {
			return &wire.Reply{Error: err}
		}
	case api.SteerRequest_CANCEL:
		if r.InBulk && submissions.ParkedForRefusal(row) {
			return cluster.Failure(api.Error_INVALID, "workflow %q is parked: %s", row.Workflow, row.Reason)
		}
		if err := m.cancel(row, r.Reason); err != nil {
			return &wire.Reply{Error: err}
		}
		return m.blank()
	case api.SteerRequest_DONE:
		return m.endAsCommitted(row, r.ResultJson)
	case api.SteerRequest_RETRY:
		return m.retrySubmission(row, r)
	}
	return &wire.Reply{Submission: m.submissions.Describe(row)}
}

// Tell implements submissions.Owner.
func (m owner) Tell(w *wire.Waiter, r *wire.Reply) {
	if m.reply != nil {
		r.Id = w.Command
		m.reply(w.Gateway, m.marked(r))
	}
}

// Settled implements submissions.Owner. Otherwise a resumed workflow would charge again before its first charge was refunded.
func (m owner) Settled(row *submissions.Row) bool {
	return row.OwedUndos == 0 && (row.LastUndo == 0 || !m.outbox.Has(row.LastUndo)) && !m.hasIntent(row.Workflow)
}

// Worker implements submissions.Owner.
func (m owner) Worker(lease uint64) string { return m.leases.Worker(lease) }
