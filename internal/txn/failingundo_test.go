package txn

import (
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

// The venue gives one hold for a seat. That runs out at 60 s, and only its undo fails.
func TestAFailingUndoOfAnExpiredHoldDoesNotLeaveTheSeatFree(t *testing.T) {
	if knownbug.Open(t, "failing-undo-delays-the-next-hold") {
		return
	}
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(70*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, requestLost))
		if len(v.live()) == 0 {
			w.t.Fatalf("the seat is free after\n%s", &w.out)
		}
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The venue keeps the first hold until it is undone. Either all of it is down for three lifetimes more, or only its undos are.
func TestAPurchaseOutlastsAFailingUndoThatAloneCanFreeItsSeat(t *testing.T) {
	for name, fails := range map[string]func(*wire.Effect) bool{
		"an outage":     func(e *wire.Effect) bool { return !isMail(e) },
		"only the undo": func(e *wire.Effect) bool { return e.Undo },
	} {
		t.Run(name, func(t *testing.T) {
			v := sellSeat(newWorld(t), true, false)
			v.holds["result-of-e1"] += 100 * venueLifetimeMs
			v.pass(59*time.Second, only(isMail, turnedAway))
			v.pass(3*time.Minute, only(func(e *wire.Effect) bool { return fails(e) || isPurchase(e) }, turnedAway))
			v.pass(10*time.Second, allAnswered)
			v.wantOneBooking()
		})
	}
}

// The venue keeps the first hold, and refuses its undo, so that both the undo and the purchase are parked. An operator retries both.
func TestAPurchaseThatAnOperatorForcesIsNotFollowedByTheUndoOfItsHold(t *testing.T) {
	if knownbug.Open(t, "forced-purchase-overtakes-its-holds-undo") {
		return
	}
	w := newWorld(t)
	v := sellSeat(w, true, false)
	v.holds["result-of-e1"] += 100 * venueLifetimeMs
	v.undone = map[string]int{}
	isUndo := func(e *wire.Effect) bool { return e.Undo }
	v.pass(59*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
	v.pass(3*time.Second, func(*wire.Effect) fate { return turnedAway })
	v.pass(90*time.Second, only(isUndo, denied))
	for _, e := range w.machine.outbox.ListParked(0, 2) {
		w.resolve(e.Id, api.ResolveRequest_RETRY)
	}
	v.pass(10*time.Second, only(isUndo, turnedAway))
	bookings := v.bookings
	if v.pass(10*time.Second, allAnswered); bookings == 1 && v.undone["result-of-e1"] > 0 {
		t.Fatal("the hold is undone after the purchase has used it")
	}
}
