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
	if !ok || !hasCommitted || floor.Barred {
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

// LoggedID returns the id that the log has for a service's database, or 0 if it has none or does not answer.
func (c *Relay) LoggedID(ctx context.Context, name string) uint64 {
	reply, _ := c.askAudit(ctx, &wire.Audit{Database: name, OnlyFloor: true})
	return reply.GetFloor().GetId()
}

// ownersBeside tells a service's driver which ids are those of other services' databases.
func (c *Relay) ownersBeside(name string) driver.Owners {
	return func(ctx context.Context, id uint64) (string, error) {
		latest := c.latest.Load()
		if service := latest.config.Catalog.Services[name]; service == nil || !service.Joins {
			return "", nil
		}
		floors, err := latest.knownFloors(ctx)
		for _, floor := range floors {
			if other := latest.config.Catalog.Services[floor.Database]; floor.Id == id && other != nil && other.HasLane && other.Name != name {
				return other.Name, nil
			}
		}
		return "", err
	}
}

// recheckID is for sessions that were opened before their database had an id, or before the log had that.
func (db databaseClient) recheckID(ctx context.Context) {
	if renamable, ok := db.driver.(driver.Renamable); ok && db.service.Joins {
		renamable.ID(ctx, db.now().Add(proveEvery), false)
	}
}

// knownFloors returns those of the last heartbeat. Before the first, it asks the log.
func (c *Relay) knownFloors(ctx context.Context) ([]*wire.Floor, error) {
	floors, heard := c.floors.Load().([]*wire.Floor)
	if heard {
		return floors, nil
	}
	for _, name := range c.databases() {
		reply, err := c.askAudit(ctx, &wire.Audit{Database: name, OnlyFloor: true})
		if err != nil {
			return nil, err
		}
		floors = append(floors, &wire.Floor{Database: name, Id: reply.GetFloor().GetId()})
	}
	return floors, nil
}
