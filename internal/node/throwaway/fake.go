package throwaway

import (
	"context"
	"fmt"
	"strings"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/catalog/unset"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Fake answers a tool's calls and undos, in place of its service or its function. It may be called concurrently.
type Fake func(ctx context.Context, arguments []byte, undo bool) driver.Answer

// Fake replaces a tool from now on. The tool keeps its tier, so a held call reaches the fake only after its commit.
func (c *Cluster) Fake(ctx context.Context, name string, fake Fake) error {
	tools, err := c.catalog(ctx)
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

// catalog asks the leader, since a worker may have declared a tool a moment ago.
func (c *Cluster) catalog(ctx context.Context) (*catalog.Catalog, error) {
	latest, err := c.gateway.Configuration(ctx)
	if err != nil {
		return nil, err
	}
	return catalog.ParseWith("the configuration", []byte(latest.Text), latest.Declarations)
}

// RefuseOwed is for the end of a test. It refuses what is still owed, and is neither faked nor real. Otherwise:
//
//	a workflow commits a mail that has no fake     the test ends before the mail is sent, and passes by chance
func (c *Cluster) RefuseOwed(ctx context.Context) error {
	reply, err := c.gateway.Confirm(ctx, &wire.Query{Body: &wire.Query_OwedRoutes{OwedRoutes: true}})
	if err != nil || len(reply.OwedRoutes) == 0 {
		return err
	}
	tools, err := c.catalog(ctx)
	if err != nil {
		return err
	}
	d := faking{cluster: c}
	for _, route := range reply.OwedRoutes {
		if name, ok := strings.CutPrefix(route, wire.ToolRoute("")); ok && tools.Tools[name] != nil {
			if _, faked := c.fakes.Load(name); !faked && !d.isReal(tools.Tools[name]) {
				d.refuseTool(tools.Tools[name])
			}
		}
		if name, ok := strings.CutPrefix(route, wire.RecordsRoute("")); ok && tools.Records[name] != nil && !d.areReal(tools.Records[name]) {
			d.refuseRecords(tools.Records[name])
		}
	}
	return nil
}

func (c *Cluster) wrap(service *catalog.Service, real driver.Driver) (driver.Driver, error) {
	switch {
	case !service.Decides:
		return faking{real, c}, nil
	case c.real.allows(service):
		return real, nil
	}
	// A gateway uses a database even if no workflow does.
	return nil, fmt.Errorf("services.%s takes part in commits, so it cannot be faked: give the test one on loopback, or name it as real", service.Name)
}

// faking is a service's driver, for what the test has named as real and has not faked.
type faking struct {
	real    driver.Driver
	cluster *Cluster
}

func (d faking) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	switch fake, faked := d.cluster.fakes.Load(call.Tool.Name); {
	case call.Tool.Completes || call.Tool.Checks: // the worker still checks a function's arguments, and fills in their defaults
	case faked:
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		arguments, _ := unset.Split(string(call.Arguments))
		return fake.(Fake)(ctx, []byte(arguments), call.Undo)
	case d.isReal(call.Tool):
	case call.Tool.Records != nil:
		return d.refuseRecords(call.Tool.Records)
	default:
		return d.refuseTool(call.Tool)
	}
	return d.real.Send(ctx, deadline, call)
}

func (d faking) Lookup(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	if _, faked := d.cluster.fakes.Load(call.Tool.Name); faked || !d.isReal(call.Tool) {
		return driver.Unsupported{}.Lookup(ctx, deadline, call)
	}
	return d.real.Lookup(ctx, deadline, call)
}

func (d faking) Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	if !d.areReal(records) {
		return d.refuseRecords(records)
	}
	return d.real.Load(ctx, deadline, records, key)
}

func (d faking) Store(ctx context.Context, deadline time.Time, records *catalog.Records, writes []driver.Write) driver.Answer {
	if !d.areReal(records) {
		return d.refuseRecords(records)
	}
	return d.real.Store(ctx, deadline, records, writes)
}

func (d faking) isReal(tool *catalog.Tool) bool {
	return d.cluster.real.allows(tool.Service, tool.Name, tool.Unversioned()) || tool.Records != nil && d.areReal(tool.Records)
}

func (d faking) areReal(records *catalog.Records) bool {
	return d.cluster.real.allows(records.Service, records.Name)
}

func (d faking) refuseTool(tool *catalog.Tool) driver.Answer {
	return d.cluster.real.refuse("the test has neither faked " + tool.Unversioned() + " nor named it as real")
}

func (d faking) refuseRecords(records *catalog.Records) driver.Answer {
	return d.cluster.real.refuse("the records " + records.Name + " cannot be faked, and the test has not named them as real")
}
