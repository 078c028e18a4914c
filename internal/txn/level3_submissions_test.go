package txn

import (
	"strings"
	"testing"
	"time"
)

func TestLevelThreeRetriesTheNewKindsOfReleaseWithoutLimit(t *testing.T) {
	for _, kind := range []string{"RAISED", "PARK", "UNFIT"} {
		w := newWorld(t)
		w.playSeam("start-at-level 3", "grant w", "take w tries=1", "submit a")
		for range 6 {
			if got := w.playSeam("release a "+kind+" by=w", "heartbeat w", "tick 2s"); !strings.Contains(got, "w is given a") {
				t.Fatalf("after %s:\n%s", kind, got)
			}
		}
		if got := w.playSeam("raise-level", "take w tries=1", "release a "+kind+" by=w", "submissions"); !strings.Contains(got, "a is PARKED") {
			t.Errorf("after the switch and %s:\n%s", kind, got)
		}
	}
}

func TestLevelThreeFailsASubmissionThatNobodyApproves(t *testing.T) {
	got := newWorld(t).playSeam("start-at-level 3", "grant w", "take w", "submit a", "watch a", "a: runs-on w", "a: seal ask=z wait=1m", "tick 2m")
	if !strings.Contains(got, `FAILED: workflow "a" was not approved in time`) {
		t.Error(got)
	}
}

func TestLevelThreeBelievesAStepOfTheClocksAfterTenMinutes(t *testing.T) {
	w := newWorld(t)
	w.playSeam("start-at-level 3", "tick 1s", "grant w", "take w slots=0", "submit later delay=24h")
	w.aheadMs = (48 * time.Hour).Milliseconds()
	if w.startsAfter("tick 1s", "tick 9m") || !w.startsAfter("tick 1m") {
		t.Error("a log of level 3 would not replay as it ran")
	}
}

func TestADelayIsTheSameAcrossTheSwitch(t *testing.T) {
	w := newWorld(t)
	w.aheadMs = (48 * time.Hour).Milliseconds()
	w.playSeam("start-at-level 3", "tick 1s", "grant w", "take w slots=0", "submit later delay=1h", "tick 20m", "raise-level")
	if w.startsAfter("tick 39m59s") || !w.startsAfter("tick 1s") {
		t.Error("it does not start after just an hour")
	}
}
