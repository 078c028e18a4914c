package txn

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// recoverAfter plays the lines that a lone survivor has beyond its last confirmed entry, and returns the notices by their workflows.
func (w *world) recoverAfter(lines ...string) map[string]uint64 {
	survivor := w.machine
	certain := survivor.EndConfirmed()
	w.playSeam(lines...)
	survivor.Recover(certain, 2, 3)
	rows := table.Memory{}
	checkpoint(survivor, rows)
	w.machine, w.twin, w.twinStore, w.tainted = Load(maps.Clone(rows)), Load(rows), rows, true
	w.playSeam("start-gateway 1")
	notices := map[string]uint64{}
	for _, e := range w.machine.outbox.ListParked(0, 100) {
		notices[e.Workflow] = e.Id
	}
	return notices
}

func (w *world) wantState(workflow string, want api.Outcome_State) {
	w.t.Helper()
	if got := w.machine.outcomeOf(workflow); got.State != want {
		w.t.Errorf("the outcome of %s is %v, want %v", workflow, got, want)
	}
}

func TestAnUnconfirmedCommitIsWithheldUntilItsNoticeIsResolved(t *testing.T) {
	w := newWorld(t)
	w.playSeam("embed", "sure: put kept/1 10", "sure: seal")
	notices := w.recoverAfter("tail: put kept/1 7", "tail: seal", "witness: get kept/1", "witness: seal")
	w.wantState("sure", api.Outcome_COMMITTED)
	w.wantState("tail", api.Outcome_OPEN)
	w.wantState("witness", api.Outcome_OPEN)
	w.wantStory("UNAVAILABLE", "tail.2: seal")
	w.wantStory("UNAVAILABLE", "submit tail")
	w.wantStory("reader: aborted, EXTERNAL_WRITE", "reader: get kept/1", "reader: seal")
	w.wantStory("other: committed", "other: put kept/2 1", "other: seal")
	if got := w.machine.unconfirmed.Beneath(&wire.Seal{Searches: []*wire.Search{{Collection: "kept"}}}); got != "tail" {
		t.Errorf("a search rests on %q", got)
	}

	w.resolve(notices["tail"], api.ResolveRequest_DONE)
	w.wantState("tail", api.Outcome_COMMITTED)
	w.wantStory("reader.2: committed", "reader.2: get kept/1", "reader.2: seal")
}

func TestUnconfirmedCommitsAreTakenBackNewestFirst(t *testing.T) {
	w := newWorld(t)
	w.playSeam("embed", "sure: put kept/1 10", "sure: seal")
	values := func() string {
		return fmt.Sprintf("%q %q", w.machine.embedded.Get("kept/1"), w.machine.embedded.Get("kept/2"))
	}
	confirmed := values()
	notices := w.recoverAfter("a: put kept/1 7", "a: seal", "b: put kept/1 6", "b: put kept/2 1", "b: seal")

	w.resolve(notices["a"], api.ResolveRequest_GIVE_UP)
	w.wantState("a", api.Outcome_OPEN)
	for _, workflow := range []string{"b", "a"} {
		w.resolve(notices[workflow], api.ResolveRequest_GIVE_UP)
		w.wantState(workflow, api.Outcome_ABORTED)
	}
	if values() != confirmed {
		t.Errorf("the records are %s, want %s", values(), confirmed)
	}
	w.wantStory("FAILED", "a.2: seal")
}

func TestAJoinHearsWhatBecomesOfItsChildsUnconfirmedCommit(t *testing.T) {
	for told, word := range map[string]api.ResolveRequest_Action{"DONE": api.ResolveRequest_DONE, "FAILED": api.ResolveRequest_GIVE_UP} {
		t.Run(told, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("embed", "grant w", "take w slots=0", "p: submits child", "p: submits join after=CHILDREN children=child", "p: seal")
			notices := w.recoverAfter("child: put kept/1 7", "child: seal")
			if err := w.logSteer(&api.SteerRequest{Workflow: "join", Action: api.SteerRequest_RETRY, InBulk: true}); err != nil {
				t.Errorf("a retry of all ends at the join: %v", err)
			}
			w.wantStory("INVALID", "retry join")
			if got := w.playSeam("grant v", "take v"); strings.Contains(got, "is given") {
				t.Fatalf("the join runs before its child is settled:\n%s", got)
			}
			w.resolve(notices["child"], word)
			w.wantStory(told, "retry join")
		})
	}
}

func TestAnEqualValueDoesNotLetAnOlderCommitBeTakenBackFirst(t *testing.T) {
	for name, test := range map[string]struct {
		word  api.ResolveRequest_Action // on the newer
		state api.Outcome_State         // of the older, once it is given up too
		value string
	}{
		"the newer is given up": {api.ResolveRequest_GIVE_UP, api.Outcome_ABORTED, "10"},
		"the newer stands":      {api.ResolveRequest_DONE, api.Outcome_OPEN, "7"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("embed", "sure: put kept/1 10", "sure: seal")
			notices := w.recoverAfter("a: put kept/1 7", "a: seal", "b: put kept/1 7", "b: seal")
			w.resolve(notices["a"], api.ResolveRequest_GIVE_UP)
			w.wantState("a", api.Outcome_OPEN)
			w.resolve(notices["b"], test.word)
			w.resolve(notices["a"], api.ResolveRequest_GIVE_UP)
			w.wantState("a", test.state)
			if got := string(w.machine.embedded.Get("kept/1")); got != test.value {
				t.Errorf("the record is %s, want %s", got, test.value)
			}
		})
	}
}

func TestWhatAnUnconfirmedCommitHasSubmittedRunsOnlyIfItStands(t *testing.T) {
	for state, word := range map[api.Outcome_State]api.ResolveRequest_Action{
		api.Outcome_UNKNOWN: api.ResolveRequest_DONE, api.Outcome_ABORTED: api.ResolveRequest_GIVE_UP,
	} {
		t.Run(word.String(), func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("grant w", "take w slots=0", "submit older")
			notices := w.recoverAfter("p: submits older", "p: submits child", "p: submits join after=CHILDREN children=child", "p: seal")
			retryAll := func() string {
				for _, workflow := range []string{"older", "child", "join"} {
					if err := w.logSteer(&api.SteerRequest{Workflow: workflow, Action: api.SteerRequest_RETRY, InBulk: true}); err != nil {
						t.Errorf("a retry of all ends at %s: %v", workflow, err)
					}
				}
				return w.playSeam("submissions")
			}
			if got := retryAll(); !strings.Contains(got, "child is PARKED") || !strings.Contains(got, "older is WAITING") {
				t.Fatalf("only what the commit has not made may run:\n%s", got)
			}
			w.wantStory("INVALID", "retry child")

			w.resolve(notices["p"], word)
			w.wantState("older", api.Outcome_UNKNOWN)
			w.wantState("child", state)
			w.wantState("join", state)
			if got := retryAll(); strings.Contains(got, "child is WAITING") != (word == api.ResolveRequest_DONE) {
				t.Errorf("the child must run if and only if its parent stands:\n%s", got)
			}
		})
	}
}

func TestWhatAnUnconfirmedCommitOwesIsSentOnlyIfItStands(t *testing.T) {
	for then, word := range map[string]api.ResolveRequest_Action{"is to send e1": api.ResolveRequest_DONE, "INVALID": api.ResolveRequest_GIVE_UP} {
		t.Run(word.String(), func(t *testing.T) {
			w := newWorld(t)
			notices := w.recoverAfter("p: hold email/p", "p: seal")
			w.wantStory("INVALID", "tick 1s", "resolve e1 RETRY")
			w.resolve(notices["p"], word)
			w.wantStory(then, "resolve e1 RETRY")
		})
	}
}

func TestASubmissionWhoseCommitIsWithheldIsParked(t *testing.T) {
	w := newWorld(t)
	w.playSeam("embed", "grant w", "take w slots=0", "submit job")
	w.recoverAfter("job: put kept/1 7", "job: seal")
	watch := &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{Workflow: "job", WaitMs: 1000}}}
	if reply, _ := w.machine.serveSubmission(1, watch); reply.GetSubmission().GetState() != api.Submission_PARKED {
		t.Errorf("its caller is told %v", reply)
	}
	w.wantStory("INVALID", "cancel job")
}

func TestAnIDThatWasTakenBackIsFailedUntilItsTombstoneHasExpired(t *testing.T) {
	w := newWorld(t).withIDMemory(0)
	w.playSeam("embed")
	notices := w.recoverAfter("a: put kept/1 7", "a: seal")
	w.resolve(notices["a"], api.ResolveRequest_GIVE_UP)
	w.wantStory("FAILED", "tick 48h", "tick 1s", "a.2: seal")
	w.wantStory("a.3: committed", "tick 720h", "tick 1s", "a.3: seal")
}

func TestNobodySubmitsTheChildOfAWithheldCommit(t *testing.T) {
	w := newWorld(t)
	w.playSeam("grant w", "take w slots=0")
	notices := w.recoverAfter("order: submits parcel", "order: seal")
	w.wantStory("again: aborted, EXTERNAL_WRITE", "again: submits parcel", "again: seal")
	w.wantStory("UNAVAILABLE", "submit parcel")
	w.resolve(notices["order"], api.ResolveRequest_DONE)
	w.wantStory("again.2: committed", "again.2: submits parcel", "again.2: seal")
}

func TestAChildOfTwoUnconfirmedCommitsFailsOnlyIfNeitherStands(t *testing.T) {
	for word, state := range map[api.ResolveRequest_Action]api.Outcome_State{
		api.ResolveRequest_DONE: api.Outcome_UNKNOWN, api.ResolveRequest_GIVE_UP: api.Outcome_ABORTED,
	} {
		w := newWorld(t)
		w.playSeam("grant w", "take w slots=0")
		notices := w.recoverAfter("a: submits parcel", "a: seal", "b: submits parcel", "b: seal")
		w.resolve(notices["a"], api.ResolveRequest_GIVE_UP)
		w.wantState("a", api.Outcome_OPEN)
		w.resolve(notices["b"], word)
		w.resolve(notices["a"], api.ResolveRequest_GIVE_UP)
		w.wantState("a", api.Outcome_ABORTED)
		w.wantState("parcel", state)
	}
}

func TestTheResultOfAWithheldCommitIsKeptFromWhenItStands(t *testing.T) {
	w := newWorld(t).withIDMemory(0)
	w.playSeam("embed")
	notices := w.recoverAfter("tail: put kept/1 7", "tail: seal")
	w.playSeam("tick 2h")
	w.resolve(notices["tail"], api.ResolveRequest_DONE)
	w.wantStory("tail.2: attempt 1 committed", "tick 59m", "tail.2: seal")
	w.wantStory("tail.3: FORGOTTEN", "tick 2m", "tick 1s", "tail.3: seal")
}

func TestASearchThatHasMissedAnUnconfirmedDeleteIsWithheld(t *testing.T) {
	w := newWorld(t)
	w.playSeam("embed room", `sure: put kept/1 {"room":7}`, "sure: seal")
	w.recoverAfter("tail: delete kept/1", "tail: seal", "report: find room=7", "report: seal")
	w.wantState("report", api.Outcome_OPEN)
}
