package txn

import (
	"math"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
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

func TestASubmissionStartsSoonAfterMostMachinesWereSuspended(t *testing.T) {
	for delay, wait := range map[string]string{"24h": "10m", "30s": "30s"} {
		if w := worldWithADelayedSubmission(t, delay); !w.startsAfter("tick 1s", "tick "+wait) {
			t.Errorf("with a delay of %s it has not started after %s", delay, wait)
		}
	}
}

// The log sees here exactly what it sees in the test above, so no rule can pass both.
func TestASubmissionKeepsItsDelayWhenMostClocksStayAhead(t *testing.T) {
	if knownbug.Open(t, "most-clocks-step") {
		return
	}
	if w := worldWithADelayedSubmission(t, "24h"); w.startsAfter("tick 1s", "tick 10m") {
		t.Error("it starts a day early")
	}
}
