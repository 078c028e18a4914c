package catalog

import (
	"reflect"
	"slices"

	"sluice/internal/catalog/template"
)

// A statement in a lane is applied at its commit, and any other held call is sent after its own. Resources do not order the two, and
// an ordering key does. So if they may share a resource, each has the start of that resource as its **implied order**. Otherwise:
//
//	A commits, and its tracking id waits behind a slow mail     B replaces the tracking id in the lane     A's overwrites B's

// imposeLaneOrders gives the tools their implied orders, and fails those that one ordering key cannot serve.
func (c *Catalog) imposeLaneOrders(tools []*Tool, tables map[string]*table) {
	var pairs [][2]*Tool
	shared := map[*Tool][]*template.Text{}
	for _, statement := range tools {
		for _, other := range tools {
			switch {
			case !statement.InLane() || !statement.mayConflict(other) || other.InLane() && other.Service == statement.Service:
			case other.InLane():
				tables[statement.Name].failf("resources", "could be those of tools.%s, which is a statement of another database; "+
					"two databases share no rows, so give them different first segments", other.Name)
			default:
				c.noteKeyOf(7, tables[statement.Name].field("resources")+" beside those of tools."+other.Name)
				if statement.sharesConstantOrder(other) {
					continue
				}
				pairs = append(pairs, [2]*Tool{statement, other})
				shared[statement] = append(shared[statement], statement.resourcesBeside(other)...)
				shared[other] = append(shared[other], other.resourcesBeside(statement)...)
			}
		}
	}
	implied := impliedOrders(shared)
	for _, pair := range pairs {
		statement, other := pair[0], pair[1]
		if implied[statement] == nil || implied[other] == nil {
			tables[statement.Name].failf("resources", "could be those of tools.%s, which is sent after the commit. The two can be kept in order "+
				"only if each names one such resource and has no order of its own, or if both have the same order with no argument in it. "+
				"If they commute, declare commutes_with. Do not rename a resource that both change", other.Name)
			continue
		}
		for _, tool := range pair {
			tool.order, tool.impliesOrder = implied[tool], true
		}
	}
}

func (t *Tool) sharesConstantOrder(other *Tool) bool {
	return t.order != nil && len(t.order.Holes()) == 0 && reflect.DeepEqual(t.order, other.order)
}

// impliedOrders cuts the shared resources to the shallowest under their first segment, so that any two which overlap come out equal.
// A tool that would need two ordering keys gets none.
func impliedOrders(shared map[*Tool][]*template.Text) map[*Tool]*template.Text {
	depths := map[string]int{}
	for _, resources := range shared {
		for _, resource := range resources {
			if root := resource.Leading()[0]; depths[root] == 0 || resource.Depth() < depths[root] {
				depths[root] = resource.Depth()
			}
		}
	}
	implied := map[*Tool]*template.Text{}
	for tool, resources := range shared {
		start := func(resource *template.Text) *template.Text { return resource.Start(depths[resource.Leading()[0]]) }
		order := start(resources[0])
		differs := func(resource *template.Text) bool { return !reflect.DeepEqual(start(resource), order) }
		if !slices.ContainsFunc(resources, differs) && (tool.order == nil || reflect.DeepEqual(tool.order, order)) {
			implied[tool] = order
		}
	}
	return implied
}
