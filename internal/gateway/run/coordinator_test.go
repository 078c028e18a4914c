package run

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/wire"
)

// If it needed the ledger's lane, every decline would make the two lanes change turns twice.
func TestADeclineMayBeCoordinatedByADatabaseThatItOnlyRead(t *testing.T) {
	on := func(service string, tier catalog.Tier) *Call {
		database := &catalog.Service{Name: service, Decides: true, HasLane: true}
		return &Call{Call: &catalog.Call{Tool: &catalog.Tool{Service: database, Tier: tier, Records: &catalog.Records{Service: database}}}}
	}
	calls := []*Call{on("inventory", catalog.Read), on("ledger", catalog.Bufferable)}
	for want, decline := range map[string]*api.Error{"[ledger]": nil, "[inventory ledger]": {}} {
		seal := &wire.Seal{Decline: decline, Decider: &wire.Decider{Service: "inventory"}}
		new(Attempt).nameDatabases(seal, calls)
		if got := fmt.Sprint(seal.Decider.Coordinators); got != want {
			t.Errorf("the coordinators are %s, want %s", got, want)
		}
	}
}

// A coordinator commits first, so its guard would let other programs in before the promised rows exist.
func TestAPromiseCommitsItsWritesBeforeItLetsGoOfItsReads(t *testing.T) {
	cannot, mayNot := driver.Hindrance{Certain: true, Reason: "it cannot"}, driver.Hindrance{Reason: "it may notify"}
	type hindered = map[string]driver.Hindrance
	const needsSetting, noOrder = "set max_prepared_transactions", "only one of their databases can commit first"
	for _, c := range []struct {
		calls      string // each is a verb, a database and a row. Only Sluice writes the row "own"
		hindrances hindered
		want       string
	}{
		{"get:a:1 put:b:1", nil, "[b]"},
		{"get:a:1 put:b:1", hindered{"a": mayNot}, "[b]"},
		{"get:a:1 put:b:1", hindered{"a": mayNot, "b": mayNot}, "[b]"},
		{"get:a:1 put:b:1", hindered{"b": cannot}, "[b]"},
		{"get:a:1 put:b:1", hindered{"a": cannot}, needsSetting},
		{"get:a:1 get:b:1", nil, "[a b]"},
		{"get:a:1 get:b:1", hindered{"a": cannot}, "[a]"},
		{"get:a:1 get:b:2 get:c:1 put:b:1", nil, "[b]"},
		{"get:a:1 put:a:2 put:b:1", nil, "[b]"},
		{"get:a:1 put:a:2 put:b:1", hindered{"a": cannot}, needsSetting},
		{"get:a:1 put:a:2 put:b:1", hindered{"a": mayNot}, "notify only from"},
		{"get:a:1 put:a:1 get:b:1 put:b:1", nil, "[a b]"},
		{"get:a:1 put:a:2 get:b:1 put:b:2", nil, noOrder},
		{"get:a:own put:a:2 get:b:1 put:b:2", nil, "[a]"},
		{"get:a:1 put:b:1 put:c:1", nil, noOrder},
	} {
		tools := &catalog.Catalog{Tools: map[string]*catalog.Tool{}}
		seal := &wire.Seal{Decider: &wire.Decider{Service: "a", CallMs: 1}}
		attempt := &Attempt{runner: new(Runner), hindrances: hindered{}}
		var calls []*Call
		for name := range strings.FieldsSeq(c.calls) {
			words := strings.Split(name, ":")
			database := &catalog.Service{Name: words[1], Decides: true, HasLane: true}
			tool := &catalog.Tool{Name: name, Service: database, Tier: catalog.Bufferable, Records: &catalog.Records{Service: database}}
			tool.Records.Promising.SoleWriter = words[2] == "own"
			if words[0] == "get" {
				tool.Tier = catalog.Read
			}
			if !strings.Contains(c.calls, "put:"+words[1]) {
				seal.Decider.KeptRoutes = append(seal.Decider.KeptRoutes, wire.ToolRoute(name))
			}
			tools.Tools[name], attempt.hindrances[name] = tool, c.hindrances[words[1]]
			calls = append(calls, &Call{Call: &catalog.Call{Tool: tool, Op: &wire.Op{}, Resources: []string{words[1] + "/" + words[2]}}})
		}
		attempt.runner.View = new(view.View)
		attempt.runner.View.Use(tools)
		attempt.nameDatabases(seal, calls)
		orderCommits(seal.Decider, calls)
		got := fmt.Sprint(seal.Decider.Coordinators)
		if err := attempt.checkPreparable(seal, calls); err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s, with the hindrances %v: got %s, want %s", c.calls, c.hindrances, got, c.want)
		}
	}
}
