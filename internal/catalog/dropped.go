package catalog

import (
	"slices"

	"sluice/internal/transport/wire"
)

// An effect gets its ordering keys at its commit, and has none for its resources if every tool on them commutes with it.
// So the cluster remembers a held tool that has been dropped, for as long as anything is owed through it. Otherwise:
//
//	an operator drops "add" by force, which parks an "add 5"     a later file brings "set", and a "set 100" goes out at once
//	the operator brings "add" back, and retries its effect       the counter ends at 105

// ToolsDroppedBy lists the held tools that next lacks: this catalog's, and those that its cluster remembers.
// It marks each whose effects those of next could overtake. A tool that stays or comes back is listed only if it is marked.
func (c *Catalog) ToolsDroppedBy(next *Catalog) (dropped []*wire.DroppedTool) {
	for _, remembered := range c.droppedTools {
		dropped = append(dropped, wire.Copy(remembered))
	}
	for _, tool := range inOrder(c.Tools) {
		if tool.Held() && (!next.holdsBack(tool.Name) || next.Tools[tool.Name].overtakes(tool)) {
			dropped = append(dropped, tool.asDropped())
		}
	}
	for _, old := range dropped {
		old.Overtaken = next.overtakes(old)
	}
	return slices.DeleteFunc(dropped, func(old *wire.DroppedTool) bool { return next.holdsBack(old.Name) && !old.Overtaken })
}

func (c *Catalog) holdsBack(tool string) bool { return c.Tools[tool] != nil && c.Tools[tool].Held() }

func (t *Tool) asDropped() *wire.DroppedTool {
	old := &wire.DroppedTool{Name: t.Name, Service: t.Service.Name, CommutesWith: t.CommutesWith, Ordered: t.Ordered, InLane: t.InLane()}
	for _, resource := range t.resources {
		old.Resources = append(old.Resources, digest(*resource))
		if leading := resource.Leading(); len(leading) > 0 && !slices.Contains(old.Roots, leading[0]) {
			old.Roots = append(old.Roots, leading[0])
		}
	}
	if t.order != nil {
		old.Order = digest(*t.order)
	}
	return old
}

// overtakes reports whether some tool's effects would have to queue behind those of a dropped one, and would not.
// A tool that comes back is held to the rules of MarkDroppedResources, as if it had stayed.
func (c *Catalog) overtakes(old *wire.DroppedTool) bool {
	if c.holdsBack(old.Name) {
		now := c.Tools[old.Name].asDropped()
		losesResource := slices.ContainsFunc(old.Resources, func(resource uint64) bool { return !slices.Contains(now.Resources, resource) })
		needsOrder := old.Order != 0 || c.Tools[old.Name].impliesOrder && !old.InLane
		return losesResource || needsOrder && old.Order != now.Order || now.Ordered && !old.Ordered && len(old.Resources) > 0
	}
	for _, tool := range c.Tools {
		queues := tool.Ordered && old.Ordered || tool.InLane() && old.InLane && tool.Service.Name == old.Service
		if tool.Held() && !queues && !slices.Contains(old.CommutesWith, tool.Name) && slices.ContainsFunc(old.Roots, tool.namesUnder) {
			return true
		}
	}
	return false
}
