package gateway

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/table"
)

// The read is well within its service's timeout, and nobody touches its record.
func TestAReadThatOutlastsTheRecordMemoryCommits(t *testing.T) {
	if knownbug.Open(t, "slow-read") {
		return
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	config, err := catalog.Parse("sluice.toml", []byte(strings.Replace(slowShop, `"3s"`, `"500ms"`, 1)))
	must(err)
	w := &slowWorld{machine: txn.Load(table.Memory{})}
	g, err := Join(t.Context(), Config{
		ID: 1, Catalog: config, Drivers: map[string]driver.Driver{"shop": slowService{world: w}},
		LeaderClient: w, Clock: w, Identity: &wire.Identity{Secret: []byte("s")},
	})
	must(err)
	attempt, _, err := g.Begin(t.Context(), &api.BeginRequest{Workflow: "slow", Attempt: 1}, nil)
	must(err)
	c, err := attempt.Accept(&api.CallRequest{Tool: "get", ArgumentsJson: `{"key":"a"}`})
	must(err)
	_, err = attempt.Answer(t.Context(), c)
	must(err)
	verdict, err := attempt.Commit(t.Context(), &api.CommitRequest{Calls: new(uint32(1))})
	must(err)
	if verdict.Outcome.GetState() != api.Outcome_COMMITTED {
		t.Errorf("%v, after %d reads", verdict, w.seconds)
	}
}
