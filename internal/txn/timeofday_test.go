package txn

import (
	"strings"
	"testing"
	"time"
)

// In these tests every replica's clock is two days ahead for a moment, so that the step does reach the log.
func (w *world) playAhead(lines ...string) {
	w.aheadMs = (48 * time.Hour).Milliseconds()
	w.playSeam(lines...)
	w.aheadMs = 0
}

func TestAKeyAgesAlthoughTheTimeOfDayIsPutBack(t *testing.T) {
	w := newWorld(t)
	w.playSeam("tick 1s")
	w.playAhead("a: hold mail/a", "a: seal")
	w.playSeam("postpone e1 pause=4s", "tick 1h")
	if age := w.machine.log.WallMs - w.sending("e1").job.Effects[0].FirstWallMs; age < time.Hour.Milliseconds() {
		t.Errorf("after an hour its relay is told that the key is %d ms old", age)
	}
}

func TestAHoldAgesAlthoughTheTimeOfDayIsPutBack(t *testing.T) {
	w := newWorld(t)
	w.playSeam("tick 1s", "a: has timeout=1h")
	w.playAhead("a: call hold seat/1 fresh=1m", "deliver e1")
	if got := w.playSeam("tick 2m", "a: hold venue/1 with=e1", "a: seal"); !strings.Contains(got, "a hold is near its expiry") {
		t.Errorf("the hold has expired, and:\n%s", got)
	}
}

func TestASubmissionStartsAlthoughTheTimeOfDayIsPutBack(t *testing.T) {
	w := newWorld(t)
	w.playSeam("tick 1s", "grant w", "take w slots=0")
	w.playAhead("submit now", "submit later delay=1h")
	got := w.playSeam("tick 1s", "grant v", "take v slots=2")
	if !strings.Contains(got, "v is given now") || strings.Contains(got, "later") {
		t.Errorf("only the one without a delay is due, and:\n%s", got)
	}
}
