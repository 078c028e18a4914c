package txn

import (
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestTheHistoryKeepsItsOrderWhenMostClocksArePutBack(t *testing.T) {
	w := newWorld(t)
	w.aheadMs = 48 * 3600 * 1000
	w.playSeam("first: hold mail/a", "first: seal")
	w.aheadMs = 0
	w.playSeam("tick 1s", "second: hold mail/a", "second: seal")
	noCheckpoint := func(_, _ []byte, _ func(key, value []byte) bool) {}
	search := &wire.HistorySearch{Filter: &api.ListHistoryRequest{Limit: 2}, Before: &wire.HistoryCursor{WallMs: math.MaxInt64}}
	if listed := w.machine.SearchHistory()(noCheckpoint, search).Listed; len(listed) != 2 || listed[0].Workflow != "second" {
		t.Errorf("newest first, the history lists %v", listed)
	}
}

// startsAfter plays some lines, and reports whether a worker is then given the submission "later".
func (w *world) startsAfter(lines ...string) bool {
	return strings.Contains(w.playSeam(append(lines, "grant v", "take v slots=1", "take v slots=0")...), "is given later")
}

func worldWithADelayedSubmission(t *testing.T, delay string) *world {
	w := newWorld(t)
	w.playSeam("tick 1s", "grant w", "take w slots=0", "submit later delay="+delay)
	w.aheadMs = (48 * time.Hour).Milliseconds()
	return w
}

func TestASubmissionKeepsItsDelayWhenMostClocksAreAheadForAWhile(t *testing.T) {
	w := worldWithADelayedSubmission(t, "1h")
	if w.startsAfter("tick 1s", "tick 4m") {
		t.Fatal("it starts while the clocks are two days ahead")
	}
	if w.aheadMs /= 2; w.startsAfter("tick 1s", "tick 4m") {
		t.Fatal("it starts while the clocks are a day ahead")
	}
	if w.aheadMs = 0; w.startsAfter("tick 1s", "tick 51m") {
		t.Fatal("it starts early once the clocks are right")
	}
	if !w.startsAfter("tick 1m") {
		t.Error("it does not start on time")
	}
}

// The log sees the same if most machines were frozen for two days.
func TestASubmissionKeepsItsDelayWhenMostClocksStayAhead(t *testing.T) {
	for delay, nearly := range map[string]string{"2h": "1h59m50s", "30s": "20s"} {
		w := worldWithADelayedSubmission(t, delay)
		if w.startsAfter("tick " + nearly) {
			t.Errorf("with a delay of %s it starts early", delay)
		}
		if !w.startsAfter("tick 10s") {
			t.Errorf("with a delay of %s it does not start on time", delay)
		}
	}
}

func TestASubmissionAlsoWaitsForTheTimeOfDayThatItNames(t *testing.T) {
	w := newWorld(t)
	w.playSeam("tick 1s", "grant w", "take w slots=0")
	w.playAhead("submit later at=1h")
	if w.startsAfter("tick 59m") {
		t.Error("it starts early")
	}
	if !w.startsAfter("tick 1m") {
		t.Error("it does not start on time")
	}
}

func TestARestoreParksWhatCameDueByTheTimeOfDayAndHastensNothingElse(t *testing.T) {
	w := newWorld(t)
	w.playSeam("tick 1s", "grant w", "take w slots=0", "submit soon delay=10m", "submit later delay=1h")
	backup, takenMs := maps.Clone(w.twinStore), w.machine.log.WallMs
	w.aheadMs = (20 * time.Minute).Milliseconds()
	restored := Load(backup)
	restored.Restore(takenMs, takenMs+w.aheadMs)
	checkpoint(restored, backup)
	w.machine, w.twin, w.twinStore, w.tainted = Load(maps.Clone(backup)), Load(backup), backup, true
	if got := w.playSeam("start-gateway 1", "submissions"); !strings.Contains(got, "soon is PARKED") || !strings.Contains(got, "later is WAITING") {
		t.Fatalf("only the first may have run, and:\n%s", got)
	}
	if got := w.playSeam("retry soon", "grant u", "take u slots=1", "take u slots=0", "cancel soon"); !strings.Contains(got, "is given soon") {
		t.Errorf("it is overdue, and after a retry:\n%s", got)
	}
	if w.startsAfter("tick 59m59s") || !w.startsAfter("tick 2s") {
		t.Error("the other does not wait for just its delay")
	}
}

// A restore allows for a backup's state being older than the backup, so it parks what is nearly due too.
func TestASubmissionThatARestoreHasParkedStillWaitsForItsTime(t *testing.T) {
	w := newWorld(t)
	w.playSeam("tick 1h", "grant w", "take w slots=0", "submit later delay=30s")
	backup, nowMs := maps.Clone(w.twinStore), w.machine.log.WallMs
	restored := Load(backup)
	restored.Restore(nowMs-60_000, nowMs)
	checkpoint(restored, backup)
	w.machine, w.twin, w.twinStore, w.tainted = Load(maps.Clone(backup)), Load(backup), backup, true
	if got := w.playSeam("start-gateway 1", "submissions"); !strings.Contains(got, "later is PARKED") {
		t.Fatal(got)
	}
	if w.startsAfter("retry later", "tick 29s") || !w.startsAfter("tick 2s") {
		t.Error("it does not wait for just its delay")
	}
}
