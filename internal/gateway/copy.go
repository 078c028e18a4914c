package gateway

import (
	"context"
	"fmt"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// A backup that is restored under another name is a copy, and its original may still run. The copy is inert until it is
// given a configuration: it opens no driver, and takes no work. Otherwise:
//
//	a test workflow runs on the staging copy     it writes production's rows, mails a customer, and closes production's lane

// Inert returns why the cluster may contact no service, or nil.
func (g *Gateway) Inert() error {
	if g.copyOf == nil {
		return nil
	}
	return g.inertAt(g.Catalog().Version)
}

func (g *Gateway) inertAt(version uint64) error {
	if g.copyOf == nil || version != g.copyOf.Version {
		return nil
	}
	return fmt.Errorf("this cluster was restored from a backup of %q, and still has that cluster's services and databases: give it its own with "+
		"`sluice config apply`. If it replaces that cluster, apply the same file with a comment added", g.copyOf.Name)
}

func inertDrivers(tools *catalog.Catalog, why error) map[string]driver.Driver {
	drivers := map[string]driver.Driver{}
	for name := range tools.Services {
		drivers[name] = inertDriver{driver.Answer{Kind: driver.Retry, NotSent: true, Reason: why.Error()}}
	}
	return drivers
}

// inertDriver sends nothing.
type inertDriver struct{ answer driver.Answer }

func (d inertDriver) Load(context.Context, time.Time, *catalog.Records, string) driver.Answer {
	return d.answer
}

func (d inertDriver) Store(context.Context, time.Time, *catalog.Records, []driver.Write) driver.Answer {
	return d.answer
}

func (d inertDriver) Send(context.Context, time.Time, *driver.Call) driver.Answer { return d.answer }

func (d inertDriver) Lookup(context.Context, time.Time, *driver.Call) driver.Answer { return d.answer }
