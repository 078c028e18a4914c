package run_test

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

func (f *company) Vet(context.Context, time.Time, *driver.Step) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

func (f *company) AwaitUnlocked(context.Context, time.Time, *catalog.Records, string) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

func (f *company) Decide(_ context.Context, _ time.Time, batch *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	v := f.verdict
	v.Number = batch.Intents[0].Number
	return []*wire.Verdict{v}, driver.Answer{Kind: driver.Done}
}

// Each run adds 1 to x and reads it. The decider finds the read stale, and may say what x holds without the run.
func TestOnlyWritesThatAreSeenToVaryAreRefused(t *testing.T) {
	const tools = `restock = { records = "item", key = "{key}", op = "add", amount = "n" }`
	for name, story := range map[string]struct {
		hidesRow bool
		state    func(run int64) (stored, found int64)
		want     string
	}{
		"others change it and change it back": {false, func(run int64) (int64, int64) { return run % 2 * run, run%2*run + 1 }, "ABORTED OVERLOADED"},
		"the verdicts leave the record out":   {true, func(run int64) (int64, int64) { return 0, run + 1 }, "ABORTED OVERLOADED"},
		"a trigger adds a sequence's number":  {false, func(run int64) (int64, int64) { return 0, run + 1 }, "ABORTED REFUSED_AT_COMMIT"},
	} {
		onRig(t, tools, func(r *rig) {
			r.gateway.Catalog().Services["company"].Decides = true
			r.items["x"] = record.Integer(0)
			a, end := r.begin("a"), "REPAIR"
			for run := int64(1); end == "REPAIR"; run++ {
				a.call("restock", "x", 1)
				a.call("get", "x", 0)
				stored, found := story.state(run)
				r.verdict = &wire.Verdict{Kind: wire.Verdict_STALE, Step: 2, Found: record.Integer(found)}
				if !story.hidesRow {
					r.verdict.Rows = []*wire.Row{{Resource: "item/x", Value: record.Integer(stored)}}
				}
				end = a.commit()
			}
			r.want(name, end, story.want)
		})
	}
}

// The record's own row is always found free, as when the lock is met by a trigger. A statement has no row to watch either.
func TestAWaitForALockThatCannotBeWatchedEndsAtTheRetryTimeout(t *testing.T) {
	onRig(t, "", func(r *rig) {
		service := r.gateway.Catalog().Services["company"]
		service.Decides, service.RetryTimeout = true, time.Second
		r.verdict = &wire.Verdict{Kind: wire.Verdict_BUSY, Step: 1, Reason: "a row is locked"}
		a, began := r.begin("a"), time.Now()
		a.call("put", "x", 1)
		ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
		defer cancel()
		response, err := a.attempt.Commit(ctx, &api.CommitRequest{Run: 1, Calls: new(uint32(1))})
		r.want("the commit", describe(response.GetOutcome(), err), "ABORTED SERVICE_FAILED")
		r.want("it has waited, but not for long", time.Since(began) >= time.Second && time.Since(began) < 5*time.Second, true)
	})
}

// Those units may be held for as long as a carrier is down.
func TestASubmissionThatNeedsHeldUnitsGivesUpItsSlot(t *testing.T) {
	for _, readiness := range []wire.Readiness{wire.Readiness_NOT_SAID, wire.Readiness_HELD} {
		onRig(t, "", func(r *rig) {
			r.gateway.Catalog().Services["company"].Decides = true
			r.verdict = &wire.Verdict{Kind: wire.Verdict_BUSY, Readiness: readiness, Step: 1}
			a := r.take()
			a.call("put", "x", 1)
			r.want("the commit after "+readiness.String(), <-a.startCommit().done, "ABORTED OVERLOADED")
		})
	}
}

func TestOnlyAWaitForAShareOfTheLaneOutlastsTheRetryTimeout(t *testing.T) {
	for _, awaitsShare := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			service := r.gateway.Catalog().Services["company"]
			service.Decides, service.RetryTimeout = true, time.Second
			r.verdict = &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "no step is to blame", AwaitsShare: awaitsShare}
			a := r.begin("a")
			a.call("put", "x", 1)
			ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
			defer cancel()
			response, err := a.attempt.Commit(ctx, &api.CommitRequest{Run: 1, Calls: new(uint32(1))})
			r.want("it has given up", describe(response.GetOutcome(), err) == "ABORTED SERVICE_FAILED", !awaitsShare)
		})
	}
}

func TestWhatADeciderFoundOnOneValueIsNotGivenForAnother(t *testing.T) {
	onRig(t, `restock = { records = "item", key = "{key}", op = "add", amount = "n" }`, func(r *rig) {
		r.gateway.Catalog().Services["company"].Decides = true
		r.items["x"] = record.Integer(50)
		a := r.begin("a")
		for _, stored := range []int64{80, 70, 50} {
			a.call("restock", "x", 1)
			a.call("get", "x", 0)
			rows := []*wire.Row{{Resource: "item/x", Value: record.Integer(stored)}}
			r.verdict = &wire.Verdict{Kind: wire.Verdict_STALE, Step: 2, Found: record.Integer(stored + 1), Rows: rows}
			r.want("the end", a.commit(), "REPAIR")
		}
		a.call("restock", "x", 1)
		r.want("50 + 1", a.call("get", "x", 0), 51)
	})
}
