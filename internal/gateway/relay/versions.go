package relay

import (
	"context"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// HasVersions reports whether a service's driver is a driver.Versioner.
func (c *Relay) HasVersions(service *catalog.Service) bool {
	_, ok := c.newRead(service).driver.(driver.Versioner)
	return ok
}

// WatchVersions begins a span of time, in which it may lock the records of some steps. end returns the values, by
// resource, of those that nobody has written in that span.
func (c *Relay) WatchVersions(ctx context.Context, service *catalog.Service, steps []*wire.Step, lock bool) (end func() map[string][]byte) {
	e := c.newRead(service)
	versioner, ok := e.driver.(driver.Versioner)
	bound, err := e.bind(steps)
	if !ok || err != nil {
		return func() map[string][]byte { return nil }
	}
	release := func() {}
	if lock {
		release = versioner.KeepVersions(ctx, e.deadline(), bound)
	}
	before := versioner.Versions(ctx, e.deadline(), bound)
	return func() map[string][]byte {
		defer release()
		values := map[string][]byte{}
		for i, after := range versioner.Versions(ctx, e.deadline(), bound) {
			if before != nil && before[i].Name == after.Name {
				values[steps[i].Resource] = after.Value
			}
		}
		return values
	}
}
