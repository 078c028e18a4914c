package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The terms of a tool or a collection are all that decides what is sent for it, in which order,
// and how that is resent or undone. An effect is only ever sent on the terms that it was committed under.
//
// Every key of a tool's table is among its terms unless it is listed here, so a key that is added
// later is guarded by default. These decide only whether a call is accepted. Two of them matter again
// later: an owed effect keeps its schema (see AsCommitted), and a hold that is made again gets the present lifetime.
// A late undo goes by the present late_undo, so that an operator can state it while undos are owed.
// A file's undo_leaves_trace is among the terms only while it is true: a call is marked when it is logged, and one that stood already would have no mark.
var admissionKeys = []string{"description", "retired", "repeat", "approval", "approval_above", "schema", "lifetime", "late_undo", "never_refuses", "may_refuse", "always_integer", "touches_records", "never_returns_undone"}

// dedupeKeys are a service's part in the terms. Its other keys say where it is and how it
// behaves, which must be able to change while effects are owed to it.
var dedupeKeys = []string{"driver", "decide", "key_header", "key_format", "reference_header", "deadline_header", "lookup"}

// digestTerms is called on a file that has no mistakes.
func (c *Catalog) digestTerms(file *table) {
	c.digestTermsOf(file, false)
	c.unstatedTerms = map[string]uint64{}
	for _, route := range c.routes() {
		c.unstatedTerms[route.Name] = route.Terms
	}
	c.digestTermsOf(file, true)
}

// digestTermsOf may leave out the statements that a file of the last release can lack, where they change nothing in what is
// sent. Otherwise an upgraded cluster, whose next file must have them, could take no change while its tools are busy.
func (c *Catalog) digestTermsOf(file *table, withStatements bool) {
	file.each("services", func(name string, t *table) {
		dedupe := maps.Clone(t.values)
		maps.DeleteFunc(dedupe, func(key string, _ any) bool { return !slices.Contains(dedupeKeys, key) })
		c.Services[name].Definition, c.Services[name].terms = digest(t.values), digest(name, dedupe)
	})
	file.each("records", func(name string, t *table) {
		terms := maps.Clone(t.values)
		delete(terms, "gather")             // which only says how long a write waits
		delete(terms, "queue_reads")        // and this how long a read does
		delete(terms, "chains")             // or a repair
		delete(terms, "never_refuses_undo") // and these whether an entry does
		delete(terms, "may_refuse")
		delete(terms, "exact_bounds")
		if !withStatements {
			dropSign(terms, "load", "absent")
		}
		records := c.Records[name]
		if records.Documents {
			terms = nil
			if !records.Embedded() { // so that a new driver makes its table and its indexes
				records.Service.Definition = digest(records.Service.Definition, name, records.Index)
			}
		}
		if records.Promising.Declared() { // so that a new driver knows where to look for orphaned reservations
			records.Service.Definition = digest(records.Service.Definition, name, t.values)
		}
		records.Terms = digest(terms, records.Service.terms)
	})
	own, mayInherit := map[*Tool]uint64{}, map[*Tool]bool{}
	for _, tool := range c.Tools {
		mayInherit[tool.Hold] = mayInherit[tool.Hold] || len(tool.resources) > 0
	}
	file.each("tools", func(name string, t *table) {
		tool, terms := c.Tools[name], maps.Clone(t.values)
		maps.DeleteFunc(terms, func(key string, _ any) bool { return slices.Contains(admissionKeys, key) })
		if !withStatements || !tool.UndoLeavesTrace || tool.Service.Driver == DriverWorker {
			delete(terms, "undo_leaves_trace")
		}
		if !withStatements {
			dropSign(terms, "request", "done")                 // which may have to name what placeholders quote
			delete(terms, "dedupe")                            // tool.Dedupe says the same
			if len(tool.resources) == 0 && !mayInherit[tool] { // a hold that says nothing has its tool's
				delete(terms, "resources")
			}
			if tool.Tier == Irreversible && !tool.Decides {
				dropSign(terms, "request", "min_rows") // see keepsMinRows
			}
		}
		own[tool] = digest(name, terms, tool.Dedupe, tool.Ordered, tool.Service.terms)
		tool.termsIfUnordered = digest(name, terms, tool.Dedupe, false, tool.Service.terms)
		if tool.impliesOrder && !tool.InLane() { // a statement would not wait for what is owed under another key, or none
			own[tool], tool.termsIfUnordered = digest(own[tool], *tool.order), digest(tool.termsIfUnordered, *tool.order)
		}
	})
	for tool, terms := range own {
		tool.Terms = digest(terms, own[tool.Hold])
		tool.termsIfUnordered = digest(tool.termsIfUnordered, own[tool.Hold])
		if tool.Records != nil {
			tool.Terms = digest(terms, tool.Records.Terms)
		}
	}
}

// dropSign leaves a sign out of a copy of a request. Like a service's own signs, it says how an answer is read, and not what is sent.
func dropSign(terms map[string]any, request, sign string) {
	if values, isTable := terms[request].(map[string]any); isTable {
		values = maps.Clone(values)
		delete(values, sign)
		terms[request] = values
	}
}

// digest is the same for the same values, whatever the order and the spacing of their keys in the file.
// {@undo_key} counts as {@key}, which sends the same, so that an operator can respell it while undos are owed.
func digest(values ...any) uint64 {
	return xxhash.Sum64String(strings.ReplaceAll(fmt.Sprintf("%#v", values), "{@undo_key}", "{@key}"))
}

// routes lists what this configuration can deliver, and on what terms.
func (c *Catalog) routes() (routes []*wire.Route) {
	for _, tool := range inOrder(c.Tools) {
		if tool.Request != nil && tool.Tier != Read {
			routes = append(routes, &wire.Route{Name: wire.ToolRoute(tool.Name), Service: tool.Service.Name, Terms: tool.Terms})
		}
	}
	for _, records := range inOrder(c.Records) {
		routes = append(routes, &wire.Route{Name: wire.RecordsRoute(records.Name), Service: records.Service.Name, Terms: records.Terms})
	}
	return routes
}

// MarkRestated marks those of a catalog's routes that an earlier catalog has too, but for the statements of digestTermsOf.
func (c *Catalog) MarkRestated(routes []*wire.Route, earlier *Catalog) {
	for _, route := range routes {
		terms, found := earlier.unstatedTerms[route.Name]
		route.Restated = found && terms == c.unstatedTerms[route.Name]
		if name, isTool := strings.CutPrefix(route.Name, wire.ToolRoute("")); isTool && route.Restated {
			now, then := c.Tools[name], earlier.Tools[name]
			route.Restated = (!now.DeclaresTrace() || then.DeclaresTrace()) && keepsMinRows(then, now)
		}
	}
}

// keepsMinRows lets a busy statement come to promise the row that a placeholder quotes. An owed one that touches no row is then parked.
func keepsMinRows(then, now *Tool) bool {
	before, after := then.Request.Statement, now.Request.Statement
	return after == nil || before.MinRows == after.MinRows || before.MinRows == 0 && after.MinRows == 1
}

// MarkInheritance marks the holds that get other resources from their purchases than in an earlier catalog, and those purchases.
// Such resources are among a hold's terms, but not in its digest, which must stay what the last release has stored. Otherwise:
//
//	A holds seat/7                                     an operator renames the purchase's resource to venue/seat/7
//	B does not wait for A, and is refused the seat     A aborts, and B commits "sold out"
//
// It also marks a hold that has ceased to expire, since a purchase that is owed would go on making it, and leave spare holds for good.
func (c *Catalog) MarkInheritance(routes []*wire.Route, earlier *Catalog) {
	now, then := c.inheritedResources(), earlier.inheritedResources()
	differs := func(name string) bool {
		route, old := wire.ToolRoute(name), earlier.Tools[name]
		return !maps.Equal(now[route], then[route]) || old != nil && old.Lifetime > 0 && c.Tools[name].Lifetime == 0
	}
	for _, route := range routes {
		name, isTool := strings.CutPrefix(route.Name, wire.ToolRoute(""))
		if isTool { // a purchase that is owed may have to renew or undo its hold
			hold := c.Tools[name].Hold
			route.InheritsOtherResources = differs(name) || hold != nil && differs(hold.Name)
		}
	}
}

// MarkDroppedResources marks the tools that have lost a resource since an earlier catalog, or whose holds have.
// What is owed through such a tool keeps the old name, where no new call would wait for it.
// The same goes for a tool that has lost its order, and for one that has gained a rival: its effects have no keys for their resources.
func (c *Catalog) MarkDroppedResources(routes []*wire.Route, earlier *Catalog) {
	now, then := c.allResources(), earlier.allResources()
	drops := func(route string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(then[route])), func(resource uint64) bool { return !now[route][resource] })
	}
	for _, route := range routes {
		if name, isTool := strings.CutPrefix(route.Name, wire.ToolRoute("")); isTool {
			hold := c.Tools[name].Hold
			route.DropsResource = drops(route.Name) || hold != nil && drops(wire.ToolRoute(hold.Name)) || c.Tools[name].overtakes(earlier.Tools[name])
		}
	}
}

// overtakes reports whether new effects would not queue behind those of an earlier version of a tool, which may be nil.
func (t *Tool) overtakes(earlier *Tool) bool {
	if earlier == nil || !earlier.Held() {
		return false
	}
	losesOrder := earlier.order != nil && (t.order == nil || digest(*t.order) != digest(*earlier.order))
	if earlier.impliesOrder && earlier.InLane() { // nothing is owed through it, and its intents lock their resources
		losesOrder = false
	}
	return losesOrder || t.Ordered && !earlier.Ordered && len(earlier.resources) > 0
}

// allResources is inheritedResources with the resources that each opaque tool names itself.
func (c *Catalog) allResources() map[string]map[uint64]bool {
	all := c.inheritedResources()
	for name, tool := range c.Tools {
		route := wire.ToolRoute(name)
		if tool.Records != nil || all[route] != nil {
			continue
		}
		all[route] = map[uint64]bool{}
		for _, resource := range tool.resources {
			all[route][digest(*resource)] = true
		}
	}
	return all
}

// inheritedResources returns, by route, the digests of the resources that each hold has from its purchases: see BindHold.
func (c *Catalog) inheritedResources() map[string]map[uint64]bool {
	inherited := map[string]map[uint64]bool{}
	for _, tool := range c.Tools {
		if tool.Hold == nil || tool.Hold.declaresResources {
			continue
		}
		route := wire.ToolRoute(tool.Hold.Name)
		if inherited[route] == nil {
			inherited[route] = map[uint64]bool{}
		}
		for _, resource := range tool.resources {
			inherited[route][digest(*resource)] = true
		}
	}
	return inherited
}

// At returns the catalog as a version of a cluster's configuration, whose text it must have.
func (c *Catalog) At(configuration *wire.Configuration) *Catalog {
	versioned := *c
	versioned.Version, versioned.termsSince = configuration.Version, map[string]uint64{}
	for _, route := range configuration.Routes {
		versioned.termsSince[route.Name] = route.Since
	}
	versioned.earlierLifetimes, versioned.DeclaredBy = configuration.EarlierLifetimes, configuration.Owners
	versioned.loweredLifetimes, versioned.droppedTools = configuration.LoweredLifetimes, configuration.DroppedTools
	versioned.KeepsStrings = configuration.KeepsStrings
	versioned.earlierSchemas = indexEarlierSchemas(configuration.EarlierSchemas)
	versioned.earlierRequests = slices.DeleteFunc(slices.Clone(configuration.EarlierSchemas), func(e *wire.EarlierSchema) bool { return e.Requests == nil })
	return &versioned
}

// KeyLifetime returns how long a service is known to remember the key of an effect that was made at a version.
// That is the shortest lifetime since: a service that starts to keep keys for longer cannot bring back those it has dropped.
func (c *Catalog) KeyLifetime(service *Service, version uint64) time.Duration {
	lifetime := service.KeyLifetime
	for _, earlier := range c.earlierLifetimes {
		if earlier.Service == service.Name && version < earlier.RaisedIn {
			lifetime = min(lifetime, time.Duration(earlier.Ms)*time.Millisecond)
		}
	}
	return lifetime
}

// LifetimesLoweredBy lists the lifetimes that next lowers. A tool that it drops counts too, since that may return with a shorter one.
func (c *Catalog) LifetimesLoweredBy(next *Catalog) (lowered []*wire.LoweredLifetime) {
	for _, tool := range inOrder(c.Tools) {
		if now := next.Tools[tool.Name]; tool.Lifetime > 0 && (now == nil || now.Lifetime < tool.Lifetime) {
			lowered = append(lowered, &wire.LoweredLifetime{Route: wire.ToolRoute(tool.Name), Ms: tool.Lifetime.Milliseconds()})
		}
	}
	return lowered
}

// LoweredLifetimeMs returns the longest lifetime of a tool that has been lowered since a version, or 0.
func (c *Catalog) LoweredLifetimeMs(tool string, version uint64) int64 {
	return wire.LoweredLifetimeMs(c.loweredLifetimes, wire.ToolRoute(tool), version)
}

// ServiceOf names the service of a route, or returns "" if there is no such route.
func (c *Catalog) ServiceOf(route string) string {
	if name, ok := strings.CutPrefix(route, wire.RecordsRoute("")); ok && c.Records[name] != nil {
		return c.Records[name].Service.Name
	}
	if name, ok := strings.CutPrefix(route, wire.ToolRoute("")); ok && c.Tools[name] != nil {
		return c.Tools[name].Service.Name
	}
	return ""
}

// Honors reports whether a route still has the terms that it had at an earlier version.
func (c *Catalog) Honors(route string, version uint64) bool {
	since, found := c.termsSince[route]
	return found && since <= version
}

// Offer returns a tool if workflows may call it and it is permitted, and otherwise nil. A nil permits allows all.
func (c *Catalog) Offer(name string, permits func(tool string) bool) *Tool {
	tool := c.Tools[name]
	if tool == nil || tool.Retired || permits != nil && !permits(tool.unversioned) {
		return nil
	}
	return tool
}

// ListFor describes the tools that Offer returns, by name.
func (c *Catalog) ListFor(permits func(tool string) bool) []*api.Tool {
	return slices.DeleteFunc(c.List(), func(tool *api.Tool) bool { return c.Offer(tool.Name, permits) == nil })
}

// DeclaresTrace reports whether a tool says undo_leaves_trace = true, and is not merely silent.
func (t *Tool) DeclaresTrace() bool { return t.statesTrace && t.UndoLeavesTrace }
