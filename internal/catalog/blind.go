package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Where a service takes every write, a put, a delete or an unbounded add can commit before its record has been loaded.
// A put needs no value. But an add needs an integer with room to grow, and no tool may take that away:
//
//	A puts "many", which is delivered and then forgotten
//	B adds 1, commits, and sends its mail                    the load finds "many", and the add can never be made
//
// So an add is blind only if the schemas of the puts that could reach its records declare an integer there, and no other
// add makes that place an object. Those puts, and all large adds, are then kept within record.MaxBlindInteger.
// No schema covers what the records held before Sluice, so the add must also have the user's word for that: always_integer.

// plainField matches the fields that name members of objects, and use none of gjson's other syntax.
var plainField = regexp.MustCompile(`^([A-Za-z_][\w-]*(\.[A-Za-z_][\w-]*)*)?$`)

// findBlindAdds marks the adds that are blind, and has the other tools leave their fields fit for them.
func (c *Catalog) findBlindAdds() {
	tools := inOrder(c.Tools)
	for _, add := range tools {
		if !add.takesEveryWrite() || add.op.kind != wire.Op_ADD || add.op.min != nil || add.op.max != nil {
			continue
		}
		field := add.op.field
		rivals := slices.DeleteFunc(slices.Clone(tools), func(other *Tool) bool { return !add.sharesRecords(other) })
		if slices.ContainsFunc(rivals, func(other *Tool) bool { return !other.keepsInteger(field) }) {
			continue
		}
		add.op.blind = add.op.alwaysInteger
		for _, other := range rivals {
			if other.op.kind == wire.Op_PUT || other.op.kind == wire.Op_ADD && other.op.field == field {
				other.op.guarded = append(other.op.guarded, field)
			}
		}
	}
}

// takesEveryWrite reports whether a tool uses records whose service neither decides nor refuses.
func (t *Tool) takesEveryWrite() bool {
	return t.Records != nil && !t.Records.Account && t.Service.NeverRefuses && !t.Service.Decides
}

// sharesRecords reports whether two record tools could name one record.
func (t *Tool) sharesRecords(other *Tool) bool {
	if other.Records != t.Records {
		return false
	}
	a, b := t.op.key.Leading(), other.op.key.Leading()
	n := min(len(a), len(b))
	return slices.Equal(a[:n], b[:n])
}

// keepsInteger reports whether a record tool is declared to leave a field an integer, or absent.
func (t *Tool) keepsInteger(field string) bool {
	switch own := t.op.field; t.op.kind {
	case wire.Op_ADD:
		below := func(a, b string) bool { return b == "" || strings.HasPrefix(a, b+".") }
		return plainField.MatchString(own) && (own == field || !below(own, field) && !below(field, own))
	case wire.Op_PUT:
		schema := gjson.Get(t.schema.source, "properties").Get(t.op.value)
		for member := range strings.FieldsFuncSeq(field, func(r rune) bool { return r == '.' }) {
			schema = schema.Get("properties").Get(member)
		}
		return schema.Get("type").Str == "integer"
	}
	return true
}

// guard keeps an operation from leaving a field unfit for a blind add. A schema's "integer" allows 1.0 and 1e30.
func (o *operation) guard(op *wire.Op) error {
	switch {
	case len(o.guarded) == 0:
	case op.Delta > record.MaxBlindDelta:
		op.Max = cmp.Or(op.Max, new(int64(record.MaxBlindInteger)))
	case op.Delta < -record.MaxBlindDelta:
		op.Min = cmp.Or(op.Min, new(int64(-record.MaxBlindInteger)))
	case op.Kind == wire.Op_PUT:
		for _, field := range o.guarded {
			if n, ok := record.Number(op.Value, field); !ok || n < -record.MaxBlindInteger || n > record.MaxBlindInteger {
				return fmt.Errorf("argument %q must be an integer from -2^62 to 2^62, with no fraction or exponent, "+
					"because another tool adds to it", strings.TrimSuffix(o.value+"."+field, "."))
			}
		}
	}
	return nil
}

// Blind reports whether a call is one whose answer is known without asking anyone.
// That is every call of a blind tool, apart from an add that is so large that it has been given a bound.
func (c *Call) Blind() bool {
	return c.Tool.Blind() && !c.Expects() && (c.Op == nil || record.Blind(c.Op))
}

// NeedsNoLoad reports whether a tool's blind calls can commit before their record has been loaded.
func (t *Tool) NeedsNoLoad() bool { return t.takesEveryWrite() && t.Blind() && !t.op.mayNotLoad }

// narrowRules keeps a shortcut to the calls that guard leaves as they are. It reports false if it cannot.
func (o *operation) narrowRules(rules []*api.ArgumentRule) bool {
	argument, limit := o.value, int64(record.MaxBlindInteger)
	switch {
	case o.blind && o.amount.argument == "":
		return max(o.amount.constant, -o.amount.constant) <= record.MaxBlindDelta
	case o.blind:
		argument, limit = o.amount.argument, record.MaxBlindDelta
	case o.kind != wire.Op_PUT || len(o.guarded) == 0:
		return true
	case slices.Max(o.guarded) != "": // the value must be an object, and no rule accepts one
		return false
	}
	i := slices.IndexFunc(rules, func(rule *api.ArgumentRule) bool { return rule.Name == argument })
	if i < 0 || !slices.Contains([]string{"", "integer", "number"}, rules[i].Type) {
		return false
	}
	rule := rules[i]
	rule.Type, rule.Required, rule.Minimum, rule.Maximum = "integer", true, max(rule.Minimum, -limit), min(rule.Maximum, limit)
	return true
}
