package relay

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestNoRequestForAPurchaseLeavesAfterItsHoldHasExpired(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{"key", "lookup", "none"} {
		w := newWorld(t, dedupe, true)
		expiry := w.now.Add(time.Minute)
		w.job.Effects[0].HoldExpiresWallMs = expiry.UnixMilli()
		w.fates, w.refusesConnections = slices.Repeat([]fate{unavailable}, 100), true
		result, err := w.deliver()
		if err != nil || result.Kind != wire.Result_REFUSED || !result.HoldExpired {
			t.Errorf("%s: got %v, %v", dedupe, result, err)
		}
		if last := w.requests[len(w.requests)-1]; last.Add(w.service.ClockError).After(expiry) {
			t.Errorf("%s: a request left at %v, and the hold expired at %v", dedupe, last, expiry)
		}
	}
}

func TestAPurchaseThatWasUnansweredWhenItsHoldExpiredIsNotCalledRefused(t *testing.T) {
	for dedupe, want := range map[catalog.Dedupe]wire.Result_Kind{"key": wire.Result_IN_DOUBT, "lookup": wire.Result_DONE} {
		w := newWorld(t, dedupe, true)
		w.job.Effects[0].HoldExpiresWallMs = w.now.Add(2 * time.Second).UnixMilli()
		w.fates = []fate{lostReply}
		if result, err := w.deliver(); err != nil || result.Kind != want || len(w.calls) != 1 {
			t.Errorf("%s: got %v, %v after %d requests", dedupe, result, err, len(w.calls))
		}
	}
}

// The first copy may have been made, and the service may refuse the second only because it names another hold.
func TestAResentPurchaseThatIsRefusedUnderARenewedHoldIsInDoubt(t *testing.T) {
	w := newWorld(t, "key", true)
	w.job.Effects[0].RenewedHold, w.job.Effects[0].Grants, w.fates = []byte(`{"id":"second"}`), 1, []fate{refused}
	result, err := w.deliver()
	if err != nil || result.Kind != wire.Result_IN_DOUBT || string(w.calls[0].Hold) != `{"id":"second"}` {
		t.Errorf("got %v, %v with the hold %s", result, err, w.calls[0].Hold)
	}
}

// Were it taken for a new hold, the good one would be undone, and the purchase could not be sent.
func TestARenewalWhoseAnswerLacksItsIDGivesThePurchaseNoHold(t *testing.T) {
	const tools = `tier = 'reversible'
undo_leaves_trace = false
lifetime = '1m'
undo = { path = '/release/{@result.id}' }
[tools.buy]
service = 's'
hold = 'act'
request = { path = '/buy/{@hold.id}' }
[tools.buy_without_an_id]
service = 's'
hold = 'act'
request = { path = '/buy' }
[tools.ask]`
	for value, want := range map[string]wire.Result_Kind{
		`{"id":"second"}`: wire.Result_DONE, `{}`: wire.Result_IN_DOUBT, `{"id":"with/slash"}`: wire.Result_IN_DOUBT,
	} {
		w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", tools, 1)))
		w.job.Effects[0].Id |= wire.RescueBit
		w.job.Effects[0].Purchase, _ = (&wire.Payload{Tool: "buy", Arguments: []byte(`{}`)}).MarshalVT()
		w.answers[Key("c", w.job.Effects[0])] = driver.Answer{Kind: driver.Done, Value: []byte(value)}
		if result, err := w.deliver(); err != nil || result.Kind != want || want == wire.Result_DONE && result.HoldLifetimeMs != 60_000 {
			t.Errorf("%s: got %v, %v", value, result, err)
		}
	}
}

func TestTheAnswerToAWorkflowsOwnHoldTellsItsLifetime(t *testing.T) {
	hold := "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = '1m'\nlate_undo = 'skip'\nundo = { path = '/release' }\n[tools.ask]"
	w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", hold, 1)))
	c := w.relay()
	if result, _, err := c.Deliver(t.Context(), w.job); err != nil || result.HoldLifetimeMs != 60_000 {
		t.Errorf("got %v, %v", result, err)
	}
}

func TestTheAnswerToAHoldTellsALifetimeThatWasLoweredSinceItsVersion(t *testing.T) {
	hold := "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = '1m'\nlate_undo = 'skip'\nundo = { path = '/release' }\n[tools.ask]"
	tools := parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", hold, 1))
	tools = tools.At(&wire.Configuration{
		Version: 2, Routes: tools.Settings().Routes,
		LoweredLifetimes: []*wire.LoweredLifetime{{Route: "tools.act", LoweredIn: 2, Ms: 600_000}},
	})
	for _, test := range []struct {
		bit, version      uint64
		lifetime, lowered int64
	}{{0, 0, 600_000, 0}, {0, 2, 60_000, 0}, {wire.RescueBit, 0, 60_000, 600_000}, {wire.RescueBit, 2, 60_000, 0}} {
		w := worldOf(tools)
		w.job.Effects[0].Id |= test.bit
		w.job.Effects[0].ConfigurationVersion = test.version
		c := w.relay()
		c.config.AtLevel = func(uint32) bool { return true }
		if result, _, err := c.Deliver(t.Context(), w.job); err != nil || result.HoldLifetimeMs != test.lifetime || result.LoweredLifetimeMs != test.lowered {
			t.Errorf("%+v: got %v, %v", test, result, err)
		}
	}
}

// Other jobs take every probe, so nothing but the outbox's wish ends the wait.
func TestAJobThatWaitsForAProbeIsHandedBackWhenItsHoldNeedsIt(t *testing.T) {
	w := newWorld(t, "key", true)
	wanted := w.now.Add(time.Minute)
	w.job.Effects[0].HandBackWallMs = wanted.UnixMilli()
	c := w.relay()
	w.takeProbes(&c.breakers["s"].firstAttempts, 2*time.Minute)
	_, _, _ = c.deliver(t.Context(), w.job, pooled)
	if late := w.now.Sub(wanted); !w.report.GetPostponement().GetNoEffect() || late < 0 || late > maxBreakerWait {
		t.Errorf("%v after it was wanted back, the relay reported %v", late, w.report)
	}
}

func TestAJobThatIsWantedBackIsSentOnceAndNotRetried(t *testing.T) {
	w := newWorld(t, "key", true)
	w.job.Effects[0].HandBackWallMs, w.fates = w.now.UnixMilli(), []fate{unavailable}
	_, _, _ = w.relay().deliver(t.Context(), w.job, pooled)
	if w.report.GetPostponement() == nil || len(w.requests) != 1 {
		t.Errorf("after %d requests the relay reported %v", len(w.requests), w.report)
	}
}

func TestALateUndoIsSentLeftOrParkedAsItsToolSays(t *testing.T) {
	for statement, want := range map[string]struct {
		requests      int
		left, expired bool
	}{"late_undo = 'send'": {requests: 1}, "late_undo = 'skip'": {left: true}, "late_undo = 'park'": {expired: true}, "": {expired: true}} {
		hold := "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = '1m'\nundo.path = '/release'\n" + statement + "\n[tools.ask]"
		tools := parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", hold, 1))
		if asked := strings.Contains(fmt.Sprint(tools.CheckStated("f")), "late_undo"); asked != (statement == "") {
			t.Errorf("with %q, a new configuration is told %v", statement, tools.CheckStated("f"))
		}
		w := worldOf(tools)
		e, overBy := w.job.Effects[0], w.now.Add(time.Minute)
		e.Undo, e.HoldExpiresWallMs, e.HoldOverByWallMs = true, w.now.UnixMilli(), overBy.UnixMilli()
		if want.left {
			_, _, _ = w.relay().deliver(t.Context(), w.job, pooled)
			if pause := time.Duration(w.report.GetPostponement().GetPauseUs()) * time.Microsecond; w.now.Add(pause).Before(overBy) {
				t.Errorf("while the hold may last, the relay reported %v", w.report)
			}
			e.HoldOverByWallMs = w.now.Add(-time.Minute).UnixMilli()
		}
		result, err := w.deliver()
		if err != nil || len(w.calls) != want.requests || result.HoldLeft != want.left || result.HoldExpired != want.expired {
			t.Errorf("with %q: got %v, %v after %d requests", statement, result, err, len(w.calls))
		}
	}
}

func TestAnUndoThatMayNotComeLateNeedsItsWholeTimeOutBeforeItsHoldEnds(t *testing.T) {
	for _, dedupe := range []string{"key", "lookup", "none"} {
		for spare, want := range map[time.Duration]int{-time.Second: 0, time.Second: 1} {
			hold := "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = '1m'\nundo.path = '/release'\nlate_undo = 'skip'\n[tools.ask]"
			w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, dedupe, true), "[tools.ask]", hold, 1)))
			e := w.job.Effects[0]
			e.Undo, e.HoldExpiresWallMs = true, w.now.Add(w.service.Timeout+w.service.ClockError+spare).UnixMilli()
			if result, err := w.deliver(); err != nil || len(w.calls) != want || result.HoldLeft != (want == 0) {
				t.Errorf("%s, with %v to spare: got %v, %v after %d requests", dedupe, spare, result, err, len(w.calls))
			}
		}
	}
}

// The service's time-out is 2 s. A request that left later than that before its hold's end would be cut short.
func TestAPurchaseGetsANewHoldUnlessItsWholeTimeOutFits(t *testing.T) {
	for name, c := range map[string]struct {
		dedupe         catalog.Dedupe
		lifetime, left time.Duration
		earlierGrants  uint32
		sent           bool
	}{
		"too late":                          {"key", time.Minute, 1900 * time.Millisecond, 0, false},
		"in time":                           {"key", time.Minute, 2100 * time.Millisecond, 0, true},
		"too late, with no key":             {"none", time.Minute, 1900 * time.Millisecond, 0, false},
		"in time, with no key":              {"none", time.Minute, 3 * time.Second, 0, true},
		"a lookup can settle it":            {"lookup", time.Minute, time.Second, 0, true},
		"a resend may settle the first":     {"key", time.Minute, time.Second, 1, true},
		"its hold cannot be made again":     {"key", 0, time.Second, 0, true},
		"over a sixth of the hold is left":  {"key", 3 * time.Second, 600 * time.Millisecond, 0, true},
		"under a sixth of the hold is left": {"key", 3 * time.Second, 400 * time.Millisecond, 0, false},
	} {
		w := newWorld(t, c.dedupe, true)
		e := w.job.Effects[0]
		e.Grants, e.RenewableLifetimeMs = c.earlierGrants, c.lifetime.Milliseconds()
		e.HoldExpiresWallMs = w.now.Add(w.service.ClockError + c.left).UnixMilli()
		result, err := w.deliver()
		unsent := len(w.calls) == 0 && result.GetHoldExpired() && result.GetKind() == wire.Result_REFUSED
		if err != nil || c.sent && w.applied != 1 || !c.sent && !unsent {
			t.Errorf("%s: got %v, %v after %d requests", name, result, err, len(w.calls))
		}
	}
}

// Release 0.2.0 may have left such an undo.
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

func TestAResentPurchaseIsNotHandedBackAsHavingHadNoEffect(t *testing.T) {
	for _, c := range []struct {
		dedupe catalog.Dedupe
		first  fate
	}{{"key", unavailable}, {"key", lostReply}, {"lookup", unavailable}} {
		w := newWorld(t, c.dedupe, true)
		w.job.Effects[0].RenewedHold, w.job.Effects[0].Grants = []byte(`{"id":"second"}`), 2
		w.fates = []fate{c.first, unavailable, unavailable}
		_, _, _ = w.relay().deliver(t.Context(), w.job, pooled)
		if p := w.report.GetPostponement(); p == nil || p.NoEffect {
			t.Errorf("%+v: the relay reported %v", c, w.report)
		}
	}
}
