package relay

import (
	"context"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A database that has committed stores an id, by which the log follows its history through a rename: see txn/losses/renamed.go.
// The log takes an id only from a database that has shown its floor, so a wrong url or a restore changes nothing.

// identify follows the proof of a floor. If it fails, the next round tries again, and a rename meanwhile needs its old url.
func (db databaseClient) identify(ctx context.Context, floor *wire.Floor) {
	renamable, ok := db.driver.(driver.Renamable)
	hasCommitted := len(floor.GetReaches())+len(floor.GetStatements())+len(floor.GetFormer()) > 0
	if !ok || !hasCommitted || floor.Barred || !db.logFollowsIDs() {
		return
	}
	if id, _ := renamable.ID(ctx, db.now().Add(proveEvery), true); id != 0 && id != floor.Id {
		identified := &wire.Identified{Database: db.service.Name, Id: id, ConfigurationVersion: db.config.Catalog.Version}
		_, _ = db.do(ctx, &wire.Command{Body: &wire.Command_Identified{Identified: identified}})
	}
}

// Identify tells the log the id of a database whose first commit may be younger than the last heartbeat.
func (c *Relay) Identify(ctx context.Context, name string) {
	db, err := c.database(name)
	if err != nil {
		return
	}
	reply, err := c.askAudit(ctx, &wire.Audit{Database: name, OnlyFloor: true})
	if floor := reply.GetFloor(); err == nil && floor.GetId() == 0 && db.Prove(ctx, db.now().Add(proveEvery), db.bindFloor(floor)).Kind == driver.Done {
		db.identify(ctx, floor)
	}
}
