package txn

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// afterEachLoss runs a test for a restore of the orderer, and for the recovery of a home.
func afterEachLoss(t *testing.T, test func(t *testing.T, w *world, lose func())) {
	t.Run("the orderer", func(t *testing.T) {
		w := newWorld(t)
		test(t, w, func() { w.restoreSeam(maps.Clone(w.twinStore)) })
	})
	t.Run("a home", func(t *testing.T) {
		w := newWorld(t)
		w.step("add-home")
		test(t, w, func() { w.playSeam("restore-home 1", "reconnect-home 1", "tick 100ms", "start-gateway 1") })
	})
}

func (w *world) wantParkedUnsent(effect string, lines ...string) {
	w.t.Helper()
	got := w.playSeam(append(lines, "tick 100ms", "parked")...)
	if strings.Contains(got, "is to send") || !strings.Contains(got, effect+" is parked, IN_DOUBT") {
		w.t.Fatalf("nothing may be sent, and %s must be in doubt:\n%s", effect, got)
	}
}

func TestAResendLeavesACallThatAStageHears(t *testing.T) {
	story := []string{"grant w", "take w slots=0", "p: hold carrier/1 is=irreversible,chained", "p: submits heard after=EFFECTS", "p: seal"}
	afterEachLoss(t, func(t *testing.T, w *world, lose func()) {
		w.playSeam(story...)
		lose()
		w.wantParkedUnsent("e1 of p", "resend carrier")
	})
}

func TestARetryWithoutAHoldIsHeededWhyEverThePurchaseIsParked(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, w *world, lose func()) {
		w.playSeam("a: call hold seat/1 fresh=30s", "deliver e1", "a: hold seat/1 with=e1 is=irreversible", "a: seal")
		lose()
		w.step("tick 100ms")
		w.retryWithoutHold(w.machine.outbox.Parked(w.named("e2").id))
		w.step("tick 100ms")
		if sent := w.sending("e2").job.Effects[0]; sent.Generation != 1 || sent.HoldExpiresWallMs != 0 {
			t.Errorf("its relay would park it once its hold has expired: %v", sent)
		}
	})
}

func TestAResendAsksForNoSecondHold(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, w *world, lose func()) {
		w.playSeam("a: call hold seat/1 fresh=30s", "deliver e1", "a: hold seat/1 with=e1 is=irreversible", "a: seal")
		lose()
		w.playSeam("resend seat", "tick 100ms")
		w.wantParkedUnsent("e2 of a", "find-hold-expired e2 is=doubt", "tick 5m")
		got := w.playSeam("resolve e2 RETRY", "find-hold-expired e2", "tick 1s")
		if !strings.Contains(got, "is to send e3: hold seat/1") {
			t.Errorf("the operator's retry must ask for a hold:\n%s", got)
		}
	})
}

func TestAResendLeavesAFollowerThatAnOperatorHasNamed(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, w *world, lose func()) {
		w.playSeam("a: hold carrier/book is=chained", "a: hold carrier/pay is=chained", "a: seal")
		lose()
		w.resolve(w.named("e1").id+1, api.ResolveRequest_DONE)
		w.playSeam("resend carrier", "tick 100ms")
		w.wantParkedUnsent("e2 of a", "deliver e1")
	})
}

func TestARetryAfterALossHasAKeyThatTheLostHistoryHadNot(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, w *world, lose func()) {
		w.playSeam("tick 1s", "a: hold bank/1", "a: seal")
		lost := w.sending("e1").job.Effects[0].Leadership
		w.step("refuse e1")
		lose()
		w.playSeam("tick 1s", "resolve e1 RETRY")
		if sent := w.sending("e1").job.Effects[0]; sent.Leadership == lost && sent.Generation == 1 {
			t.Errorf("its key is that of the lost history's first retry: %v", sent)
		}
		if w.playSeam("deliver e1", "tick 100ms"); w.machine.dispatch.Owed("bank") != 0 {
			t.Error("the report under the new key has not ended it")
		}
	})
}

func TestADecidingCallIsListedAfterARestoreAsItWasSent(t *testing.T) {
	w := newWorld(t)
	w.playSeam("b: hold carrier/b is=deciding", "b: seal")
	sent := wire.Copy(w.sending("e1").job.Effects[0])
	w.restoreSeam(maps.Clone(w.twinStore))
	listed := w.machine.outbox.ListParked(0, 1)[0]
	if listed.KeyId != sent.Id || listed.KeyLeadership != sent.Leadership || string(listed.Payload) != string(sent.Payload) {
		t.Errorf("%v was sent, and %v is listed", sent, listed)
	}
}

func TestARecoveryParksEachUnconfirmedCommitWithAllThatItOwes(t *testing.T) {
	for _, level := range []string{"6", "7"} {
		t.Run("level "+level, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("start-at-level "+level, "grant w", "take w slots=0")
			w.playSeam("given stock/1=10", "first: put stock/1 9", "first: seal", "sure: put stock/1 8", "sure: seal")
			survivor := w.machine
			certain := survivor.EndConfirmed()
			w.playSeam("reader: get stock/1", "reader: seal", "tail: put stock/1 7", "tail: submits child delay=100h", "tail: seal")
			if got := w.playSeam("deliver e1"); !strings.Contains(got, "stock/1=7") {
				t.Fatalf("the last two writes are not one job:\n%s", got)
			}
			survivor.Recover(certain, 2, 3)
			rows := maps.Clone(w.twinStore)
			checkpoint(survivor, rows)
			w.machine, w.twin, w.twinStore, w.tainted = Load(maps.Clone(rows)), Load(rows), rows, true

			if got := fmt.Sprint(survivor.Unconfirmed()); got != "[{reader [] [] [] []} {tail [stock/1] [] [] [child]}]" {
				t.Errorf("the recovery names %s", got)
			}
			got := w.playSeam("start-gateway 1", "resend stock", "drain", "parked", "submissions")
			if !strings.Contains(got, "stock/1=8") || strings.Contains(got, "stock/1=7") {
				t.Errorf("only the confirmed write may be resent:\n%s", got)
			}
			if strings.Count(got, "of tail is parked, IN_DOUBT") != 2 || !strings.Contains(got, "child is PARKED") {
				t.Fatalf("the commit, its write and its child must be parked:\n%s", got)
			}
			notice := w.machine.outbox.ListParked(0, 3)[2].Id
			w.out.Reset()
			if w.resolve(notice, api.ResolveRequest_RETRY); w.out.Len() > 0 || w.machine.outbox.Has(notice) {
				t.Errorf("a word on the commit must just end its notice:\n%s", &w.out)
			}
		})
	}
}

func TestUndosKeepTheirOrderThroughARestore(t *testing.T) {
	for _, end := range []string{"deliver e4", "refuse e4"} {
		t.Run(end, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("a: call charge card/1", "deliver e1", "a: call hold seat/1", "deliver e2", "a: call rent car/1", "deliver e3")
			w.restoreSeam(maps.Clone(w.twinStore))
			if got := w.playSeam("parked"); strings.Count(got, "IN_DOUBT") != 3 {
				t.Fatalf("the undos are not all listed:\n%s", got)
			}
			if got := w.playSeam("tick 1s", "resolve e6 RETRY", "resolve e5 DONE", "resolve e4 RETRY"); strings.Contains(got, "e6") || !strings.Contains(got, "is to send e4") {
				t.Fatalf("only the newest undo may go:\n%s", got)
			}
			if got := w.playSeam(end); !strings.Contains(got, "is to send e6") || !strings.Contains(got, "card/1") {
				t.Errorf("the oldest must follow:\n%s", got)
			}
		})
	}
}
