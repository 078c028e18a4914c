package run

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
	"sluice/internal/jsonvalue"
)

// rows are the cells of one call.
type rows struct {
	driver.Cells
	call *Call
}

// rowsOf returns those of a call's cells that may be in a table.
func (t *Attempt) rowsOf(c *Call, in driver.Cells) (found []rows) {
	for _, cells := range t.cells[c.Tool.Name] {
		if cells.MayShareTable(in) {
			found = append(found, rows{cells, c})
		}
	}
	return found
}

func (r rows) areOwnRecord() bool { return r.call.Op != nil && r.Cause == driver.Direct }

// areNamed reports whether a write's resources are taken to name these rows. A record's name stands for no other row.
func (r rows) areNamed() bool {
	return r.Cause == driver.Direct || r.Cause == driver.Fired && r.call.isSQL()
}

// spare reports whether a write's triggers and cascades set no column that a read has used.
func (r rows) spare(seen rows) bool {
	return r.Cause != driver.Direct && r.Table != "" && seen.Table != "" && len(r.columnsSharedWith(seen)) == 0
}

func (r rows) columnsSharedWith(other rows) []string {
	if r.Table == "" || other.Table == "" {
		return slices.Concat(r.Columns, other.Columns)
	}
	return slices.DeleteFunc(slices.Clone(r.Columns), func(column string) bool { return !slices.Contains(other.Columns, column) })
}

// tell reports whether the call shows or dictates a column's value in each of its rows.
func (r rows) tell(column string) bool {
	_, fixed := r.Fixed[column]
	return fixed || slices.Contains(r.Shown, column)
}

// valuesOf returns the values that the call's arguments allow a column, or nil if they allow any.
func (r rows) valuesOf(column string) (values []string) {
	given := r.call.given()
	for _, i := range r.Fixed[column] {
		if i >= len(given) {
			return nil
		}
		values = append(values, given[i])
	}
	return values
}

func (r rows) areApartFrom(other rows) bool {
	for column := range r.Fixed {
		own, others := r.valuesOf(column), other.valuesOf(column)
		shared := func(a string) bool {
			return slices.ContainsFunc(others, func(b string) bool { return mayBeEqual(a, b) })
		}
		if own != nil && others != nil && !slices.ContainsFunc(own, shared) {
			return !r.call.overlaps(other.call)
		}
	}
	return false
}

// mayBeEqual allows for the ways to spell one number, UUID or caseless name.
func mayBeEqual(a, b string) bool {
	return strings.EqualFold(strings.TrimLeft(separators.Replace(a), "0"), strings.TrimLeft(separators.Replace(b), "0")) ||
		gjson.Valid(a) && gjson.Valid(b) && jsonvalue.Equal(a, b)
}

var separators = strings.NewReplacer("-", "", "+", "", " ", "", "{", "", "}", "")

// include reports whether a read's arguments pick out all the rows that a write's do.
func (r rows) include(written rows) (picks bool) {
	for column := range r.Fixed {
		own, others := r.valuesOf(column), written.valuesOf(column)
		if own == nil {
			continue
		}
		if others == nil || slices.ContainsFunc(others, func(value string) bool { return !slices.Contains(own, value) }) {
			return false
		}
		picks = true
	}
	return picks
}

// given returns the parameters of a statement, or the values of a record's key columns.
func (c *Call) given() (values []string) {
	if c.Op == nil {
		for _, param := range parametersOf(c.Call) {
			values = append(values, param.String())
		}
		return values
	}
	records := c.Tool.Records
	key := strings.TrimPrefix(c.Resources[0], records.Name+"/")
	if records.Table == nil {
		return []string{key}
	}
	values, _ = records.Table.Segments(key) // a bound call's key has them all
	return values
}

func parametersOf(c *catalog.Call) []gjson.Result {
	if c.Tool.Request == nil || c.Tool.Request.Statement == nil || c.Arguments == nil {
		return nil
	}
	params, _ := c.Tool.Request.Statement.Bind(&template.Values{Arguments: c.Arguments}) // Vet reports an error
	return params
}
