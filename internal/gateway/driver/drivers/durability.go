package drivers

import (
	"context"
	"maps"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/pgdriver"
)

// Durability says of each database that can be reached whether it can lose commits that it has confirmed.
func Durability(ctx context.Context, c *catalog.Catalog) (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(c.Services)) {
		if c.Services[name].Driver != catalog.DriverPostgres {
			continue
		}
		d, err := pgdriver.New(c.Services[name])
		if err != nil {
			continue // Check reports that
		}
		if line := d.Durability(ctx); line != "" {
			lines = append(lines, "services."+name+": "+line)
		}
		d.Close()
	}
	return lines
}
