package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
)

// checkHistoriesStay refuses the renames that a database's history cannot follow: see losses/renamed.go.
func (m *Machine) checkHistoriesStay(c *wire.Configure) *api.Error {
	next, routes := c.Settings, m.routes()
	for _, database := range m.tail.Databases() {
		url := m.tail.URLOf(database, m.log.Settings, m.timelines)
		heir := next.DatabaseAt(url)
		if service := next.Service(database); service != nil {
			renamed := heir != "" && (m.tail.PresentName(database) == heir || m.log.Settings.Service(heir) == nil)
			if renamed && service.Url != url {
				return api.Errorf(api.Error_INVALID, "service %s was named %s, and its earlier commits still go by that: give the new service another name", heir, database)
			}
			continue
		}
		if heir != "" && m.losses.Get(database) != nil {
			return api.Errorf(api.Error_INVALID, "this configuration renames service %s to %s, and it has lost committed writes: "+
				"first replay or resolve those under the old name", database, heir)
		}
		if heir != "" || c.Request.ParkUnroutable {
			continue
		}
		for _, route := range next.Routes {
			if routes[route.Name].GetService() == database && next.Service(route.Service).GetUrl() != 0 {
				return api.Errorf(api.Error_INVALID, "this configuration drops service %s, and moves %s to %s, which has another url. "+
					"If that is the same database, change the url and the name in two steps, or a loss of its earlier commits would go unnoticed. "+
					"If it is another, force it with --park-unroutable", database, route.Name, route.Service)
			}
		}
	}
	return nil
}
