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
func TestADatabaseThatOnlyKeepsReadsDoesNotCoordinateWrites(t *testing.T) {
	cannot, mayNot := driver.Hindrance{Certain: true, Reason: "it cannot"}, driver.Hindrance{Reason: "it may notify"}
	for _, c := range []struct {
		orders     catalog.Tier
		hindrances map[string]driver.Hindrance
		want       string
	}{
		{catalog.Bufferable, nil, "[orders]"},
		{catalog.Bufferable, map[string]driver.Hindrance{"accounts": mayNot}, "[orders]"},
		{catalog.Bufferable, map[string]driver.Hindrance{"accounts": mayNot, "orders": mayNot}, "[orders]"},
		{catalog.Bufferable, map[string]driver.Hindrance{"orders": cannot}, "[orders]"},
		{catalog.Bufferable, map[string]driver.Hindrance{"accounts": cannot}, "set max_prepared_transactions"},
		{catalog.Read, nil, "[accounts orders]"},
		{catalog.Read, map[string]driver.Hindrance{"accounts": cannot}, "[accounts]"},
	} {
		tools := &catalog.Catalog{Tools: map[string]*catalog.Tool{}}
		seal := &wire.Seal{Decider: &wire.Decider{Service: "accounts", CallMs: 1}}
		var calls []*Call
		for name, tier := range map[string]catalog.Tier{"accounts": catalog.Read, "orders": c.orders} {
			database := &catalog.Service{Name: name, Decides: true, HasLane: true}
			tools.Tools[name] = &catalog.Tool{Name: name, Service: database, Tier: tier, Records: &catalog.Records{Service: database}}
			calls = append(calls, &Call{Call: &catalog.Call{Tool: tools.Tools[name]}})
			if tier == catalog.Read {
				seal.Decider.KeptRoutes = append(seal.Decider.KeptRoutes, wire.ToolRoute(name))
			}
		}
		attempt := &Attempt{runner: new(Runner), hindrances: c.hindrances}
		attempt.runner.View = new(view.View)
		attempt.runner.View.Use(tools)
		attempt.nameDatabases(seal, calls)
		got := fmt.Sprint(seal.Decider.Coordinators)
		if err := attempt.checkPreparable(seal, calls); err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("with the hindrances %v: got %s, want %s", c.hindrances, got, c.want)
		}
	}
}
