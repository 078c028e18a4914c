package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"sluice/internal/jsonvalue"
	"sluice/internal/txn/record"
)

// parseScales reads how many places a table's decimal columns have. Their checks and adds then count units (record/decimal.go).
func parseScales(t *table, columns []string) map[string]uint32 {
	form := fmt.Sprintf("a table that gives some of the columns their number of decimal places, from 1 to %d, such as { balance = 2 }", record.MaxScale)
	scales := map[string]uint32{}
	for column, value := range get[map[string]any](t, "scale", nil, form) {
		places, _ := value.(int64)
		if places < 1 || places > record.MaxScale || !slices.Contains(columns, column) {
			t.failf("scale", "must be %s", form)
			continue
		}
		scales[column] = uint32(places)
	}
	return scales
}

// hasMorePlaces reports whether a column with a scale would round a number, which may be sent as a string.
func hasMorePlaces(value gjson.Result, scale uint32) bool {
	text := value.Raw
	if value.Type == gjson.String {
		text = strings.TrimSpace(value.Str)
	}
	mantissa, exponent, _ := strings.Cut(strings.ToLower(jsonvalue.Plain(text)), "e") // which only a huge or a tiny number still has
	_, fraction, _ := strings.Cut(mantissa, ".")
	return len(strings.TrimRight(fraction, "0")) > int(scale) || strings.HasPrefix(exponent, "-")
}

// parseDecimal is parseNumber for an operation with a scale.
func parseDecimal(t *table, key string, tool *Tool, scale uint32) *number {
	var text string
	switch value := get[any](t, key, nil, "a number").(type) {
	case nil:
		return nil
	case string:
		n := &number{argument: parseArgument(t, key, tool), scale: scale}
		if gjson.Get(tool.schema.source, "properties").Get(n.argument).Get("type").Str == "string" {
			t.failf(key, `needs an argument with the type "number", which may also be sent as a string`)
		}
		return n
	case int64:
		text = strconv.FormatInt(value, 10)
	case float64:
		text = strconv.FormatFloat(value, 'f', -1, 64)
	}
	units, ok := record.ParseUnits(text, scale)
	if !ok || max(units, -units) >= exactlyWritten {
		t.failf(key, "must be an argument's name, or a number with at most %d decimal places and 15 digits", scale)
	}
	return &number{constant: units, scale: scale}
}

// exactlyWritten bounds the units of a constant, since TOML gives a float for a fraction.
const exactlyWritten = 1e15

// unquoteDecimals makes numbers of the amounts and bounds that were sent as strings, as most decimal types are.
// It precedes the schema, whose minimum would say nothing of a string.
func (o *operation) unquoteDecimals(arguments []byte) []byte {
	if o == nil || o.scale == 0 {
		return arguments
	}
	for _, n := range []*number{o.amount, o.min, o.max} {
		if n == nil || n.argument == "" {
			continue
		}
		if given := gjson.GetBytes(arguments, n.argument); given.Type == gjson.String && gjson.Parse(given.Str).Type == gjson.Number && gjson.Valid(given.Str) {
			arguments, _ = sjson.SetRawBytes(arguments, n.argument, []byte(gjson.Parse(given.Str).Raw)) // the member is there
		}
	}
	return arguments
}

// Scale returns the number of places that a check or an add works with.
func (t *Tool) Scale() uint32 {
	if t.op == nil {
		return 0
	}
	return t.op.scale
}
