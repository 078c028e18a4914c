package relay

import (
	"context"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// Columns is driver.Describer's, and is asked until there is an answer. Any other driver's statement has none.
func (c *Relay) Columns(ctx context.Context, tool *catalog.Tool) (columns []string, _ []*api.ServiceWait, failure *api.Error) {
	e := c.newRead(tool.Service)
	describer, ok := e.driver.(driver.Describer)
	if !ok {
		return nil, nil, nil
	}
	_, failure = e.read(ctx, func(deadline time.Time) (answer driver.Answer) {
		columns, answer = describer.Columns(ctx, deadline, tool)
		return answer
	})
	return columns, e.waits, failure
}
