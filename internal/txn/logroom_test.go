package txn

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// lagFor has some sweeps pass, at which the leader's machine lags.
func lagFor(w *world, sweeps int, lag time.Duration) {
	for range sweeps {
		w.apply(&wire.Entry{ElapsedUs: 100_000, LagUs: lag.Microseconds()})
	}
}

// sealFifty has fifty submitted workflows seal, and returns how many of them the lane is given.
func sealFifty(w *world) int {
	return strings.Count(each(w, 0, 50, "j#: put db/j# 1", "j#: seal"), "has intent")
}

func withFiftyRunning(t *testing.T) *world {
	w := withWorker(newWorld(t))
	each(w, 0, 52, "submit j#", "j#: runs-on w")
	return w
}

func TestFirstSealsWaitWhileTheLeaderLags(t *testing.T) {
	t.Parallel()
	w := withFiftyRunning(t)
	w.playSeam("given db/x=0", "j50: get db/x", "j50: put db/x 1", "other: put db/x 2", "other: seal", "verdicts")
	if story := w.playSeam("j50: seal"); !strings.Contains(story, "j50: repair") {
		t.Fatalf("it is not stale:\n%s", story)
	}
	lagFor(w, 5, 50*time.Millisecond)
	if got := sealFifty(w); got != 32 {
		t.Errorf("the lane has %d intents", got)
	}
	if story := w.playSeam("j50: put db/x 3", "j50: seal", "direct: put db/y 1", "direct: seal"); strings.Count(story, "has intent") != 2 {
		t.Errorf("a repair or a direct workflow waits too:\n%s", story)
	}
	if story := w.playSeam("verdicts"); strings.Count(story, "has intent") != 18 {
		t.Errorf("the verdicts do not make room:\n%s", story)
	}
}

func TestSealsThatWaitGoOnOnceTheLagIsOver(t *testing.T) {
	t.Parallel()
	w := withFiftyRunning(t)
	lagFor(w, 5, 50*time.Millisecond)
	sealFifty(w)
	if story := each(w, 0, 5, "tick 100ms"); !strings.Contains(story, "of j49") {
		t.Errorf("they wait for a lane that is silent:\n%s", story)
	}
}

func TestALeaderThatKeepsCatchingUpHoldsNoSealBack(t *testing.T) {
	t.Parallel()
	w := withFiftyRunning(t)
	for range 5 {
		lagFor(w, 1, time.Second)
		w.apply(&wire.Entry{})
	}
	if got := sealFifty(w); got != 50 {
		t.Errorf("the lane has %d intents", got)
	}
}

func TestARepairPassesTheSealsThatWaitForALane(t *testing.T) {
	t.Parallel()
	w := slowLane(t)
	w.playSeam("given db/x=0", "a: get db/x", "a: put db/x 1", "other: put db/x 2", "other: seal", "verdicts")
	sealMany(w, 100, 120)
	if story := w.playSeam("a: seal", "a: put db/x 3", "a: seal"); !strings.Contains(story, "a: repair") || !strings.Contains(story, "of a\n") {
		t.Errorf("it waits, with its claim:\n%s", story)
	}
}

func TestASealThatAClaimHasKeptFromItsPlacePassesThoseThatWaitForALane(t *testing.T) {
	t.Parallel()
	w := slowLane(t)
	w.playSeam("given db/x=0", "a: begin db/x", "add: add db/x 1", "add: seal")
	sealMany(w, 100, 120)
	if story := w.playSeam("a: abort"); !strings.Contains(story, "of add\n") {
		t.Errorf("it waits for room, and so for the next claim:\n%s", story)
	}
	if story := sealMany(w, 120, 121); strings.Contains(story, "of s120\n") {
		t.Errorf("a newcomer passes too:\n%s", story)
	}
}

func TestAFewDirectSealsPassTheSubmittedOnesThatWaitForALane(t *testing.T) {
	t.Parallel()
	w := withWorker(slowLane(t))
	each(w, 0, 40, "submit j#", "j#: runs-on w", "j#: put db/j# 1", "j#: seal")
	if story := sealMany(w, 100, 110); !strings.Contains(story, "of s101\n") || strings.Contains(story, "of s102\n") {
		t.Errorf("an eighth of the window is two seals:\n%s", story)
	}
	if story := w.playSeam("verdicts"); !strings.Contains(story, "of j16\n") || strings.Contains(story, "of s102\n") {
		t.Errorf("the submitted ones have lost their turn:\n%s", story)
	}
}

// The lane decides one intent at a time, and each caller sends its next workflow at once.
func TestDirectSealsDoNotPassASubmittedOneForEver(t *testing.T) {
	t.Parallel()
	for _, callers := range []int{8, 12} {
		w := withWorker(slowLane(t))
		w.keepsTwin = true
		decided, next := uint64(40), 100+callers
		sealMany(w, 100, next)
		turn := func() {
			w.playSeam("tick 100ms", "heartbeat w")
			decided++
			verdicts := slices.DeleteFunc(w.applyIntents(database, 1), func(v *wire.Verdict) bool { return v.Number != decided })
			w.reportVerdicts(database, 1, &wire.Verdicts{Verdicts: verdicts, BusyUs: 100_000, LeastUs: 100_000})
			sealMany(w, next, next+1)
			next++
		}
		for range 20 {
			turn()
		}
		w.playSeam("submit j", "j: runs-on w", "j: put db/j 1", "j: seal")
		for range 100 {
			turn()
		}
		if outcome := w.outcomeOf("j"); outcome.State != api.Outcome_COMMITTED {
			t.Errorf("beside %d callers, the submitted workflow is still %v", callers, outcome)
		}
	}
}
