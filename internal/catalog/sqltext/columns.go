package sqltext

import (
	"regexp"
	"slices"
	"strings"
)

// runsItsArgument matches the compiled functions that take a query, or a table's name, as a string.
var runsItsArgument = regexp.MustCompile(`_to_xml|ts_stat|ts_rewrite|dblink|crosstab|connectby`)

// Words returns all that could be a name.
func (t Text) Words() []string {
	words := make([]string, len(t))
	for i, token := range t {
		words[i] = token.name()
	}
	return words
}

// UsesWholeRowsOf reports whether a query may use columns of a table without naming them, as SELECT * and to_json(t) do.
func (t Text) UsesWholeRowsOf(table string) bool {
	names, declarations := []string{table}, []int{}
	for i := 1; i < len(t); i++ {
		rest := t[i+1:]
		if t[i].is("natural") || t[i].is("*") && (len(rest) == 0 || rest[0].is(",", "from", "into") || t[i-1].is(".")) {
			return true
		}
		if t[i].name() != table || !t[i-1].is("from", "join", "only", ".") {
			continue
		}
		declarations = append(declarations, i)
		if rest.startsWith("as") {
			rest = rest[1:]
		}
		if len(rest) > 0 && !rest[0].is(afterATable...) {
			if rest[1:].startsWith("(") { // which renames its columns
				return true
			}
			names, declarations = append(names, rest[0].name()), append(declarations, len(t)-len(rest))
		}
	}
	for i, token := range t {
		if slices.Contains(names, token.name()) && !slices.Contains(declarations, i) && !t[i+1:].startsWith(".") {
			return true
		}
	}
	return false
}

var afterATable = strings.Fields(". , ) where join left right inner full cross on using group order limit for union")

// WithoutOrder leaves out a query's ORDER BY, and what follows that.
func (t Text) WithoutOrder() Text {
	before, _ := t.cut("order")
	return before
}

// IsTotal reports whether a query's result cannot tie a value to one row. It then only counts rows, by at most
// one label, or it has no parameters and sums up all its rows.
func (t Text) IsTotal() bool {
	if !t.startsWith("select") {
		return false
	}
	list, rest := t[1:].cut("from")
	var counts, sums, labels int
	for _, item := range list.split(",") {
		calls := func(names ...string) bool {
			return slices.ContainsFunc(item.Functions(), func(name string) bool { return slices.Contains(names, name) })
		}
		switch {
		case item.has("select", "over", "array_agg", "string_agg", "json_agg", "jsonb_agg"):
			return false
		case calls("sum", "avg", "min", "max"):
			sums++
		case calls("count"):
			counts++
		default:
			labels++
		}
	}
	switch {
	case rest.has("union"):
		return false
	case sums+labels == 0:
		return true
	case rest.has("group"):
		return sums == 0 && counts > 0 && labels == 1
	case len(t.Parameters()) > 0:
		return false
	}
	return sums+counts > 0
}
