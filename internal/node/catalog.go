package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/apiserver"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/relay"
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
	for errors.Is(err, errDatabasesUnasked) || errors.Is(err, apiserver.ErrUncompared) {
		if errors.Is(err, apiserver.ErrUncompared) {
			slog.Warn("a new cluster waits for the databases of its first file", "error", err)
			if err := (relay.SystemClock{}).Sleep(ctx, compareEvery); err != nil {
				return nil, err
			}
		}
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

const (
	locatePatience = 3 * time.Second // for one answer of a database
	compareEvery   = time.Second     // while a first file waits for one
)

// checkDatabasesDiffer asks the servers what no file can show: whether two urls, such as a pooler's and its server's, lead to one database.
// It returns apiserver.ErrUncompared if it cannot tell. A loss bars one service, so otherwise:
//
//	A commits through "db", and a restore loses that     B reads through "reports", and mails what it finds
func checkDatabasesDiffer(ctx context.Context, c *catalog.Catalog) error {
	databases := c.Databases()
	if len(databases) < 2 {
		return nil
	}
	places, silence := locateAll(ctx, databases)
	for i, place := range places {
		if first := slices.Index(places, place); place != "" && first < i {
			return fmt.Errorf("services.%s.url: leads to the database of services.%s, so a restore could go unnoticed by one of them; "+
				"keep one service, and give it the tools and records of both", databases[i].Name, databases[first].Name)
		}
	}
	if silence != nil {
		return silence
	}
	// One database shows two places if its server restarts between the two answers.
	again, silence := locateAll(ctx, databases)
	if silence == nil && !slices.Equal(places, again) {
		return fmt.Errorf("a database's server has just restarted, and %w", apiserver.ErrUncompared)
	}
	return silence
}

// locateAll gives "" as the place of a database that does not answer, and names the first such in its error.
func locateAll(ctx context.Context, databases []*catalog.Service) (places []string, _ error) {
	var asking sync.WaitGroup
	places, failures := make([]string, len(databases)), make([]error, len(databases))
	for i, service := range databases {
		asking.Go(func() { places[i], failures[i] = locate(ctx, service) })
	}
	asking.Wait()
	for i, err := range failures {
		if err != nil {
			return places, fmt.Errorf("services.%s does not answer (%v), and %w", databases[i].Name, err, apiserver.ErrUncompared)
		}
	}
	return places, nil
}

func locate(ctx context.Context, service *catalog.Service) (place string, _ error) {
	d, err := drivers.Open(service)
	if err != nil {
		return "", err
	}
	defer d.Close()
	answer := d.(driver.Locator).Locate(ctx, time.Now().Add(locatePatience))
	if answer.Kind != driver.Done {
		return "", errors.New(answer.Reason)
	}
	return string(answer.Value), nil
}
