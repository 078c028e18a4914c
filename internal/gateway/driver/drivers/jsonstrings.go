package drivers

import (
	"context"
	"maps"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/pgdriver"
)

// JSONParameters names the parameters of a configuration's statements that take JSON, or that cannot be shown not to.
func JSONParameters(ctx context.Context, c *catalog.Catalog) (names []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Services)) {
		if c.Services[name].Driver != catalog.DriverPostgres {
			continue
		}
		d, err := pgdriver.New(c.Services[name])
		if err != nil {
			return nil, err
		}
		names = append(names, d.JSONParameters(ctx, c)...)
		d.Close()
	}
	return names, nil
}
