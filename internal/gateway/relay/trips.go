package relay

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// tripsEvery is how often the log is told how far away the databases are. It gives lanes to the nearest relay.
const tripsEvery = 2 * time.Second

type lastTrips struct {
	sync.Mutex
	*wire.Trips
	at       time.Time
	unproved atomic.Bool // some database has failed to answer since then
}

// Trips returns what TakeTrips last did.
func (c *Relay) Trips() []*wire.Trip {
	c.trips.Lock()
	defer c.trips.Unlock()
	return c.trips.GetTrips()
}

// TakeTrips returns, for a heartbeat, the round trips since the log was last told, or nil if that is not due.
// A relay that is cut off from any database or standby, or gets no session in one, tells of none. Otherwise:
//
//	the nearest relay cannot reach a standby, so its lane moves on     its loads are still the quickest, and the lane comes back
func (c *Relay) TakeTrips(now time.Time) *wire.Trips {
	c.trips.Lock()
	defer c.trips.Unlock()
	if now.Sub(c.trips.at) < tripsEvery {
		return nil
	}
	var trips *wire.Trips
	var databases []driver.Timed
	drivers, cutOff := c.latest.Load().config.Drivers, c.trips.unproved.Swap(false)
	for _, name := range slices.Sorted(maps.Keys(drivers)) {
		timed, ok := drivers[name].(driver.Timed)
		if !ok {
			continue
		}
		if trips == nil {
			trips = &wire.Trips{}
		}
		databases = append(databases, timed)
		if mean := timed.TakeMeanTrip(); mean > 0 {
			trips.Trips = append(trips.Trips, &wire.Trip{Database: name, MeanUs: mean.Microseconds()})
		}
	}
	c.trips.Trips, c.trips.at = trips, now
	if len(trips.GetTrips()) == 0 { // so an idle gateway opens no session
		return trips
	}
	for _, database := range databases {
		cutOff = !database.CouldRelay() || cutOff
	}
	if cutOff {
		return &wire.Trips{}
	}
	return trips
}
