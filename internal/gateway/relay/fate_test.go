package relay

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// relayTo returns a relay whose service is d, and gives it the world's job.
func (w *world) relayTo(d driver.Driver) *Relay {
	w.job.Grant, w.job.Effects[0].Grants = 1, 1
	return New(Config{Catalog: w.catalog, Drivers: map[string]driver.Driver{"s": d}, Log: worldLog{w}, Clock: w, Cluster: "c"})
}

// broker passes a call on without recording it, and says that it cannot tell.
type broker struct{ *world }

func (b broker) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	if b.applied > 0 {
		return b.world.Send(ctx, deadline, call)
	}
	b.applied++
	return driver.Answer{Saved: true, Particular: true}
}

func TestTheSignOfDoubtEndsEveryKindOfDelivery(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{"key", "lookup", "none"} {
		w := newWorld(t, dedupe, false)
		result, _, err := w.relayTo(broker{w}).Deliver(t.Context(), w.job)
		if result.GetKind() != wire.Result_IN_DOUBT || w.applied != 1 {
			t.Errorf("%s: it took effect %d times, and ended with %v, %v", dedupe, w.applied, result, err)
		}
	}
}

func TestADecidingCallThatLeftAndWasOnlyTurnedAwayIsInDoubt(t *testing.T) {
	for name, stop := range map[string]func(*world, *wire.Effect){
		"retry_for ends": func(w *world, e *wire.Effect) {
			e.Failing = &wire.Failing{Count: 9, BlamedMs: w.service.RetryFor.Milliseconds()}
		},
		"its hold expires": func(w *world, e *wire.Effect) { e.HoldExpiresWallMs = w.now.Add(time.Minute).UnixMilli() },
		"its tool is gone": func(_ *world, e *wire.Effect) {
			e.Failing, e.Payload = &wire.Failing{Count: 3, Sent: true}, payload("gone", `{}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", "decides = true\n[tools.ask]", 1)))
			w.fates = slices.Repeat([]fate{unavailable}, 1000)
			stop(w, w.job.Effects[0])
			w.expect(t, wire.Result_IN_DOUBT, "")
		})
	}
}

// smallStore gives one answer to every request with too many writes.
type smallStore struct {
	*world
	most    int
	tooMany driver.Answer
}

func (s smallStore) Store(ctx context.Context, deadline time.Time, records *catalog.Records, writes []driver.Write) driver.Answer {
	if len(writes) > s.most {
		return s.tooMany
	}
	return s.world.Store(ctx, deadline, records, writes)
}

func TestABacklogOfWritesReachesAStoreThatLimitsItsRequests(t *testing.T) {
	for _, store := range []smallStore{
		{most: batchWrites, tooMany: driver.Answer{Kind: driver.Refused, Status: http.StatusBadRequest}},
		{most: batchWrites, tooMany: driver.Answer{Particular: true}},
		{most: 100, tooMany: driver.Answer{Reason: "503"}},
		{most: 10, tooMany: driver.Answer{Kind: driver.Retry}},
		{most: 200, tooMany: driver.Answer{Kind: driver.Retry, Throttled: true}},
		{most: 10, tooMany: driver.Answer{Kind: driver.Retry, Throttled: true}},
		{most: 10, tooMany: driver.Answer{Kind: driver.Refused, Status: http.StatusRequestEntityTooLarge}},
	} {
		w := newWorld(t, "none", false)
		store.world, w.fates = w, []fate{served, lostReply}
		var want []string
		for version := range uint64(300) {
			w.job.Effects[0].Writes = append(w.job.Effects[0].Writes, &wire.Write{Resource: "rows/a", Version: version, Value: fmt.Append(nil, version)})
			want = append(want, fmt.Sprint("a=", version))
		}
		c := w.relayTo(store)
		c.config.Log, c.config.AtLevel = leaderlessLog{worldLog{w}, new(time.Time)}, func(uint32) bool { return true }
		ctx, giveUp := context.WithCancel(t.Context())
		w.interrupt = map[int]func(){100_000: giveUp}
		result, _, err := c.Deliver(ctx, w.job)
		giveUp()
		if err != nil || result.Kind != wire.Result_DONE || !slices.Equal(w.written, want) {
			t.Errorf("%+v: %d writes, and %v, %v", store.tooMany, len(w.written), result, err)
		}
	}
}

// readOnlyStore answers loads, and no decision until a time.
type readOnlyStore struct {
	driver.Decider
	until time.Time
	load  func()
	w     *world
}

func (s *readOnlyStore) Decide(context.Context, time.Time, *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	s.load()
	if s.w.now.Before(s.until) {
		return nil, driver.Answer{Reason: "503"}
	}
	return []*wire.Verdict{{Kind: wire.Verdict_ACCEPTED}}, driver.Answer{Kind: driver.Done}
}

func TestLoadsAreNoEvidenceThatAStoreCanDecide(t *testing.T) {
	w := worldOf(parse(t, `
		services.s = { url = "http://service", decide.path = "/decide", retry_for = "1m" }
		records.rows = { service = "s", load = { path = "/rows/{@record}", absent.status = [404] } }`))
	steps, _ := (&wire.Steps{Steps: []*wire.Step{{Resource: "rows/a", Op: &wire.Op{Kind: wire.Op_PUT, Value: []byte("1")}}}}).MarshalVT()
	w.job.Effects[0] = &wire.Effect{Id: 7, Service: "s", Steps: steps}
	store := &readOnlyStore{until: w.now.Add(10 * time.Minute), w: w}
	c := w.relayTo(struct {
		*world
		*readOnlyStore
	}{w, store})
	store.load = func() { _, _, _ = c.Load(t.Context(), w.catalog.Records["rows"], "rows/a") }
	if result, _, err := c.Deliver(t.Context(), w.job); err != nil || result.Kind != wire.Result_DONE {
		t.Errorf("got %v, %v", result, err)
	}
}

// leaderlessLog gives every permit at once, and takes 6 s for the first send.
type leaderlessLog struct {
	worldLog
	permittedAt *time.Time
}

func (l leaderlessLog) Do(ctx context.Context, command *wire.Command) (*wire.Reply, error) {
	if command.GetAskPermit() != nil {
		*l.permittedAt = l.now
		return &wire.Reply{Permit: &wire.Permit{Granted: true}}, nil
	}
	if command.GetSend().Number == 1 {
		l.pass(6 * time.Second)
	}
	return l.worldLog.Do(ctx, command)
}

func TestNoRequestLeavesOnAPermitFromBeforeALeaderlessSpell(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{"key", "lookup", "none"} {
		w := newWorld(t, dedupe, false)
		w.service.Rate.PerSecond = 10
		w.pass(time.Minute) // so that a send under a key is logged too
		var permittedAt time.Time
		c := w.relayTo(w)
		c.config.Log, c.config.AtLevel = leaderlessLog{worldLog{w}, &permittedAt}, func(uint32) bool { return true }
		if _, _, err := c.Deliver(t.Context(), wire.Copy(w.job)); err != nil || w.requests[0].Sub(permittedAt) > permitLife {
			t.Errorf("%s: the permit was from %v, and the requests left at %v: %v", dedupe, permittedAt, w.requests, err)
		}
	}
}

func TestASpentQuotaGetsOneProbeAtATimeHoweverLongItLasts(t *testing.T) {
	inRatedWorld(t, "", func(t *testing.T, w *ratedWorld) {
		w.limit = func(string) (bool, time.Duration) { return false, 0 }
		w.owe(3, "")
		time.Sleep(10 * time.Minute)
		if n := w.count(func(r ratedRequest) bool { return r.at > 2*time.Minute }); n > 8*60/8+1 {
			t.Errorf("%d requests in eight minutes", n)
		}
		w.locked(func() { w.limit = unlimited })
		w.drainsBy(11 * time.Minute)
	})
}

// refusing gives one answer to every request that its world does not turn away.
type refusing struct {
	*world
	refusal driver.Answer
}

func (r refusing) Send(_ context.Context, deadline time.Time, _ *driver.Call) driver.Answer {
	return r.request(deadline, func(bool) driver.Answer { return r.refusal })
}

func (r refusing) Store(ctx context.Context, deadline time.Time, _ *catalog.Records, _ []driver.Write) driver.Answer {
	return r.Send(ctx, deadline, nil)
}

func TestAfterA429OnlyTheServicesOwnRefusalIsAVerdict(t *testing.T) {
	for name, throttle := range map[string]func(*world, *wire.Effect){
		"in this relay":    func(w *world, _ *wire.Effect) { w.fates = []fate{unavailable} },
		"in another relay": func(_ *world, e *wire.Effect) { e.Failing = &wire.Failing{Count: 3, Sent: true} },
		"of a write": func(w *world, e *wire.Effect) {
			w.fates, e.Writes = []fate{unavailable}, []*wire.Write{{Resource: "rows/a"}}
		},
	} {
		for _, c := range []struct {
			status     int
			statusOnly bool
			want       wire.Result_Kind
		}{{400, true, wire.Result_IN_DOUBT}, {400, false, wire.Result_REFUSED}, {402, true, wire.Result_REFUSED}, {422, true, wire.Result_REFUSED}} {
			w := newWorld(t, "key", false)
			throttle(w, w.job.Effects[0])
			service := refusing{w, driver.Answer{Kind: driver.Refused, Status: c.status, StatusOnly: c.statusOnly}}
			if result, _, err := w.relayTo(service).Deliver(t.Context(), w.job); err != nil || result.Kind != c.want {
				t.Errorf("a 429 %s, and then %+v: got %v, %v", name, c, result, err)
			}
		}
	}
}

func TestAPurchaseThatLeftAndThenLostItsHoldIsInDoubt(t *testing.T) {
	w := newWorld(t, "key", true)
	w.job.Effects[0].HoldExpiresWallMs, w.fates, w.retryAfter = w.now.Add(time.Minute).UnixMilli(), []fate{unavailable}, 2*time.Minute
	w.expect(t, wire.Result_IN_DOUBT, "")

	w = newWorld(t, "key", true)
	w.job.Effects[0].RenewedHold, w.job.Effects[0].Failing, w.fates = []byte(`{}`), &wire.Failing{Sent: true}, []fate{refused}
	w.expect(t, wire.Result_IN_DOUBT, "")
}

func TestTheLogIsToldWhatACallMayWaitForInItsSlot(t *testing.T) {
	w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "done =", "rate = { per_second = 1, key = '{k}' }\ndone =", 1)))
	c, call := w.relayTo(w), &catalog.Call{Tool: w.catalog.Tools["ask"], Arguments: []byte(`{"k":1}`)}
	c.config.Log, c.config.AtLevel = leaderlessLog{worldLog{w}, new(time.Time)}, func(uint32) bool { return true }
	for _, cutOff := range []bool{true, false} {
		w.fates, w.refusesConnections = slices.Repeat([]fate{unavailable}, 1000), cutOff
		_, _, _ = c.Read(t.Context(), call)
		logCall := new(wire.LogCall)
		c.DescribeWait(call, logCall)
		if logCall.Unreachable != cutOff || logCall.GetRateKey() == 0 {
			t.Errorf("cut off: %t, but the log is told %v", cutOff, logCall)
		}
	}
}

// A proxy's first copy may have been admitted, and the service has forgotten its key by then.
func TestAnEffectThatIsTurnedAwayForItsKeysLifetimeIsParkedInDoubt(t *testing.T) {
	w := newWorld(t, "key", true)
	w.fates, w.retryAfter = []fate{unavailable}, w.service.KeyLifetime
	if result, err := w.deliver(); err != nil || result.Kind != wire.Result_IN_DOUBT || len(w.requests) != 1 {
		t.Errorf("it ended with %v, %v, after %d requests", result, err, len(w.requests))
	}
}

// answering gives its answers in turn.
type answering struct {
	*world
	answers []driver.Answer
}

func (a *answering) Send(context.Context, time.Time, *driver.Call) driver.Answer {
	next := a.answers[0]
	a.answers = a.answers[1:]
	return next
}

func (a *answering) Store(ctx context.Context, deadline time.Time, _ *catalog.Records, _ []driver.Write) driver.Answer {
	return a.Send(ctx, deadline, nil)
}

// A proxy's first copy may have taken effect. Its second draws the 401, and an ingress refuses the resend.
func TestAfterA401OnlyTheServicesOwnRefusalIsAVerdict(t *testing.T) {
	rejected, busy := driver.Answer{Kind: driver.Retry, Status: http.StatusUnauthorized}, driver.Answer{Kind: driver.Retry}
	refusal := driver.Answer{Kind: driver.Refused, Status: http.StatusBadRequest, StatusOnly: true}
	signed := driver.Answer{Kind: driver.Refused, Status: http.StatusBadRequest}
	for name, c := range map[string]struct {
		earlier *wire.Failing
		answers []driver.Answer
		want    wire.Result_Kind
	}{
		"401s":                      {nil, []driver.Answer{rejected, driver.Unsent("no token"), rejected, refusal}, wire.Result_IN_DOUBT},
		"401, a sign in the body":   {nil, []driver.Answer{rejected, signed}, wire.Result_REFUSED},
		"nothing sent":              {nil, []driver.Answer{driver.Unsent("no token"), refusal}, wire.Result_REFUSED},
		"401, 429":                  {nil, []driver.Answer{rejected, busy, refusal}, wire.Result_IN_DOUBT},
		"429, 401":                  {nil, []driver.Answer{busy, rejected, refusal}, wire.Result_IN_DOUBT},
		"401 in another relay":      {&wire.Failing{Sent: true, OnlyUnauthorized: true}, []driver.Answer{refusal}, wire.Result_IN_DOUBT},
		"429 in another relay, 401": {&wire.Failing{Sent: true}, []driver.Answer{rejected, refusal}, wire.Result_IN_DOUBT},
	} {
		for _, writes := range [][]*wire.Write{nil, {{Resource: "rows/a"}}} {
			w := newWorld(t, "key", false)
			w.job.Effects[0].Failing, w.job.Effects[0].Writes = c.earlier, writes
			if result, _, err := w.relayTo(&answering{w, c.answers}).Deliver(t.Context(), w.job); err != nil || result.Kind != c.want {
				t.Errorf("%s, with %d writes: got %v, %v", name, len(writes), result, err)
			}
		}
	}
}

func (a *answering) Load(ctx context.Context, deadline time.Time, _ *catalog.Records, _ string) driver.Answer {
	return a.Send(ctx, deadline, nil)
}

func TestAFirstRequestThatMeetsItsOwnValueIsParkedIfLoadsAreStale(t *testing.T) {
	for loadsAt, want := range map[uint64]wire.Result_Kind{1: wire.Result_EXTERNAL_WRITE, 2: wire.Result_DONE} {
		w := newWorld(t, "none", false)
		w.job.Effects[0].Writes = []*wire.Write{{Resource: "rows/a", Version: 1, Value: []byte("9")}}
		store := &answering{w, []driver.Answer{{Kind: driver.Mismatch, Key: "a", Version: 2, Value: []byte("9")}, {Kind: driver.Done, Version: loadsAt}}}
		if result, _, err := w.relayTo(store).Deliver(t.Context(), w.job); err != nil || result.Kind != want {
			t.Errorf("it loads at version %d: got %v, %v", loadsAt, result, err)
		}
	}
}

// countingStore counts the requests that its store finds too large.
type countingStore struct {
	smallStore
	tooLarge *int
}

func (s countingStore) Store(ctx context.Context, deadline time.Time, records *catalog.Records, writes []driver.Write) driver.Answer {
	if len(writes) > s.most {
		*s.tooLarge++
	}
	return s.smallStore.Store(ctx, deadline, records, writes)
}

func TestARecordsBacklogGoesByWhatAnothersHasShownOfTheirStore(t *testing.T) {
	w := newWorld(t, "none", false)
	store := countingStore{smallStore{w, 20, driver.Answer{Kind: driver.Retry, Throttled: true}}, new(int)}
	c := w.relayTo(store)
	for record := range 8 {
		job := wire.Copy(w.job)
		for version := range uint64(21) {
			job.Effects[0].Writes = append(job.Effects[0].Writes, &wire.Write{Resource: fmt.Sprint("rows/", record), Version: version, Value: []byte("1")})
		}
		if result, _, err := c.Deliver(t.Context(), job); err != nil || result.Kind != wire.Result_DONE {
			t.Fatal(result, err)
		}
	}
	if *store.tooLarge > 8 {
		t.Errorf("%d requests were too large", *store.tooLarge)
	}
}
