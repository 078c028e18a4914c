package catalog

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Outline says which values a table's columns are sure to take. Only its database can tell, and an ALTER may change it.
type Outline struct {
	Key     *api.ArgumentRule   // nil unless it is one column with a simple type
	Columns []*api.ArgumentRule // those that a put must give, and that have a simple type
	Whole   bool                // a put need give no other
}

// Column returns nil if a column is not among those of the outline.
func (o *Outline) Column(name string) *api.ArgumentRule {
	if i := slices.IndexFunc(o.Columns, func(c *api.ArgumentRule) bool { return c.Name == name }); i >= 0 {
		return o.Columns[i]
	}
	return nil
}

// TableShortcut is Shortcut for a put, a delete or an unbounded add in a table, or nil.
// anyRow says that a call of the tool has been found to fit any row, and even none. So will all that the shortcut accepts.
// Otherwise it is only for a put of a row that its run has found.
func (t *Tool) TableShortcut(outline *Outline, anyRow bool) *api.Shortcut {
	prefix, key, ok := t.op.key.Tail()
	if !ok || !key.Whole() || t.schema.flat == nil || t.Request != nil || t.Undo != nil {
		return nil
	}
	s := &api.Shortcut{MaxBytes: uint32(min(t.maxArguments, maxShortcutBytes)), RecordPrefix: t.Records.Name + "/" + prefix, RecordKey: key.Name}
	wanted := []*api.ArgumentRule{keyRule(key.Name, prefix, outline.Key)}
	if s.NeedsNoLoad = anyRow && wanted[0] != nil; !s.NeedsNoLoad {
		wanted[0] = fastcheck.Any(key.Name, "") // the load has taken it
	}
	switch amount := t.op.amount; {
	case t.op.min != nil || t.op.max != nil, !s.NeedsNoLoad && t.op.kind != wire.Op_PUT:
		return nil
	case t.op.kind == wire.Op_PUT && (!outline.Whole || len(outline.Columns) == 0):
		return nil
	case t.op.kind == wire.Op_PUT:
		wanted = append(wanted, fastcheck.Any(t.op.value, "object"))
		if s.Members, ok = t.schema.flat.NarrowedMembers(t.op.value, outline.Columns); !ok {
			return nil
		}
	case t.op.kind == wire.Op_ADD && amount.argument != "":
		wanted = append(wanted, &api.ArgumentRule{Name: amount.argument, Type: "integer", Minimum: 1, Maximum: record.MaxBlindDelta})
	}
	// An argument with a dot in its name is a path into an object, which the rules would take for a name.
	isOdd := func(r *api.ArgumentRule) bool {
		return !plainField.MatchString(r.Name) || strings.Contains(r.Name, ".")
	}
	if slices.ContainsFunc(wanted, isOdd) || len(wanted) > 1 && wanted[0].Name == wanted[1].Name {
		return nil
	}
	if s.Arguments, ok = t.schema.flat.Narrowed(wanted...); !ok || !describeName(s, t.op.key, len(t.Records.Name+"/"), true) {
		return nil
	}
	return s
}

// keyRule returns the rule for an argument that follows a prefix in a key's column, or nil.
func keyRule(argument, prefix string, column *api.ArgumentRule) *api.ArgumentRule {
	rule := fastcheck.Any(argument, column.GetType())
	switch {
	case column == nil:
		return nil
	case (column.Type == "integer" || column.Type == "uuid") && prefix == "":
		rule.Minimum, rule.Maximum = column.Minimum, column.Maximum
	case column.Type != "string":
		return nil
	case column.MaxLength >= int64(len(prefix)+fastcheck.MaxNameBytes):
		rule.Type = "" // an integer is spelled out
	default:
		rule.MaxLength = column.MaxLength - int64(len(prefix))
	}
	return rule
}
