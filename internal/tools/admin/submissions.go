package admin

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"sluice/api"
)

// Submissions lists the submitted workflows that have not ended, the oldest first.
func (o *Operator) Submissions(ctx context.Context, r *api.ListSubmissionsRequest) error {
	list, err := o.admin.ListSubmissions(ctx, r)
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) {
		if filtered := r.State != 0 || r.Asleep != nil || r.After != 0; filtered && len(list.Submissions) == 0 {
			p.line("No submitted workflow matches.")
			return
		}
		p.submissions(list.Submissions)
	})
}

// Submit has some worker run a workflow.
func (o *Operator) Submit(ctx context.Context, r *api.SubmitRequest) error {
	return o.showSubmission(o.sluice.Submit(ctx, r))
}

// Submission shows one submitted workflow, after waiting for a while for it to end or to need a person.
func (o *Operator) Submission(ctx context.Context, id string, wait time.Duration) error {
	return o.showSubmission(o.sluice.GetSubmission(ctx, &api.GetSubmissionRequest{Workflow: id, WaitMs: uint32(wait.Milliseconds())}))
}

// Steer cancels or retries a submitted workflow, or answers its question.
func (o *Operator) Steer(ctx context.Context, r *api.SteerRequest) error {
	return o.showSubmission(o.sluice.Steer(ctx, r))
}

// Signal gives a value to a stage. It is an error if that comes late.
func (o *Operator) Signal(ctx context.Context, r *api.SignalRequest) error {
	signalled, err := o.sluice.Signal(ctx, r)
	if err != nil {
		return err
	}
	if signalled.Result != api.SignalResponse_ACCEPTED {
		return fmt.Errorf("LATE: %s has another value, has timed out, has ended, or does not wait for a signal", visible(r.Workflow))
	}
	return o.show(signalled, func(p *page) {
		p.line("ACCEPTED: if %s runs, it sees this value.", visible(r.Workflow))
		if signalled.Early {
			p.line("No stage has that id yet, so check its spelling. The value is kept for 30 days.")
		}
	})
}

// RetryParked lets every submitted workflow that is parked run again.
func (o *Operator) RetryParked(ctx context.Context) error {
	for r := (&api.ListSubmissionsRequest{State: api.Submission_PARKED, Limit: maxPage}); ; {
		list, err := o.admin.ListSubmissions(ctx, r)
		if err != nil || len(list.Submissions) == 0 {
			return err
		}
		for _, s := range list.Submissions {
			if err := o.Steer(ctx, &api.SteerRequest{Workflow: s.Workflow, Action: api.SteerRequest_RETRY, InBulk: true}); err != nil {
				return err
			}
			r.After = s.Position
		}
	}
}

func (o *Operator) showSubmission(s *api.Submission, err error) error {
	if err != nil {
		return err
	}
	return o.show(s, func(p *page) { p.submission(s) })
}

func (p *page) submissions(list []*api.Submission) {
	if len(list) == 0 {
		p.line("No submitted workflow is waiting or running.")
		return
	}
	p.row("POSITION", "WORKFLOW", "NAME", "KEY", "PRIORITY", "STATE", "DUE", "WORKER", "STARTS", "STEPS", "LAST FAILURE")
	for _, s := range list {
		p.row(s.Position, visible(s.Workflow), visible(s.Name), cmp.Or(visible(s.Key), "-"), cmp.Or(s.Priority, api.Priority_NORMAL),
			submissionState(s), dueTime(s), cmp.Or(s.Worker, "-"), s.Starts, s.Steps, cmp.Or(visible(shorten(s.Reason)), "-"))
	}
}

func submissionState(s *api.Submission) string {
	if s.Unfit {
		return "PARKED (unfit)"
	}
	if s.Awaited > 0 && s.Starts == 0 {
		return fmt.Sprintf("%v (awaits %s)", s.State, awaited(s))
	}
	if s.Asleep {
		return "WAITING (asleep)"
	}
	return s.State.String()
}

func awaited(s *api.Submission) string {
	if s.After == api.After_SIGNAL {
		return "a signal"
	}
	return fmt.Sprintf("%d of its %s", s.Awaited, strings.ToLower(s.After.String()))
}

func whenDue(s *api.Submission) string {
	switch {
	case s.Awaited == 0:
		return "at " + dueTime(s)
	case s.DueMs == 0:
		return "when it hears of " + awaited(s)
	}
	return "at " + dueTime(s) + " or when it hears of " + awaited(s)
}

// shortages names the workflows of which some are due, and for which no worker has a slot.
func shortages(s *api.Status) (withoutSlot, withoutWorker []string) {
	for _, n := range s.Names {
		switch {
		case n.OldestDueMs == nil, n.FreeSlots > 0:
		case n.Workers > 0:
			withoutSlot = append(withoutSlot, n.Name)
		default:
			withoutWorker = append(withoutWorker, n.Name)
		}
	}
	return withoutSlot, withoutWorker
}

func countSubmissions(s *api.Status) string {
	text := fmt.Sprintf("%d have not ended, %d parked", s.Submissions, s.ParkedSubmissions)
	if s.UnfitSubmissions > 0 {
		text += fmt.Sprintf(" (%d with an input that no worker can parse)", s.UnfitSubmissions)
	}
	if s.AsleepSubmissions > 0 {
		text += fmt.Sprintf(", %d asleep", s.AsleepSubmissions)
	}
	if len(s.SubmissionsWaitFor) > 0 {
		text += fmt.Sprintf("; %d run, and others wait for %s", s.RunningSubmissions, visible(strings.Join(s.SubmissionsWaitFor, ", and for ")))
	}
	withoutSlot, withoutWorker := shortages(s)
	if len(withoutSlot) > 0 {
		text += "; all slots are busy for " + visible(strings.Join(withoutSlot, ", "))
	}
	if len(withoutWorker) > 0 {
		text += "; no worker offers " + visible(strings.Join(withoutWorker, ", "))
	}
	if s.EarlySignals+s.DroppedSignals > 0 {
		text += fmt.Sprintf("; %d signals wait for their stages, and %d found none", s.EarlySignals, s.DroppedSignals)
	}
	return text
}

func dueTime(s *api.Submission) string {
	if s.DueMs == 0 {
		return "-"
	}
	return time.UnixMilli(s.DueMs).UTC().Format(time.RFC3339)
}

func (p *page) submission(s *api.Submission) {
	id := visible(s.Workflow)
	switch s.State {
	case api.Submission_STATE_UNSPECIFIED:
		p.line("%s may make its calls again. It was not submitted, so its caller must run it.", id)
	case api.Submission_COMMITTED:
		p.line("%s has committed, with the result %s", id, visible(cmp.Or(s.Outcome.ResultJson, "null")))
	case api.Submission_FAILED:
		p.line("%s has failed: %s", id, visible(s.Outcome.Error.Message))
	case api.Submission_WAITING:
		if cause, isHeldBack := strings.CutPrefix(s.Reason, "it waits for "); isHeldBack {
			p.line("%s was due %s, and waits for %s.", id, whenDue(s), visible(cause))
			return
		}
		p.line("%s is due %s, and has no worker at present.", id, whenDue(s))
	case api.Submission_RUNNING:
		p.line("%s is running on %s.", id, visible(s.Worker))
	case api.Submission_AWAITING_APPROVAL:
		p.line("%s waits for a yes: see `sluice approvals`.", id)
	case api.Submission_APPROVED:
		p.line("%s has been approved, and is being committed.", id)
	case api.Submission_PAUSED:
		p.line("%s is paused, and asks %s", id, visible(s.Question.ValueJson))
		p.line("To answer: sluice submissions answer %s %s JSON", id, fmt.Sprintf("%x", s.Question.Key))
	case api.Submission_PARKED:
		p.line("%s is parked, and waits for `sluice submissions retry` or `cancel`.", id)
		if s.Unfit {
			p.line("No live worker can parse its input. It also runs once a worker offers %s with another schema.", visible(s.Name))
		}
	}
	if s.Reason != "" {
		p.line("It has been started %d times. Last: %s", s.Starts, visible(s.Reason))
	}
}
