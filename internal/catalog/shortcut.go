package catalog

import (
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// maxShortcutBytes keeps notes small, since the next request on their stream waits for them.
const maxShortcutBytes = 16 << 10

// Shortcut tells a client which calls it may answer itself. Whatever Bind checks must
// show here or rule the tool out: a call that a shortcut wrongly accepts fails only in a repair.
func (t *Tool) Shortcut() *api.Shortcut {
	s := &api.Shortcut{}
	if t.Records != nil {
		prefix, key, ok := t.op.key.Tail()
		if !ok || !key.Whole() || t.Tier > Bufferable { // a reversible add may not load its record
			return s
		}
		s.RecordPrefix, s.RecordKey = t.Records.Name+"/"+prefix, key.Name
	}
	if (t.Blind() || t.takesHeadroom()) && t.schema.flat != nil && t.Undo == nil && t.describeChecks(s) {
		rules, ok := t.schema.flat.Rules()
		if !ok || t.Records != nil && !t.op.narrowRules(rules) {
			return s
		}
		s.MaxBytes, s.Arguments, s.NeedsNoLoad = uint32(min(t.maxArguments, maxShortcutBytes)), rules, t.NeedsNoLoad()
		if !t.Blind() {
			s.Amount = t.op.amount.argument
		}
	}
	return s
}

// takesHeadroom reports whether a tool is a buffered add whose answer depends only on its amount and its record's value.
func (t *Tool) takesHeadroom() bool {
	if t.Records == nil || t.op.kind != wire.Op_ADD || t.op.scale > 0 || t.Tier != Bufferable || t.Decider() != "" && !t.InLane() {
		return false
	}
	constant := func(n *number) bool { return n == nil || n.argument == "" }
	return !constant(t.op.amount) && constant(t.op.min) && constant(t.op.max)
}

// UnitAdd is what a tool does to a record with an amount of 1.
type UnitAdd struct {
	Tool string
	Op   *wire.Op
}

// listUnitAdds notes in each collection the adds that a client may answer from an api.Headroom.
func (c *Catalog) listUnitAdds() {
	for _, name := range slices.Sorted(maps.Keys(c.Tools)) {
		t := c.Tools[name]
		if t.Shortcut().Amount == "" {
			continue
		}
		op := &wire.Op{Kind: wire.Op_ADD, Field: t.op.field, Delta: 1}
		op.Min, _ = t.op.min.bind(nil) // a constant cannot fail
		op.Max, _ = t.op.max.bind(nil)
		if t.op.negate {
			op.Delta = -1
		}
		t.Records.UnitAdds = append(t.Records.UnitAdds, UnitAdd{name, op})
	}
}

// describeChecks reports whether all that Bind checks beyond the schema can be said in s.
func (t *Tool) describeChecks(s *api.Shortcut) bool {
	if t.Records != nil {
		if t.op.value != "" {
			s.Required = []string{t.op.value}
		}
		// A table's add takes only a headroom, which is for a row that has been loaded. Its other writes have TableShortcut.
		return (t.Records.Table == nil || !t.Blind()) && t.Request == nil && describeName(s, t.op.key, len(t.Records.Name+"/"), true)
	}
	for _, resource := range t.resources {
		if !describeName(s, resource, 0, true) {
			return false
		}
	}
	return !t.InLane() && (t.order == nil || describeName(s, t.order, 0, false)) && t.Request.describeChecks(s)
}

func (r *Request) describeChecks(s *api.Shortcut) bool {
	switch {
	case r == nil, r.Upstream != nil, r.Hosted:
		return true
	case r.Statement != nil, r.Mail != nil:
		return false
	}
	for _, header := range r.Headers {
		if !describeHoles(s, slices.DeleteFunc(slices.Clone(header.Value.Holes()), isKey), false) {
			return false
		}
	}
	return describeHoles(s, slices.DeleteFunc(slices.Clone(r.Path.Holes()), template.Hole.Late), true)
}

func isKey(hole template.Hole) bool { return hole.Name == "@key" }

func describeName(s *api.Shortcut, name *template.Text, prefixBytes int, path bool) bool {
	longest := prefixBytes + len(name.Shape()) + len(name.Holes())*fastcheck.MaxNameBytes
	return longest <= maxResource && !strings.Contains(name.Shape(), "{") && describeHoles(s, name.Holes(), path)
}

func describeHoles(s *api.Shortcut, holes []template.Hole, path bool) bool {
	for _, hole := range holes {
		list := &s.Paths
		if path && !hole.Slashes() {
			list = &s.Segments
		}
		if !slices.Contains(*list, hole.Name) {
			*list = append(*list, hole.Name)
		}
	}
	return !slices.ContainsFunc(holes, func(hole template.Hole) bool { return hole.Runtime() || !hole.Whole() })
}
