package txn

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// The scripts dictate what a service says. Here a venue keeps holds as a real one does, and says what follows from that.

const (
	venueLifetimeMs = 60_000
	// venueLagMs is how much longer than its lifetime the venue keeps a hold: its clock is behind, and it got the request late.
	venueLagMs = 1500
)

type venue struct {
	w        *world
	oneHold  bool                    // it refuses a hold while the seat has another
	repeats  bool                    // it answers with the hold that the seat has, and does not extend that
	answers  map[string]*wire.Result // by key
	holds    map[string]int64        // until when, by id
	sentWith map[string]bool         // the holds that a request for the purchase has named
	bookings int
	lateUndo catalog.LateUndo // as its hold's tool declares. Unless a test says otherwise, the undo names one hold
	undone   map[string]int   // how often an undo has taken effect, by hold
}

// sellSeat commits a mail, and behind it a purchase with a hold. No gateway seals them so, but the mail can stand for any outage.
func sellSeat(w *world, oneHold, withHome bool) *venue {
	w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=30s", "deliver e1")
	if withHome {
		w.step("add-home")
	}
	w.playSeam("a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal")
	v := &venue{w: w, oneHold: oneHold, answers: map[string]*wire.Result{}, sentWith: map[string]bool{}}
	v.holds = map[string]int64{"result-of-e1": v.now() + venueLifetimeMs + venueLagMs}
	return v
}

func (v *venue) now() int64 { return v.w.machine.log.WallMs }

func (v *venue) live() (ids []string) {
	for id, until := range v.holds {
		if until > v.now() {
			ids = append(ids, id)
		}
	}
	return ids
}

func isPurchase(e *wire.Effect) bool { return string(e.Payload) == "a's seat/1" }

// keyOf is as relay.Key.
func keyOf(e *wire.Effect) string {
	if e.KeyId != 0 && e.Generation == 0 {
		return fmt.Sprint(e.KeyId, "-", e.KeyGeneration)
	}
	return fmt.Sprint(e.Id, "-", e.Generation)
}

func (v *venue) act(e *wire.Effect) *wire.Result {
	key := keyOf(e)
	if v.answers[key] != nil {
		return v.answers[key]
	}
	answer := &wire.Result{}
	switch {
	case e.Service == "mail":
	case e.Undo:
		delete(v.holds, string(e.References[0].Result))
		if v.undone != nil {
			v.undone[string(e.References[0].Result)]++
		}
	case isPurchase(e):
		hold := holdOf(e)
		if v.holds[hold] <= v.now() {
			v.w.t.Fatalf("the purchase is sent with the hold %s, which is over, after\n%s", hold, &v.w.out)
		}
		delete(v.holds, hold)
		v.bookings++
	case v.repeats && len(v.live()) > 0:
		answer.Value = []byte(v.live()[0])
	case v.oneHold && len(v.live())+v.bookings > 0:
		answer.Kind = wire.Result_REFUSED
	default:
		answer.Value = []byte(key)
		v.holds[key] = v.now() + venueLifetimeMs + venueLagMs
	}
	v.answers[key] = answer
	return answer
}

func holdOf(purchase *wire.Effect) string {
	if purchase.RenewedHold == nil {
		return "result-of-e1"
	}
	return string(purchase.RenewedHold)
}

type fate int

const (
	answered fate = iota
	requestLost
	answerLost
	turnedAway
	denied
)

var fates = [...]string{"answered", "lost", "made, and its answer lost", "turned away", "refused"}

// pass lets time go by, in which each job meets its fate.
func (v *venue) pass(d time.Duration, fateOf func(*wire.Effect) fate) {
	w := v.w
	for range d / (500 * time.Millisecond) {
		w.step("tick 500ms")
		for i := 0; i < len(w.effects); i++ {
			e, name := w.effects[i], fmt.Sprint("e", i+1)
			if e.job == nil {
				continue
			}
			head := e.job.Effects[0]
			sendsLate := head.Undo && cmp.Or(v.lateUndo, catalog.LateUndoSend) == catalog.LateUndoSend
			if head.HoldExpiresWallMs != 0 && head.HoldExpiresWallMs-1000 <= v.now() && !sendsLate {
				kind := wire.Result_REFUSED
				if head.Grants > 1 {
					kind = wire.Result_IN_DOUBT
				}
				if head.Undo && v.lateUndo == catalog.LateUndoSkip {
					if head.HoldOverByWallMs+1000 <= v.now() {
						w.report(e, &wire.Result{Kind: wire.Result_REFUSED, HoldLeft: true})
					}
					continue
				}
				w.report(e, &wire.Result{Kind: kind, HoldExpired: true})
				continue
			}
			f := fateOf(head)
			w.printf("at %d, %s in round %d is %s", v.now(), name, head.Generation, fates[f])
			if isPurchase(head) && f != turnedAway {
				v.sentWith[holdOf(head)] = true
			}
			switch f {
			case answered:
				w.report(e, v.act(head))
			case answerLost:
				v.act(head)
				fallthrough
			case requestLost:
				w.step("postpone " + name + " pause=2s")
			case turnedAway:
				w.step("postpone " + name + " pause=2s is=harmless")
			case denied:
				w.report(e, &wire.Result{Kind: wire.Result_REFUSED})
			}
		}
	}
}

func allAnswered(*wire.Effect) fate { return answered }

func only(which func(*wire.Effect) bool, f fate) func(*wire.Effect) fate {
	return func(e *wire.Effect) fate {
		if which(e) {
			return f
		}
		return answered
	}
}

func isMail(e *wire.Effect) bool { return e.Service == "mail" }

// wantOneBooking also wants no hold to be left, but one that the purchase may have used.
func (v *venue) wantOneBooking() {
	w := v.w
	w.t.Helper()
	if v.bookings != 1 || w.machine.outbox.CountParked() > 0 {
		w.t.Fatalf("%d bookings are made, and %v is parked, after\n%s", v.bookings, w.machine.outbox.ListParked(0, 1), &w.out)
	}
	for _, id := range v.live() {
		if !v.sentWith[id] {
			w.t.Fatalf("the hold %s is left after\n%s", id, &w.out)
		}
	}
	w.finish()
}

func inEachHome(t *testing.T, play func(w *world, withHome bool)) {
	t.Run("built in", func(t *testing.T) { play(newWorld(t), false) })
	t.Run("added", func(t *testing.T) { play(newWorld(t), true) })
}

// The old hold may not be undone, since the purchase may have used it. It still has the seat when the log takes it for expired.
func TestAnUnansweredPurchaseIsNotParkedBecauseOfItsOwnHold(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(90*time.Second, only(isPurchase, requestLost))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestAPurchaseWhoseAnswerWasLostIsParkedInDoubtIfItsSeatStaysTaken(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(200*time.Second, only(isPurchase, answerLost))
		parked := w.machine.outbox.ListParked(0, 2)
		if len(parked) != 1 || parked[0].Parked.Kind != wire.Result_IN_DOUBT {
			w.t.Fatalf("%v is parked after\n%s", parked, &w.out)
		}
		w.resolve(parked[0].Id, api.ResolveRequest_DONE)
		v.wantOneBooking()
	})
}

// restore goes back to a backup while the time of day goes on, and lets all that it owes go.
func (v *venue) restore(backup table.Memory) {
	v.restoreAndWithhold(backup)
	v.w.playSeam("resend seat", "resend mail")
}

// retryIfInDoubt is an operator who has found no booking for a purchase that a resend has left, since its hold had expired.
func (v *venue) retryIfInDoubt() (retried bool) {
	for _, e := range v.w.machine.outbox.ListParked(0, 1) {
		if retried = isPurchase(e) && e.Parked.Kind == wire.Result_IN_DOUBT; retried {
			v.w.resolve(e.Id, api.ResolveRequest_RETRY)
		}
	}
	return retried
}

func (v *venue) restoreAndWithhold(backup table.Memory) {
	w := v.w
	for _, e := range w.effects {
		e.job = nil
	}
	now, state := v.now(), maps.Clone(backup)
	restored := Load(state)
	restored.Restore(1, now)
	checkpoint(restored, state)
	w.machine, w.twin, w.twinStore = Load(maps.Clone(state)), Load(state), state
	w.aheadMs, w.homeIsLost = now-restored.log.ClockUs/1000, true
	w.playSeam("start-gateway 1")
}

// So only another program can take the seat between the undo of one hold and the next.
func TestAnotherWorkflowCannotHoldASeatWhileItsPurchaseIsOwed(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(59*time.Second, only(isMail, turnedAway))
		v.pass(3*time.Second, only(func(e *wire.Effect) bool { return !e.Undo }, turnedAway))
		if got := w.playSeam("b: call hold seat/1 fresh=30s"); len(v.live()) > 0 || strings.Contains(got, "to send") {
			w.t.Errorf("the venue has the holds %v, and:\n%s", v.live(), got)
		}
	})
}

// The hold names the hall, and the purchase only a seat in it.
func TestOthersWaitOnTheResourcesOfAHoldThatMayBeMadeAgain(t *testing.T) {
	for _, c := range []struct {
		hold  string
		waits bool
	}{{"a: call hold hall/1 fresh=30s", true}, {"a: call hold hall/1", false}} {
		inEachHome(t, func(w *world, withHome bool) {
			w.playSeam("a: has timeout=1h", c.hold, "deliver e1")
			if withHome {
				w.step("add-home")
			}
			w.playSeam("a: hold seat/1 with=e1 is=irreversible", "a: seal", "tick 1s")
			if got := w.playSeam("b: call hold hall/1"); strings.Contains(got, "to send") == c.waits {
				w.t.Fatalf("after %q:\n%s", c.hold, &w.out)
			}
			if got := w.playSeam("deliver e2", "tick 1s"); strings.Contains(got, "to send") != c.waits {
				w.t.Fatalf("after %q and its purchase:\n%s", c.hold, &w.out)
			}
		})
	}
}

// The held call is on the hall, on all halls or on a part of the hall, and its tool has no rival that would make it ordered.
func TestAHeldCallWaitsOnTheResourcesOfAHoldThatMayBeMadeAgain(t *testing.T) {
	for _, c := range []struct {
		hold, resource string
		waits          bool
	}{
		{"hall/1 fresh=30s", "hall/1", true}, {"hall/1 fresh=30s", "hall", true}, {"hall/1 fresh=30s", "hall/1/sales", true},
		{"hall/1 fresh=30s", "hall/2", false}, {"hall/1 fresh=30s", "seat/2", false}, {"hall/1", "hall/1", false},
	} {
		inEachHome(t, func(w *world, withHome bool) {
			w.playSeam("a: has timeout=1h", "a: call hold "+c.hold, "deliver e1")
			if withHome {
				w.step("add-home")
			}
			w.playSeam("a: hold seat/1 with=e1 is=irreversible", "a: seal", "tick 1s")
			if got := w.playSeam("b: hold "+c.resource+" is=irreversible", "b: seal"); strings.Contains(got, "committed") == c.waits {
				w.t.Fatalf("with %v:\n%s", c, &w.out)
			}
			if got := w.playSeam("deliver e2", "tick 1s"); strings.Contains(got, "committed") != c.waits {
				w.t.Fatalf("with %v, after the purchase:\n%s", c, &w.out)
			}
		})
	}
}
