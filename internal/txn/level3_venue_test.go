package txn

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

func newWorldAtLevel3(t testing.TB) *world {
	w := newWorld(t)
	w.step("start-at-level 3")
	return w
}

func inEachHomeAtLevel3(t *testing.T, play func(w *world, withHome bool)) {
	inEachHome(t, func(w *world, withHome bool) {
		w.step("start-at-level 3")
		play(w, withHome)
	})
}

func (w *world) isFinishingUpgrade() bool {
	status := &wire.Query{Body: &wire.Query_Status{}}
	return w.query(status).Status.FinishingUpgrade || slices.ContainsFunc(w.homes, func(h *pretendHome) bool {
		return h.machine.Query(status).Status.FinishingUpgrade
	})
}

// The mail stays down, so the purchase is still owed when the upgrade has finished.
func TestAnUpgradeWaitsForARenewalAndNotForItsPurchase(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(43*time.Second, func(*wire.Effect) fate { return requestLost })
		w.playSeam("raise-level", "tick 1s")
		if !w.isFinishingUpgrade() {
			w.t.Fatal("the upgrade has finished, though a renewal is unanswered")
		}
		if v.pass(5*time.Second, only(isMail, turnedAway)); w.isFinishingUpgrade() {
			w.t.Fatalf("the upgrade has not finished after\n%s", &w.out)
		}
		v.pass(3*time.Minute, only(isMail, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The level is raised at any moment of a purchase's renewals, or of an intent's. No renewal may follow the end of the upgrade.
func TestASeatFromLevel3IsBoughtOnceWheneverTheLevelIsRaised(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, w := rand.New(rand.NewPCG(seed, 2)), newWorldAtLevel3(t)
			start, mails := sellSeat, []fate{turnedAway, turnedAway, answered}
			if seed%4 == 3 {
				start, mails = intendToBuy, []fate{requestLost, requestLost, answered}
			}
			v, raiseAt, finished := start(w, r.IntN(2) == 0, seed%3 == 0), 1+r.IntN(3), false
			play := func(d time.Duration, mail, purchase, other fate) {
				for range d / time.Second {
					v.pass(time.Second, func(e *wire.Effect) fate {
						switch {
						case finished && e.Id&wire.RenewalBit != 0:
							t.Fatalf("a renewal follows the upgrade, after\n%s", &w.out)
						case isMail(e):
							return mail
						case isPurchase(e):
							return purchase
						}
						return other
					})
					finished = finished || !w.machine.renewsHolds() && !w.isFinishingUpgrade()
				}
			}
			for turn := range 5 {
				if turn == raiseAt {
					w.step("raise-level")
				}
				play(time.Duration(1+r.IntN(45))*time.Second, mails[r.IntN(3)], []fate{requestLost, turnedAway}[r.IntN(2)], fate(r.IntN(4)))
			}
			if play(3*time.Minute, answered, answered, answered); !finished {
				t.Fatalf("the upgrade has not finished after\n%s", &w.out)
			}
			v.wantOneBooking()
		})
	}
}

func TestASeatIsNeverFreeWhileAnIntentAwaitsItsVerdict(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
			v := intendToBuy(newWorldAtLevel3(t), seed%2 == 0, seed%3 == 0)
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
		w := newWorldAtLevel3(t)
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
	w := newWorldAtLevel3(t)
	w.playSeam("given bank/1=9", "a: has timeout=1h", "a: entry bank/1 -5", "deliver e1", "a: call hold seat/1 fresh=30s", "deliver e2",
		"a: hold mail/a is=deciding", "a: hold seat/1 with=e2 is=irreversible,chained", "a: seal", "tick 31s", "tick 10s", "refuse e3")
	if got := w.playSeam("postpone e4 pause=40s is=stalled"); !strings.Contains(got, "undo entry bank/1") {
		t.Errorf("there is no refund after\n%s", &w.out)
	}
}

func TestAHoldThatIsReplacedJustBeforeItsEndIsUndone(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.replaceLate()
		v.wantOneBooking()
	})
}

func TestAnUndoThatMayNotBeSentLateIsParkedAndKeepsNobodyWaiting(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.lateUndo = catalog.LateUndoPark
		v.replaceLate()
		parked := w.machine.outbox.ListParked(0, 2)
		if len(parked) != 1 || !parked[0].Undo || v.bookings != 1 || v.holds[firstHold] == 0 {
			w.t.Fatalf("%v is parked, and the venue has the holds %v, after\n%s", parked, v.live(), &w.out)
		}
		if got := w.playSeam("b: call hold seat/1", "b: abort"); !strings.Contains(got, "to send") {
			w.t.Fatalf("another hold waits:\n%s", &w.out)
		}
		w.resolve(parked[0].Id, api.ResolveRequest_RETRY)
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestTheRefusedUndoOfASpareHoldIsParked(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(43*time.Second, func(e *wire.Effect) fate {
			if e.Undo {
				return denied
			}
			return only(isMail, turnedAway)(e)
		})
		if parked := w.machine.outbox.ListParked(0, 2); len(parked) != 1 || !parked[0].Undo {
			w.t.Fatalf("%v is parked after\n%s", parked, &w.out)
		}
	})
}

func TestAnUndoThatIsTakenOverKeepsItsKey(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.undone = map[string]int{}
		v.pass(70*time.Second, only(isUndoOrMail, answerLost))
		v.pass(5*time.Second, allAnswered)
		if v.undone[firstHold] != 1 {
			w.t.Fatalf("the holds are undone %v times after\n%s", v.undone, &w.out)
		}
		v.wantOneBooking()
	})
}

func TestTheUndoOfAPurchaseThatIsGivenUpGoesByARaisedLifetime(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=6s", "deliver e1")
		if withHome {
			w.step("add-home")
		}
		w.playSeam("a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal",
			"tick 9s", "deliver e3 lifetime=1m", "deliver e3", "deliver e2", "refuse e4")
		ends := w.machine.log.WallMs + time.Minute.Milliseconds()
		w.resolve(w.named("e4").id, api.ResolveRequest_GIVE_UP)
		if undo := w.named("e5").job.Effects[0]; !undo.Undo || undo.HoldOverByWallMs < ends {
			w.t.Fatalf("the hold lasts until %d, and its undo is %v, after\n%s", ends, undo, &w.out)
		}
	})
}

func TestTheUndoOfAPurchaseThatIsGivenUpGoesByALifetimeThatWasLoweredSince(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=6s", "deliver e1")
		if withHome {
			w.step("add-home")
		}
		w.playSeam("a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal",
			"tick 9s", "deliver e3 lifetime=12s lowered=1m", "deliver e3", "deliver e2", "refuse e4")
		ends := w.machine.log.WallMs + time.Minute.Milliseconds()
		w.resolve(w.named("e4").id, api.ResolveRequest_GIVE_UP)
		if undo := w.named("e5").job.Effects[0]; !undo.Undo || undo.HoldOverByWallMs < ends {
			w.t.Fatalf("the hold lasts until %d, and its undo is %v, after\n%s", ends, undo, &w.out)
		}
	})
}

// The lost history makes the hold again, and undoes the first. The operator rightly says that the purchase was never made.
func TestARetryAfterARestoreDoesNotUndoAHoldAgain(t *testing.T) {
	w := newWorldAtLevel3(t)
	v := sellSeat(w, false, false)
	undos := map[string]int{}
	counting := func(f func(*wire.Effect) fate) func(*wire.Effect) fate {
		return func(e *wire.Effect) fate {
			if e.Undo {
				undos[string(e.References[0].Result)]++
			}
			return f(e)
		}
	}
	backup := maps.Clone(w.twinStore)
	v.pass(45*time.Second, counting(only(isMail, turnedAway)))
	v.restoreAndWithhold(backup)
	w.playSeam("resolve e2 DONE", "parked", "resolve e4 RETRY") // the mail and the purchase
	v.pass(50*time.Second, counting(only(isPurchase, turnedAway)))
	v.pass(5*time.Second, counting(allAnswered))
	if v.bookings != 1 || undos["result-of-e1"] != 1 || len(undos) < 2 {
		t.Errorf("%d bookings are made, and the undos of each hold are %v. The first and its successor should have one each", v.bookings, undos)
	}
}

// The first request for the new hold is so old by then that the hold counts as expired, and it has the seat all the same.
func TestAnUnansweredPurchaseOutlastsAnOutageOfSeveralLifetimes(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, true, withHome)
		v.pass(200*time.Second, only(func(e *wire.Effect) bool { return !isMail(e) }, requestLost))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestAHoldWhoseAnswerWasLostIsUndoneAfterItsPurchaseHasGoneWithoutIt(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(45*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The first restore's history makes a hold and is lost. Under the same key, the second would be answered with that hold.
func TestTwoRestoresOfOneBackupAskForHoldsUnderDifferentKeys(t *testing.T) {
	w := newWorldAtLevel3(t)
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
			v := sellSeat(newWorldAtLevel3(t), seed%2 == 0, seed%3 == 0)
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
			inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
		v := sellSeat(w, false, withHome)
		v.pass(3*time.Second, only(isPurchase, requestLost))
		v.pass(85*time.Second, only(isPurchase, turnedAway))
		v.pass(5*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

// The second hold's renewal is due at 80 s, and cannot wait for the undo of the first.
func TestAnOldHoldIsUndoneThoughItsUndoFailsUntilTheNextRenewal(t *testing.T) {
	v := sellSeat(newWorldAtLevel3(t), false, false)
	v.holds["result-of-e1"] += venueLifetimeMs // the venue keeps it for longer than it has promised
	v.pass(85*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
	v.pass(10*time.Second, allAnswered)
	v.wantOneBooking()
}

// The first hold may have been used. The relay that has the second one sends nothing until that has expired.
func TestAHoldThatItsRelayFindsExpiredIsUndone(t *testing.T) {
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
	inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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

// The purchase is made at 43 s. Its first hold runs out at 60 s, and the undo of that fails, or its relay keeps it.
func TestAFailingUndoKeepsNobodyWaitingOnceItsHoldHasRunOut(t *testing.T) {
	for _, kept := range []bool{false, true} {
		inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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
			inEachHomeAtLevel3(t, func(w *world, withHome bool) {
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

// The venue refuses a second hold, and its undo names the seat. The only hold runs out at 60 s, and its undo fails until 70 s.
func TestTheUndoOfAPurchasesOnlyHoldDoesNotReleaseANeighboursSeat(t *testing.T) {
	v := sellSeat(newWorldAtLevel3(t), true, false)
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
	v := sellSeat(newWorldAtLevel3(t), false, false)
	v.holds["result-of-e1"] = v.now() + 10*venueLifetimeMs
	v.pass(43*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || e.Undo }, turnedAway))
	v.pass(27*time.Second, only(func(e *wire.Effect) bool { return e.Undo }, turnedAway))
	v.pass(time.Minute, allAnswered)
	v.wantOneBooking()
}
