package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// runUntilParked has a live worker play each attempt of a submission, and returns how many that took.
func runUntilParked(t *testing.T, play func(w *world, attempt string)) (attempts uint32, took time.Duration) {
	return runUntilParkedOrStarted(t, 50, play)
}

func runUntilParkedOrStarted(t *testing.T, starts uint32, play func(w *world, attempt string)) (attempts uint32, took time.Duration) {
	return runSubmission(newWorld(t), starts, play)
}

func runSubmission(w *world, starts uint32, play func(w *world, attempt string)) (attempts uint32, took time.Duration) {
	for _, line := range []string{"grant w", "take w", "submit a"} {
		w.step(line)
	}
	for row := w.machine.submissions.Get("a"); row.State != api.Submission_PARKED && row.Starts < starts; took += 2 * time.Second {
		if row.State == api.Submission_RUNNING {
			attempts++
			attempt := fmt.Sprint("a.", attempts)
			w.step(attempt + ": runs-on w")
			play(w, attempt)
		}
		w.step("heartbeat w")
		w.step("tick 2s")
		row = w.machine.submissions.Get("a")
	}
	w.finish()
	return attempts, took
}

func TestASubmissionIsParkedAfterFiveAbortsThatMayRecur(t *testing.T) {
	attempts, _ := runUntilParked(t, func(w *world, attempt string) {
		abort := &wire.Abort{Reason: api.Errorf(api.Error_OVERLOADED, "no progress"), MayRecur: true}
		w.flow(attempt).do(&wire.Command{Body: &wire.Command_Abort{Abort: abort}}, nil)
		w.step("release a RETRY by=w")
	})
	if attempts != 5 {
		t.Errorf("it was parked after %d attempts", attempts)
	}
}

func TestABranchThatMakesNoProgressCountsOnlyIfItsRaceIsLost(t *testing.T) {
	for end, want := range map[string]string{"a.2: seal": "a.2: committed", "release a FAIL by=w": "of which 1 were lost"} {
		w := newWorld(t)
		w.playSeam("grant w", "take w branches=2", "submit a", "a: runs-on w", "a.2: runs-on w")
		abort := &wire.Abort{Reason: api.Errorf(api.Error_OVERLOADED, "no progress"), MayRecur: true}
		w.flow("a").do(&wire.Command{Body: &wire.Command_Abort{Abort: abort}}, nil)
		if got := w.playSeam(end, "submissions"); !strings.Contains(got, want) {
			t.Errorf("after %s:\n%s", end, got)
		}
	}
}

func chargeAndMeetAnOutage(w *world, attempt string) {
	for _, line := range []string{attempt + ": call charge pay/1", "drain", "release a RETRY by=w", "drain"} {
		w.step(line)
	}
}

// It has fewer starts than the others, since the hours of its pauses are played tick by tick.
func TestASubmissionThatKeepsBeingCompensatedIsSlowedAndNeverParked(t *testing.T) {
	t.Parallel()
	if attempts, took := runUntilParkedOrStarted(t, 34, chargeAndMeetAnOutage); attempts < 33 || took < time.Hour {
		t.Errorf("it made %d attempts in %v", attempts, took)
	}
}

// linesOf puts an attempt of the submission a in the place of A, and its number in the place of N.
func linesOf(attempt string, lines ...string) []string {
	return strings.Split(strings.NewReplacer("A:", attempt+":", "N:", attempt[2:]+":").Replace(strings.Join(lines, "\n")), "\n")
}

func TestASlowPauseLastsOnlyAsLongAsTheBoundThatRefusedItIsFull(t *testing.T) {
	for name, c := range map[string]struct{ fill, meet, ease []string }{
		"a backlog": {
			fill: []string{"limit mail backlog=1", "x: hold mail/x", "x: seal"},
			meet: []string{"A: hold mail/a", "A: seal"}, ease: []string{"drain"},
		},
		"approvals": {
			fill: []string{"limit approvals=1", "x: hold mail/x", "x: seal ask=X wait=1h"},
			meet: []string{"A: hold mail/a", "A: seal ask=Y"}, ease: []string{"deny x X"},
		},
		"a lane": {
			fill: []string{"x: put db/1 1", "x: seal", "heartbeat w", "tick 2s", "heartbeat w", "tick 2s", "heartbeat w"},
			meet: []string{"A: uses db"}, ease: []string{"verdicts"},
		},
	} {
		runUntilParkedOrStarted(t, 18, func(w *world, attempt string) {
			row := w.machine.submissions.Get("a")
			if attempt != "a.16" {
				chargeAndMeetAnOutage(w, attempt)
				return
			}
			wait := []string{"heartbeat w", "tick 2s", "heartbeat w", "tick 2s"}
			story := w.playSeam(linesOf(attempt, slices.Concat(c.fill, c.meet, []string{"release a RETRY by=w"}, wait)...)...)
			if row.Starts != 16 || !strings.Contains(story, "OVERLOADED") {
				t.Errorf("%s: it did not sleep while the bound was full:\n%s", name, story)
			}
			story += w.playSeam(slices.Concat(c.ease, wait)...)
			if row.Starts != 17 {
				t.Errorf("%s: it sleeps on:\n%s", name, story)
			}
		})
	}
}

func TestAnOperatorCanHastenASubmissionThatHasBeenSlowed(t *testing.T) {
	runUntilParked(t, func(w *world, attempt string) {
		chargeAndMeetAnOutage(w, attempt)
		if row := w.machine.submissions.Get("a"); row.Compensated == 15 {
			retry := &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_RETRY}
			w.log(1, &wire.Command{Body: &wire.Command_Steer{Steer: retry}}, func(*wire.Reply) {})
			if wait := row.DueMs - w.machine.log.WallMs; wait > 1 {
				t.Errorf("it must wait for another %d ms", wait)
			}
		}
	})
}

func TestRunningOutOfTimeIsALossUnlessTheAttemptWasStalled(t *testing.T) {
	for _, story := range []struct {
		stalled  []bool
		attempts uint32
	}{{nil, 5}, {[]bool{true}, 49}, {[]bool{true, false}, 5}} {
		attempts, _ := runUntilParked(t, func(w *world, attempt string) {
			for _, stalled := range story.stalled {
				keepAlive := &wire.Command_KeepAlive{KeepAlive: &wire.KeepAlive{Stalled: stalled}}
				w.flow(attempt).do(&wire.Command{Body: keepAlive}, func(*wire.Reply) {})
			}
			w.step("release a HUNG by=w")
		})
		if attempts != story.attempts {
			t.Errorf("after %v it made %d attempts, and not %d", story.stalled, attempts, story.attempts)
		}
	}
}

func TestATimeOutThatIsExcusedIsNoLoss(t *testing.T) {
	for _, story := range []struct {
		name     string
		steps    []string
		attempts uint32
	}{
		{"in time", []string{"excuse", "release a HUNG by=w"}, 49},
		{"afterwards", []string{"release a HUNG by=w", "excuse"}, 49},
		{"another grant", []string{"release a HUNG by=w", "excuse another"}, 5},
		{"it waits in the log", []string{"holder: call lock doc/1", "A: call lock doc/1", "release a HUNG by=w"}, 49},
	} {
		attempts, _ := runUntilParked(t, func(w *world, attempt string) {
			grant := w.machine.submissions.Get("a").Grant
			for _, line := range story.steps {
				switch {
				case strings.HasPrefix(line, "excuse"):
					excuse(w, grant+uint64(len(line)-len("excuse")))
				case strings.HasPrefix(line, "holder"):
					w.step(strings.Replace(line, "holder", "h"+attempt[2:], 1))
				default:
					w.step(strings.Replace(line, "A:", attempt+":", 1))
				}
			}
		})
		if attempts != story.attempts {
			t.Errorf("%s: it made %d attempts, and not %d", story.name, attempts, story.attempts)
		}
	}
}

func excuse(w *world, grant uint64) {
	w.log(1, &wire.Command{Body: &wire.Command_Excuse{Excuse: &wire.Excuse{Workflow: "a", Grant: grant}}}, func(*wire.Reply) {})
}

// The fifth attempt, which parks the submission, is excused twice. That takes back one loss, and the sixth parks it again.
func TestAnExcuseTakesBackOneLossAndItsParking(t *testing.T) {
	attempts, _ := runUntilParked(t, func(w *world, attempt string) {
		grant := w.machine.submissions.Get("a").Grant
		if w.step("release a HUNG by=w"); attempt == "a.5" {
			excuse(w, grant)
			excuse(w, grant)
		}
	})
	if attempts != 6 {
		t.Errorf("it was parked after %d attempts", attempts)
	}
}

func TestASubmissionThatChangesNothingIsRetriedWithoutLimit(t *testing.T) {
	if attempts, _ := runUntilParked(t, func(w *world, _ string) { w.step("release a RETRY by=w") }); attempts < 49 {
		t.Errorf("it was parked after %d attempts", attempts)
	}
}
