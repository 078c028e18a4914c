package catalog

import "sluice/internal/transport/wire"

// parseWorkflows reads the limits of submitted workflows. Unlike other names, theirs may have any characters.
func (c *Catalog) parseWorkflows(workflows *table) {
	for _, name := range workflows.keys() {
		t := workflows.table(name)
		t.require("concurrency")
		c.Workflows = append(c.Workflows, &wire.WorkflowLimits{Name: name, Concurrency: uint32(t.integer("concurrency", 1, 1, 1_000_000))})
		t.finish()
	}
}

func (c *Catalog) workflowLimits() (limits []*wire.WorkflowLimits) {
	for _, l := range c.Workflows {
		limits = append(limits, wire.Copy(l))
	}
	return limits
}
