package txn

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/submissions"
)

func (w *world) logSteer(r *api.SteerRequest) (refusal *api.Error) {
	w.log(1, &wire.Command{Body: &wire.Command_Steer{Steer: r}}, func(reply *wire.Reply) { refusal = reply.Error })
	return refusal
}

func TestAJoinIsToldNoMoreOfARestoredChildThanIsKnown(t *testing.T) {
	for told, words := range map[string][]api.SteerRequest_Action{
		`DONE["child" "7"]`: {api.SteerRequest_DONE},
		"PENDING":           {api.SteerRequest_CANCEL},
		"FAILED":            {api.SteerRequest_RETRY, api.SteerRequest_CANCEL},
	} {
		t.Run(told, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("grant w", "take w slots=0", "p: submits child after=SIGNAL", "p: submits join after=CHILDREN children=child", "p: seal")
			if w.logSteer(&api.SteerRequest{Workflow: "child", Action: api.SteerRequest_DONE}) == nil {
				t.Fatal("with no history lost, the child is taken to have committed")
			}
			w.playSeam("back-up-orderer", "restore-orderer", "tick 200ms", "retry join")
			for _, word := range words {
				if err := w.logSteer(&api.SteerRequest{Workflow: "child", Action: word, ResultJson: "7"}); err != nil {
					t.Fatal(err)
				}
			}
			if got := w.playSeam("grant v", "take v"); !strings.Contains(got, "v is given join") || !strings.Contains(got, told) {
				t.Errorf("got\n%s", got)
			}
		})
	}
}

func TestARetryOfAllDoesNotSayThatAGivenUpCallIsUndone(t *testing.T) {
	w := newWorld(t)
	w.playSeam("a: call charge card/1", "deliver e1", "a: abort", "refuse e2", "resolve e2 GIVE_UP")
	w.logSteer(&api.SteerRequest{Workflow: "a", Action: api.SteerRequest_RETRY, InBulk: true})
	if got := w.playSeam("a.2: call charge card/1"); !strings.Contains(got, "may still stand") {
		t.Fatalf("it may charge again:\n%s", got)
	}
	w.logSteer(&api.SteerRequest{Workflow: "a", Action: api.SteerRequest_RETRY})
	if got := w.playSeam("a.3: call charge card/1"); !strings.Contains(got, "is to send") {
		t.Errorf("after a retry of that one workflow:\n%s", got)
	}
}

func TestASubmissionThatIsParkedAgainMayStillHaveCommitted(t *testing.T) {
	w := newWorld(t)
	w.playSeam("grant w", "take w slots=0", "submit child", "back-up-orderer", "restore-orderer", "tick 200ms", "submit nightly")
	for _, m := range []*Machine{w.machine, w.twin} {
		m.parkIfSubmitted("child", "cards")
		m.submissions.Park(m.submissions.Get("nightly"), submissions.RestoredTickReason)
	}
	for _, workflow := range []string{"child", "nightly"} {
		if err := w.logSteer(&api.SteerRequest{Workflow: workflow, Action: api.SteerRequest_DONE, ResultJson: "7"}); err != nil {
			t.Error(err)
		}
	}
}

func TestDoneEndsARestoredStageWhoseCancellationIsRefused(t *testing.T) {
	w := newWorld(t)
	w.playSeam("grant w", "take w slots=0", "p: hold carrier/1 is=irreversible", "p: submits booked after=EFFECTS", "p: seal", "refuse e1")
	w.playSeam("back-up-orderer", "restore-orderer", "tick 200ms")
	if err := w.logSteer(&api.SteerRequest{Workflow: "booked", Action: api.SteerRequest_CANCEL}); !strings.Contains(err.GetMessage(), "parked instead") {
		t.Fatalf("its cancellation: %v", err)
	}
	if err := w.logSteer(&api.SteerRequest{Workflow: "booked", Action: api.SteerRequest_DONE, ResultJson: "7"}); err != nil {
		t.Fatal(err)
	}
	if got := w.playSeam("retry booked", "grant v", "take v"); strings.Contains(got, "is given") {
		t.Errorf("it runs again:\n%s", got)
	}
}
