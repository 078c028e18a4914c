package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func (w *world) expect(t *testing.T, kind wire.Result_Kind, reason string) *wire.Result {
	t.Helper()
	result, err := w.deliver()
	if err != nil || result.Kind != kind || !strings.Contains(result.Reason, reason) || !proto.Equal(result, w.report.GetResult()) {
		t.Fatalf("got %v, %v and the report %v; want %v with %q", result, err, w.report, kind, reason)
	}
	return result
}

func TestAMismatchConfirmsOnlyOurOwnWrites(t *testing.T) {
	for name, test := range map[string]struct {
		found   driver.Write
		written []string // nil for an external write
	}{
		"ours, respelled":        {driver.Write{Version: 1, Value: []byte(`{"y":[2.0],"x":1}`)}, allWrites[1:]},
		"another value":          {driver.Write{Version: 1, Value: []byte(`{"x":1,"y":[3]}`)}, nil},
		"deleted":                {driver.Write{Version: 1}, nil},
		"our value, but further": {driver.Write{Version: 3, Value: []byte(`{"x":1,"y":[2]}`)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "none", false).oweWrites()
			w.rows["a"] = test.found
			if test.written == nil {
				w.expect(t, wire.Result_EXTERNAL_WRITE, "rows/a")
			} else {
				w.expect(t, wire.Result_DONE, "")
			}
			if !slices.Equal(w.written, test.written) {
				t.Errorf("wrote %v", w.written)
			}
		})
	}
}

func TestALongNumberConfirmsAWriteOnlyWithEveryDigit(t *testing.T) {
	for name, test := range map[string]struct {
		ours, found string
		fates       []fate
		want        wire.Result_Kind
	}{
		"another last digit":          {"0.10000000000000000001", "0.10000000000000000002", []fate{lostRequest}, wire.Result_EXTERNAL_WRITE},
		"more digits than we wrote":   {"0.1", "0.10000000000000000001", []fate{lostRequest}, wire.Result_EXTERNAL_WRITE},
		"rounded, before we had sent": {"0.10000000000000000001", "0.1", nil, wire.Result_EXTERNAL_WRITE},
		"rounded, after no answer":    {"0.10000000000000000001", "0.1", []fate{lostRequest}, wire.Result_EXTERNAL_WRITE},
		"a large integer, less one":   {"9007199254740993", "9007199254740992", []fate{lostRequest}, wire.Result_EXTERNAL_WRITE},
		"ours":                        {"9007199254740993", "9007199254740993", []fate{lostRequest}, wire.Result_DONE},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "none", false).oweWrites()
			w.fates, w.job.Effects[0].Writes[0].Value = test.fates, []byte(test.ours)
			w.rows["a"] = driver.Write{Version: 1, Value: []byte(test.found)}
			w.expect(t, test.want, "")
		})
	}
}

func TestNothingIsResentOnceTheServiceMayHaveForgotten(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{"key", "lookup"} {
		w := newWorld(t, dedupe, true)
		w.job.Effects[0].Sends, w.job.Effects[0].DeadlineWallNs = 1, w.now.UnixNano()
		w.pass(time.Hour - time.Second)
		if w.expect(t, wire.Result_IN_DOUBT, "1h"); w.applied != 0 {
			t.Errorf("%s: it was sent", dedupe)
		}
	}
}

func TestAServiceWithoutKeysIsRetriedWhileNothingCanHaveHappened(t *testing.T) {
	w := newWorld(t, "none", false)
	w.fates, w.logTime = []fate{unavailable, unavailable}, 3*time.Second
	w.expect(t, wire.Result_DONE, "")
}

func TestRetriesStartAtOnceThenBackOff(t *testing.T) {
	w := newWorld(t, "key", true)
	w.fates = slices.Repeat([]fate{unavailable}, 20)
	w.expect(t, wire.Result_DONE, "")
	gap := func(i int) time.Duration { return w.requests[i].Sub(w.requests[i-1]) - time.Millisecond }
	if gap(1) != 0 || gap(2) > firstBackoff || gap(20) < maxBackoff/2 || gap(20) > maxBackoff || gap(19) == gap(20) {
		t.Errorf("gaps: %v %v ... %v %v", gap(1), gap(2), gap(19), gap(20))
	}

	w = newWorld(t, "key", true)
	w.fates, w.retryAfter = []fate{unavailable}, time.Minute
	if w.expect(t, wire.Result_DONE, ""); gap(1) != time.Minute {
		t.Errorf("Retry-After of a minute: waited %v", gap(1))
	}
}

func TestAnOpenBreakerAdmitsOneProbeAtATime(t *testing.T) {
	var b breaker
	now := time.Unix(1e9, 0)
	admitted := func() (count int) {
		for range 1000 {
			if now = now.Add(time.Millisecond); b.admit(now) == 0 {
				count++
			}
		}
		return count
	}
	for range failuresToOpen {
		b.record(now, false)
	}
	open := admitted()
	now = now.Add(-time.Hour)
	setBack := admitted()
	b.record(now, true)
	if closed := admitted(); open != 20 || setBack != 20 || closed != 1000 {
		t.Errorf("in a second: %d when open, %d after the clock was set back, %d when closed", open, setBack, closed)
	}
}

func TestNothingIsReportedForAJobThatWasLostOrCancelled(t *testing.T) {
	w := newWorld(t, "none", false)
	stale := proto.CloneOf(w.job)
	w.job.Grant++
	if _, _, err := w.relay().Deliver(t.Context(), stale); !errors.Is(err, ErrNotOurs) || len(w.calls) > 0 {
		t.Errorf("a lost job: %v after %d calls", err, len(w.calls))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := w.relay().Deliver(ctx, w.job); !errors.Is(err, context.Canceled) || w.report != nil {
		t.Errorf("a cancelled job: %v, with the report %v", err, w.report)
	}
}

func TestACallCarriesItsKeyAndItsReferences(t *testing.T) {
	w := newWorld(t, "key", true)
	effect := w.job.Effects[0]
	effect.Generation, effect.Payload = 2, payload("act", `{"a":"see {{sluice:3.id}}"}`)
	effect.References = []*wire.Reference{{Index: 3, Result: []byte(`{"id":"B-1"}`)}}
	w.expect(t, wire.Result_DONE, "")
	if call := w.calls[0]; call.Key != "c-7-2" || string(call.Arguments) != `{"a":"see B-1"}` || w.report.Generation != 2 {
		t.Errorf("sent %s under %s, and reported %v", call.Arguments, call.Key, w.report)
	}
}

func TestWhatCannotBeSentSaysWhy(t *testing.T) {
	for reason, effect := range map[string]*wire.Effect{
		`no tool "gone"`:  {Payload: payload("gone", `{}`)},
		`no tool "act"`:   {Payload: payload("act", `{}`), Undo: true},
		"{{sluice:1.id}}": {Payload: payload("act", `{"a":"{{sluice:1.id}}"}`)},
		"gone/a":          {Writes: []*wire.Write{{Resource: "gone/a"}}},
	} {
		w := newWorld(t, "key", true)
		w.job.Effects[0] = effect
		w.expect(t, wire.Result_REFUSED, reason)
		w.report = nil
		w.expect(t, wire.Result_IN_DOUBT, reason) // the first relay may have had another configuration
	}
}

const accounts = `
[records.funds]
service = "s"
account = true
load = { path = "/funds/{@record}" }

[tools.charge]
records = "funds"
op = "add"
key = "{who}"
amount = "amount"
fee = 0
negate = true
min = 0
request = { path = "/entries" }
undo_leaves_trace = false
undo = { path = "/reversals" }
`

func TestAccounts(t *testing.T) {
	w := worldOf(parse(t, fmt.Sprintf(configuration, "key", true)+accounts))
	effect := w.job.Effects[0]
	effect.Payload, w.fates = payload("charge", `{"who":"ann","amount":5}`), []fate{refused}
	if result := w.expect(t, wire.Result_REFUSED, "no"); result.GetBalance() != 3 || result.Version != 4 {
		t.Errorf("a refusal: %v", result)
	}

	w.report, effect.Id, effect.Undo, effect.References = nil, 8, true, []*wire.Reference{{Result: []byte("1")}}
	result := w.expect(t, wire.Result_DONE, "")
	if call := w.calls[1]; !call.Undo || call.Account != "ann" || call.Amount != -5 || string(call.Result) != "1" || result.GetBalance() != 8 {
		t.Errorf("an undo: sent %+v, got %v", call, result)
	}

	if base, _, err := w.relay().Load(t.Context(), w.catalog.Records["funds"], "funds/ann"); string(base.GetValue()) != "-8" {
		t.Errorf("a load: %v, %v", base, err)
	}
}

func TestARefusalWithoutABalanceDoesNotSettleAnUnansweredEntry(t *testing.T) {
	w := worldOf(parse(t, fmt.Sprintf(configuration, "key", true)+accounts))
	w.job.Effects[0].Payload = payload("charge", `{"who":"ann","amount":5}`)
	w.fates, w.proxied = []fate{lostReply, refused}, true
	w.expect(t, wire.Result_IN_DOUBT, "forbidden")
}

func TestADeclaredRefusalSettlesAnUnansweredEntryThoughItHasNoBalance(t *testing.T) {
	w := worldOf(parse(t, fmt.Sprintf(configuration, "key", true)+accounts))
	w.job.Effects[0].Payload, w.job.Effects[0].Grants = payload("charge", `{"who":"ann","amount":5}`), 2
	w.fates, w.bare = []fate{refused}, true
	w.expect(t, wire.Result_REFUSED, "no")
}

func TestLoadRetriesAndAccountsForItsWaits(t *testing.T) {
	w := newWorld(t, "none", false)
	w.rows["a/b"], w.fates = driver.Write{Version: 3, Value: []byte("7")}, []fate{lostReply, served, refused}
	base, waits, err := w.relay().Load(t.Context(), w.catalog.Records["rows"], "rows/a/b")
	if !proto.Equal(base, &wire.Base{Resource: "rows/a/b", Value: []byte("7"), Version: 3}) {
		t.Fatalf("got %v, %v", base, err)
	}
	want := []*api.ServiceWait{{ElapsedUs: 2e6}, {Answered: true, ElapsedUs: 10e3}}
	if !slices.EqualFunc(waits, want, func(a, b *api.ServiceWait) bool { return proto.Equal(a, b) }) {
		t.Errorf("waits: %v", waits)
	}
	if _, _, err = w.relay().Load(t.Context(), w.catalog.Records["rows"], "rows/a/b"); err.GetCode() != api.Error_SERVICE_FAILED || err.Retryable {
		t.Errorf("a refused load: %v", err)
	}
}

func TestAReadGivesUpAfterItsTimeout(t *testing.T) {
	w := newWorld(t, "none", false)
	call, _ := w.catalog.Tools["ask"].Bind("")
	w.fates = []fate{unavailable, refused}
	if result, _, err := w.relay().Read(t.Context(), call); result.GetKind() != wire.Result_REFUSED {
		t.Errorf("a refusal: %v, %v", result, err)
	}
	start := w.now
	w.fates = slices.Repeat([]fate{lostRequest}, 100)
	_, _, err := w.relay().Read(t.Context(), call)
	if waited := w.now.Sub(start); err.GetCode() != api.Error_SERVICE_FAILED || !err.Retryable || waited < 26*time.Second || waited > 32*time.Second {
		t.Errorf("after %v: %v", waited, err)
	}
}
