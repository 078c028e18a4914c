package catalog

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"sluice/api"
)

// A worker's declaration of a collection only ever adds to what the cluster has. In a rolling change the old
// workers would otherwise drop the index that the new ones search by, and any worker could drop an approval,
// or leave a person no time to give it.

func describeCollection(c *api.CollectionDeclaration) Declared {
	index := []any{}
	for _, field := range c.GetIndex() {
		index = append(index, field)
	}
	d := Declared{Table: "records", Name: c.GetName(), values: map[string]any{"index": index}}
	if c.GetApprovalMs() != 0 {
		d.values["approval"] = milliseconds(c.ApprovalMs)
	}
	if c != nil && c.QueueReads != nil {
		d.values["queue_reads"] = *c.QueueReads
	}
	return d
}

// growCollection adds a worker's declaration to the cluster's i-th. Only a worker that has just started replaces queue_reads.
func (m *Merge) growCollection(i int, own *api.CollectionDeclaration, starting bool) {
	present := m.Declarations[i].GetCollection()
	grown := proto.CloneOf(present)
	for _, field := range own.Index {
		if len(grown.Index) <= maxIndexes && !slices.Contains(grown.Index, field) { // one too many is refused like any more
			grown.Index = append(grown.Index, field)
		}
	}
	if grown.ApprovalMs == 0 || own.ApprovalMs > grown.ApprovalMs {
		grown.ApprovalMs = own.ApprovalMs
	}
	if own.QueueReads != nil && (starting || grown.QueueReads == nil) {
		grown.QueueReads = own.QueueReads
	}
	if !proto.Equal(grown, present) {
		m.Declarations[i], m.Changed = &api.Declaration{Kind: &api.Declaration_Collection{Collection: grown}}, true
	}
}

// addToCollection adds a declaration to the file's table of the same name, whose own settings come first.
func addToCollection(file *table, d Declared, inFile any) {
	values, ok := inFile.(map[string]any)
	if !ok {
		return // whoever reads it says so
	}
	if values["service"] != nil {
		file.failf(d.Path(), "has a service in the configuration file, so no worker may declare it; rename one of them")
		return
	}
	declared := maps.Clone(d.values)
	if index, ok := values["index"].([]any); ok {
		values["index"] = slices.Concat(index, declared["index"].([]any))
	}
	for key, value := range declared {
		if values[key] == nil {
			values[key] = value
		}
	}
}
