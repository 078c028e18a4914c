package txn

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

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

func TestASeatIsNeverFreeWhileAnIntentAwaitsItsVerdict(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := intendToBuy(w, false, withHome)
		for range 150 {
			if v.pass(time.Second, only(isMail, answerLost)); len(v.live()) == 0 {
				w.t.Fatalf("the seat is free after\n%s", &w.out)
			}
		}
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// Whatever state the renewal is in at the verdict, a yes buys the seat once, and a no leaves no hold and undoes none twice.
func TestAHoldThatOutlivesItsIntentIsUsedOrUndone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 2))
			v := intendToBuy(newWorld(t), seed%2 == 0, seed%3 == 0)
			undone := map[string]string{}
			storm := func(d time.Duration, mail fate) {
				hold, undo := fate(r.IntN(4)), fate(r.IntN(4))
				v.pass(d, func(e *wire.Effect) fate {
					switch {
					case isMail(e):
						return mail
					case isPurchase(e):
						return answered
					case !e.Undo:
						return hold
					}
					id, key := string(e.References[0].Result), keyOf(e)
					if other := undone[id]; other != "" && other != key {
						t.Fatalf("the hold %s is undone twice after\n%s", id, &v.w.out)
					}
					undone[id] = key
					return undo
				})
			}
			storm(31*time.Second, requestLost)
			for range 1 + r.IntN(3) {
				storm(time.Duration(1+r.IntN(30))*time.Second, requestLost)
			}
			verdict := []fate{answered, denied}[seed/2%2]
			storm(4*time.Second, verdict)
			v.pass(8*time.Second, allAnswered)
			if verdict == denied {
				v.wantNothingLeft()
				return
			}
			if v.bookings == 0 { // an old hold whose undo was dropped has to run out
				v.pass(time.Minute, allAnswered)
			}
			v.wantOneBooking()
		})
	}
}

func TestARestoreEndsTheRenewalsOfAnIntent(t *testing.T) {
	for _, wait := range []time.Duration{35 * time.Second, 45 * time.Second} {
		w := newWorld(t)
		v := intendToBuy(w, false, false)
		v.pass(wait, func(*wire.Effect) fate { return requestLost })
		v.restore(maps.Clone(w.twinStore))
		v.pass(100*time.Second, allAnswered)
		owed := w.machine.dispatch.Owed("seat")
		if v.bookings > 0 || len(v.live()) > 0 || owed > 0 {
			t.Errorf("%d bookings, the holds %v and %d effects are left after\n%s", v.bookings, v.live(), owed, &w.out)
		}
	}
}

// The undo of the hold waits for a renewal that is not answered.
func TestARefundDoesNotWaitForAStalledRenewal(t *testing.T) {
	w := newWorld(t)
	w.playSeam("given bank/1=9", "a: has timeout=1h", "a: entry bank/1 -5", "deliver e1", "a: call hold seat/1 fresh=30s", "deliver e2",
		"a: hold mail/a is=deciding", "a: hold seat/1 with=e2 is=irreversible,chained", "a: seal", "tick 31s", "tick 10s", "refuse e3")
	if got := w.playSeam("postpone e4 pause=40s is=stalled"); !strings.Contains(got, "undo entry bank/1") {
		t.Errorf("there is no refund after\n%s", &w.out)
	}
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
