package wire

import (
	"slices"
	"strings"
)

// Service returns the one of a name, or nil.
func (s *Settings) Service(name string) *ServiceLimits {
	if i := slices.IndexFunc(s.GetServices(), func(service *ServiceLimits) bool { return service.Name == name }); i >= 0 {
		return s.Services[i]
	}
	return nil
}

// RoutesTo names a service's routes.
func (s *Settings) RoutesTo(service string) (names []string) {
	for _, route := range s.GetRoutes() {
		if route.Service == service {
			names = append(names, strings.Clone(route.Name))
		}
	}
	return names
}

// RoutesAnyTo reports whether a service has any of some routes.
func (s *Settings) RoutesAnyTo(service string, routes []string) bool {
	return slices.ContainsFunc(s.GetRoutes(), func(route *Route) bool { return route.Service == service && slices.Contains(routes, route.Name) })
}

// NameFor returns the name under which a database has, or would have, one copy of a lost entry.
func (c *Confirmed) NameFor(mark *Confirmed, database string) string {
	if c.FormerName == "" || !mark.IsIntent() || mark.Lane == ReplayLane(database) {
		return database
	}
	return c.FormerName
}
