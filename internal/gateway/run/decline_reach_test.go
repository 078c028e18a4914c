package run_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

func (f *company) Reach(context.Context, time.Time, *catalog.Tool) driver.Reach {
	return driver.Reach{Known: !f.reachesAll, RowsStandAlone: f.rowsStandAlone}
}

func (f *company) Tables(context.Context, time.Time, *catalog.Tool) (driver.Tables, driver.Answer) {
	return driver.Tables{Known: true}, driver.Answer{Kind: driver.Done}
}

var _ driver.Surveyor = (*company)(nil)

func TestADeclineIsRehearsedOnlyIfAWriteCanReachAnAnswer(t *testing.T) {
	const tools = `restock = { records = "item", key = "{key}", op = "add", amount = "n" }`
	for _, story := range []struct {
		rowsStandAlone bool
		read           string
		rehearsed      bool
	}{{true, "payer", false}, {true, "revenue", true}, {false, "payer", true}} {
		onRig(t, tools, func(r *rig) {
			service := r.gateway.Catalog().Services["company"]
			service.Decides, service.HasLane = true, true
			r.items["revenue"], r.items["payer"] = record.Integer(0), record.Integer(0)
			r.rowsStandAlone = story.rowsStandAlone
			a := r.begin("a")
			a.call("restock", "revenue", 1)
			a.call("get", story.read, 0)
			r.want("whether it is rehearsed", a.sealOnly("no funds").Decider.Stop != 0, story.rehearsed)
		})
	}
}

func TestASealSaysThatAWriteMayReachAnyRow(t *testing.T) {
	for reachesAll, want := range map[bool]string{true: "[(tables)/company]", false: "[]"} {
		onRig(t, "", func(r *rig) {
			service := r.gateway.Catalog().Services["company"]
			service.Decides, service.HasLane, r.reachesAll = true, true, reachesAll
			a := r.begin("a")
			a.call("put", "x", 2)
			r.want("the tables written", a.sealOnly("").Decider.TablesWritten, want)
		})
	}
}

// sealOnly ends the run, and returns its seal, which gets no verdict.
func (a *agent) sealOnly(decline string) *wire.Seal {
	request := &api.CommitRequest{Run: a.run, Calls: new(uint32(len(a.calls))), Decline: decline}
	go func() { _, _ = a.attempt.Commit(a.Context(), request) }()
	synctest.Wait()
	return a.seals[len(a.seals)-1]
}
