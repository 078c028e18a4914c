package txn

import (
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

// leavesItsFirstHold keeps the mail down, and refuses the undo of the first hold, which so lasts until 60 s.
func leavesItsFirstHold(e *wire.Effect) fate {
	switch {
	case isMail(e):
		return requestLost
	case e.Undo:
		return denied
	}
	return answered
}

// The call is not ordered, as when it commutes with the purchase. That says nothing of the hold.
func TestAHeldCallWaitsOnAResourceThatAPurchaseSharesWithItsHold(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		w.playSeam("b: has timeout=1h", "b: hold seat/1 is=irreversible", "b: seal")
		v.pass(43*time.Second, leavesItsFirstHold)
		v.pass(6*time.Second, allAnswered)
		if v.bookings != 1 || strings.Contains(w.out.String(), "b: committed") {
			w.t.Fatalf("b has not waited for the renewal and the spare hold:\n%s", &w.out)
		}
		if v.pass(15*time.Second, allAnswered); !strings.Contains(w.out.String(), "b: committed") {
			w.t.Fatalf("b still waits:\n%s", &w.out)
		}
	})
}

func TestAHeldCallWaitsForTheSpareHoldOfItsOwnWorkflowsPurchase(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=30s", "deliver e1")
		if withHome {
			w.step("add-home")
		}
		w.playSeam("a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained",
			"a: hold note/a is=irreversible,chained", "a: hold seat is=irreversible,chained", "a: seal")
		v := &venue{w: w, answers: map[string]*wire.Result{}, sentWith: map[string]bool{}}
		v.holds = map[string]int64{"result-of-e1": v.now() + venueLifetimeMs}
		sent := func(what string) bool { return strings.Contains(w.out.String(), "a's "+what+"\n") }
		v.pass(43*time.Second, leavesItsFirstHold)
		v.pass(6*time.Second, allAnswered)
		if !sent("note/a") || sent("seat") {
			w.t.Fatalf("only the call on the seats should wait for the spare hold:\n%s", &w.out)
		}
		if v.pass(15*time.Second, allAnswered); !sent("seat") {
			w.t.Fatalf("it still waits:\n%s", &w.out)
		}
	})
}

func TestAHoldsToolCannotChangeWhileItsPurchaseHasASpareHold(t *testing.T) {
	w := newWorldAtLevel3(t)
	w.playSeam("configure tools.hold=1", "hear-configuration", "a: has timeout=1h", "a: call hold seat/1 fresh=6s payload=encoded", "deliver e1",
		"a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal",
		"tick 9s", "deliver e3", "refuse e3", "deliver e2", "deliver e4")
	if got := w.playSeam("configure tools.hold=2"); !strings.Contains(got, "still owed through tools.hold") {
		t.Fatalf("the change is taken, though the first hold lasts for 3 s more:\n%s", &w.out)
	}
	if got := w.playSeam("tick 4s", "configure tools.hold=2"); !strings.Contains(got, "in force") {
		t.Fatalf("the change is still refused:\n%s", &w.out)
	}
}

func TestAHeldCallWaitsForTheSpareHoldOfARefusedIntent(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := intendToBuy(w, false, withHome)
		v.pass(43*time.Second, leavesItsFirstHold)
		v.pass(6*time.Second, only(isMail, denied))
		if got := w.playSeam("b: has timeout=1h", "b: hold seat/1 is=irreversible", "b: seal"); strings.Contains(got, "committed") {
			w.t.Fatalf("b has not waited for the spare hold:\n%s", &w.out)
		}
		if v.pass(time.Minute, allAnswered); !strings.Contains(w.out.String(), "b: committed") {
			w.t.Fatalf("b still waits:\n%s", &w.out)
		}
	})
}
