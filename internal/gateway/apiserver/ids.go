package apiserver

import (
	"context"
	"sync"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// idPatience bounds the wait for a database that a new file names. The log decides whether its silence matters.
const idPatience = 3 * time.Second

// showIDs has the next settings say which database each new name or url leads to: see txn/renamed.go.
// The present databases get their ids first, or one that has only just committed would show none under its new url.
func (a admin) showIDs(ctx context.Context, before, next *catalog.Catalog, settings *wire.Settings) {
	var asking sync.WaitGroup
	var added []*catalog.Service
	for _, service := range next.Databases() {
		if isNewDatabase(service, before) {
			added = append(added, service)
		}
	}
	for _, service := range before.Databases() {
		if len(added) > 0 || next.Services[service.Name] == nil {
			asking.Go(func() { a.gateway.Relay.Identify(ctx, service.Name) })
		}
	}
	asking.Wait()
	for _, service := range added {
		asking.Go(func() {
			if id, answered := a.readID(ctx, time.Now().Add(idPatience), service); answered {
				settings.Service(service.Name).ShownId = &id
			}
		})
	}
	asking.Wait()
}

// isNewDatabase reports whether a service has a new name or a new url.
func isNewDatabase(service *catalog.Service, before *catalog.Catalog) bool {
	old := before.Services[service.Name]
	return old == nil || !old.HasLane || old.Postgres.URLDigest != service.Postgres.URLDigest
}
