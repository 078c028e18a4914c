package txn

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// buySeat commits a purchase with a hold, and a mail behind it.
func buySeat(w *world, oneHold, withHome bool) *venue {
	w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=30s", "deliver e1")
	if withHome {
		w.step("add-home")
	}
	w.playSeam("a: hold seat/1 with=e1 is=irreversible,chained", "a: hold mail/a is=irreversible,chained", "a: seal")
	v := &venue{w: w, oneHold: oneHold, answers: map[string]*wire.Result{}, sentWith: map[string]bool{}, undone: map[string]int{}}
	v.holds = map[string]int64{"result-of-e1": v.now() + venueLifetimeMs + venueLagMs}
	return v
}

// passWithOneHold is pass, during which no hold may be undone, nor asked for while the seat has one.
func (v *venue) passWithOneHold(d time.Duration, purchase, hold fate) {
	v.pass(d, func(e *wire.Effect) fate {
		switch {
		case isMail(e):
			return answered
		case isPurchase(e):
			return purchase
		case e.Undo || len(v.live()) > 0 && v.answers[keyOf(e)] == nil:
			v.w.t.Fatalf("%v is sent while the venue has the holds %v, after\n%s", e, v.live(), &v.w.out)
		}
		return hold
	})
}

func TestAVenueThatRepeatsAHoldIsAskedOnlyOnceThatHasEnded(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := buySeat(w, false, withHome)
		v.repeats = true
		v.pass(70*time.Second, only(isPurchase, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The venue gives one hold for a seat. That runs out at 60 s, and any undo would fail.
func TestTheNextHoldWaitsForNoUndo(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := buySeat(w, true, withHome)
		v.pass(70*time.Second, only(func(e *wire.Effect) bool { return isPurchase(e) || e.Undo }, turnedAway))
		if len(v.live()) == 0 {
			w.t.Fatalf("the seat is free after\n%s", &w.out)
		}
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The venue keeps the first hold for far longer than its lifetime, so the purchase is parked. An operator retries all that is.
func TestAPurchaseThatAnOperatorForcesIsNotFollowedByTheUndoOfItsHold(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := buySeat(w, true, withHome)
		v.holds["result-of-e1"] += 100 * venueLifetimeMs
		isUndo := func(e *wire.Effect) bool { return e.Undo }
		v.pass(62*time.Second, func(*wire.Effect) fate { return turnedAway })
		v.pass(90*time.Second, only(isUndo, denied))
		for _, e := range w.machine.outbox.ListParked(0, 2) {
			w.retryWithoutHold(e)
		}
		v.pass(10*time.Second, only(isUndo, turnedAway))
		if v.pass(10*time.Second, allAnswered); len(v.undone) > 0 {
			w.t.Fatal("the hold is undone, and the purchase has used it")
		}
		v.wantOneBooking()
	})
}

func (w *world) retryWithoutHold(e *wire.Effect) {
	purchase, _ := w.effect(e.Id)
	w.tainted, purchase.result = true, nil
	request := &api.ResolveRequest{Effect: e.Id, Round: e.Round(), Action: api.ResolveRequest_RETRY, WithoutHold: true}
	w.log(1, &wire.Command{Body: &wire.Command_Resolve{Resolve: request}}, nil)
}

// The venue fails the test if the purchase comes with a hold that is over.
func TestAPlainRetryBuysNothingWithoutAHold(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := buySeat(w, true, withHome)
		noHold := only(func(e *wire.Effect) bool { return !isPurchase(e) }, denied)
		v.pass(62*time.Second, func(*wire.Effect) fate { return turnedAway })
		v.pass(90*time.Second, noHold)
		for _, fates := range []func(*wire.Effect) fate{noHold, allAnswered} {
			parked := w.machine.outbox.ListParked(0, 2)
			if len(parked) != 1 || v.bookings != 0 {
				w.t.Fatalf("%v is parked after\n%s", parked, &w.out)
			}
			w.resolve(parked[0].Id, api.ResolveRequest_RETRY)
			v.pass(3*time.Second, fates)
		}
		v.wantOneBooking()
	})
}

// The purchase is made at 45 s with its first hold. A request for a second would never be answered.
func TestAPurchaseOnItsFirstHoldKeepsNobodyWaitingAfterwards(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := buySeat(w, false, withHome)
		v.pass(43*time.Second, func(*wire.Effect) fate { return requestLost })
		v.pass(6*time.Second, only(func(e *wire.Effect) bool { return !isPurchase(e) }, requestLost))
		if got := w.playSeam("b: call hold seat/1"); v.bookings != 1 || !strings.Contains(got, "to send") {
			w.t.Fatalf("after %d bookings:\n%s", v.bookings, got)
		}
	})
}

// Two buyers fill a hall with holds that commute, 20 s apart, and no seat is sold for 85 s. A second hold would take the other's place.
func TestNoBuyerInAFullHallAsksForAHoldWhileItHasOne(t *testing.T) {
	for _, homes := range []int{0, 1, 7} {
		w := newWorld(t)
		w.playSeam("a: has timeout=1h", "a: call hold hall/1 fresh=30s commutes=hold", "deliver e1", "tick 20s",
			"b: has timeout=1h", "b: call hold hall/1 fresh=30s commutes=hold", "deliver e2")
		for range homes {
			w.step("add-home")
		}
		w.playSeam("a: hold seat/a with=e1 is=irreversible", "a: seal", "b: hold seat/b with=e2 is=irreversible", "b: seal")
		heldUntilMs, sold := map[string]int64{"a": venueLifetimeMs + venueLagMs, "b": 20_000 + venueLifetimeMs + venueLagMs}, 0
		for range 70 {
			w.step("tick 1s")
			for i := 0; i < len(w.effects); i++ {
				if w.effects[i].job == nil {
					continue
				}
				switch e, now := w.effects[i].job.Effects[0], w.machine.log.WallMs; {
				case e.Service == "hall" && (e.Undo || now < heldUntilMs[e.Workflow]):
					t.Fatalf("with %d homes, %v is sent at %d ms", homes, e, now)
				case e.Service == "hall":
					heldUntilMs[e.Workflow] = now + venueLifetimeMs
					w.step(fmt.Sprint("deliver e", i+1))
				case e.HoldExpiresWallMs <= now:
					w.step(fmt.Sprint("find-hold-expired e", i+1))
				case now > 85_000:
					sold++
					w.step(fmt.Sprint("deliver e", i+1))
				}
			}
		}
		if sold != 2 {
			t.Fatalf("with %d homes, %d seats are sold after\n%s", homes, sold, &w.out)
		}
	}
}

// Eighty buyers seal at once, and the venue sells a seat a second. Those that are sent to a repair make their holds again.
func TestNoHoldExpiresInABacklogOfPurchases(t *testing.T) {
	const buyers = 80
	inEachHome(t, func(w *world, withHome bool) {
		holds := map[int]int{}
		hold := func(n int) {
			w.step(fmt.Sprintf("w%d: call hold hall/%[1]d/%d fresh=30s", n, holds[n]))
			holds[n] = len(w.effects)
			w.step(fmt.Sprint("deliver e", holds[n]))
			w.step(fmt.Sprintf("w%d: hold seat/%[1]d with=e%d is=irreversible", n, holds[n]))
			w.step(fmt.Sprintf("w%d: seal", n))
		}
		if w.step("limit seat concurrency=1"); withHome {
			w.step("add-home")
		}
		for range buyers {
			for n := range buyers {
				if name := fmt.Sprint("w", n); w.flow(name).waiting == 0 && w.outcomeOf(name).State != api.Outcome_COMMITTED {
					hold(n)
				}
			}
			w.step("tick 1s")
			i := slices.IndexFunc(w.effects, func(e *effect) bool { return e.job != nil && e.job.Effects[0].Service == "seat" })
			if i < 0 {
				w.t.Fatalf("the venue is idle after\n%s", &w.out)
			}
			if left := w.effects[i].job.Effects[0].HoldExpiresWallMs - w.machine.log.WallMs; left < venueLifetimeMs/2 {
				w.t.Fatalf("a purchase is answered with %d ms of its hold left", left)
			}
			w.step(fmt.Sprint("deliver e", i+1))
		}
		w.finish()
	})
}

// buyForty seals that many purchases under one key of their service's rate, delivers none, and returns how many have committed.
func buyForty(w *world, rateKey int) (committed int) {
	for n := range 40 {
		w.step(fmt.Sprintf("w%d: call hold hall/%[1]d fresh=30s", n))
		hold := len(w.effects)
		w.playSeam(fmt.Sprint("deliver e", hold),
			fmt.Sprintf("w%d: hold seat/%[1]d with=e%d is=irreversible rate-key=%d", n, hold, rateKey), fmt.Sprintf("w%d: seal", n))
		if w.outcomeOf(fmt.Sprint("w", n)).State == api.Outcome_COMMITTED {
			committed++
		}
	}
	return committed
}

func TestNoMorePurchasesCommitThanARateCanTakeInTime(t *testing.T) {
	for name, slow := range map[string]func(*world){
		"configured": func(w *world) { w.step("limit seat rate=1") },
		"learned": func(w *world) {
			ask := &wire.AskPermit{Service: "seat", PerSecond: 1, Throttled: &wire.Throttled{}}
			w.log(1, &wire.Command{Body: &wire.Command_AskPermit{AskPermit: ask}}, func(*wire.Reply) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEachHome(t, func(w *world, withHome bool) {
				if slow(w); withHome {
					w.step("add-home")
				}
				if committed := buyForty(w, 0); committed < 10 || committed > 15 {
					w.t.Errorf("%d purchases must be made within 30 s, at half of one a second", committed)
				}
			})
		})
	}
}

// Each key may have 100 requests a second, but 429s have cut the rate of key 7 to about one.
func TestARateThatIsLearnedForOneKeyBoundsOnlyThatKeysPurchases(t *testing.T) {
	for key, want := range map[int]struct{ least, most int }{7: {10, 20}, 9: {40, 40}} {
		t.Run(fmt.Sprint("key ", key), func(t *testing.T) {
			inEachHome(t, func(w *world, withHome bool) {
				if w.step("limit seat rate=100"); withHome {
					w.step("add-home")
				}
				permit := w.slowKey7()
				if committed := buyForty(w, key); committed < want.least || committed > want.most {
					w.t.Errorf("%d purchases must be made within 30 s, while key 7 has %.2f permits a second", committed, permit.PerSecond)
				}
			})
		})
	}
}

func TestPurchasesLeaveEveryEighthTurnToOtherEffects(t *testing.T) {
	w := newWorld(t)
	w.playSeam("limit seat concurrency=1", "b: hold seat/note1", "b: hold seat/note2", "b: seal")
	for n := range 10 {
		w.playSeam(fmt.Sprintf("w%d: call hold hall/%[1]d fresh=30s", n), fmt.Sprint("deliver e", n+2),
			fmt.Sprintf("w%d: hold seat/%[1]d with=e%d", n, n+2), fmt.Sprintf("w%d: seal", n))
	}
	got := strings.Join(regexp.MustCompile(`seat/\w+`).FindAllString(w.playSeam("drain"), -1), " ")
	if want := "seat/0 seat/1 seat/2 seat/3 seat/4 seat/5 seat/6 seat/note2 seat/7 seat/8 seat/9"; got != want {
		t.Errorf("the venue gets %s", got)
	}
}

// Tidewater's carrier has the default limits, a time-out of 2.5 s and holds of an hour. Its holds are seconds old at their seals.
func TestNoBacklogMakesTidewatersSealsWait(t *testing.T) {
	for _, homes := range []int64{0, 1, 3, 7} {
		w := newWorld(t)
		w.step("limit carrier mixed concurrency=16384")
		for range homes {
			w.step("add-home")
		}
		const maxBacklog = 5_000_000
		if ms := w.machine.dispatch.BacklogMs(uint32(homes), "carrier", maxBacklog/max(1, homes), 2500); ms >= 29*60_000+10_000 {
			t.Errorf("with %d homes, a full backlog counts as %d ms", homes, ms)
		}
	}
}

// The first request may have been made, so the answer to the resend does not say that the new hold was used. That is made at 62 s.
func TestOthersWaitUntilAHoldThatAPurchaseMayNotHaveUsedHasRunOut(t *testing.T) {
	for first, waits := range map[fate]bool{requestLost: true, turnedAway: false} {
		inEachHome(t, func(w *world, withHome bool) {
			v := buySeat(w, false, withHome)
			v.passWithOneHold(65*time.Second, first, answered)
			if v.passWithOneHold(50*time.Second, answered, answered); v.bookings != 1 || w.machine.dispatch.Owed("mail") != 0 {
				w.t.Fatalf("the purchase or its mail is not made after\n%s", &w.out)
			}
			if got := w.playSeam("b: call hold seat/1", "tick 8s"); strings.Contains(got, "to send") == waits {
				w.t.Fatalf("if the first request is %s:\n%s", fates[first], got)
			}
			if got := w.playSeam("tick 3s"); strings.Contains(got, "to send") != waits {
				w.t.Fatalf("if the first request is %s, once the hold has run out:\n%s", fates[first], got)
			}
		})
	}
}

// A relay that has slept reports the purchase while its rescue is under way, which may so have made a hold.
func TestACallOnAHoldsResourceWaitsForItsOwnRunsSpareHold(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		if w.playSeam("a: has timeout=1h", "a: call hold hall/1 fresh=30s", "deliver e1"); withHome {
			w.step("add-home")
		}
		w.playSeam("a: hold seat/1 with=e1 is=irreversible,chained", "a: hold hall/1 is=chained", "a: seal",
			"keep-copy e2", "postpone e2 pause=1m", "tick 63s", "find-hold-expired e2", "tick 1s")
		if got := w.playSeam("deliver e3", "deliver e4", "tick 1m"); got != "" {
			w.t.Fatalf("while the rescue's hold may stand:\n%s", got)
		}
		if got := w.playSeam("tick 35s"); !strings.Contains(got, "a's hall/1") {
			w.t.Fatalf("once it has run out:\n%s", got)
		}
		w.finish()
	})
}

func TestARescuedHoldIsCountedOnForItsShortestLifetimeAndAwaitedForItsLongest(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		buySeat(w, false, withHome)
		w.playSeam("tick 63s", "find-hold-expired e2", "tick 1s", "deliver e3 lifetime=12s lowered=5m")
		if left := w.named("e2").job.Effects[0].HoldExpiresWallMs - w.machine.log.WallMs; left != 12_000 {
			w.t.Fatalf("it is counted on for %d ms", left)
		}
		if got := w.playSeam("tick 12s", "find-hold-expired e2", "tick 288s"); got != "" {
			w.t.Fatalf("while it may stand:\n%s", got)
		}
		if got := w.playSeam("tick 3s"); !strings.Contains(got, "hold seat/1") {
			w.t.Fatalf("once it has run out:\n%s", got)
		}
	})
}

// The venue turns everything away for three lifetimes. No hold can have been made meanwhile, so the first that it grants is good.
func TestAPurchaseGoesAsSoonAsItsVenueIsBack(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		v := buySeat(w, true, withHome)
		v.passWithOneHold(3*time.Minute, turnedAway, turnedAway)
		v.passWithOneHold(3*time.Second, answered, answered)
		v.wantOneBooking()
	})
}

// Each restore's history makes a hold and is lost. Under the same key, the next would be answered with that hold.
func TestARestoredPurchaseOutwaitsTheHoldsOfLostHistories(t *testing.T) {
	w := newWorld(t)
	v := buySeat(w, false, false)
	v.passWithOneHold(55*time.Second, turnedAway, answered)
	backup := maps.Clone(w.twinStore)
	for range 3 {
		v.passWithOneHold(100*time.Second, turnedAway, answered)
		v.restore(backup)
		if v.passWithOneHold(6*time.Second, turnedAway, answered); !v.retryIfInDoubt() {
			t.Fatalf("the purchase is not in doubt after\n%s", &w.out)
		}
	}
	if v.passWithOneHold(100*time.Second, answered, answered); v.bookings != 1 {
		t.Fatalf("%d bookings are made after\n%s", v.bookings, &w.out)
	}
}

// Nobody else wants the seat, so whatever is lost for however long, it is bought once, and never has two holds.
func TestASeatIsBoughtOnceWithOneHoldAtATime(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			v := buySeat(newWorld(t), seed%2 == 0, seed%3 == 0)
			for range 6 {
				purchase := fate(1 + r.IntN(3))
				if v.oneHold && purchase == answerLost { // that is for an operator
					purchase = requestLost
				}
				v.passWithOneHold(time.Duration(1+r.IntN(80))*time.Second, purchase, fate(r.IntN(4)))
			}
			v.passWithOneHold(70*time.Second, answered, answered) // a hold of unknown age has to run out
			v.wantOneBooking()
		})
	}
}

// slowKey7 has 429s cut that key's rate from 100 requests a second to about one.
func (w *world) slowKey7() *wire.Permit {
	permit := new(wire.Permit)
	for range 3 {
		ask := &wire.AskPermit{Service: "seat", Key: 7, PerSecond: 100, Taken: 1, Throttled: &wire.Throttled{SlowedUs: permit.SlowedUs, RetryAfterUs: 1e6}}
		w.log(1, &wire.Command{Body: &wire.Command_AskPermit{AskPermit: ask}}, func(r *wire.Reply) { permit = wire.Copy(r.Permit) })
		w.step("tick 1s")
	}
	return permit
}
