package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/apiserver"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/drivers"
)

// maxConfigurationBytes keeps a configuration well within one message.
const maxConfigurationBytes = 2 << 20

// emptyConfiguration is version 0 of a cluster whose first gateway has no file.
const emptyConfiguration = "# This cluster was started without a configuration file. Workers declare the tools and the collections.\n"

// errDatabasesUnasked holds a file back until the cluster proves to be new, so that no later start waits for a database.
var errDatabasesUnasked = errors.New("the file's databases have not been compared")

// join gives a new cluster an empty configuration if the gateway has no other. A local
// gateway does not, since it may have started before the central ones that have the file.
func (c GatewayConfig) join(ctx context.Context, config gateway.Config) (*gateway.Gateway, error) {
	if config.Catalog != nil {
		config.CannotFound = cmp.Or(config.Catalog.CheckStated("the configuration"), config.Catalog.CheckOwners(config.IsOwner),
			c.checkApprovers(config.Catalog))
		if config.CannotFound == nil && len(config.Catalog.Databases()) > 1 {
			config.CannotFound = errDatabasesUnasked
		}
	}
	g, err := gateway.Join(ctx, config)
	if errors.Is(err, errDatabasesUnasked) {
		config.CannotFound = checkDatabasesDiffer(ctx, config.Catalog)
		g, err = gateway.Join(ctx, config)
	}
	if c.Local || !errors.Is(err, gateway.ErrUnconfigured) {
		return g, err
	}
	if config.Catalog, err = catalog.Parse("the empty configuration", []byte(emptyConfiguration)); err != nil {
		return nil, err
	}
	return gateway.Join(ctx, config)
}

// checkApprovers refuses a tool with approval, unless this gateway can tell who may say yes.
func (c GatewayConfig) checkApprovers(tools *catalog.Catalog) error {
	for _, name := range slices.Sorted(maps.Keys(tools.Tools)) {
		if tool := tools.Tools[name]; tool.Approval > 0 && !tool.Retired && c.Tokens == nil && !c.Dev {
			return fmt.Errorf("%s needs approval, but %s", name, apiserver.ApprovalNeedsTokens)
		}
	}
	return nil
}

// checkCatalog refuses a configuration before the cluster stores it. Once that has happened
// no gateway could start with one that fails here, and so none could replace it.
func checkCatalog(c *catalog.Catalog) error {
	if len(c.Text) > maxConfigurationBytes {
		return fmt.Errorf("the configuration has %d bytes, and the limit is %d", len(c.Text), maxConfigurationBytes)
	}
	var trial drivers.Set
	defer trial.Close()
	_, err := trial.Open(c)
	return errors.Join(err, c.CheckNoSecrets())
}

// readID asks a database of a configuration that is not yet in force. It writes nothing there.
func readID(ctx context.Context, deadline time.Time, service *catalog.Service) (id uint64, answered bool) {
	d, err := drivers.Open(service)
	if err != nil {
		return 0, false
	}
	defer d.Close()
	id, answer := d.(driver.Renamable).ID(ctx, deadline, false)
	return id, answer.Kind == driver.Done
}

// locatePatience bounds the wait for a database, which may be down while the others are in use.
const locatePatience = 3 * time.Second

// checkDatabasesDiffer asks the servers what no file can show: whether two urls, such as a pooler's and its server's, lead to one database.
// A loss bars one service, so otherwise:
//
//	A commits through "db", and a restore loses that     B reads through "reports", and mails what it finds
func checkDatabasesDiffer(ctx context.Context, c *catalog.Catalog) error {
	databases := c.Databases()
	if len(databases) < 2 {
		return nil
	}
	var asking sync.WaitGroup
	places := make([]string, len(databases))
	for i, service := range databases {
		asking.Go(func() { places[i] = locate(ctx, service) })
	}
	asking.Wait()
	for i, place := range places {
		if first := slices.Index(places, place); place != "" && first < i {
			return fmt.Errorf("services.%s.url: leads to the database of services.%s, so a restore could go unnoticed by one of them; "+
				"keep one service, and give it the tools and records of both", databases[i].Name, databases[first].Name)
		}
	}
	return nil
}

// locate returns "" if a database does not answer.
func locate(ctx context.Context, service *catalog.Service) string {
	d, err := drivers.Open(service)
	if err != nil {
		return ""
	}
	defer d.Close()
	return string(d.(driver.Locator).Locate(ctx, time.Now().Add(locatePatience)).Value)
}
