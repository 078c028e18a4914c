package txn

import (
	"maps"
	"strings"
	"testing"
	"time"
)

// parkPurchase commits e2, a purchase with a hold that never expires, and has its service refuse it.
func (w *world) parkPurchase(withHome bool) {
	if withHome {
		w.step("add-home")
	}
	w.playSeam("a: call hold seat/1", "deliver e1", "a: hold seat/1 with=e1 is=irreversible", "a: seal", "refuse e2")
}

// wantUndoInDoubt plays lines after which the undo of the hold is owed. Only an operator's retry may send that.
func (w *world) wantUndoInDoubt(lines ...string) {
	w.t.Helper()
	got := w.playSeam(append(lines, "tick 100ms", "resend seat", "tick 100ms", "parked")...)
	if strings.Contains(got, "is to send") || !strings.Contains(got, "e3 of a is parked, IN_DOUBT") {
		w.t.Fatalf("the lost history may have undone the hold, and:\n%s", got)
	}
	if got := w.playSeam("resolve e3 RETRY"); !strings.Contains(got, "is to send e3") || !strings.Contains(got, "undo") {
		w.t.Errorf("a retry must send the undo, and:\n%s", got)
	}
}

func TestAHoldThatALostHistoryMayHaveUndoneIsNotUndoneAgainByAGiveUp(t *testing.T) {
	t.Run("it is given up again", func(t *testing.T) {
		w := newWorld(t)
		w.parkPurchase(false)
		w.restoreSeam(maps.Clone(w.twinStore))
		w.wantUndoInDoubt("resolve e2 GIVE_UP")
	})
	t.Run("the home's news is on its way at the backup", func(t *testing.T) {
		w := newWorld(t)
		w.parkPurchase(true)
		w.playSeam("delay-returns 1", "resolve e2 GIVE_UP", "back-up-orderer", "restore-orderer", "start-gateway 1")
		w.wantUndoInDoubt("reconnect-home 1")
	})
	t.Run("the decision is on its way at the backup", func(t *testing.T) {
		w := newWorld(t)
		w.parkPurchase(true)
		w.playSeam("cut-off-home 1", "resolve e2 GIVE_UP", "back-up-orderer", "restore-orderer", "start-gateway 1")
		w.wantUndoInDoubt("reconnect-home 1")
	})
	t.Run("only the home is lost", func(t *testing.T) {
		w := newWorld(t)
		w.parkPurchase(true)
		w.playSeam("restore-home 1", "reconnect-home 1", "tick 100ms")
		w.wantUndoInDoubt("resolve e2 GIVE_UP")
	})
	t.Run("the backup is from before an upgrade", func(t *testing.T) {
		w := newWorld(t)
		w.step("start-at-level 6")
		w.parkPurchase(false)
		w.aheadMs = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
		w.step("tick 100ms")
		(&venue{w: w}).restore(maps.Clone(w.twinStore))
		w.wantUndoInDoubt("raise-level", "resolve e2 GIVE_UP")
	})
}

func TestTheHoldOfAPurchaseThatNoHistoryHasLostIsUndoneAtOnce(t *testing.T) {
	for name, history := range map[string]func(*world){
		"it commits after a restore": func(w *world) {
			w.restoreSeam(maps.Clone(w.twinStore))
			w.parkPurchase(false)
		},
		"it commits before an upgrade": func(w *world) {
			w.step("start-at-level 6")
			w.parkPurchase(false)
			w.step("raise-level")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			history(w)
			if got := w.playSeam("resolve e2 GIVE_UP"); !strings.Contains(got, "is to send e3") {
				t.Errorf("the undo is not sent:\n%s", got)
			}
		})
	}
}
