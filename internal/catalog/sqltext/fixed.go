package sqltext

import (
	"maps"
	"regexp"
	"slices"
)

// A statement **fixes** a column if it dictates that column's value in each row that it uses. The functions here return such columns.
// Each has the tool's parameters of which it must equal one, or none if it must be a constant.

// Fixed takes the columns of the written table, in order.
func (w Write) Fixed(columns []string, a Arguments) map[string][]int {
	if w.IsUpsert() {
		_, conflict := w.Text.cut("conflict")
		fixed := w.Text.inserted(columns, a)
		maps.DeleteFunc(fixed, func(column string, _ []int) bool { return !slices.Contains(conflict.listedNames(), column) })
		return fixed
	}
	if change := w.Text.Change(); change != nil {
		return w.Text.fixedIn(token{text: change.Alias}.name(), columns, a)
	}
	return nil
}

func (t Text) fixedIn(alias string, columns []string, a Arguments) map[string][]int {
	_, condition := t.cut("where")
	for _, clause := range []string{"returning", "group", "order", "limit", "for"} {
		condition, _ = condition.cut(clause)
	}
	if slices.ContainsFunc(condition, func(token token) bool { return token.depth == 0 && token.is("or", "between", "case") }) {
		return nil
	}
	fixed := map[string][]int{}
	for _, term := range condition.split("and") {
		if value, column := term.cut("="); a.of(value) != nil {
			term = slices.Concat(column, value.after("="))
		}
		if len(term) > 2 && term[1].is(".") && term[0].name() == alias {
			term = term[2:]
		}
		if len(term) < 3 || !slices.Contains(columns, term[0].name()) {
			continue
		}
		if params := term[1:].allowed(a); params != nil || equalsAConstant.MatchString(term[1:].String()) {
			fixed[term[0].name()] = params
		}
	}
	return fixed
}

var equalsAConstant = regexp.MustCompile(`(?i)^(= ?('[^']*'|\d+|true|false)|is null)$`)

// allowed returns the parameters in a comparison such as = $1 or IN ($1, $2), or nil if it may allow any other value.
func (t Text) allowed(a Arguments) (params []int) {
	if t.startsWith("=") {
		return a.of(t[1:])
	}
	if !t.startsWith("in") || len(t[1:].afterBrackets()) > 0 {
		return nil
	}
	for _, value := range t[1:].list() {
		if a.of(value) == nil {
			return nil
		}
		params = append(params, a.of(value)...)
	}
	return params
}
