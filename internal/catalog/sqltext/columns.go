package sqltext

import (
	"regexp"
	"slices"
	"strconv"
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

// IsTotal reports whether a query only counts rows, or sums up rows that no parameter picks out.
func (t Text) IsTotal() bool {
	list, _ := t.cut("from")
	calls := func(names ...string) bool {
		return slices.ContainsFunc(list.Functions(), func(name string) bool { return slices.Contains(names, name) })
	}
	if list.has("over") {
		return false
	}
	if calls("sum", "avg", "min", "max") {
		return !slices.ContainsFunc(t, func(token token) bool { return token.parameter() >= 0 })
	}
	return calls("count")
}

// parameter returns the number, from 0, of a token such as $1. For any other token it is negative.
func (t token) parameter() int {
	number, isParam := strings.CutPrefix(t.text, "$")
	if n, err := strconv.Atoi(number); isParam && err == nil {
		return n - 1
	}
	return -1
}

// Fixed returns the columns whose values the WHERE clause of an UPDATE, a DELETE or a query of one table dictates.
// Each has the parameters of which it must equal one, or none if it must be a constant.
func (t Text) Fixed() map[string][]int {
	head, condition := t.cut("where")
	for _, clause := range []string{"returning", "group", "order", "limit", "for"} {
		condition, _ = condition.cut(clause)
	}
	change := t.Change()
	changes := change != nil && change.Table != nil
	_, source := head.cut("from")
	if !changes && (!t.startsWith("select") || t[1:].has("select", "table") || source.has(",", "join", "(")) {
		return nil
	}
	if slices.ContainsFunc(condition, func(token token) bool { return token.depth == 0 && token.is("or", "between", "case") }) {
		return nil
	}
	fixed := map[string][]int{}
	for len(condition) > 0 {
		var term Text
		term, condition = condition.cut("and")
		if len(term) > 2 && term[1].is(".") && (!changes || term[0].name() == token{text: change.Alias}.name()) {
			term = term[2:]
		}
		if len(term) > 1 && equality.MatchString(term[1:].String()) {
			var params []int
			for _, token := range term {
				if token.parameter() >= 0 {
					params = append(params, token.parameter())
				}
			}
			fixed[term[0].name()] = params
		}
	}
	return fixed
}

var equality = regexp.MustCompile(`(?i)^(= ?(\$\d+(::\w+)?|'[^']*'|\d+|true|false)|in ?\( ?\$\d+( ?, ?\$\d+)* ?\)|is null)$`)
