package relay

import (
	"context"
	"fmt"
	"time"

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

// comparison is of a service's database with the id of another service.
type comparison struct {
	service string
	id      uint64
}

// checkUnshared precedes each request, and answers Done or Retry. A service counts as down while its database has another's id,
// since an address can come to lead elsewhere after its file was checked. A database is asked once for each id that the log has. Otherwise:
//
//	a pooler sends "reports" to the database of "db"     A commits through "db", and a restore loses that     B reads through "reports"
func (e *retryLoop) checkUnshared(ctx context.Context, deadline time.Time) driver.Answer {
	renamable, ok := e.driver.(driver.Renamable)
	if !ok || !e.service.Joins {
		return driver.Answer{Kind: driver.Done}
	}
	floors, err := e.knownFloors(ctx)
	if err != nil {
		return driver.Answer{Kind: driver.Retry, NotSent: true, Reason: "the ids of the databases are not yet known: " + err.Error()}
	}
	for _, floor := range floors {
		other := e.config.Catalog.Services[floor.Database]
		if floor.Id == 0 || other == nil || !other.HasLane || other.Name == e.service.Name {
			continue
		}
		compared := comparison{e.service.Name, floor.Id}
		wasShared, known := e.sharesID.Load(compared)
		if known && wasShared == false {
			continue
		}
		id, answer := renamable.ID(ctx, deadline, false)
		if answer.Kind != driver.Done {
			answer.Kind, answer.NotSent = driver.Retry, true
			return answer
		}
		shared := id == floor.Id || known && id == 0 // a restore may have taken the id away
		if e.sharesID.Store(compared, shared); shared {
			return driver.Answer{Kind: driver.Retry, NotSent: true, Reason: fmt.Sprintf("service %[1]s leads to the database of service %[2]s: keep one service for it. "+
				"If %[1]s is a copy, run this there and restart the gateways: DELETE FROM sluice_progress WHERE lane LIKE 'id #%%'", e.service.Name, other.Name)}
		}
	}
	return driver.Answer{Kind: driver.Done}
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
