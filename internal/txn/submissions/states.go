package submissions

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
)

// Resume has a submission wait for a worker, once its approved seal has been sent back for repair.
func (s *Table) Resume(row *Row) { s.transition(row, foundStale, func() { row.Retries = 0 }) }

// requeue is a transition after which the submission waits for a time.
func (s *Table) requeue(row *Row, e event, afterMs int64, change func()) {
	s.transition(row, e, func() {
		// Without a delay it keeps its place, ahead of all that was submitted since.
		if afterMs > 0 {
			row.DueMs = s.nowMs() + afterMs
			row.DueSetMs = s.log.WallMs
		}
		change()
	})
}

// Retry has a submission run again, after an attempt that failed for a reason that may pass.
//
// That is without limit, since an outage may last for any time. But a workflow that charges, and then finds its next
// service down, must not charge and refund its customer every two seconds, so its pause keeps growing.
func (s *Table) Retry(row *Row, reason string, afterMs int64) {
	pause := min(int64(firstRetryMs)<<min(row.Retries, 20), maxRetryMs)
	pause = max(pause, slowPauseMs(row))
	s.requeue(row, interrupted, afterMs+jittered(row, pause), func() {
		row.Retries++
		row.Reason = reason
	})
}

// pausesBetweenTriesMs has the pause after the first try, the second, and each later one.
var pausesBetweenTriesMs = [...]int64{1000, 10_000, 100_000}

// Raise counts a try of a running submission whose function has raised (W11). An exception may be a bug or a passing
// fault, and nobody can tell which. So the workflow is neither failed nor run for ever.
func (s *Table) Raise(row *Row, reason string) {
	s.rows.Edit(row.Workflow).Raised++
	if tries := cmp.Or(offerOf(s.takers.Get(row.Lease), row.Name).GetTries(), loops.DefaultTries); row.Raised >= tries {
		s.GiveUp(row, fmt.Sprintf("it raised in try %d of %d: %s", row.Raised, tries, reason))
		return
	}
	pauseMs := pausesBetweenTriesMs[min(int(row.Raised), len(pausesBetweenTriesMs))-1]
	s.requeue(row, interrupted, max(pauseMs, slowPauseMs(row)), func() { row.Reason, row.Retries = reason, 0 })
}

// jittered returns from half of a pause to all of it. That goes by the submission's position, since every replica must draw the same.
func jittered(row *Row, pauseMs int64) int64 {
	return pauseMs/2 + int64(row.Born*2654435761%uint64(pauseMs/2))
}

// slowPauseMs is the pause of a submission that keeps making calls which are then undone, or 0.
func slowPauseMs(row *Row) int64 {
	n := int64(min(max(row.Compensated, slowAfterCompensated)-slowAfterCompensated, 1000))
	return min(maxRetryMs*n*n, maxSlowRetryMs)
}

// Lose counts an attempt that hung in a live worker. The workflow may be the cause, so it is not run for ever.
// While the cluster has more work than it can do, the likelier cause is Sluice's own delay, and that is not counted.
func (s *Table) Lose(row *Row, reason string) (counted bool) {
	if s.isCrowded(row) && !s.blamesEveryTimeOut() {
		s.Retry(row, reason+", while the cluster had all the work that it could finish", 0)
		return false
	}
	s.lose(row, reason, stopsWorkers, s.companyOfSurvivor(row))
	return true
}

const stopsWorkers = "may be what stops its workers"

// TimeOut ends the grant of a submission whose attempt has run out of time. That is a loss, unless it was being kept waiting.
func (s *Table) TimeOut(row *Row, reason string) {
	if row.Stalled || row.Excused {
		s.Retry(row, reason+keptWaiting, 0)
		return
	}
	if grant := row.Grant; s.Lose(row, reason) {
		row.TimedOut = grant
	}
}

const keptWaiting = ", while it waited for a service or another workflow"

// Excuse notes that a grant's attempt was being kept waiting at its end. That may show only after its time-out
// has been counted as a loss, which is then taken back. A repeat changes nothing.
func (s *Table) Excuse(workflow string, grant uint64) {
	switch row := s.Get(workflow); {
	case row == nil || grant == 0:
	case row.Grant == grant:
		s.rows.Edit(workflow).Excused = true
	case row.TimedOut == grant && row.Lost == loops.MaxLostAttempts && row.State == parked:
		s.requeue(row, unparked, slowPauseMs(row), func() {
			row.Lost, row.TimedOut, row.Reason = loops.MaxLostAttempts-1, 0, "it ran out of time"+keptWaiting
		})
	case row.TimedOut == grant && row.Lost > 0:
		s.rows.Edit(workflow)
		s.unindex(row)
		row.Lost, row.TimedOut = row.Lost-1, 0
		s.index(row)
	}
}

// SetStalled takes a gateway's word on whether a running submission is being kept waiting.
func (s *Table) SetStalled(row *Row, stalled bool) { s.rows.Edit(row.Workflow).Stalled = stalled }

// LoseToRecurrence counts an attempt that ended in a way in which all the next ones may end too.
// That of a branch is counted only if its race is lost: see LoseRace.
func (s *Table) LoseToRecurrence(row *Row, reason string) {
	if row.Branches > 1 {
		s.rows.Edit(row.Workflow).LostBranch = reason
		return
	}
	s.lose(row, reason, "makes no progress", s.companyOfSurvivor(row))
}

// LoseRace ends a grant that has a lost branch, and no other that has committed.
func (s *Table) LoseRace(row *Row) {
	s.lose(row, row.LostBranch, "makes no progress", s.companyOfSurvivor(row))
}

func (s *Table) lose(row *Row, reason, suspicion string, company uint32) {
	lost := row.Lost + 1
	change := func() { row.Lost, row.Company, row.Reason, row.TimedOut = lost, company, reason, 0 }
	switch {
	case lost >= loops.MaxLostAttempts:
		reason = fmt.Sprintf("it has lost %d attempts, and %s. The last: %s", lost, suspicion, reason)
		s.giveUp(row, change)
	case lost >= suspectAfter:
		s.requeue(row, interrupted, max(firstLossMs<<(lost-suspectAfter), slowPauseMs(row)), change)
	default:
		s.requeue(row, interrupted, slowPauseMs(row), change)
	}
}

// Outrun counts an attempt that was lost because its effects changed after every yes. Lost cannot count those, since each
// request for approval clears it. Without a limit, a person would be asked about the workflow for ever.
func (s *Table) Outrun(row *Row, reason string) {
	s.rows.Edit(row.Workflow).Outrun++
	if row.Outrun >= loops.MaxOutrunAttempts {
		s.GiveUp(row, fmt.Sprintf("it has lost %d attempts. The last: %s", row.Outrun, reason))
	}
}

// CountPause takes how far a run has got before its question.
// It says why the submission must be parked instead of asking once more, or returns "".
//
// Only progress clears the count. A workflow may go round several questions.
func (s *Table) CountPause(row *Row, progress uint32) string {
	s.rows.Edit(row.Workflow)
	switch {
	case progress > row.FurthestProgress:
		row.FurthestProgress, row.WastedAnswers = progress, 0
	case progress <= row.Progress:
		row.WastedAnswers++
	}
	if row.Progress = progress; row.WastedAnswers < loops.MaxWastedAnswers {
		return ""
	}
	return fmt.Sprintf("its question changed after each of %d answers. Keep what differs each time out of its questions: "+
		"request ids, the time, a busy record, and the id of a reversible call, which is made again if it follows a refused one "+
		"or another workflow needs its resource. Ask with a read in place of a call that is refused. "+
		"If a question quotes a step, also have the workflow's input parse as one value in every worker, or make the step pure", row.WastedAnswers)
}

// Park has a submission wait for an operator, whatever its state.
func (s *Table) Park(row *Row, reason string) {
	reason = s.keepingDoubt(row, reason)
	s.transition(row, gaveUp, func() { row.Reason = reason })
}

// RunNow takes an operator's word that a submission may run, if it is parked, pauses between attempts or has slept through a restore. Its counts start again.
// Only a word that names it shows that the operator has read why it is parked.
func (s *Table) RunNow(row *Row, named bool) {
	if row.Obstacle != nil {
		s.setObstacle(row, nil)
	}
	switch {
	case row.State == parked:
		hasRead := named && ParkedForRefusal(row)
		s.transition(row, unparked, func() {
			if hasRead {
				row.Stage.UnreadRefusal = ""
			}
			row.Cancelled = ""
			row.Lost, row.Retries, row.Outrun, row.Compensated, row.WastedAnswers, row.Raised = 0, 0, 0, 0, 0, 0
		})
	case row.State == waiting && (row.Compensated > slowAfterCompensated || row.Raised > 0),
		row.State == waiting && row.Starts > 0 && row.DueMs > s.nowMs():
		s.requeue(row, rescheduled, 1, func() { row.Retries, row.Compensated, row.Raised = 0, 0, 0 })
	case row.State == asleep && outlivedRestore(s.log.Restored, row):
		s.rows.Edit(row.Workflow).ShelvedAt = 0 // so it sleeps on above the watermark
	}
}

// AwaitApproval ends the grant of a submission whose attempt has asked for approval.
// Like Pause, it clears the count of lost attempts, since the workflow has got this far without killing its worker.
func (s *Table) AwaitApproval(row *Row, attempt uint32) {
	s.Win(row, attempt)
	s.transition(row, askedForYes, func() { row.Attempt, row.Lost = attempt, 0 })
}

// Approve notes that a submission's attempt has its yes.
func (s *Table) Approve(row *Row) { s.transition(row, gotYes, func() {}) }

// Approved returns, oldest first, the submissions whose seals are being decided after a yes.
func (s *Table) Approved() []*Row {
	if len(s.approved) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(s.approved), byBirth)
}

// Pause ends the grant of a submission that has a question. attempt is 0 if the log has not heard of its attempt.
func (s *Table) Pause(row *Row, question *api.Question, attempt uint32) {
	s.transition(row, asked, func() { row.Question, row.Attempt, row.Lost = s.storeQuestion(row, question), attempt, 0 })
}

// OweUndo counts a new compensation, if its workflow is a submission. The undos of one attempt may end in any order,
// so each is counted. Otherwise:
//
//	an attempt reserves and charges, and its worker dies     the charge is parked in doubt, so the reservation's undo passes it
//	that undo was the last to be made, and has ended         the next worker charges again
func (s *Table) OweUndo(undo *wire.Effect) {
	if row := s.Get(undo.Workflow); row != nil {
		s.rows.Edit(row.Workflow).OwedUndos++
		undo.Links.Submission = row.Born
	}
}

// UndoEnded takes any effect that has left the outbox.
func (s *Table) UndoEnded(e *wire.Effect) {
	if e.Links.Submission != 0 && s.Get(e.Workflow).GetBorn() == e.Links.Submission {
		s.rows.Edit(e.Workflow).OwedUndos--
	}
}

// CountCompensated counts an attempt that has ended with reversible calls to undo.
func (s *Table) CountCompensated(row *Row) { s.rows.Edit(row.Workflow).Compensated++ }

// AttemptEnded notes the end of an attempt of a submission, and the last of its compensations, if it has any.
func (s *Table) AttemptEnded(row *Row, id *wire.Attempt, lastUndo uint64) {
	s.rows.Edit(row.Workflow)
	row.LastUndo = max(row.LastUndo, lastUndo)
	switch {
	case id.Grant == 0 || id.Grant != row.Grant:
	case row.Branches > 1 && id.DeadlineUs == math.MaxInt64: // its revoked intent had no deadline left
		row.ExpiresUs = max(row.ExpiresUs, s.log.ClockUs+releaseWithinUs)
	case row.Branches > 1: // the others may think until the same deadline, which an abort may lack
		row.ExpiresUs = max(cmp.Or(id.DeadlineUs, row.ExpiresUs-releaseWithinUs), s.log.ClockUs) + releaseWithinUs
	default:
		row.ExpiresUs, row.Attempted = s.log.ClockUs+releaseWithinUs, true
	}
	if row.State == running {
		s.holding(row.Lease).noteEnd(row)
	}
	if row.Attempt != id.Attempt {
		return
	}
	s.KeepBuriedReads(row, nil)
	if detached(row) {
		s.detached--
	}
	row.Attempt = 0
	if row.State == awaitingApproval || row.State == approved {
		s.Retry(row, "its attempt aborted while it had no worker", 0)
	}
}
