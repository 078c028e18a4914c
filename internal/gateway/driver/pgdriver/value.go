package pgdriver

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// value is a record: the compact JSON of each of its table's configured columns, in their order.
// A column that the record leaves out is "". A nil value is no record.
type value []string

// parseValue fails with errMisfit if the JSON has a member that is not one of the columns, or of a column's attributes.
func (t *table) parseValue(text []byte) (value, error) {
	v, err := t.splitValue(text)
	for i := 0; err == nil && i < len(v) && len(t.TypeParts[0]) > 0; i++ {
		err = t.checkColumn(i, v[i])
	}
	return v, err
}

// splitValue is parseValue that does not look into the columns.
func (t *table) splitValue(text []byte) (v value, err error) {
	if len(text) == 0 {
		return nil, nil
	}
	object := gjson.ParseBytes(text)
	if !object.IsObject() {
		return nil, misfitf("the value must be an object with the members %v", t.records.Table.Columns)
	}
	v = make(value, len(t.columns))
	object.ForEach(func(name, member gjson.Result) bool {
		i := slices.Index(t.records.Table.Columns, name.Str)
		if i < 0 {
			err = misfitf("the value has a member %q, but the columns are %v", name.Str, t.records.Table.Columns)
			return false
		}
		v[i] = member.Raw
		return true
	})
	return v, err
}

// scanValue takes the result columns that fragments.values selects.
func scanValue(columns [][]byte) value {
	v := make(value, len(columns))
	for i, text := range columns {
		v[i] = string(text)
		if text == nil {
			v[i] = "null"
		} else if strings.ContainsAny(v[i], " \t\r\n") {
			// A json column keeps its order, its escapes and even a repeated name.
			compacted, err := jsontext.AppendFormat(nil, text,
				jsontext.PreserveRawStrings(true), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
			if err == nil { // or else the text was cut short, and encode refuses it for its length
				v[i] = string(compacted)
			}
		}
	}
	return v
}

// encode returns a value that has every column as JSON. It fails with errMisfit if that is too long.
func (t *table) encode(v value) ([]byte, error) {
	if v == nil {
		return nil, nil
	}
	size := 1
	for i, c := range t.columns {
		size += len(`"":,`) + len(c.Name) + len(v[i])
	}
	text := append(make([]byte, 0, size), '{')
	for i, c := range t.columns {
		text = append(template.AppendString(text, c.Name), ':')
		text = append(append(text, v[i]...), ',')
	}
	text[len(text)-1] = '}'
	if limit := t.records.Service.MaxAnswer; len(text) > limit {
		return nil, misfitf("the row is longer than max_answer, %d bytes", limit)
	}
	return text, nil
}

// usage is what an intent's steps do to one record.
type usage struct {
	row
	firstStep int
	writes    bool
	// overwrites says that the intent puts or deletes the record without having read it.
	overwrites bool
	readFirst  bool // its first step validates its value
	wasRead    bool // by the run, before any put or delete
	puts       int
	// unknown marks the columns that were added to the configuration after the run had read the record.
	// The run neither saw them nor meant to reset them. It is nil if there are none.
	unknown []bool

	parsed [2]parsedValue // the latest, which are commonly what a get has seen and what a put writes
}

type parsedValue struct {
	text []byte
	value
}

// parse is parseValue for a text that is never changed, as a step's is not. Nor may its result be. A fold passes over each step several times.
func (u *usage) parse(text []byte) (value, error) {
	for _, p := range u.parsed {
		if len(text) > 0 && len(p.text) == len(text) && &p.text[0] == &text[0] {
			return p.value, nil
		}
	}
	v, err := u.parseValue(text)
	if err == nil {
		u.parsed = [2]parsedValue{{text, v}, u.parsed[0]}
	}
	return v, err
}

func (u *usage) knows(column int) bool { return u.unknown == nil || !u.unknown[column] }

// saw notes the value that the run was given before it had written to the record.
func (u *usage) saw(before value) {
	if !slices.Contains(before, "") {
		return
	}
	u.unknown = make([]bool, len(before))
	for i, member := range before {
		u.unknown[i] = member == ""
	}
}

// expected returns the value that an exact step needs to find. It is not ok if no row could match,
// as when the run read back a put that left a column to its default.
func (u *usage) expected(step *driver.Step) (v value, ok bool) {
	v, err := u.parse(step.Before)
	for i, member := range v {
		if member == "" && u.knows(i) {
			return nil, false
		}
	}
	return v, err == nil
}

// matches reports whether a stored value has all the members of an expected one.
func matches(stored, expected value) bool {
	for i, member := range expected {
		if stored == nil || member != "" && member != stored[i] {
			return false
		}
	}
	return (stored == nil) == (expected == nil)
}

// changes returns the columns that must be assigned to turn one value into another. The others are
// not written, because JSON cannot tell jsonb's null from NULL, and has no room for an array's bounds.
func (u *usage) changes(from, to value) (columns []int) {
	for i, c := range u.columns {
		switch {
		case c.Generated:
		case to[i] == "" && (c.Identity || !u.knows(i)):
		case to[i] == "" || to[i] != from[i]:
			columns = append(columns, i)
		}
	}
	return columns
}

// given returns those of the columns that v has a member for.
func given(v value, columns []int) (given []int) {
	for _, i := range columns {
		if v[i] != "" {
			given = append(given, i)
		}
	}
	return given
}

// runsUserCode reports whether a step may do more than read or write its own row. u is nil for a call.
// A delete or an update may cascade to other tables, and to their triggers.
func runsUserCode(step *driver.Step, u *usage) bool {
	return u == nil || record.Writes(step.Op) && (u.Triggers || u.Rules || u.Cascades || step.Op.Kind == wire.Op_DELETE)
}

// writes reports whether a step may change something.
func writes(step driver.Step) bool { return step.Writes() }

// fieldColumn returns the position of the column that holds a check's or an add's number, or -1.
func (t *table) fieldColumn(op *wire.Op) int {
	name, _, _ := strings.Cut(op.Field, ".")
	return slices.Index(t.records.Table.Columns, name)
}

// checkAdd refuses an add to a generated column, which could only be dropped, and a check or an add in other units than its column's.
func (t *table) checkAdd(op *wire.Op) error {
	if i := t.fieldColumn(op); op.Kind == wire.Op_ADD && record.Writes(op) && i >= 0 && t.columns[i].Generated {
		return misfitf("the column %s is generated, so nothing can be added to it; add to a column that it is computed from", t.columns[i].quoted)
	}
	return t.checkScale(op)
}

// generated returns the generated columns that v has a member for.
func (t *table) generated(v value) (columns []int) {
	for i, member := range v {
		if member != "" && t.columns[i].Generated {
			columns = append(columns, i)
		}
	}
	return columns
}

// usages returns the usage of each step's record, which is nil for a call, and the distinct usages.
// With an error it returns the step that is at fault.
func usages(steps []driver.Step, tableOf func(*driver.Step) (*table, error)) (ofStep, distinct []*usage, at int, err error) {
	ofStep, distinct = make([]*usage, len(steps)), make([]*usage, 0, len(steps))
	byName := map[lockName]*usage{}
	for i := range steps {
		step := &steps[i]
		if step.Searched != nil { // see stepper.searchInPlace
			if _, err := tableOf(&driver.Step{Records: step.Searched}); err != nil {
				return nil, nil, i, err
			}
		}
		if step.Call != nil {
			continue
		}
		t, err := tableOf(step)
		if err != nil {
			return nil, nil, i, err
		}
		if err := t.checkAdd(step.Op); err != nil {
			return nil, nil, i, err
		}
		u := byName[nameOf(step)]
		if u == nil {
			r, err := t.row(step.Key)
			if err != nil {
				return nil, nil, i, err
			}
			u = &usage{row: r, firstStep: i, readFirst: step.Exact}
			byName[nameOf(step)], distinct = u, append(distinct, u)
		}
		if step.Exact && !u.writes {
			before, _ := u.parse(step.Before) // a value that does not parse makes the step stale
			u.saw(before)
		}
		u.wasRead = u.wasRead || step.Exact && !u.overwrites
		u.writes = u.writes || record.Writes(step.Op) || step.Reservation == wire.Reservation_SHARED
		u.overwrites = u.overwrites || (step.Op.Kind == wire.Op_PUT || step.Op.Kind == wire.Op_DELETE) && !steps[u.firstStep].Exact
		if step.Op.Kind == wire.Op_PUT {
			u.puts++
		}
		ofStep[i] = u
	}
	return ofStep, distinct, 0, nil
}
