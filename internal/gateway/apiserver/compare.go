package apiserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"sluice/internal/catalog"
)

// The cluster takes a file only once each of its databases has been told apart from each other. Later none has to answer for that.

// ErrUncompared says that two services of a file may lead to one database.
var ErrUncompared = errors.New("all databases must answer at once, to show that no two services lead to the same one; " +
	"try again when they do, or leave that service out for now")

// compareNewDatabases lets a silent database pass only if every database of the next file was compared for the present one.
func (a admin) compareNewDatabases(ctx context.Context, before, next *catalog.Catalog) error {
	added := slices.DeleteFunc(next.Databases(), func(s *catalog.Service) bool { return !isNewDatabase(s, before) })
	if len(added) == 0 {
		return nil
	}
	err := a.checkDatabasesDiffer(ctx, next)
	if errors.Is(err, ErrUncompared) && !slices.ContainsFunc(added, func(s *catalog.Service) bool { return !a.wasCompared(ctx, s, before) }) {
		return nil
	}
	return err
}

// wasCompared reports whether a service has only a new name for a present url, or only a new url for its own database.
func (a admin) wasCompared(ctx context.Context, service *catalog.Service, before *catalog.Catalog) bool {
	if slices.ContainsFunc(before.Databases(), func(s *catalog.Service) bool { return s.Postgres.URLDigest == service.Postgres.URLDigest }) {
		return true
	}
	if old := before.Services[service.Name]; old == nil || !old.HasLane {
		return false
	}
	a.gateway.Relay.Identify(ctx, service.Name)
	id, _ := a.readID(ctx, time.Now().Add(idPatience), service)
	return id != 0 && id == a.gateway.Relay.LoggedID(ctx, service.Name)
}
