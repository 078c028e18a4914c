package relay

import (
	"slices"

	"sluice/internal/gateway/driver"
)

// TakeFullDatabases returns, for a heartbeat, those that have had no room for one of this gateway's sessions.
func (c *Relay) TakeFullDatabases() (full []string) {
	for name, d := range c.latest.Load().config.Drivers {
		if limited, ok := d.(driver.Limited); ok && limited.TakeRefusal() {
			full = append(full, name)
		}
	}
	return full
}

// MakeRoom takes the databases that have just been full for some gateway.
func (c *Relay) MakeRoom(full []string) {
	if len(full) == 0 {
		return
	}
	for name, d := range c.latest.Load().config.Drivers {
		if limited, ok := d.(driver.Limited); ok {
			limited.MakeRoom(slices.Contains(full, name))
		}
	}
}
