package txn

import (
	"slices"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestAnOperatorsAbortFailsASubmissionThatHasNoWorker(t *testing.T) {
	running := []string{"given bank/1=100", "grant w", "take w", "submit a", "a: runs-on w", "a: entry bank/1 -5", "deliver e1"}
	for name, c := range map[string]struct{ before, after []string }{
		"it awaits approval": {before: []string{"a: hold mail/a", "a: seal ask=X"}},
		"it is paused":       {before: []string{"release a PAUSE by=w question=Q"}},
		"it awaits a verdict": {
			before: []string{"constrain db/1=1", "a: put db/1 5", "a: hold mail/a", "a: seal ask=X", "other-locks db/1", "approve a X"},
			after:  []string{"verdicts"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			story := w.playSeam(slices.Concat(running, c.before)...)
			abort := &wire.Command{
				Attempt: &wire.Attempt{Workflow: "a", Attempt: 1},
				Body:    &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_REQUESTED, "on request")}},
			}
			w.log(1, abort, func(*wire.Reply) {})
			story += w.playSeam(c.after...) + w.playSeam("drain", "tick 100ms", "submissions")
			if w.machine.submissions.Get("a") != nil {
				t.Errorf("the submission goes on:\n%s", story)
			}
		})
	}
}

func TestAnOperatorsAbortFailsASubmissionWhoseWorkerNeverHears(t *testing.T) {
	running := []string{"given bank/1=100", "grant w", "take w", "submit a", "a: runs-on w", "a: entry bank/1 -5", "deliver e1"}
	for name, c := range map[string]struct{ before, after []string }{
		"it pauses":          {after: []string{"release a PAUSE by=w question=Q"}},
		"its worker stops":   {after: []string{"release a RETRY by=w"}},
		"its worker is dead": {after: []string{"tick 10s"}},
		"it awaits a verdict": {
			before: []string{"constrain db/1=1", "a: put db/1 5", "other-locks db/1", "a: seal"},
			after:  []string{"verdicts"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			story := w.playSeam(slices.Concat(running, c.before)...)
			abort := &wire.Command{
				Attempt: &wire.Attempt{Workflow: "a", Attempt: 1},
				Body:    &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_REQUESTED, "on request")}},
			}
			w.log(1, abort, func(*wire.Reply) {})
			story += w.playSeam(c.after...) + w.playSeam("drain", "tick 100ms", "submissions")
			if w.machine.submissions.Get("a") != nil {
				t.Errorf("the submission goes on:\n%s", story)
			}
		})
	}
}
