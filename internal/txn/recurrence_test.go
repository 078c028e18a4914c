package txn

import (
	"fmt"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// runUntilParked has a live worker play each attempt of a submission, and returns how many that took.
func runUntilParked(t *testing.T, play func(w *world, attempt string)) (attempts uint32, took time.Duration) {
	w := newWorld(t)
	for _, line := range []string{"grant w", "take w", "submit a"} {
		w.step(line)
	}
	for row := w.machine.submissions.Get("a"); row.State != api.Submission_PARKED && row.Starts < 50; took += 2 * time.Second {
		if row.State == api.Submission_RUNNING {
			attempts++
			attempt := fmt.Sprint("a.", attempts)
			w.step(attempt + ": runs-on w")
			play(w, attempt)
		}
		w.step("heartbeat w")
		w.step("tick 2s")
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

func TestASubmissionThatKeepsBeingCompensatedIsSlowedAndThenParked(t *testing.T) {
	attempts, took := runUntilParked(t, func(w *world, attempt string) {
		for _, line := range []string{attempt + ": call charge pay/1", "drain", "release a RETRY by=w", "drain"} {
			w.step(line)
		}
	})
	if attempts != 30 || took < 15*time.Minute {
		t.Errorf("it was parked after %d attempts, which took %v", attempts, took)
	}
}

func TestASubmissionThatChangesNothingIsRetriedWithoutLimit(t *testing.T) {
	if attempts, _ := runUntilParked(t, func(w *world, _ string) { w.step("release a RETRY by=w") }); attempts < 49 {
		t.Errorf("it was parked after %d attempts", attempts)
	}
}
