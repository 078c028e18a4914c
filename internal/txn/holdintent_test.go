package txn

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// intendToBuy seals a purchase with a hold, and a mail that decides the commit.
func intendToBuy(w *world, oneHold, withHome bool) *venue {
	w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=30s", "deliver e1")
	if withHome {
		w.step("add-home")
	}
	w.playSeam("a: hold mail/a is=deciding", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal")
	v := &venue{w: w, oneHold: oneHold, answers: map[string]*wire.Result{}, sentWith: map[string]bool{}}
	v.holds = map[string]int64{"result-of-e1": v.now() + venueLifetimeMs + venueLagMs}
	return v
}

func (v *venue) wantNothingLeft() {
	w := v.w
	w.t.Helper()
	if v.bookings > 0 || len(v.live()) > 0 || w.machine.outbox.CountParked() > 0 {
		w.t.Fatalf("%d bookings and the holds %v are left after\n%s", v.bookings, v.live(), &w.out)
	}
	w.finish()
}

// The hold names the hall, and the purchase only a seat in it. The other hold commutes, so the first one's lock does not keep it out.
func TestOthersWaitOnTheResourcesOfAHoldThatIsMadeAgainDuringAnIntent(t *testing.T) {
	for _, verdict := range []fate{answered, denied} {
		w := newWorld(t)
		w.playSeam("a: has timeout=1h", "a: call hold hall/1 fresh=30s commutes=hold", "deliver e1", "a: hold mail/a is=deciding",
			"a: hold seat/1 with=e1 is=irreversible,chained", "a: seal", "tick 31s", "b: has timeout=1h")
		if got := w.playSeam("b: call hold hall/1 commutes=hold"); strings.Contains(got, "to send") {
			t.Fatalf("the other hold does not wait:\n%s", &w.out)
		}
		steps := map[fate][]string{answered: {"deliver e2", "deliver e3"}, denied: {"refuse e2", "deliver e3"}}[verdict]
		if got := w.playSeam(append(steps, "tick 1s")...); !strings.Contains(got, "to send e4: hold hall/1") {
			t.Fatalf("the other hold still waits:\n%s", &w.out)
		}
	}
}
