package txn

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// The other tests of renewals script what the service says. Here a venue keeps holds as a real one does, and says what follows from that.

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

// sellSeat commits a mail, and behind it a purchase with a hold.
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
					if head.HoldOverByWallMs+1000 <= v.now() || head.Id&wire.RenewalBit != 0 {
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

// The first request for the new hold is so old by then that the hold counts as expired, and it has the seat all the same.
func TestAnUnansweredPurchaseOutlastsAnOutageOfSeveralLifetimes(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(200*time.Second, only(func(e *wire.Effect) bool { return !isMail(e) }, requestLost))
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

func TestAHoldWhoseAnswerWasLostIsUndoneAfterItsPurchaseHasGoneWithoutIt(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(39*time.Second, only(isMail, turnedAway))
		v.pass(3*time.Second, func(*wire.Effect) fate { return answerLost })
		v.pass(10*time.Second, only(func(e *wire.Effect) bool { return strings.HasPrefix(string(e.Payload), "hold") }, answerLost))
		if v.bookings != 1 {
			w.t.Fatalf("the purchase waits, though its hold is good:\n%s", &w.out)
		}
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestTheUndoOfAnOldHoldOutlastsAFailure(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(45*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// restore goes back to a backup while the time of day goes on, and lets all that it owes go.
func (v *venue) restore(backup table.Memory) {
	v.restoreAndWithhold(backup)
	v.w.playSeam("resend seat", "resend mail")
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

// The first restore's history makes a hold and is lost. Under the same key, the second would be answered with that hold.
func TestTwoRestoresOfOneBackupAskForHoldsUnderDifferentKeys(t *testing.T) {
	w := newWorld(t)
	v := sellSeat(w, false, false)
	backup := maps.Clone(w.twinStore)
	v.pass(time.Second, only(isMail, turnedAway))
	v.restore(backup)
	v.pass(150*time.Second, only(isMail, turnedAway))
	v.restore(backup)
	v.pass(5*time.Second, allAnswered)
	if v.bookings != 1 {
		t.Fatalf("%d bookings are made after\n%s", v.bookings, &w.out)
	}
}

// Nobody else wants the seat, so whatever is lost for however long, it is bought once.
func TestASeatIsBoughtOnceWhateverIsLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			v := sellSeat(newWorld(t), seed%2 == 0, seed%3 == 0)
			for range 6 {
				mail, purchase, hold, undo := fate(r.IntN(4)), fate(1+r.IntN(3)), fate(r.IntN(4)), fate(r.IntN(4))
				if v.oneHold && purchase == answerLost { // that is for an operator
					purchase = requestLost
				}
				v.pass(time.Duration(1+r.IntN(40))*time.Second, func(e *wire.Effect) fate {
					switch {
					case isMail(e):
						return mail
					case isPurchase(e):
						return purchase
					case e.Undo:
						return undo
					}
					return hold
				})
			}
			v.pass(8*time.Second, allAnswered)
			if v.oneHold && v.bookings == 0 { // a hold that the purchase may have used has to run out
				v.pass(time.Minute, allAnswered)
			}
			v.wantOneBooking()
		})
	}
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

// The purchase is made at 43 s, or its intent is refused then. Its first hold lasts until 60 s, and its second until 100 s.
func TestOthersWaitUntilAPurchasesSpareHoldsAreGone(t *testing.T) {
	isUndo := func(e *wire.Effect) bool { return e.Undo }
	isOldUndo := func(e *wire.Effect) bool { return e.Undo && string(e.References[0].Result) == "result-of-e1" }
	isHold := func(e *wire.Effect) bool { return !isMail(e) && !isPurchase(e) && !e.Undo }
	mailIsDown := func(others func(*wire.Effect) fate) func(*wire.Effect) fate {
		return func(e *wire.Effect) fate {
			if isMail(e) {
				return requestLost
			}
			return others(e)
		}
	}
	refusedMail := func(e *wire.Effect) fate {
		if isMail(e) {
			return denied
		}
		return only(isOldUndo, denied)(e)
	}
	for name, c := range map[string]struct {
		start         func(w *world, oneHold, withHome bool) *venue
		before, after func(*wire.Effect) fate
		freeWithin    time.Duration
	}{
		"a slow undo":                     {sellSeat, mailIsDown(only(isUndo, turnedAway)), only(isUndo, turnedAway), 3 * time.Second},
		"a hold that is left":             {sellSeat, mailIsDown(only(isUndo, denied)), allAnswered, 13 * time.Second},
		"an unanswered renewal":           {sellSeat, mailIsDown(only(isHold, answerLost)), only(isHold, answerLost), 3 * time.Second},
		"an unanswered purchase":          {sellSeat, only(isPurchase, requestLost), allAnswered, 55 * time.Second},
		"a hold that an intent left":      {intendToBuy, mailIsDown(only(isUndo, denied)), allAnswered, 43 * time.Second},
		"an intent that has been refused": {intendToBuy, mailIsDown(only(isOldUndo, denied)), refusedMail, 43 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inEachHome(t, func(w *world, withHome bool) {
				v := c.start(w, false, withHome)
				v.pass(43*time.Second, c.before)
				v.pass(6*time.Second, c.after)
				got := w.playSeam("b: has timeout=1h", "b: call hold seat/1")
				if strings.Contains(got, "to send") {
					w.t.Fatalf("the other hold goes out, though the venue may have a spare one:\n%s", &w.out)
				}
				asked := w.out.Len()
				v.pass(c.freeWithin, allAnswered)
				if !strings.Contains(w.out.String()[asked:], "to send") {
					w.t.Fatalf("the other hold still waits:\n%s", &w.out)
				}
			})
		})
	}
}

// Only the first hold may have been used. Each later one has been named by requests that had no effect.
func TestHoldsAreUndoneAgainOnceAnUnansweredPurchaseIsOnlyTurnedAway(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(3*time.Second, only(isPurchase, requestLost))
		v.pass(85*time.Second, only(isPurchase, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The second hold's renewal is due at 80 s, and cannot wait for the undo of the first.
func TestAnOldHoldIsUndoneThoughItsUndoFailsUntilTheNextRenewal(t *testing.T) {
	v := sellSeat(newWorld(t), false, false)
	v.holds["result-of-e1"] += venueLifetimeMs // the venue keeps it for longer than it has promised
	v.pass(85*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
	v.pass(10*time.Second, allAnswered)
	v.wantOneBooking()
}

// The first hold may have been used. The relay that has the second one sends nothing until that has expired.
func TestAHoldThatItsRelayFindsExpiredIsUndone(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(3*time.Second, only(isPurchase, requestLost))
		v.pass(45*time.Second, only(isPurchase, turnedAway))
		purchase := w.named("e3")
		for purchase.job == nil {
			w.step("tick 500ms")
		}
		v.holds[holdOf(purchase.job.Effects[0])] += venueLifetimeMs
		for range 60 {
			w.step("tick 1s")
		}
		w.report(purchase, &wire.Result{Kind: wire.Result_IN_DOUBT, HoldExpired: true, HoldUnused: true})
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestTheNewestHoldIsUndoneIfAnEarlierRelayReportsThePurchase(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		w.step("deliver e2")
		purchase := w.named("e3")
		late, gateway := wire.Copy(purchase.job), purchase.gateway
		v.pass(time.Second, only(isPurchase, answerLost))
		v.pass(47*time.Second, only(isPurchase, turnedAway))
		if purchase.job != nil || len(v.live()) != 1 {
			w.t.Fatalf("the venue has the holds %v after\n%s", v.live(), &w.out)
		}
		purchase.job, purchase.gateway = late, gateway
		w.report(purchase, &wire.Result{})
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The venue's undo names the seat. The first hold runs out at 60 s, and its undo fails until after the next renewal, at 80 s.
func TestTheUndoOfAHoldThatRanOutDoesNotReleaseANeighboursSeat(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.lateUndo = catalog.LateUndoSkip
		v.pass(85*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
		v.holds["result-of-e1"] = v.now() + venueLifetimeMs // the neighbour's
		v.pass(10*time.Second, allAnswered)
		if v.bookings != 1 || v.holds["result-of-e1"] == 0 {
			w.t.Fatalf("%d bookings are made, and the venue has the holds %v after\n%s", v.bookings, v.live(), &w.out)
		}
	})
}

func TestAPurchaseIsNotParkedBecauseOfItsOwnHoldWhoseUndoWasRefused(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(59*time.Second, only(isMail, turnedAway))
		v.holds["result-of-e1"] += 10_000 // its first request was slow
		v.pass(20*time.Second, func(e *wire.Effect) fate {
			switch {
			case e.Undo:
				return denied
			case isMail(e) && v.now() < v.holds["result-of-e1"]-8000:
				return turnedAway
			}
			return answered
		})
		parked := w.machine.outbox.ListParked(0, 2)
		if len(parked) != 1 || !parked[0].Undo {
			w.t.Fatalf("%v is parked, and not just the undo, after\n%s", parked, &w.out)
		}
		w.resolve(parked[0].Id, api.ResolveRequest_GIVE_UP)
		v.wantOneBooking()
	})
}

// The ticket service is down, and the purchase's relay keeps it for as long as it may.
func TestAPurchaseIsWantedBackFromItsRelayInTimeForItsRenewal(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		began := v.now()
		w.step("deliver e2")
		if after := w.named("e3").job.Effects[0].HandBackWallMs - began; after < 39_000 || after > 41_000 {
			w.t.Fatalf("it is wanted back after %d ms", after)
		}
		if got := w.playSeam("tick 41s", "postpone e3 pause=1ms is=harmless"); !strings.Contains(got, "e4: hold seat/1") {
			w.t.Fatalf("its hold is not made again:\n%s", got)
		}
		if after := w.named("e4").job.Effects[0].HandBackWallMs - began; after < 45_000 || after > 55_000 {
			w.t.Fatalf("the renewal, which holds up the purchase, is wanted back after %d ms", after)
		}
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestARenewalThatIsTurnedAwayIsTriedAgainBeforeTheHoldExpires(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(43*time.Second, only(func(e *wire.Effect) bool { return !isMail(e) }, turnedAway))
		v.pass(12*time.Second, only(isPurchase, turnedAway))
		if live := v.live(); len(live) != 1 || live[0] == "result-of-e1" {
			w.t.Fatalf("the venue has the holds %v after\n%s", live, &w.out)
		}
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestAHoldThatItsServiceOnlyRepeatsIsNotTakenForRenewed(t *testing.T) {
	if knownbug.Open(t, "same-hold-counts-as-renewed") {
		return
	}
	inEachHome(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.repeats = true
		v.pass(70*time.Second, only(isMail, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The purchase is made at 43 s. Its first hold runs out at 60 s, and the undo of that fails, or its relay keeps it.
func TestAFailingUndoKeepsNobodyWaitingOnceItsHoldHasRunOut(t *testing.T) {
	for _, kept := range []bool{false, true} {
		inEachHome(t, func(w *world, withHome bool) {
			v := sellSeat(w, false, withHome)
			v.pass(43*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
			undosFail := only(func(e *wire.Effect) bool { return e.Undo }, turnedAway)
			v.pass(6*time.Second, undosFail)
			if got := w.playSeam("b: has timeout=1h", "b: call hold seat/1"); strings.Contains(got, "to send") {
				w.t.Fatalf("the other hold goes out, though the venue has a spare one:\n%s", &w.out)
			}
			effects := len(w.effects)
			for range 13 {
				if kept {
					w.step("tick 1s")
				} else {
					v.pass(time.Second, undosFail)
				}
			}
			if len(w.effects) == effects {
				w.t.Fatalf("the other hold still waits:\n%s", &w.out)
			}
		})
	}
}

// The spare hold is the first, which ends at 60 s, or one that the purchase has gone without, and that is reported by 51 s.
func TestTheUndoOfASpareHoldIsNotSentOnceThatHasRunOut(t *testing.T) {
	for name, c := range map[string]struct {
		renewal, mail fate
		endsAfter     time.Duration
	}{
		"the purchase still waits":     {answered, turnedAway, time.Minute},
		"the purchase has been made":   {answered, answered, time.Minute},
		"the purchase went without it": {answerLost, answered, 111 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inEachHome(t, func(w *world, withHome bool) {
				v := sellSeat(w, false, withHome)
				v.lateUndo = catalog.LateUndoSkip
				ends, undos := v.now()+c.endsAfter.Milliseconds(), 0
				play := func(d time.Duration, mail, renewal fate) {
					v.pass(d, func(e *wire.Effect) fate {
						switch {
						case e.Undo && v.now() > ends:
							w.t.Fatalf("the undo is sent after\n%s", &w.out)
						case e.Undo:
							undos++
							return turnedAway
						case isMail(e):
							return mail
						case !isPurchase(e):
							return renewal
						}
						return answered
					})
				}
				play(43*time.Second, turnedAway, c.renewal)
				play(6*time.Second, c.mail, c.renewal)
				play(c.endsAfter-35*time.Second, c.mail, answered)
				if undos == 0 {
					w.t.Fatalf("no undo is sent in time:\n%s", &w.out)
				}
			})
		})
	}
}

// The purchase is made at 43 s with its first hold. The request for a second is never answered.
func TestAFailingRequestForASpareHoldKeepsNobodyWaitingForLong(t *testing.T) {
	if knownbug.Open(t, "failing-spare-request-closes-the-hall") {
		return
	}
	w := newWorld(t)
	v := sellSeat(w, false, false)
	v.pass(43*time.Second, func(*wire.Effect) fate { return requestLost })
	renewalFails := only(func(e *wire.Effect) bool { return e.Id&wire.RenewalBit != 0 }, requestLost)
	v.pass(6*time.Second, renewalFails)
	w.playSeam("b: has timeout=1h", "b: call hold seat/1")
	effects := len(w.effects)
	v.pass(4*time.Minute, renewalFails)
	if len(w.effects) == effects && w.machine.outbox.CountParked() == 0 {
		t.Fatalf("after %d bookings the other hold still waits, and nothing is parked", v.bookings)
	}
}

// The venue refuses a second hold, and its undo names the seat. The only hold runs out at 60 s, and its undo fails until 70 s.
func TestTheUndoOfAPurchasesOnlyHoldDoesNotReleaseANeighboursSeat(t *testing.T) {
	v := sellSeat(newWorld(t), true, false)
	v.lateUndo = catalog.LateUndoSkip
	v.pass(70*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
	v.holds["result-of-e1"] = v.now() + venueLifetimeMs // the neighbour's
	v.pass(5*time.Second, only(isMail, turnedAway))
	if v.holds["result-of-e1"] == 0 {
		t.Fatal("the neighbour's seat has been released")
	}
	v.pass(70*time.Second, only(isMail, turnedAway))
	v.pass(5*time.Second, allAnswered)
	v.wantOneBooking()
}

// The venue keeps the first hold for ten times its declared lifetime, and its undo names that hold. Undos fail until 70 s.
func TestASpareHoldThatOutlastsItsLifetimeIsUndone(t *testing.T) {
	v := sellSeat(newWorld(t), false, false)
	v.holds["result-of-e1"] = v.now() + 10*venueLifetimeMs
	v.pass(43*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
	v.pass(27*time.Second, only(func(e *wire.Effect) bool { return e.Undo }, turnedAway))
	v.pass(time.Minute, allAnswered)
	v.wantOneBooking()
}
