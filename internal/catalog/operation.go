package catalog

import (
	"fmt"
	"math"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// maxNumber bounds amounts and bounds to what every JSON reader holds exactly.
const maxNumber = 1<<53 - 1

// operation is what a record tool does.
type operation struct {
	entry            bool // it is an add to an account
	kind             wire.Op_Kind
	key              *template.Text
	field            string
	scale            uint32 // of that field: see decimal.go
	value            string // the argument that a put stores
	amount, min, max *number
	fee              *number // what an account's service takes with an entry, on top of its amount
	negate           bool
	alwaysInteger    bool     // the user's word that its field is an integer or absent, in every record that it can name
	blind            bool     // it is an add whose answer needs no value: see blind.go
	mayNotLoad       bool     // it can name a record whose load would be refused: see loadable.go
	guarded          []string // the fields that it writes, and that such an add relies on
}

// number is an argument's name, or else a constant.
type number struct {
	argument string
	constant int64 // in units
	scale    uint32
}

func parseOperation(t *table, tool *Tool) *operation {
	kinds := []string{"get", "check", "add", "put", "delete"}
	if tool.Records.Account {
		kinds = kinds[:3]
	}
	t.require("op", "key")
	op := &operation{
		kind: wire.Op_Kind(wire.Op_Kind_value[strings.ToUpper(t.choice("op", "get", kinds...))]),
		key:  parseResource(t, "key", t.text("key", "x"), tool),
	}
	if field, _ := t.values["field"].(string); tool.Records.Table != nil {
		op.scale = tool.Records.Table.Scales[field]
	}
	switch op.kind {
	case wire.Op_PUT:
		t.require("value")
		op.value = parseArgument(t, "value", tool)
	case wire.Op_ADD:
		t.require("amount")
		op.amount, op.negate = op.parseNumber(t, "amount", tool), t.flag("negate")
		op.parseBounds(t, tool)
		if tool.Records.Account {
			op.checkEntry(t, tool)
			op.parseFee(t, tool)
		} else {
			// With always_integer, an unbounded add commits without waiting for its record to load, which took about 705 ms on
			// the main benchmark. It is off because an add that then meets no integer is parked after its commit. Turn it on if the field
			// is always an integer or absent. See journal/blind-writes.md and journal/bugs/silent-defaults.md.
			op.alwaysInteger = t.flag("always_integer")
		}
	case wire.Op_CHECK:
		if op.parseBounds(t, tool); op.min == nil && op.max == nil {
			t.failf("min", "a check needs a bound")
		}
	}
	return op
}

// checkEntry refuses a debit without a bound, which could commit on a credit that never does.
func (o *operation) checkEntry(t *table, tool *Tool) {
	o.entry = true
	if o.isCredit() {
		o.parseCeiling(t, tool)
	} else if o.min == nil {
		t.failf("min", "a debit needs the balance below which the service refuses it, such as 0")
	}
}

// isCredit reports whether it is an entry that adds to a balance. Such an entry may have a min too, for its fee.
func (o *operation) isCredit() bool {
	return o.entry && o.negate == (o.amount != nil && o.amount.constant < 0)
}

// parseCeiling has no default. Under an undeclared ceiling, a credit could commit on the room
// that a pending debit has made, and the service would then refuse that debit's refund for good.
func (o *operation) parseCeiling(t *table, tool *Tool) {
	switch t.values["max"] {
	case nil:
		t.failf("max", "a credit needs the balance above which the service refuses it, or inf if there is none")
	case math.Inf(1):
		t.read["max"] = true
	default:
		o.max = o.parseNumber(t, "max", tool)
	}
}

// HasFee reports whether the tool makes an entry for which its service may take a fee.
func (t *Tool) HasFee() bool {
	return t.op != nil && t.op.entry && (t.op.fee.argument != "" || t.op.fee.constant > 0)
}

// parseFee has no default. An undeclared fee looks like another program's committed entry, so a
// workflow could commit on a balance that includes the fee of an entry that is then undone.
func (o *operation) parseFee(t *table, tool *Tool) {
	o.fee = o.parseNumber(t, "fee", tool)
	if o.fee == nil || o.fee.constant < 0 {
		t.failf("fee", "must say what the service takes with each entry, on top of its amount: "+
			"0, a larger integer, or an argument's name")
	}
}

func (o *operation) parseBounds(t *table, tool *Tool) {
	o.min = o.parseNumber(t, "min", tool)
	if !tool.Records.Account {
		o.max, o.field = o.parseNumber(t, "max", tool), t.text("field", "")
	}
}

func (o *operation) parseNumber(t *table, key string, tool *Tool) *number {
	if o.scale > 0 {
		return parseDecimal(t, key, tool, o.scale)
	}
	if _, named := t.values[key].(string); named {
		return &number{argument: parseArgument(t, key, tool)}
	}
	constant := t.integer(key, 0, -maxNumber, maxNumber)
	if !t.has(key) {
		return nil
	}
	return &number{constant: int64(constant)}
}

func parseArgument(t *table, key string, tool *Tool) string {
	name := t.text(key, "")
	if t.has(key) && (!namePattern.MatchString(name) || !tool.schema.declares(name)) {
		t.failf(key, "must be the name of an argument in the tool's schema, not %q", name)
	}
	return name
}

// bind returns the key of the record, and what to do to it.
func (o *operation) bind(values *template.Values) (key string, op *wire.Op, err error) {
	if key, err = o.key.Path(values, nil); err != nil {
		return "", nil, err
	}
	op = &wire.Op{Kind: o.kind, Field: o.field, Scale: o.scale}
	if op.Min, err = o.min.bind(values.Arguments); err != nil {
		return "", nil, err
	}
	if op.Max, err = o.max.bind(values.Arguments); err != nil {
		return "", nil, err
	}
	switch o.kind {
	case wire.Op_ADD:
		op.Delta, err = o.bindDelta(values.Arguments)
	case wire.Op_PUT:
		op.Value, err = o.bindValue(values.Arguments)
	}
	if err != nil {
		return "", nil, err
	}
	return key, op, o.guard(op)
}

// bindDelta returns what an add does to its number, which for an entry includes the fee.
func (o *operation) bindDelta(arguments []byte) (int64, error) {
	amount, err := o.bindAmount(arguments)
	if err != nil || !o.entry {
		return amount, err
	}
	fee, err := o.fee.bind(arguments)
	switch {
	case err != nil:
		return 0, err
	case *fee < 0:
		return 0, fmt.Errorf("argument %q must not be negative, since it is a fee", o.fee.argument)
	case amount < *fee && o.min == nil:
		return 0, fmt.Errorf("a credit of %d does not cover its fee of %d", amount, *fee)
	}
	return amount - *fee, nil
}

// bindAmount returns the signed amount that the service is asked to add.
func (o *operation) bindAmount(arguments []byte) (int64, error) {
	amount, err := o.amount.bind(arguments)
	switch {
	case err != nil:
		return 0, err
	case o.entry && o.amount.argument != "" && *amount < 0:
		return 0, fmt.Errorf("argument %q must not be negative, which would move the money the other way", o.amount.argument)
	case o.negate:
		return -*amount, nil
	}
	return *amount, nil
}

func (o *operation) bindValue(arguments []byte) ([]byte, error) {
	value := gjson.GetBytes(arguments, o.value)
	if value.Type == gjson.Null {
		return nil, fmt.Errorf("argument %q must be given and not null, since null stands for no record", o.value)
	}
	return []byte(value.Raw), nil
}

func (n *number) bind(arguments []byte) (*int64, error) {
	switch {
	case n == nil:
		return nil, nil
	case n.argument == "":
		return new(n.constant), nil
	}
	switch value, ok := record.ParseUnits(gjson.GetBytes(arguments, n.argument).Raw, n.scale); {
	case ok && -maxNumber <= value && value <= maxNumber:
		return new(value), nil
	case n.scale > 0:
		return nil, fmt.Errorf("argument %q must be a number with at most %d decimal places, within ±%s", n.argument, n.scale, record.FormatUnits(maxNumber, n.scale))
	}
	return nil, fmt.Errorf("argument %q must be an integer from %d to %d, with no fraction or exponent", n.argument, -maxNumber, maxNumber)
}

// CountedField returns the field that a check or an add works on, and "" for any other tool.
func (t *Tool) CountedField() string {
	if t.op == nil {
		return ""
	}
	return t.op.field
}
