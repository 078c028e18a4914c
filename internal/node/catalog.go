package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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

// join gives a new cluster an empty configuration if the gateway has no other. A local
// gateway does not, since it may have started before the central ones that have the file.
func (c GatewayConfig) join(ctx context.Context, config gateway.Config) (*gateway.Gateway, error) {
	if config.Catalog != nil {
		config.CannotFound = cmp.Or(config.Catalog.CheckStated("the configuration"), config.Catalog.CheckOwners(config.IsOwner),
			c.checkApprovers(config.Catalog))
	}
	g, err := gateway.Join(ctx, config)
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
