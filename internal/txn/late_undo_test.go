package txn

import (
	"fmt"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

const firstHold = "result-of-e1"

// Each of these holds has run out by the time of its undo, and a neighbour has its seat.
func TestNoUndoOfAHoldIsSentLateUnlessItsToolSaysSo(t *testing.T) {
	undosFail := only(func(e *wire.Effect) bool { return e.Undo }, turnedAway)
	hold := func(w *world, steps ...string) *venue {
		w.playSeam(append([]string{"a: has timeout=1h", "a: call hold seat/1 fresh=30s"}, steps...)...)
		return &venue{w: w, answers: map[string]*wire.Result{}, holds: map[string]int64{}, sentWith: map[string]bool{}}
	}
	for name, start := range map[string]func(*world) *venue{
		"its workflow has aborted":      func(w *world) *venue { return hold(w, "deliver e1", "a: abort") },
		"it was unanswered at an abort": func(w *world) *venue { return hold(w, "a: abort", "deliver e1") },
		"its purchase is given up": func(w *world) *venue {
			v := hold(w, "deliver e1", "a: hold seat/1 with=e1 is=irreversible", "a: seal")
			w.report(w.named("e2"), &wire.Result{Kind: wire.Result_REFUSED})
			w.resolve(w.named("e2").id, api.ResolveRequest_GIVE_UP)
			return v
		},
	} {
		for lateUndo, want := range map[catalog.LateUndo]struct{ sent, parked int }{
			catalog.LateUndoSend: {sent: 1}, catalog.LateUndoSkip: {}, catalog.LateUndoPark: {parked: 1},
		} {
			t.Run(name+"/"+string(lateUndo), func(t *testing.T) {
				v := start(newWorld(t))
				v.lateUndo, v.undone = lateUndo, map[string]int{}
				outbox := v.w.machine.outbox
				v.pass(60*time.Second, undosFail)
				if outbox.Owed("seat") != 1 {
					t.Fatalf("the undo has ended while its hold may last:\n%s", &v.w.out)
				}
				v.pass(5*time.Second, undosFail)
				v.pass(5*time.Second, allAnswered)
				if v.undone[firstHold] != want.sent || outbox.CountParked() != want.parked || int(outbox.Owed("seat")) != want.parked {
					t.Fatalf("%v is undone, and %d parked, after\n%s", v.undone, outbox.CountParked(), &v.w.out)
				}
			})
		}
	}
}

// The hold is first asked for at 0 s and made at 141 s. So it is counted on until 300 s, and has the seat until 441 s.
func TestAPurchaseIsNotParkedBecauseOfItsOwnHoldThatWasMadeAfterAnOutage(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		w.playSeam("a: has timeout=1h", "a: call hold seat/1 fresh=150s")
		for range 141 {
			w.step("tick 1s")
		}
		w.step("deliver e1")
		if withHome {
			w.step("add-home")
		}
		w.playSeam("a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal")
		v := &venue{w: w, oneHold: true, lateUndo: catalog.LateUndoSkip, answers: map[string]*wire.Result{}, sentWith: map[string]bool{}}
		v.holds = map[string]int64{firstHold: v.now() + 300_000}
		v.pass(165*time.Second, only(isMail, turnedAway))
		v.pass(165*time.Second, allAnswered)
		v.wantOneBooking()
	})
}

func TestTheUndoOfAWorkflowsOwnHoldGoesByARaisedLifetime(t *testing.T) {
	for name, steps := range map[string][]string{
		"answered before the abort": {"deliver e1 lifetime=1m", "a: abort"},
		"answered after the abort":  {"a: abort", "deliver e1 lifetime=1m"},
	} {
		t.Run(name, func(t *testing.T) {
			inEachHome(t, func(w *world, _ bool) {
				w.playSeam("a: call hold seat/1 fresh=3s")
				ends := w.machine.log.WallMs + time.Minute.Milliseconds()
				w.playSeam(steps...)
				if undo := w.named("e2").job.Effects[0]; !undo.Undo || undo.HoldOverByWallMs < ends {
					w.t.Fatalf("the hold lasts until %d, and its undo is %v, after\n%s", ends, undo, &w.out)
				}
			})
		})
	}
}

func TestAPurchaseKnowsThatItsOwnHoldWasMadeWithARaisedLifetime(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		w.playSeam("a: call hold seat/1 fresh=6s", "deliver e1 lifetime=1m")
		ends := w.machine.log.WallMs + time.Minute.Milliseconds()
		if withHome {
			w.step("add-home")
		}
		w.playSeam("a: hold mail/a is=irreversible,chained", "a: hold seat/1 with=e1 is=irreversible,chained", "a: seal", "deliver e2", "refuse e3")
		w.resolve(w.named("e3").id, api.ResolveRequest_GIVE_UP)
		if undo := w.named("e4").job.Effects[0]; !undo.Undo || undo.HoldOverByWallMs < ends {
			w.t.Fatalf("the hold lasts until %d, and its undo is %v, after\n%s", ends, undo, &w.out)
		}
	})
}

func TestAHoldThatAnOperatorResolvesGoesByARaisedLifetime(t *testing.T) {
	w := newWorld(t)
	w.playSeam("a: call hold seat/1 fresh=3s payload=encoded", "doubt e1")
	ends, hold := w.machine.log.WallMs+time.Minute.Milliseconds(), w.named("e1")
	w.tainted, hold.result = true, nil
	done := &api.ResolveRequest{Effect: hold.id, Round: 1, Action: api.ResolveRequest_DONE, ResultJson: "an operator's word"}
	w.log(1, &wire.Command{Body: &wire.Command_Resolve{Resolve: done}, LifetimesMs: map[string]int64{"tools.hold": 60_000}}, func(*wire.Reply) {})
	if undo := w.named("e2").job.Effects[0]; !undo.Undo || undo.HoldOverByWallMs < ends {
		t.Fatalf("the hold lasts until %d, and its undo is %v, after\n%s", ends, undo, &w.out)
	}
}

// lowerLifetime applies a version that lowers the lifetime of tools.hold from some length.
func (w *world) lowerLifetime(from time.Duration) {
	command := w.configureCommand(arguments{})
	c := command.GetConfigure()
	c.Request.Text = fmt.Sprint("after version ", c.Request.Replaces)
	c.LoweredLifetimes = []*wire.LoweredLifetime{{Route: "tools.hold", Ms: from.Milliseconds()}}
	w.log(1, command, func(r *wire.Reply) {
		if r.Error != nil {
			w.t.Fatal(r.Error)
		}
	})
}

func TestAHoldThatAnOperatorResolvesGoesByALifetimeThatWasLoweredSince(t *testing.T) {
	w := newWorld(t)
	w.lowerLifetime(time.Hour) // before the call, so it does not count
	w.playSeam("hear-configuration", "a: call hold seat/1 fresh=3s payload=encoded", "doubt e1")
	w.lowerLifetime(time.Minute)
	ends, hold := w.machine.log.WallMs+time.Minute.Milliseconds(), w.named("e1")
	w.tainted, hold.result = true, nil
	done := &api.ResolveRequest{Effect: hold.id, Round: 1, Action: api.ResolveRequest_DONE, ResultJson: "an operator's word"}
	w.log(1, &wire.Command{Body: &wire.Command_Resolve{Resolve: done}, LifetimesMs: map[string]int64{"tools.hold": 6000}}, func(*wire.Reply) {})
	if undo := w.named("e2").job.Effects[0]; !undo.Undo || undo.HoldOverByWallMs < ends || undo.HoldOverByWallMs > ends+60_000 {
		t.Fatalf("the hold lasts until %d, and its undo is %v, after\n%s", ends, undo, &w.out)
	}
}

func TestTheBoundOnLoweredLifetimesNeverShortensOne(t *testing.T) {
	w := newWorld(t)
	const versions = 3 * maxLoweredLifetimes
	first := w.machine.configurationVersion()
	for i := range versions {
		w.lowerLifetime(time.Duration(versions-i) * time.Minute)
	}
	kept := w.machine.configuration().LoweredLifetimes
	if len(kept) != maxLoweredLifetimes {
		t.Errorf("%d lifetimes are kept", len(kept))
	}
	for i := range versions + 1 {
		got, want := wire.LoweredLifetimeMs(kept, "tools.hold", first+uint64(i)), int64(versions-i)*60_000
		if got < want || got > want && i > versions-maxLoweredLifetimes {
			t.Errorf("a call after %d changes lasts for %d ms, and not %d", i, got, want)
		}
	}
}
