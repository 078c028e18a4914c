package relay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestRequestsThatAlwaysFailDoNotDelayNewOnes(t *testing.T) {
	w := newWorld(t, "key", true)
	c := w.relay()
	start := func() *retryLoop {
		e := &retryLoop{Relay: c}
		e.aim(w.service)
		return e
	}
	for range 300 {
		failing := start()
		failing.failing.Count = 5
		failing.noteFailure(driver.Answer{}, w.now)
		failing.breaker().admit(w.now)
	}
	before := w.now
	if err := start().awaitRetry(t.Context()); err != nil || !w.now.Equal(before) {
		t.Errorf("it waited %v: %v", w.now.Sub(before), err)
	}
}

func TestAnOutageOfManyHoursParksNothing(t *testing.T) {
	w := newWorld(t, "none", false)
	w.fates = slices.Repeat([]fate{unavailable}, 5000)
	start := w.now
	if w.expect(t, wire.Result_DONE, ""); w.now.Sub(start) < 3*time.Hour {
		t.Errorf("the outage took only %v", w.now.Sub(start))
	}
}

// A service that cannot deduplicate answers 401 while its credentials are rotated, and the gateway is restarted.
func TestASendThatHadNoEffectLeavesTheNextRelayInNoDoubt(t *testing.T) {
	w := newWorld(t, "none", false)
	w.fates = slices.Repeat([]fate{unavailable}, failuresInOneSlot)
	if _, _, err := w.relay().deliver(t.Context(), proto.CloneOf(w.job), pooled); err == nil || !w.report.Postponement.NoEffect {
		t.Fatalf("it was not handed back: %v, %v", err, w.report)
	}
	w.report = nil
	w.expect(t, wire.Result_DONE, "")
}

func TestARelayThatIsLeavingHandsAFailedJobBackAtOnce(t *testing.T) {
	w := newWorld(t, "none", false)
	w.fates = []fate{unavailable}
	c := w.relay()
	c.Leave()
	if _, _, err := c.deliver(t.Context(), proto.CloneOf(w.job), pooled); err == nil || len(w.requests) != 1 {
		t.Errorf("it made %d requests: %v", len(w.requests), err)
	}
}

func TestASendThatNeverLeftIsNotLookedUp(t *testing.T) {
	w := newWorld(t, "lookup", false)
	w.fates, w.refusesConnections = slices.Repeat([]fate{unavailable}, failuresInOneSlot), true
	if _, _, err := w.relay().deliver(t.Context(), proto.CloneOf(w.job), pooled); err == nil {
		t.Fatal("it was not handed back")
	}
	w.report = nil
	w.pass(2 * w.service.KeyLifetime)
	if w.expect(t, wire.Result_DONE, ""); w.applied != 1 {
		t.Errorf("it took effect %d times", w.applied)
	}
}

func TestAJobThatWasOnceSentIsNeverHandedBackAsUnsent(t *testing.T) {
	w := newWorld(t, "key", false)
	for i, refusesConnections := range []bool{true, false, true} {
		w.fates, w.refusesConnections, w.report = slices.Repeat([]fate{unavailable}, failuresInOneSlot), refusesConnections, nil
		_, _, _ = w.relay().deliver(t.Context(), proto.CloneOf(w.job), pooled)
		if got := w.report.GetPostponement(); got == nil || got.NeverSent != (i == 0) {
			t.Fatalf("relay %d reported %v", i, w.report)
		}
		w.job.Effects[0].Failing = w.report.Postponement.Failing
	}
}

// takeProbes opens a breaker, and has other jobs take all its probes for a while.
func (w *world) takeProbes(b *breaker, duration time.Duration) {
	for range failuresToOpen {
		b.record(w.now, false)
	}
	for at := time.Duration(0); at < duration; at += probeInterval / 2 {
		w.pending = append(w.pending, landing{w.now.Add(at), func() driver.Answer { b.lastProbe = w.now; return driver.Answer{} }})
	}
	b.lastProbe = w.now
}

func TestAnUnsentJobDoesNotSpendItsKeyWaitingForAProbe(t *testing.T) {
	for _, by := range []waiter{pooled, caller} {
		w := newWorld(t, "key", true)
		w.service.KeyLifetime, w.job.Effects[0].Grants = time.Minute, 1
		c, began := w.relay(), w.now
		b := &c.breakers["s"].firstAttempts
		if by == caller { // whose first request needs no probe
			b, w.fates, w.refusesConnections = &c.breakers["s"].retries, []fate{unavailable}, true
		}
		w.takeProbes(b, 2*time.Minute)
		_, _, _ = c.deliver(t.Context(), w.job, by)
		p, waited := w.report.GetPostponement(), w.now.Sub(began)
		if !p.GetNeverSent() || !p.NoEffect || waited > w.service.KeyLifetime/4 {
			t.Errorf("after %v the relay reported %v", waited, w.report)
		}
	}
}

func TestEffectsThatAreAllTurnedAwayAreBlamedOnlyOnceAnotherIsAnswered(t *testing.T) {
	w := newWorld(t, "key", true)
	c := w.relay()
	var retryLoops []*retryLoop
	for id := range uint64(3) {
		e := &retryLoop{Relay: c, job: &wire.Job{Effects: []*wire.Effect{{Id: id + 1}}}}
		e.aim(w.service)
		retryLoops = append(retryLoops, e)
	}
	turnAwayForAnHour := func(want error) {
		t.Helper()
		for range 900 {
			for _, e := range retryLoops {
				e.noteFailure(driver.Answer{Particular: true}, w.now)
			}
			w.pass(4 * time.Second)
		}
		for _, e := range retryLoops {
			if got := e.afterFailure(0); got != want {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
	before := w.now.Add(-time.Second)
	retryLoops[0].health.noteAnswer(retryLoops[0].kind, before, w.now.Add(time.Second)) // it was under way when the outage began
	turnAwayForAnHour(nil)
	retryLoops[0].health.noteAnswer(retryLoops[0].kind, w.now, w.now)
	turnAwayForAnHour(keepsFailing{})
}

func TestAWorkflowsFirstRequestDoesNotQueueForAProbeUnlessItCannotBeRepeated(t *testing.T) {
	for dedupe, waits := range map[catalog.Dedupe]bool{"key": false, "none": true} {
		w := newWorld(t, dedupe, dedupe == "key")
		c := w.relay()
		bad := &retryLoop{Relay: c}
		bad.aim(w.service)
		openBreaker := func() time.Time {
			for range failuresToOpen {
				bad.breaker().record(w.now, false)
			}
			bad.breaker().admit(w.now) // and another bad call has taken the probe
			return w.now
		}
		read, _ := w.catalog.Tools["ask"].Bind("")
		before := openBreaker()
		if _, waited, err := c.Read(t.Context(), read); err != nil || w.now.Sub(before).Microseconds() != int64(waited[0].ElapsedUs) {
			t.Errorf("a read took %v, of which its request took %v: %v", w.now.Sub(before), waited, err)
		}
		w.job.Grant, w.job.Effects[0].Grants = 1, 1
		before = openBreaker()
		_, waited, err := c.Call(t.Context(), proto.CloneOf(w.job))
		if queued := w.now.Sub(before) - time.Duration(waited[0].ElapsedUs)*time.Microsecond; err != nil || queued >= probeInterval/2 != waits {
			t.Errorf("with dedupe = %q a call queued for %v: %v", dedupe, queued, err)
		}
	}
}

func TestACallIsOverdueOnlyOnceAnOutageMayNotBeTheReason(t *testing.T) {
	for name, c := range map[string]struct {
		answer, other driver.Kind // to the call, and to another request before each resend
		alone         bool
		after         float64 // in retry_timeouts, or 0 for never
	}{
		"one bad key":                   {answer: driver.NoAnswer, alone: true, after: 0.5},
		"one bad key among sound calls": {answer: driver.Retry, other: driver.Done, after: 0.5},
		"nothing is answered":           {answer: driver.NoAnswer, other: driver.NoAnswer, after: 3},
		"nothing can be sent":           {answer: driver.Retry, alone: true},
	} {
		w := newWorld(t, "key", true)
		relay := w.relay()
		start := func(id uint64) *retryLoop {
			e := &retryLoop{Relay: relay, reversible: true, job: &wire.Job{Effects: []*wire.Effect{{Id: id}}}}
			e.aim(w.service)
			return e
		}
		ask := func(e *retryLoop, kind driver.Kind) {
			e.ask(t.Context(), w.now, func(time.Time) driver.Answer { return driver.Answer{Kind: kind} })
		}
		call := start(1)
		for tenths := range 100 {
			if !c.alone {
				ask(start(2), c.other)
			}
			if ask(call, c.answer); call.overdue != (c.after > 0 && float64(tenths) > 10*c.after) {
				t.Fatalf("%s: after %d tenths of retry_timeout, overdue is %t", name, tenths, call.overdue)
			}
			w.pass(w.service.RetryTimeout / 10)
		}
	}
}

func TestADecidingCallThatNeverLeftIsNotRefusedForGood(t *testing.T) {
	w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", "decides = true\n[tools.ask]", 1)))
	w.fates, w.refusesConnections = []fate{unavailable}, true
	w.job.Effects[0].Failing = &wire.Failing{Count: 9, BlamedMs: w.service.RetryFor.Milliseconds()}
	c := w.relay()
	if result, _, err := c.Deliver(t.Context(), w.job); result.GetKind() != wire.Result_REFUSED || !result.Verdict.GetRetryable() {
		t.Errorf("got %v, %v", result, err)
	}
}

// A keyed call's sends are logged too, once its job is old, so only the relay can say that it has a key.
func TestADoubtSaysWhetherItsCallHasAKey(t *testing.T) {
	for dedupe, want := range map[catalog.Dedupe]bool{catalog.DedupeKey: true, catalog.DedupeNone: false} {
		w := newWorld(t, dedupe, false)
		w.fates = []fate{lostReply}
		w.job.Effects[0].Failing = &wire.Failing{Count: 9, BlamedMs: w.service.RetryFor.Milliseconds()}
		c := w.relay()
		c.config.AtLevel = func(uint32) bool { return true }
		if result, _, err := c.Deliver(t.Context(), w.job); result.GetKind() != wire.Result_IN_DOUBT || result.Keyed != want {
			t.Errorf("with %s, got %v and %v", dedupe, result, err)
		}
	}
}

// regrant gives a world's job to a relay of a pool, and does as the outbox does if that hands it back. It reports whether the job has ended.
func (w *world) regrant(t *testing.T, c *Relay) (ended bool) {
	c.config.AtLevel = func(uint32) bool { return true }
	effect := w.job.Effects[0]
	w.report, effect.Grants = nil, effect.Grants+1
	_, _, _ = c.deliver(t.Context(), proto.CloneOf(w.job), pooled)
	p := w.report.Postponement
	if p == nil {
		return true
	}
	w.pass(time.Duration(p.PauseUs) * time.Microsecond)
	effect.Failing = p.Failing
	if p.NoEffect && effect.Grants == 1 {
		if effect.Grants = 0; p.NeverSent {
			effect.FirstWallMs = w.now.UnixMilli()
		}
	}
	return false
}

// pacedStore answers 503 unless a pause has passed since the last request that it took.
type pacedStore struct {
	*world
	pause  time.Duration
	tookAt time.Time
}

func (s *pacedStore) Store(ctx context.Context, deadline time.Time, records *catalog.Records, writes []driver.Write) driver.Answer {
	if s.now.Sub(s.tookAt) < s.pause {
		return driver.Answer{Reason: "503"}
	}
	s.tookAt = s.now
	return s.world.Store(ctx, deadline, records, writes)
}

func TestABacklogThatIsHandedBackGoesOnWhereItStopped(t *testing.T) {
	for pause, patience := range map[time.Duration]time.Duration{500 * time.Millisecond: 15 * time.Second, 10 * time.Second: time.Hour} {
		w := newWorld(t, "none", false)
		w.service.RetryFor = 2 * time.Minute
		for version := range uint64(300) {
			w.job.Effects[0].Writes = append(w.job.Effects[0].Writes, &wire.Write{Resource: "rows/a", Version: version, Value: fmt.Append(nil, version)})
		}
		w.job.Effects[0].Failing = &wire.Failing{Count: 20} // in an outage
		c, began := w.relayTo(&pacedStore{world: w, pause: pause}), w.now
		for w.now.Sub(began) < patience && !w.regrant(t, c) {
		}
		if len(w.written) != 300 || w.report.Result.GetKind() != wire.Result_DONE {
			t.Errorf("with a request in %v, %d writes are made in %v: %v", pause, len(w.written), w.now.Sub(began), w.report)
		}
	}
}
