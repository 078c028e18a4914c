package relay

import (
	"context"
	"time"

	"sluice/internal/gateway/driver"
)

// movePoll is how often a pause between two requests looks whether its service has moved.
const movePoll = 250 * time.Millisecond

// place is where a service's requests go.
type place struct {
	definition uint64
	server     string
}

func (c *Relay) placeOf(name string) (p place) {
	config := &c.latest.Load().config
	if service := config.Catalog.Services[name]; service != nil {
		p.definition = service.Definition
	}
	if replicated, ok := config.Drivers[name].(driver.Replicated); ok {
		p.server = replicated.Server()
	}
	return p
}

// sleepUnlessMoved ends early if the service gets a new address or a new primary, since the failures of the old one say nothing of that.
func (e *retryLoop) sleepUnlessMoved(ctx context.Context, pause time.Duration) error {
	// The odd part comes first, so that the loops which a move wakes are spread over movePoll.
	for before := e.placeOf(e.service.Name); pause > 0 && e.placeOf(e.service.Name) == before; {
		part := (pause-1)%movePoll + 1
		if err := e.config.Clock.Sleep(ctx, part); err != nil {
			return err
		}
		pause -= part
	}
	return nil
}
