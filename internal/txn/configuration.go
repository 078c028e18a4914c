package txn

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/resources"
)

// The configuration changes at one position of the log, and gateways hear of that later. Three
// rules make the delay harmless:
//
//   - A seal commits only if it names the present version (validate). One that has become an intent cannot
//     be taken back, so the operator hears of success only once those have ended.
//   - A reversible call is logged only if its tool's terms are as they were in the version that it names.
//   - A change of terms is refused while anything is owed under the old ones. If an operator
//     insists, relays park those effects, each of which names its version.

const (
	// keptRevisions is how many of the latest versions are remembered, by their digests.
	keptRevisions = cluster.MaxPage
	// maxScanned bounds the effects that one command reads while every other waits.
	maxScanned = 200_000
	// maxEarlierSchemaBytes bounds the schemas that are kept for effects from before a change. The oldest go first.
	maxEarlierSchemaBytes = 1 << 20
	// maxLoweredLifetimes bounds the earlier lifetimes that are kept for one tool.
	maxLoweredLifetimes = 8
)

// configuration returns nil until a gateway has brought one.
func (m *Machine) configuration() *wire.Configuration { return m.configurations.Get(0) }

func (m *Machine) configurationVersion() uint64 { return m.configuration().GetVersion() }

// configure takes an operator's new configuration. command tells a resend from a new request.
func (m *Machine) configure(command uint64, c *wire.Configure) *wire.Reply {
	row, r := m.configurations.Edit(0), c.Request
	switch {
	case row == nil || r == nil || c.Settings == nil:
		return cluster.Failure(api.Error_INVALID, "there is no configuration to replace, or none to replace it with")
	case row.Text == r.Text && row.KeepsStrings:
		return &wire.Reply{Configuration: row}
	case row.Version != r.Replaces:
		return cluster.Failure(api.Error_INVALID, "the configuration is at version %d, not %d: somebody has changed it, so look at it anew",
			row.Version, r.Replaces)
	case row.Refused == command: // the operator may have been told so, and then it must not take effect
		return cluster.Failure(api.Error_INVALID, "this change has just been refused: try it again to see why")
	}
	changed := m.changedRoutes(c.Settings)
	err := cmp.Or(m.checkLanesStay(c), m.checkResourcesStay(c), m.checkNothingOvertaken(c.DroppedTools),
		m.checkUnused(changed, r.ParkUnroutable), m.checkNothingMovesIn(changed, c), m.checkHistoriesStay(c))
	if err != nil {
		row.Refused = command
		return &wire.Reply{Error: err}
	}
	noteEarlierSchemas(row, c.EarlierSchemas)
	noteLoweredLifetimes(row, c.LoweredLifetimes)
	m.noteDroppedTools(row, c.DroppedTools)
	m.noteRaisedOutcomeMemory(row, c.Settings)
	row.KeepsStrings = true
	m.replace(row, changed, r.Text, c.Settings, r.By)
	return &wire.Reply{Configuration: row}
}

// replace makes the next version, which drops the changed routes or gives them other terms.
func (m *Machine) replace(row *wire.Configuration, changed map[string]*wire.Route, text string, settings *wire.Settings, by string) {
	if names := collections(changed); len(names) > 0 {
		m.parkDeferredIn(names)
		m.resources.Forget(names)
		m.resources.RaiseHorizon(m.log.Next()) // whatever open workflows have loaded from services must be loaded again
	}
	row.Version++
	m.noteRaisedLifetimes(row, settings)
	m.install(row, text, settings, by)
}

func (m *Machine) install(row *wire.Configuration, text string, settings *wire.Settings, by string) {
	before := m.routes()
	row.Text, row.Routes = text, settings.Routes
	for _, route := range row.Routes {
		route.Since = row.Version
		if old := before[route.Name]; sameTerms(old, route) {
			route.Since = old.Since
		}
	}
	revision := &api.Revision{Version: row.Version, Sha256: wire.TextDigest(text), By: by, WallMs: m.log.WallMs}
	row.History = cluster.KeepLast(row.History, revision, keptRevisions)
	settings.Level = m.log.Level()
	wire.RequireLevel(settings.Level)
	m.extendOutcomes(settings)
	m.outbox.EndPauses(m.log.Settings, settings)
	m.tail.FollowRenames(m.log.Settings, settings, m.timelines)
	m.widenGiveUps(settings)
	m.log.Settings = settings
	m.embedded.TakeSettings()
	m.submissions.TakeSettings()
	m.schedules.TakeSettings()
	m.dispatch.ShareSettings()
}

// noteRaisedLifetimes keeps each key_lifetime that the next settings raise, for the effects that were made under it.
func (m *Machine) noteRaisedLifetimes(row *wire.Configuration, next *wire.Settings) {
	for _, old := range m.log.Settings.Services {
		raises := func(s *wire.ServiceLimits) bool { return s.Name == old.Name && s.KeyLifetimeMs > old.KeyLifetimeMs }
		if slices.ContainsFunc(next.Services, raises) {
			earlier := &wire.EarlierLifetime{Service: old.Name, RaisedIn: row.Version, Ms: old.KeyLifetimeMs}
			row.EarlierLifetimes = append(row.EarlierLifetimes, earlier)
		}
	}
}

// noteLoweredLifetimes keeps each lifetime that the next version lowers, for the calls that are older. Otherwise:
//
//	A's hold is logged for 3 s, and made after a raise to 20 s     the answer is lost, and the lifetime is lowered to 3 s again
//	an operator resolves the hold, and its undo is skipped         B is let in after 3 s, and commits on "taken"
//
// At the bound a tool's two oldest become one, by which the calls between them count as lasting longer than they can.
func noteLoweredLifetimes(row *wire.Configuration, lowered []*wire.LoweredLifetime) {
	for _, next := range lowered {
		kept := append(slices.Clone(row.LoweredLifetimes), &wire.LoweredLifetime{Route: next.Route, LoweredIn: row.Version + 1, Ms: next.Ms})
		own := slices.DeleteFunc(slices.Clone(kept), func(l *wire.LoweredLifetime) bool { return l.Route != next.Route })
		if len(own) > maxLoweredLifetimes {
			kept[slices.Index(kept, own[1])] = &wire.LoweredLifetime{Route: next.Route, LoweredIn: own[1].LoweredIn, Ms: max(own[0].Ms, own[1].Ms)}
			kept = slices.DeleteFunc(kept, func(l *wire.LoweredLifetime) bool { return l == own[0] })
		}
		row.LoweredLifetimes = kept
	}
}

// noteEarlierSchemas keeps the schemas that the next version changes, for the effects that were committed under them.
func noteEarlierSchemas(row *wire.Configuration, changed []*wire.EarlierSchema) {
	for _, earlier := range changed {
		earlier = wire.Copy(earlier)
		earlier.ChangedIn = row.Version + 1
		row.EarlierSchemas = append(row.EarlierSchemas, earlier)
	}
	size := 0
	for i, earlier := range slices.Backward(row.EarlierSchemas) {
		if size += earlier.SizeVT(); size > maxEarlierSchemaBytes {
			row.EarlierSchemas = row.EarlierSchemas[i+1:]
			return
		}
	}
}

// noteRaisedOutcomeMemory keeps an outcome_memory that the next settings raise: see mayBeForgotten.
func (m *Machine) noteRaisedOutcomeMemory(row *wire.Configuration, next *wire.Settings) {
	if now := m.log.Settings.OutcomeMemoryUs; next.OutcomeMemoryUs > now {
		row.EarlierOutcomeMemories = append(row.EarlierOutcomeMemories, &wire.EarlierOutcomeMemory{RaisedWallMs: m.log.WallMs, Us: now})
	}
}

// extendOutcomes has a raise of outcome_memory in the next settings hold for the outcomes that are remembered now.
func (m *Machine) extendOutcomes(next *wire.Settings) {
	old := m.log.Settings
	next.OutcomeExtensions = nil
	// A later extension builds on the earlier ones, so they are dropped together.
	if slices.ContainsFunc(old.GetOutcomeExtensions(), func(x *wire.OutcomeExtension) bool { return x.AtUs+x.NewUs > m.log.ClockUs }) {
		next.OutcomeExtensions = slices.Clone(old.OutcomeExtensions)
	}
	if oldUs := old.GetOutcomeMemoryUs(); oldUs != 0 && next.OutcomeMemoryUs > oldUs {
		raise := &wire.OutcomeExtension{Position: m.log.Position, AtUs: m.log.ClockUs, OldUs: oldUs, NewUs: next.OutcomeMemoryUs}
		next.OutcomeExtensions = append(next.OutcomeExtensions, raise)
		m.dispatch.ExtendMaps(raise)
	}
}

// routes returns the present ones, by name.
func (m *Machine) routes() map[string]*wire.Route {
	routes := map[string]*wire.Route{}
	for _, route := range m.configuration().GetRoutes() {
		routes[route.Name] = route
	}
	return routes
}

// changedRoutes returns, by name, the present routes that next drops or gives other terms.
func (m *Machine) changedRoutes(next *wire.Settings) map[string]*wire.Route {
	changed := m.routes()
	for _, route := range next.Routes {
		if sameTerms(changed[route.Name], route) {
			delete(changed, route.Name)
		}
	}
	return changed
}

// sameTerms lets a file gain the statements of catalog/stated.go while effects are owed. old may be nil.
func sameTerms(old, next *wire.Route) bool {
	return old != nil && !next.InheritsOtherResources && (old.Terms == next.Terms || next.Restated)
}

// collections returns the names of the collections among some routes.
func collections(routes map[string]*wire.Route) map[string]bool {
	names := map[string]bool{}
	for route := range routes {
		if name, ok := strings.CutPrefix(route, wire.RecordsRoute("")); ok {
			names[name] = true
		}
	}
	return names
}

func (m *Machine) checkUnused(changed map[string]*wire.Route, parkUnroutable bool) *api.Error {
	if parkUnroutable || len(changed) == 0 {
		return nil
	}
	if err := m.checkNothingOwed(changed, false); err != nil {
		return err
	}
	if err := m.checkNothingEmbedded(collections(changed)); err != nil {
		return err
	}
	return m.checkNothingRemembered(collections(changed))
}

// checkLanesStay refuses to drop or rename a database while its lane has intents, since only that database can end them.
// If an operator insists, the lane's relay finds no such database, and has the lane stopped and its intents parked.
func (m *Machine) checkLanesStay(c *wire.Configure) *api.Error {
	if c.Request.ParkUnroutable {
		return nil
	}
	for _, service := range m.intents.BusyLanes() {
		if !slices.ContainsFunc(c.Settings.Services, func(s *wire.ServiceLimits) bool { return s.Name == service }) {
			return api.Errorf(api.Error_INVALID, "commits are waiting for service %s, which this configuration drops or renames; try again "+
				"when they have ended, with retired = true on its tools to stop new calls, or park them with --park-unroutable", service)
		}
	}
	return nil
}

// checkResourcesStay refuses to rename or remove a tool's resource while anything is owed through the tool, even by force,
// and even if that is parked. Nor may it lose its order, or gain a rival for its resources. Otherwise:
//
//	A holds seat/7, and aborts     an operator forces the name venue/seat/7, which parks the undo under the old one
//	B does not wait for the undo   it is refused the seat, and commits "sold out"
func (m *Machine) checkResourcesStay(c *wire.Configure) *api.Error {
	present, dropping := m.routes(), map[string]*wire.Route{}
	for _, next := range c.Settings.Routes {
		if next.DropsResource {
			dropping[next.Name] = &wire.Route{Service: present[next.Name].GetService()} // with no Since, so that every version counts
		}
	}
	for _, tool := range c.DroppedTools {
		remembered := func(earlier *wire.DroppedTool) bool { return earlier.Name == tool.Name }
		if tool.Overtaken && !slices.ContainsFunc(m.configuration().DroppedTools, remembered) {
			dropping[wire.ToolRoute(tool.Name)] = &wire.Route{Service: tool.Service}
		}
	}
	if len(dropping) == 0 {
		return nil
	}
	err := m.checkNothingOwed(dropping, true) // an earlier forced change may have given the tool another service
	if err.GetCode() == api.Error_INVALID {
		err.Message += ". Not even --park-unroutable changes its resources or its order meanwhile, or lets another tool on those resources " +
			"overtake it. Keep the tool, and first force only a change of its request or other terms. Then resolve what is parked, and apply this file"
	}
	return err
}

// checkNothingOvertaken refuses a tool whose effects could overtake those that are owed through a dropped one: see catalog/dropped.go.
func (m *Machine) checkNothingOvertaken(dropped []*wire.DroppedTool) *api.Error {
	owed, err := m.owedThroughTools(slices.DeleteFunc(slices.Clone(dropped), func(tool *wire.DroppedTool) bool { return !tool.Overtaken }))
	if len(owed) == 0 {
		return err
	}
	return api.Errorf(api.Error_INVALID, "effects are still owed through %s from before it was dropped or changed, and this change "+
		"would let newer effects overtake them. First resolve what is parked: as done or give-up, or with retry once that tool is back "+
		"as it was", strings.Join(owed, " and "))
}

// noteDroppedTools remembers the dropped tools through which anything is owed, or all if that takes too long to find out.
// Nothing is owed through one that is overtaken, or the change would have been refused.
func (m *Machine) noteDroppedTools(row *wire.Configuration, dropped []*wire.DroppedTool) {
	owed, unknown := m.owedThroughTools(dropped)
	row.DroppedTools = nil
	for _, tool := range dropped {
		if _, found := slices.BinarySearch(owed, wire.ToolRoute(tool.Name)); !tool.Overtaken && (found || unknown != nil) {
			row.DroppedTools = append(row.DroppedTools, wire.Copy(tool))
		}
	}
}

// owedThroughTools is owedThrough for every version of some dropped tools.
func (m *Machine) owedThroughTools(dropped []*wire.DroppedTool) ([]string, *api.Error) {
	if len(dropped) == 0 {
		return nil, nil
	}
	routes := map[string]*wire.Route{}
	for _, tool := range dropped {
		routes[wire.ToolRoute(tool.Name)] = &wire.Route{Service: tool.Service}
	}
	return m.owedThrough(routes, true) // a forced change may have given the tool another service before it was dropped
}

// checkNothingMovesIn refuses to embed a collection that a service has had, as when a file has lost its line for
// runtime.records. The log cannot tell whether the service has records, and workflows would go on as if it had none.
func (m *Machine) checkNothingMovesIn(changed map[string]*wire.Route, c *wire.Configure) *api.Error {
	for _, next := range c.Settings.Embedded {
		if changed[wire.RecordsRoute(next.Name)] != nil && !m.embedded.Has(next.Name) && !c.Request.ParkUnroutable {
			return api.Errorf(api.Error_INVALID, "this configuration moves records.%s to the embedded store, where workflows would not "+
				"see the records that its service has; if you need those no more, force it with --park-unroutable", next.Name)
		}
	}
	return nil
}

// checkNothingEmbedded refuses to drop or move a collection that has embedded records. Workflows would go on as if it had none.
func (m *Machine) checkNothingEmbedded(changed map[string]bool) *api.Error {
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		if m.embedded.Has(name) && !m.embedded.Empty(name) {
			return api.Errorf(api.Error_INVALID, "this configuration drops or moves records.%s, whose embedded records workflows would "+
				"no longer see; if you have copied them or need them no more, force it with --park-unroutable", name)
		}
	}
	return nil
}

// checkNothingRemembered refuses to change a collection while the log knows values of it.
// They came from where it was, and would be read in place of what its new table holds.
// It knows none of a service that decides.
func (m *Machine) checkNothingRemembered(changed map[string]bool) *api.Error {
	remembered := m.resources.Known(changed)
	if len(remembered) == 0 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "this configuration drops or changes records.%s, which was written within "+
		"record_memory; set retired = true on the tools that write it, and wait that long", resources.Root(remembered[0]))
}

// checkNothingOwed refuses to change routes that an effect or an undo may still need.
func (m *Machine) checkNothingOwed(changed map[string]*wire.Route, toAnyService bool) *api.Error {
	needed, err := m.owedThrough(changed, toAnyService)
	if len(needed) == 0 {
		return err
	}
	return api.Errorf(api.Error_INVALID, "effects or undos are still owed through %s, which this configuration drops or changes; "+
		"keep it until they are delivered, with retired = true on a tool to stop new calls", strings.Join(needed, " and "))
}

// owedThrough returns the sorted names of those of some routes that an effect or an undo may still need.
// A seal that waits needs none, since it will be sent back.
func (m *Machine) owedThrough(changed map[string]*wire.Route, toAnyService bool) ([]string, *api.Error) {
	var owedByThem, owedByAll uint64
	for _, route := range changed {
		owedByThem += m.outbox.Owed(route.Service)
	}
	for _, service := range m.outbox.Services() {
		owedByAll += m.outbox.Owed(service)
	}
	mustScan := owedByThem > 0 || toAnyService
	if mustScan && owedByAll > maxScanned {
		return nil, api.Errorf(api.Error_OVERLOADED, "%d effects are owed, which is too many to check for %s: wait until the backlog has drained",
			owedByAll, strings.Join(slices.Sorted(maps.Keys(changed)), ", "))
	}
	needed := map[string]bool{}
	need := func(route string, version uint64) {
		// What an earlier change has made unroutable does not need the present terms, so that change can be taken back.
		if version >= changed[route].GetSince() {
			needed[route] = true
		}
	}
	if mustScan {
		m.outbox.Each(func(e *wire.Effect) {
			routes := e.Routes()
			for _, route := range routes {
				need(route, e.ConfigurationVersion)
			}
		})
	}
	m.dispatch.EachRouteInHomes(need)
	for t := range m.attempts.All() {
		for _, p := range t.PendingCalls {
			need(wire.PayloadRoute(p.Payload), p.ConfigurationVersion)
		}
		for _, route := range m.routesAfterVerdict(t) {
			needed[route] = true
		}
	}
	maps.DeleteFunc(needed, func(name string, _ bool) bool { return changed[name] == nil })
	return slices.Sorted(maps.Keys(needed)), nil
}

// outdatedPendingCall refuses a reversible call that could not be resent or undone on the terms that it was made under.
func (m *Machine) outdatedPendingCall(p *wire.PendingCall) *api.Error {
	if p.ConfigurationVersion == m.configurationVersion() {
		return nil
	}
	name := wire.PayloadRoute(p.Payload)
	if route := m.routes()[name]; route != nil && route.Since <= p.ConfigurationVersion {
		return nil
	}
	return api.Errorf(api.Error_SERVICE_FAILED, "%s has just been changed in the configuration, so this call was not made", name)
}
