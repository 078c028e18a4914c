package run

import (
	"fmt"
	"testing"

	"sluice/api"
	"sluice/internal/catalog"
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
