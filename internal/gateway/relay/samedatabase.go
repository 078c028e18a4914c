package relay

import (
	"context"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// SameDatabase reports whether two services lead to one database, however their URLs are spelled. It asks once for each pair of URLs.
func (c *Relay) SameDatabase(ctx context.Context, a, b *catalog.Service) (bool, *api.Error) {
	urls := [2]string{min(a.Postgres.URL, b.Postgres.URL), max(a.Postgres.URL, b.Postgres.URL)}
	if same, known := c.sameDatabase.Load(urls); known {
		return same.(bool), nil
	}
	var places [2]string
	for i, service := range []*catalog.Service{a, b} {
		e := c.newRead(service)
		locator, ok := e.driver.(driver.Locator)
		if !ok {
			return false, nil
		}
		answer, failure := e.read(ctx, func(deadline time.Time) driver.Answer { return locator.Locate(ctx, deadline) })
		if failure != nil {
			return false, failure
		}
		places[i] = string(answer.Value)
	}
	c.sameDatabase.Store(urls, places[0] == places[1])
	return places[0] == places[1], nil
}
