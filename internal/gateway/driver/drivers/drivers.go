package drivers

import (
	"context"
	"maps"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/httpdriver"
	"sluice/internal/gateway/driver/mcpdriver"
	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/gateway/driver/smtpdriver"
	"sluice/internal/gateway/driver/workerdriver"
)

// Driver is a driver.Driver that holds connections.
type Driver interface {
	driver.Driver
	// Check finds where the configuration and the service disagree, and changes
	// nothing there. Each mistake starts with its field.
	Check(ctx context.Context, c *catalog.Catalog) (mistakes []string)
	Close()
}

// Open returns a driver that connects when it is first used, so a service that
// is down does not keep a gateway from starting.
func Open(service *catalog.Service) (Driver, error) {
	switch service.Driver {
	case catalog.DriverPostgres:
		return pgdriver.New(service)
	case catalog.DriverWorker:
		return workerdriver.New(), nil // which no worker is connected to
	case catalog.DriverMCP:
		return mcpdriver.New(service), nil
	case catalog.DriverSMTP:
		return smtpdriver.New(service), nil
	}
	return httpdriver.New(service), nil
}

// Check checks a configuration against each of its services.
func Check(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	for _, name := range slices.Sorted(maps.Keys(c.Services)) {
		d, err := Open(c.Services[name])
		if err != nil {
			mistakes = append(mistakes, err.Error())
			continue
		}
		mistakes = append(mistakes, d.Check(ctx, c)...)
		d.Close()
	}
	return mistakes
}

// UnpreparedPromises says what would keep a promise from being prepared in each database.
func UnpreparedPromises(ctx context.Context, c *catalog.Catalog) (warnings []string) {
	for _, service := range c.Databases() {
		if !service.MeetsPromises {
			continue
		}
		if d, err := pgdriver.New(service); err == nil { // or else Check reports it
			warnings = append(warnings, d.CheckEarlySteps(ctx, c)...)
			d.Close()
		}
	}
	return warnings
}
