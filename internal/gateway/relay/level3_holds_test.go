package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// Its purchase has gone on with another hold. Asking again may be what makes this one, so it must be possible to undo it alone.
func TestAHoldThatNobodyWaitsForIsAskedForAgainOnlyIfItsUndoCanNameIt(t *testing.T) {
	for body, requests := range map[string]int{`id = "{@result.id}"`: 1, `all = true`: 0} {
		hold := "tier = 'reversible'\nundo_leaves_trace = false\nundo = { path = '/release', body = { " + body + " } }\n[tools.ask]"
		w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", hold, 1)))
		w.job.Effects[0].RenewedHold = []byte(`{"id":"first"}`)
		if result, err := w.deliver(); err != nil || len(w.calls) != requests {
			t.Errorf("%s: got %v, %v after %d requests", body, result, err, len(w.calls))
		}
	}
}

// Every copy of a renewal is the same request. Were its refusal doubted, a purchase that waits for it again would be parked, and not ask anew.
func TestARefusedResendOfARenewalIsNotInDoubt(t *testing.T) {
	hold := "tier = 'reversible'\nundo_leaves_trace = false\nundo = { path = '/release/{@result.id}' }\n[tools.ask]"
	w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", hold, 1)))
	w.job.Effects[0].RenewedHold, w.job.Effects[0].Grants, w.fates = []byte(`{"id":"first"}`), 1, []fate{refused}
	if result, err := w.deliver(); err != nil || result.Kind != wire.Result_REFUSED {
		t.Errorf("got %v, %v", result, err)
	}
}

// Under a new hold the resend would be another request, which could not settle the first.
func TestAPurchaseThatIsWantedBackIsRetriedWhileThatLeavesTimeForItsRenewal(t *testing.T) {
	for _, c := range []struct {
		left     time.Duration
		fates    []fate
		requests int
		done     bool
	}{
		{time.Hour, []fate{lostReply}, 2, true},
		{time.Hour, []fate{lostReply, lostReply}, 3, true},
		{time.Second, []fate{unavailable}, 2, true},
		{time.Second, []fate{unavailable, unavailable}, 2, false},
	} {
		w := newWorld(t, "key", true)
		e := w.job.Effects[0]
		e.HandBackWallMs, e.HoldExpiresWallMs, w.fates = w.now.UnixMilli(), w.now.Add(w.service.ClockError+c.left).UnixMilli(), c.fates
		_, _, _ = w.relay().deliver(t.Context(), w.job, pooled)
		if handedBack := w.report.GetPostponement() != nil; handedBack == c.done || len(w.requests) != c.requests {
			t.Errorf("%+v: after %d requests the relay reported %v", c, len(w.requests), w.report)
		}
	}
}

func TestAResentPurchaseIsHandedBackWithWordOfWhetherItMayHaveUsedItsHold(t *testing.T) {
	for _, c := range []struct {
		dedupe catalog.Dedupe
		first  fate
		unused bool
	}{{"key", unavailable, true}, {"key", lostReply, false}, {"lookup", unavailable, false}} {
		w := newWorld(t, c.dedupe, true)
		w.job.Effects[0].RenewedHold, w.job.Effects[0].Grants = []byte(`{"id":"second"}`), 2
		w.fates = []fate{c.first, unavailable, unavailable}
		_, _, _ = w.relay().deliver(t.Context(), w.job, pooled)
		if p := w.report.GetPostponement(); p == nil || p.NoEffect || p.HoldUnused != c.unused {
			t.Errorf("%+v: the relay reported %v", c, w.report)
		}
	}
}

func TestAnUndoThatIsTakenOverHasItsOldKeyUntilAnOperatorRetriesIt(t *testing.T) {
	old := &wire.Effect{Id: 7 | wire.RenewalBit, Generation: 1, Leadership: 3}
	e := &wire.Effect{Id: 9, Leadership: 4, KeyId: old.Id, KeyGeneration: old.Generation, KeyLeadership: old.Leadership}
	if Key("c", e) != Key("c", old) {
		t.Errorf("its key is %s, and was %s", Key("c", e), Key("c", old))
	}
	if e.Generation++; Key("c", e) != "c-4-9-1" {
		t.Errorf("the key of its retry is %s", Key("c", e))
	}
}

func TestAnUndoThatIsInTimeIsNotSentIfItWouldNameTheNewHoldToo(t *testing.T) {
	for renewed, want := range map[string]int{`{"cart":"ann"}`: 0, `{"cart":"other"}`: 1} {
		hold := "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = '1h'\nundo.path = '/release/{@result.cart}'\nlate_undo = 'skip'\n[tools.ask]"
		w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", hold, 1)))
		e := w.job.Effects[0]
		e.Undo, e.HoldExpiresWallMs = true, w.now.Add(time.Hour).UnixMilli()
		e.References, e.RenewedHold = []*wire.Reference{{Result: []byte(`{"cart":"ann"}`)}}, []byte(renewed)
		if result, err := w.deliver(); err != nil || len(w.calls) != want || result.HoldLeft != (want == 0) {
			t.Errorf("with the new hold %s: got %v, %v after %d requests", renewed, result, err, len(w.calls))
		}
	}
}
