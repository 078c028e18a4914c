package catalog

import (
	"sync"

	"sluice/internal/transport/wire"
)

// A schema, and runtime.max_arguments, may change while effects are owed. But an effect with a placeholder is checked against
// both when it is filled, long after its commit. So the cluster keeps those that were changed. Otherwise:
//
//	a workflow commits an invoice, and a mail that quotes it     an operator adds a required argument to the mail's schema
//	the invoice is made                                          the mail fails the new schema, and is parked

type earlierSchema struct {
	*wire.EarlierSchema
	compile func() (*schema, error)
}

func indexEarlierSchemas(list []*wire.EarlierSchema) map[string][]earlierSchema {
	index := map[string][]earlierSchema{}
	for _, earlier := range list {
		if earlier.Requests != nil {
			continue
		}
		compile := sync.OnceValues(func() (*schema, error) { return compileSchema(earlier.Schema) })
		index[earlier.Tool] = append(index[earlier.Tool], earlierSchema{earlier, compile})
	}
	return index
}

// SchemasChangedBy lists what held calls are checked against now, as far as next changes that.
func (c *Catalog) SchemasChangedBy(next *Catalog) (changed []*wire.EarlierSchema) {
	for _, tool := range inOrder(c.Tools) {
		if now := next.Tools[tool.Name]; now != nil && tool.Held() && tool.Records == nil && now.schema.source != tool.schema.source {
			changed = append(changed, &wire.EarlierSchema{Tool: tool.Name, Schema: tool.schema.source})
		}
	}
	if limit := c.Runtime.MaxArguments; limit != next.Runtime.MaxArguments {
		changed = append(changed, &wire.EarlierSchema{MaxArguments: uint32(limit)})
	}
	return changed
}

// AsCommitted returns a held tool with the schema and the size limit that it had at a version.
func (c *Catalog) AsCommitted(tool *Tool, version uint64) *Tool {
	ownSchema, limit := c.firstChangeAfter(tool.Name, version), c.firstChangeAfter("", version)
	if ownSchema == nil && limit == nil {
		return tool
	}
	then := *tool
	if ownSchema != nil {
		if compiled, err := ownSchema.compile(); err == nil { // as it did when it was in force
			then.schema = compiled
		}
	}
	if limit != nil {
		then.maxArguments = int(limit.MaxArguments)
	}
	return &then
}

func (c *Catalog) firstChangeAfter(tool string, version uint64) *earlierSchema {
	for i, earlier := range c.earlierSchemas[tool] {
		if version < earlier.ChangedIn {
			return &c.earlierSchemas[tool][i]
		}
	}
	return nil
}
