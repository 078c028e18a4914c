package txn

import (
	"cmp"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// checkHistoriesStayAtLevel5 refuses the renames that losses/level5_renamed.go cannot follow.
func (m *Machine) checkHistoriesStayAtLevel5(c *wire.Configure) (err *api.Error) {
	for _, database := range m.tail.Databases() {
		switch heirs := m.tail.HeirsAtLevel5(database, m.log.Settings, c.Settings, m.timelines); {
		case c.Settings.Service(database) != nil:
			err = cmp.Or(err, m.checkNameIsFree(database, heirs, c.Settings))
		case len(heirs) > 0:
			err = cmp.Or(err, m.checkHistoryPasses(database, heirs))
		case !c.Request.ParkUnroutable:
			err = cmp.Or(err, m.checkRoutesKeepTheirURL(database, c.Settings))
		}
	}
	return err
}

// checkNameIsFree refuses to give a database's name to another one, which would be asked for the first one's commits.
func (m *Machine) checkNameIsFree(database string, heirs []string, next *wire.Settings) *api.Error {
	before, url := m.log.Settings, m.tail.URLOf(database, m.log.Settings, m.timelines)
	nextURL := next.Service(database).Url
	for _, heir := range heirs {
		isPresent, heirsURL := heir == m.tail.PresentName(database), next.Service(heir).Url
		keepsRoutes := isPresent && next.RoutesAnyTo(heir, m.tail.RoutesOf(database, before))
		if keepsRoutes || nextURL != heirsURL && (isPresent || before.Service(heir) == nil) {
			return api.Errorf(api.Error_INVALID, "service %s was named %s, and its earlier commits still go by that: give the new service another name", heir, database)
		}
	}
	for _, other := range before.DatabasesAt(nextURL) {
		isRenamed := other != database && m.tail.Floor(other) != nil && next.Service(other).GetUrl() != nextURL
		if isRenamed && url != nextURL {
			return api.Errorf(api.Error_INVALID, "this configuration renames service %[1]s to %[2]s, and the earlier commits of a database with another url "+
				"still go by that name: choose another. If that database has moved, first give %[2]s its new url in a step that leaves %[1]s as it is", other, database)
		}
	}
	return nil
}

func (m *Machine) checkRoutesKeepTheirURL(database string, next *wire.Settings) *api.Error {
	routes := m.routes()
	for _, route := range next.Routes {
		if routes[route.Name].GetService() == database && next.Service(route.Service).GetUrl() != 0 {
			return api.Errorf(api.Error_INVALID, "this configuration drops service %s, and moves %s to %s, which has another url. "+
				"If that is the same database, change the url and the name in two steps, or a loss of its earlier commits would go unnoticed. "+
				"If it is another, force it with --park-unroutable", database, route.Name, route.Service)
		}
	}
	return nil
}
