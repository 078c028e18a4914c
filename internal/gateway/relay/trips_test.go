package relay

import (
	"context"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// nearDatabase is a millisecond away, and fails every proof.
type nearDatabase struct {
	driver.Replicated
	cannotRelay bool
}

func (*nearDatabase) TakeMeanTrip() time.Duration { return time.Millisecond }
func (d *nearDatabase) CouldRelay() bool          { return !d.cannotRelay }

func (*nearDatabase) Prove(context.Context, time.Time, driver.Floor) driver.Answer {
	return driver.Answer{Kind: driver.Retry}
}

func TestARelayThatIsCutOffAsksForNoLane(t *testing.T) {
	db, now := &nearDatabase{}, time.Now()
	tools := &catalog.Catalog{Services: map[string]*catalog.Service{"db": {Name: "db", Decides: true, HasLane: true}}}
	c := New(Config{Catalog: tools, Drivers: map[string]driver.Driver{"db": db}})
	wantTrips := func(when string, want int) {
		t.Helper()
		now = now.Add(tripsEvery)
		if told := c.TakeTrips(now); told == nil || len(told.Trips) != want || len(c.Trips()) != 1 {
			t.Fatalf("%s it tells of %v, and shows %v", when, told, c.Trips())
		}
	}
	wantTrips("at first", 1)
	c.tendDatabase(t.Context(), "db")
	wantTrips("after a failed proof", 0)
	wantTrips("later", 1)
	db.cannotRelay = true
	wantTrips("without a session or a standby", 0)
}
