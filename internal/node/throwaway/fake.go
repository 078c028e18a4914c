package throwaway

import (
	"context"
	"fmt"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/catalog/unset"
	"sluice/internal/gateway/driver"
)

// Fake answers a tool's calls and undos, in place of its service or its function. It may be called concurrently.
type Fake func(ctx context.Context, arguments []byte, undo bool) driver.Answer

// Fake replaces a tool from now on. The tool keeps its tier, so a held call reaches the fake only after its commit.
func (c *Cluster) Fake(ctx context.Context, name string, fake Fake) error {
	latest, err := c.gateway.Configuration(ctx) // since a worker may have declared the tool a moment ago
	if err != nil {
		return err
	}
	tools, err := catalog.ParseWith("the configuration", []byte(latest.Text), latest.Declarations)
	if err != nil {
		return err
	}
	switch tool := tools.Tools[name]; {
	case tool == nil:
		return fmt.Errorf("there is no tool named %q to fake, in the configuration or among the functions of an app that has started", name)
	case tool.Records != nil || tool.Searches != nil || tool.Service.Decides:
		return fmt.Errorf("%s cannot be faked, because it uses records or a database, which take part in the commit: give the test real ones", name)
	}
	c.fakes.Store(name, fake)
	return nil
}

func (c *Cluster) wrap(service *catalog.Service, real driver.Driver) driver.Driver {
	if service.Decides {
		return real
	}
	return faking{real, c}
}

// faking is a service's driver, except for the tools that have fakes.
type faking struct {
	driver.Driver
	cluster *Cluster
}

func (d faking) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	fake, faked := d.cluster.fakes.Load(call.Tool.Name)
	if !faked || call.Tool.Completes || call.Tool.Checks { // the worker still checks a function's arguments, and fills in their defaults
		return d.Driver.Send(ctx, deadline, call)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	arguments, _ := unset.Split(string(call.Arguments))
	return fake.(Fake)(ctx, []byte(arguments), call.Undo)
}

func (d faking) Lookup(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	if _, faked := d.cluster.fakes.Load(call.Tool.Name); faked {
		return driver.Unsupported{}.Lookup(ctx, deadline, call)
	}
	return d.Driver.Lookup(ctx, deadline, call)
}
