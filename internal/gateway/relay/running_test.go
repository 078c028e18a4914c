package relay

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// cutOnce loses the connection of the first request at once.
type cutOnce struct {
	*world
	cut bool
}

func (c *cutOnce) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	if c.cut {
		return c.world.Send(ctx, deadline, call)
	}
	c.cut = true
	return driver.Answer{Reason: "the connection was cut"}
}

// give has a new relay at level 3 take the job, and keeps what it hands back as the outbox would.
func (w *world) give(service driver.Driver, by waiter) *wire.Report {
	effect, relay := w.job.Effects[0], w.relay()
	relay.config.AtLevel, relay.config.Drivers["s"] = func(uint32) bool { return true }, service
	effect.Service, effect.Grants, w.job.Grant, w.report = "s", effect.Grants+1, w.job.Grant+1, nil
	_, _, _ = relay.deliver(context.Background(), proto.CloneOf(w.job), by) // the report says the same
	effect.Failing = w.report.Postponement.GetFailing()
	return w.report
}

// The log refuses an operator's retry until the time that the doubt gives.
func TestTheDoubtAboutAnotherRelaysRequestLastsUntilItsDeadline(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{catalog.DedupeNone, catalog.DedupeKey} {
		w := newWorld(t, dedupe, false)
		effect, deadline := w.job.Effects[0], w.now.Add(w.service.Timeout)
		if effect.Grants, w.fates = 1, []fate{refused}; dedupe == catalog.DedupeNone {
			effect.Sends, effect.DeadlineWallNs = 1, deadline.UnixNano()
		}
		if report := w.give(w, untilDone); report.Result.GetRunningUntilWallMs() < deadline.UnixMilli() {
			t.Errorf("%s: got %v", dedupe, report)
		}
	}
}

// The service goes on with the request after its connection has been cut.
func TestTheDoubtAboutARequestThatWasCutOffLastsUntilItsDeadline(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{catalog.DedupeNone, catalog.DedupeKey} {
		w := newWorld(t, dedupe, false)
		deadline := w.now.Add(w.service.Timeout)
		w.fates = []fate{refused}
		if report := w.give(&cutOnce{world: w}, caller); report.Result.GetRunningUntilWallMs() < deadline.UnixMilli() {
			t.Errorf("%s: got %v", dedupe, report)
		}
	}
}

func TestAnEffectThatWasCutOffIsParkedOnlyAfterItsDeadline(t *testing.T) {
	for _, dedupe := range []catalog.Dedupe{catalog.DedupeNone, catalog.DedupeKey} {
		w := newWorld(t, dedupe, false)
		deadline := w.now.Add(w.service.Timeout)
		w.fates = []fate{refused}
		report := w.give(&cutOnce{world: w}, pooled)
		w.pass(time.Duration(report.Postponement.GetPauseUs()) * time.Microsecond)
		if report.Result != nil || report.Postponement.NoEffect || w.now.Before(deadline) {
			t.Fatalf("%s: got %v", dedupe, report)
		}
		sent := len(w.requests)
		doubt := w.give(w, pooled).Result
		if doubt.GetKind() != wire.Result_IN_DOUBT || doubt.RunningUntilWallMs > w.now.UnixMilli() || len(w.requests) > sent {
			t.Errorf("%s: got %v, after %d more requests", dedupe, doubt, len(w.requests)-sent)
		}
	}
}

func TestARelayHearsOfTheRequestThatWasCutOffAtTheRelayBefore(t *testing.T) {
	w := newWorld(t, catalog.DedupeKey, false)
	deadline := w.now.Add(w.service.Timeout)
	w.fates = []fate{unavailable, unavailable, refused}
	w.give(&cutOnce{world: w}, pooled)
	if report := w.give(w, caller); report.Result.GetRunningUntilWallMs() != deadline.UnixMilli() {
		t.Errorf("got %v, and not the deadline %d", report, deadline.UnixMilli())
	}
}

func TestALongTimeoutDelaysTheRetryOfAnEffectButHardlyItsListing(t *testing.T) {
	w := newWorld(t, catalog.DedupeNone, false)
	w.service.Timeout = time.Hour
	deadline := w.now.Add(time.Hour)
	pause := time.Duration(w.give(&cutOnce{world: w}, pooled).Postponement.GetPauseUs()) * time.Microsecond
	w.pass(pause)
	if doubt := w.give(w, pooled).Result; pause > 11*time.Second || doubt.GetRunningUntilWallMs() < deadline.UnixMilli() {
		t.Errorf("got %v after %v", doubt, pause)
	}
}

// erring answers every request with an error that proves nothing.
type erring struct{ *world }

func (erring) Send(context.Context, time.Time, *driver.Call) driver.Answer {
	return driver.Answer{Particular: true, Reason: "Request timed out"}
}

// An MCP proxy reports its own time-out as a server reports an error.
func TestOnlyAFunctionsErrorShowsThatItsCallIsOver(t *testing.T) {
	for name, over := range map[string]bool{catalog.DriverHTTP: false, catalog.DriverMCP: false, catalog.DriverWorker: true} {
		w := newWorld(t, catalog.DedupeNone, false)
		w.service.Driver = name
		doubt := w.give(erring{w}, caller).Result
		if doubt.GetKind() != wire.Result_IN_DOUBT || (doubt.RunningUntilWallMs <= w.now.UnixMilli()) != over {
			t.Errorf("%s: got %v", name, doubt)
		}
	}
}

func TestAnEffectWhoseTermsChangeWhileItsRequestMayBeRunningIsParked(t *testing.T) {
	w := retriedUnder(t, plainService+"[tools.t]\nservice = 's'\nresources = []\nmay_refuse = true\nrequest = { path = '/' }")
	effect, until := w.job.Effects[0], w.now.Add(time.Second).UnixMilli()
	effect.ConfigurationVersion, effect.Grants, effect.Failing = 0, 1, &wire.Failing{Count: 1, Grants: 1, RunningUntilWallMs: until}
	if doubt := w.give(w, pooled).Result; doubt.GetKind() != wire.Result_IN_DOUBT || doubt.RunningUntilWallMs != until || len(w.requests) > 0 {
		t.Errorf("got %v, after %d requests", doubt, len(w.requests))
	}
}
