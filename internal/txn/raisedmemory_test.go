package txn

import (
	"strings"
	"testing"
)

// Level 2 keeps no record of an earlier outcome_memory.
func TestAnIDThatWasForgottenBeforeARaiseAtLevel2IsRefusedAfterTheSwitch(t *testing.T) {
	w := newWorld(t)
	w.playSeam("start-at-level 2", "configure tools.mail=1", "hear-configuration", "grant w", "take w", "submit a first-tried=1ms", "a: runs-on w", "a: seal")
	w.playSeam("tick 2h", "tick 1s", "configure tools.mail=1 outcome-memory=100h", "tick 1m", "raise-level")
	if got := w.playSeam("submit a first-tried=1ms"); !strings.Contains(got, "FORGOTTEN") {
		t.Errorf("it would commit again:\n%s", got)
	}
	if got := w.playSeam("tick 5h", "submit b first-tried=5h"); !strings.Contains(got, "WAITING") {
		t.Errorf("an id that was first tried long after the change is refused:\n%s", got)
	}
}

func TestARaiseAtLevel2CountsThoughItIsTheFirstChangeOfTheConfiguration(t *testing.T) {
	w := newWorld(t)
	w.playSeam("start-at-level 2", "tick 2h", "configure tools.mail=1 outcome-memory=100h", "tick 1m", "raise-level", "grant w", "take w")
	if got := w.playSeam("submit a first-tried=1ms"); !strings.Contains(got, "FORGOTTEN") {
		t.Errorf("it may have committed and been forgotten:\n%s", got)
	}
}

func TestTheSwitchRefusesNoIDUnderAConfigurationThatHasNeverChanged(t *testing.T) {
	w := newWorld(t)
	if got := w.playSeam("start-at-level 2", "tick 10m", "raise-level", "grant w", "take w", "submit a first-tried=1ms"); !strings.Contains(got, "WAITING") {
		t.Error(got)
	}
}
