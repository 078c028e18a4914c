package txn

import (
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// sealBehindACall leaves the seal of a waiting at the gate, with no intent, until b ends.
var sealBehindACall = []string{"b: call hold seat/1", "deliver e1", "a: hold seat/1", "a: seal"}

func TestABeginIsToldOfAnotherAttemptsWaitingSeal(t *testing.T) {
	w := newWorld(t)
	story := w.playSeam(sealBehindACall...)
	told := false
	w.log(1, &wire.Command{Attempt: w.flow("a.2").id, Body: &wire.Command_Begin{Begin: &wire.Begin{}}}, func(r *wire.Reply) { told = r.HasIntent })
	if peek := w.machine.peek(&wire.Attempt{Workflow: "a", Attempt: 3}); !told || !peek.HasIntent {
		t.Errorf("the Begin is told %t, and a peek %t, after:\n%s", told, peek.HasIntent, story)
	}
}

func TestARerunIsNotToldNoWhileTheFirstSealWaits(t *testing.T) {
	w := newWorld(t)
	abort := func(attempt string) (told *api.Outcome) {
		body := &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_REQUESTED, "no")}}
		w.log(1, &wire.Command{Attempt: w.flow(attempt).id, Body: body}, func(r *wire.Reply) { told = r.Outcome })
		return told
	}
	w.playSeam(sealBehindACall...)
	for _, when := range []string{"at first", "when it asks again"} {
		if told := abort("a.2"); told.GetState() != api.Outcome_ABORTED || !told.GetIdUndecided() {
			t.Errorf("the rerun is told %v %s", told, when)
		}
	}
	for _, attempt := range []string{"a", "a.2"} {
		if told := abort(attempt); told.GetState() != api.Outcome_ABORTED || told.GetIdUndecided() {
			t.Errorf("%s is told %v when no seal waits", attempt, told)
		}
	}
}
