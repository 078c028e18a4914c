package relay

import (
	"context"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A database proves at each use that it has the end of its confirmed history: see txn/losses/history.go. A lane gets that floor with
// its intents. Every use that no lane validates asks the log for it first, and so also hears of a bar and of a promotion. Otherwise:
//
//	a failover loses Ann's seat, which is parked as lost     Bob's statement takes the same seat

// proveEvery is how often a database that nobody uses is checked, and how long that may take.
const proveEvery = time.Second

// HearFloors takes those of a heartbeat.
func (c *Relay) HearFloors(floors []*wire.Floor) {
	c.floors.Store(floors)
	latest := &retryLoop{Relay: c.latest.Load()}
	for _, floor := range floors {
		if hearer, ok := latest.config.Drivers[floor.Database].(driver.FloorHearer); ok {
			hearer.HearFloor(latest.bindFloor(floor))
		}
	}
}

func (c *Relay) heardFloor(database string) *wire.Floor {
	floors, _ := c.floors.Load().([]*wire.Floor)
	return wire.FloorOf(floors, database)
}

func (e *retryLoop) bindFloor(floor *wire.Floor) (bound driver.Floor) {
	for _, r := range floor.GetReaches() {
		if bound.Lanes == nil {
			bound.Lanes = map[string]uint64{}
		}
		if r.Number > 0 {
			bound.Lanes[e.laneName(r.Lane, r.Incarnation)] = r.Number
		}
	}
	for _, c := range floor.GetStatements() {
		bound.Keys = append(bound.Keys, driver.Key{Name: c.Key, EndsWallMs: c.KeyEndsWallMs})
	}
	for _, former := range floor.GetFormer() {
		if bound.Former == nil {
			bound.Former = map[string]driver.Floor{}
		}
		bound.Former[former.Database] = e.bindFloor(former)
	}
	return bound
}

// aboveFloor makes a request outside a lane, unless its database is barred. For any other service it just makes the request.
func (e *retryLoop) aboveFloor(ctx context.Context, request func(driver.Floor) driver.Answer) driver.Answer {
	if _, isDatabase := e.driver.(driver.Replicated); !isDatabase {
		return request(driver.Floor{})
	}
	name := e.service.Name
	reply, err := e.askAudit(ctx, &wire.Audit{Database: name, OnlyFloor: true})
	switch {
	case err != nil:
		return driver.Answer{Kind: driver.Retry, NotSent: true, Reason: "it is not yet known whether commits are lost: " + err.Error()}
	case reply.GetFloor().GetBarred():
		return driver.Answer{Kind: driver.Retry, NotSent: true, Reason: "service " + name + " has lost committed writes, or Sluice's record of them; see `sluice replay --help`"}
	}
	if known, _ := e.witnessed.LoadOrStore(name, uint64(0)); known != reply.GetPromotions() {
		if answer := e.checkTimeline(ctx); answer.Kind != driver.Done {
			return answer
		}
		e.witnessed.Store(name, reply.GetPromotions())
	}
	answer := request(e.bindFloor(reply.GetFloor()))
	if answer.Behind {
		e.audited.Delete(name)
	}
	return answer
}

// prove precedes a read that nothing will validate. It answers Done or Retry.
func (e *retryLoop) prove(ctx context.Context) driver.Answer {
	return e.aboveFloor(ctx, func(floor driver.Floor) driver.Answer {
		if len(floor.Lanes)+len(floor.Keys)+len(floor.Former) == 0 {
			return driver.Answer{Kind: driver.Done}
		}
		answer := e.driver.(driver.Replicated).Prove(ctx, e.deadline(), floor)
		if answer.Kind != driver.Done {
			answer.Kind = driver.Retry
		}
		return answer
	})
}

// TakeUnproved returns the databases that the log should probe, since they are down or being restored. So it knows that while no workflow runs.
func (c *Relay) TakeUnproved() (databases []string) {
	for _, name := range c.databases() {
		if _, failed := c.unproved.LoadAndDelete(name); failed {
			databases = append(databases, name)
		}
	}
	return databases
}

// tendDatabase has a database audited if it lacks the floor of the last heartbeat, and keeps its loss from holding up others.
func (c *Relay) tendDatabase(ctx context.Context, name string) {
	db, err := c.database(name)
	if err != nil {
		return
	}
	floor := c.heardFloor(name)
	proof := db.Prove(ctx, db.now().Add(proveEvery), db.bindFloor(floor))
	if proof.Kind == driver.Retry {
		c.unproved.Store(name, true)
		c.trips.unproved.Store(true)
	}
	switch {
	case proof.Kind == driver.Mismatch:
		c.audited.Delete(name)
	case floor.GetHoldsUp():
		_ = c.withdrawStopped(ctx, name) // it is tried again in the next round
	case proof.Kind == driver.Done:
		db.identify(ctx, floor)
		db.recheckID(ctx) // before a restore can take the id away
	}
}
