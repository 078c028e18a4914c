package pgdriver

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/tidwall/gjson"

	"sluice/internal/catalog/template"
)

// fragments are the parts of a table's statements that never vary. The table is called t, and the
// key's segments are the first parameters. Names come from the configuration, and are quoted.
type fragments struct {
	hasKey   string // the condition that finds the row
	values   string // each column's JSON, cut short just beyond max_answer, as c0, c1 and so on
	spelling string // the key as it must be spelled
}

// keyFragments returns fragments.hasKey and fragments.spelling, given an expression of type text for each of the key's segments.
func (t *table) keyFragments(segment func(int) string) (hasKey, spelling string) {
	var conditions, spellings []string
	for i, c := range t.key {
		conditions = append(conditions, fmt.Sprintf("t.%s %s %s::%s", c.quoted, c.equals(), segment(i), c.Base))
		spellings = append(spellings, c.spelling(segment(i)))
	}
	return strings.Join(conditions, " AND "), strings.Join(spellings, " || '/' || ")
}

func fragmentsOf(t *table) fragments {
	hasKey, spelling := t.keyFragments(func(i int) string { return fmt.Sprintf("$%d::text", i+1) })
	var values []string
	for i, c := range t.columns {
		text := fmt.Sprintf("pg_catalog.to_json(t.%s)::text", c.quoted)
		if c.integerBits() > 0 {
			text = fmt.Sprintf("t.%s::text", c.quoted)
		} else {
			text = fmt.Sprintf("left(%s, %d)", text, t.records.Service.MaxAnswer+1)
		}
		values = append(values, fmt.Sprintf("%s AS c%d", text, i))
	}
	return fragments{hasKey, strings.Join(values, ", "), spelling}
}

// row builds the statements about one record.
type row struct {
	*table
	id       string // the record's key
	segments [][]byte
}

func (t *table) row(key string) (row, error) {
	segments, err := t.records.Table.Segments(key)
	if err != nil {
		return row{}, misfitf("%w", err)
	}
	return row{table: t, id: key, segments: texts(segments...)}, nil
}

func (r row) resource() string { return r.records.Name + "/" + r.id }

// Row locks, as they follow a SELECT.
const (
	noLock    = ""
	readLock  = " FOR SHARE"
	writeLock = " FOR NO KEY UPDATE"
)

// lock returns the lock that an intent takes when it reads the record.
func (u *usage) lock() string {
	switch {
	case !u.MayLockRows:
		return noLock
	case u.writes:
		return writeLock
	}
	return readLock
}

// stored is the result of reading a row.
type stored struct {
	value    value
	address  string // its ctid, which every update changes
	writer   string // its xmin, if readMany has found it
	spelling string // of its key
	// slipped says that another program deleted the row while the read waited for its lock. Nothing else is
	// known then, not even the spelling: that program may have inserted it again, which the read's snapshot cannot see.
	slipped bool
}

// read returns a query that fills into, whether or not there is such a row.
func (r row) read(lock string, into *stored) query {
	spelling := r.spelling
	if lock != noLock && !r.RowSecurity { // see stepper.noteRead
		spelling = "CASE WHEN found.ctid IS NOT NULL OR NOT " + r.isVisible(r.hasKey) + " THEN " + spelling + " END"
	}
	sql := "SELECT " + spelling + ", found.* FROM (SELECT) one LEFT JOIN (SELECT t.ctid::text, " + r.values +
		" FROM " + r.Qualified + " t WHERE " + r.hasKey + lock + ") found ON true"
	return query{sql: sql, params: r.segments, onRow: func(_ []pgconn.FieldDescription, columns [][]byte) {
		*into = stored{spelling: string(columns[0]), address: string(columns[1]), slipped: columns[0] == nil}
		if columns[1] != nil {
			into.value = scanValue(columns[2:])
		}
	}}
}

// isVisible returns a condition that is true if the statement's snapshot has a row. OFFSET keeps the planner from reading the whole table.
func (t *table) isVisible(hasKey string) string {
	return "EXISTS (SELECT FROM " + t.Qualified + " t WHERE " + hasKey + " OFFSET 0)"
}

// recordOf returns what was read as JSON. It refuses a key such as 007, which would be a second resource for row 7.
func (r row) recordOf(s stored) ([]byte, error) {
	if s.spelling != r.id {
		return nil, misfitf("the key must be spelled %s, as the table would hold it", template.AppendString(nil, s.spelling))
	}
	return r.encode(s.value)
}

// builder collects the parameters of one statement about a row.
type builder struct {
	row
	params [][]byte
}

func (r row) build() *builder {
	return &builder{row: r, params: append(make([][]byte, 0, len(r.segments)+4), r.segments...)}
}

func (b *builder) query(sql string) query { return query{sql: sql, params: b.params} }

// param adds a parameter of type text.
func (b *builder) param(text []byte) string {
	b.params = append(b.params, text)
	return "$" + strconv.Itoa(len(b.params)) + "::text"
}

func (b *builder) integer(n int64) string { return b.param(strconv.AppendInt(nil, n, 10)) + "::int8" }

// assigned returns the expression that gives a column the value of a JSON member, or its default for "".
func (b *builder) assigned(c *column, member string) string {
	if member == "" {
		return "DEFAULT"
	}
	return c.fromText(b.param(c.toText(member)))
}

// toText returns a JSON member as the parameter that fromText takes.
func (c *column) toText(member string) []byte {
	switch {
	case member == "null" && !(c.holdsJSON() && c.NotNull):
		return nil
	case c.holdsJSON():
		return []byte(member)
	case c.scalar():
		return append([]byte{}, scalarText(member)...)
	}
	return []byte(`{"x":` + member + `}`)
}

// fromText returns an expression of the column's base type.
func (c *column) fromText(text string) string {
	if c.holdsJSON() || c.scalar() {
		return text + "::" + c.Base
	}
	return "(SELECT x FROM json_to_record(" + text + "::json) AS r (x " + c.Base + "))"
}

func scalarText(member string) string {
	if member[0] == '"' {
		return gjson.Parse(member).Str
	}
	return member
}

func (b *builder) insertSQL(v value) string {
	var names, values []string
	for i, c := range b.key {
		names, values = append(names, c.quoted), append(values, "$"+strconv.Itoa(i+1)+"::text::"+c.Base)
	}
	for i, c := range b.columns {
		if v[i] != "" && !c.Generated {
			names, values = append(names, c.quoted), append(values, b.assigned(c, v[i]))
		}
	}
	return "INSERT INTO " + b.Qualified + " AS t (" + strings.Join(names, ", ") + ") OVERRIDING SYSTEM VALUE VALUES (" +
		strings.Join(values, ", ") + ")"
}

func (b *builder) updateSQL(v value, columns []int) string {
	assignments := make([]string, len(columns))
	for n, i := range columns {
		assignments[n] = b.columns[i].quoted + " = " + b.assigned(b.columns[i], v[i])
	}
	return "UPDATE " + b.Qualified + " t SET " + strings.Join(assignments, ", ") + " WHERE " + b.hasKey
}

func (r row) deleteSQL() string { return "DELETE FROM " + r.Qualified + " t WHERE " + r.hasKey }

// convert returns a query that gives some of v's members their columns' types, as storing them would, and
// reports the results in the same order. It touches no table.
func (t *table) convert(v value, columns []int, into *value) query {
	var members, results, definitions []string
	for _, i := range columns {
		name := "c" + strconv.Itoa(i)
		members = append(members, `"`+name+`":`+v[i])
		results = append(results, "pg_catalog.to_json("+name+")::text")
		definitions = append(definitions, name+" "+t.columns[i].Declared)
	}
	return query{
		sql:    "SELECT " + strings.Join(results, ", ") + " FROM json_to_record($1::json) AS r (" + strings.Join(definitions, ", ") + ")",
		params: texts("{" + strings.Join(members, ",") + "}"),
		onRow:  func(_ []pgconn.FieldDescription, columns [][]byte) { *into = scanValue(columns) },
	}
}
