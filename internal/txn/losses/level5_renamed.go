package losses

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// FollowsIDs is false at level 5, which knows no database's id, and chooses an heir by urls and routes.
func FollowsIDs(log *cluster.State) bool { return log.Level() >= 6 }

// RoutesOf names the routes that a database's own service has in some settings, or last had.
func (t *Tail) RoutesOf(database string, settings *wire.Settings) []string {
	if settings.Service(database) == nil {
		return t.history(database).GetRoutes()
	}
	return settings.RoutesTo(database)
}

// HeirsAtLevel5 names the other services that have the best claim to a database's history after a change. The history may have passed to a service already,
// which keeps it under any url. Only a service that takes over its routes has a better claim. Otherwise:
//
//	"db" is renamed "main"     "analytics" is added with the same url     a dump is restored, and "main" goes on committing
func (t *Tail) HeirsAtLevel5(database string, before, next *wire.Settings, timelines *Timelines) []string {
	var present []string
	url := t.URLOf(database, before, timelines)
	if heir := next.Service(t.history(database).GetRenamedTo()); heir.GetUrl() != 0 {
		present, url = []string{heir.Name}, heir.Url
	}
	atURL := only(next.DatabasesAt(url), func(name string) bool { return name != database })
	hasItsRoutes := func(name string) bool { return next.RoutesAnyTo(name, t.RoutesOf(database, before)) }
	hasItsHeirsRoutes := func(name string) bool { return next.RoutesAnyTo(name, before.RoutesTo(t.PresentName(database))) }
	isNew := func(name string) bool { return before.Service(name).GetUrl() != url }
	for _, claimants := range [][]string{
		only(present, hasItsRoutes), only(atURL, hasItsRoutes), present, only(atURL, hasItsHeirsRoutes), only(atURL, isNew),
	} {
		if len(claimants) > 0 {
			return claimants
		}
	}
	return atURL[:min(1, len(atURL))]
}

func only(names []string, keeps func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !keeps(name) })
}

func (t *Tail) followRenamesAtLevel5(before, next *wire.Settings, timelines *Timelines) {
	for _, database := range t.Databases() {
		h := t.editHistory(database)
		if next.Service(database) != nil {
			h.Url, h.RenamedTo, h.Routes = 0, "", nil
			continue
		}
		heir := ""
		if heirs := t.HeirsAtLevel5(database, before, next, timelines); len(heirs) > 0 {
			heir = strings.Clone(heirs[0])
			t.editHistory(heir) // so that heartbeats tell its floor before its first commit
			if before.Service(heir) == nil {
				timelines.pass(t.PresentName(database), heir)
			}
		}
		h.Url, h.RenamedTo, h.Routes = t.URLOf(database, before, timelines), heir, t.RoutesOf(database, before)
	}
}
