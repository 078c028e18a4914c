package catalog

import (
	"slices"

	"sluice/internal/transport/wire"
)

// MarkNewlyOrdered lets a declaration through although effects are owed through tools for which it is only a first rival.
// Those effects are sent as before, and the log has later ones wait for them: see txn/neworder.go.
func (c *Catalog) MarkNewlyOrdered(d *wire.Declare, earlier *Catalog) {
	for _, tool := range inOrder(c.Tools) {
		old := earlier.Tools[tool.Name]
		i := slices.IndexFunc(d.Settings.Routes, func(r *wire.Route) bool { return r.Name == wire.ToolRoute(tool.Name) })
		if i < 0 || old == nil || old.Ordered || !tool.Ordered || old.Terms != tool.termsIfUnordered {
			continue
		}
		d.Settings.Routes[i].Restated = true
		d.NewlyOrdered = append(d.NewlyOrdered, old.asDropped())
		d.DroppedTools = slices.DeleteFunc(d.DroppedTools, func(dropped *wire.DroppedTool) bool { return dropped.Name == tool.Name })
	}
}
