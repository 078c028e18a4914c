package losses

import (
	"cmp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// The tail, the floors and a database's own rows all go by its service's name. So a history whose name has left the configuration
// stays as it is, and passes to a service that has its url. That must show both floors, and answers for both losses. Otherwise:
//
//	A commits in "db", which is renamed "main"     B commits     a dump is restored     only B is named, and the replay succeeds

// URLOf returns the digest of the url that a database has in some settings, or last had.
func (t *Tail) URLOf(database string, settings *wire.Settings, timelines *Timelines) uint64 {
	return cmp.Or(settings.Service(t.PresentName(database)).GetUrl(), t.history(database).GetUrl(), timelines.rows.Get(database).GetUrl())
}

// RoutesOf names the routes that a database's own service has in some settings, or last had.
func (t *Tail) RoutesOf(database string, settings *wire.Settings) []string {
	if settings.Service(database) == nil {
		return t.history(database).GetRoutes()
	}
	return settings.RoutesTo(database)
}

// Heirs names the other services that have the best claim to a database's history after a change. The history may have passed to a service already,
// which keeps it under any url. Only a service that takes over its routes has a better claim. Otherwise:
//
//	"db" is renamed "main"     "analytics" is added with the same url     a dump is restored, and "main" goes on committing
func (t *Tail) Heirs(database string, before, next *wire.Settings, timelines *Timelines) []string {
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

// FollowRenames takes each change of the settings.
func (t *Tail) FollowRenames(before, next *wire.Settings, timelines *Timelines) {
	for _, database := range t.Databases() {
		h := t.editHistory(database)
		if next.Service(database) != nil {
			h.Url, h.RenamedTo, h.Routes = 0, "", nil
			continue
		}
		heir := ""
		if heirs := t.Heirs(database, before, next, timelines); len(heirs) > 0 {
			heir = strings.Clone(heirs[0])
			t.editHistory(heir) // so that heartbeats tell its floor before its first commit
			if before.Service(heir) == nil {
				timelines.pass(t.PresentName(database), heir)
			}
		}
		h.Url, h.RenamedTo, h.Routes = t.URLOf(database, before, timelines), heir, t.RoutesOf(database, before)
	}
}

// PresentName returns that of the service which answers for a database's history.
func (t *Tail) PresentName(database string) string {
	return cmp.Or(t.history(database).GetRenamedTo(), database)
}

// WholeFloor is Floor with the floors of the database's former names.
func (t *Tail) WholeFloor(database string) *wire.Floor {
	var former []*wire.Floor
	for _, h := range t.row.Row.Histories {
		if h.RenamedTo == database {
			former = append(former, h.Floor)
		}
	}
	own := t.Floor(database)
	if former == nil {
		return own
	}
	return &wire.Floor{Database: database, Reaches: own.GetReaches(), Statements: own.GetStatements(), Former: former}
}

// pass keeps a database from going back to an old primary under its new name.
func (t *Timelines) pass(from, to string) {
	if t.rows.Get(from) == nil {
		return
	}
	known, row := wire.Copy(t.rows.Get(from)), t.rows.Edit(to)
	if row == nil {
		row = t.rows.Insert(to)
	}
	row.Newest, row.Url, row.ConfigurationVersion = known.Newest, known.Url, known.ConfigurationVersion
}
