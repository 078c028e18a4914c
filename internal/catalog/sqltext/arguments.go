package sqltext

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Arguments follows a tool's parameters into the code that its statement runs. It has the names, such as $1, p_id or new.id,
// whose values are known there. Each has the tool's parameters, from 0, of which it must equal one.
type Arguments map[string][]int

// Parameters returns the arguments of a tool's own statement.
func (t Text) Parameters() Arguments {
	a := Arguments{}
	for i, token := range t {
		if token.parameter() < 0 {
			continue
		}
		a[token.text] = []int{token.parameter()}
		if i+3 < len(t) && t[i+1].is(":") && t[i+2].is(":") { // which only gives the parameter its type
			a[strings.Join(t[i:i+4].Words(), "")] = a[token.text]
		}
	}
	return a
}

// parameter returns the number, from 0, of a token such as $1. For any other token it is negative.
func (t token) parameter() int {
	number, isParam := strings.CutPrefix(t.text, "$")
	if n, err := strconv.Atoi(number); isParam && err == nil {
		return n - 1
	}
	return -1
}

// of returns nil unless a value is one of the names. A cast such as at::date may give two arguments one value.
func (a Arguments) of(value Text) []int {
	if len(value) != 1 && (len(value) < 3 || !value[1].is(".", ":")) {
		return nil
	}
	return a[strings.Join(value.Words(), "")]
}

// Without leaves out some names, and the fields of those that are rows.
func (a Arguments) Without(names []string) Arguments {
	a = maps.Clone(a)
	maps.DeleteFunc(a, func(name string, _ []int) bool {
		row, _, _ := strings.Cut(name, ".")
		return slices.Contains(names, name) || slices.Contains(names, row)
	})
	return a
}

// Calls returns the arguments that a function has in each of the text's calls of it. It may assign to some of its parameters.
func (t Text) Calls(function string, parameters, assigned []string, a Arguments) (calls []Arguments) {
	for i := 1; i+1 < len(t); i++ {
		if !t[i].is("(") || t[i-1].name() != function {
			continue
		}
		passed := Arguments{}
		for n, value := range t[i:].list() {
			number := "$" + strconv.Itoa(n+1)
			if params := a.of(value); params != nil && n < len(parameters) && !slices.Contains(assigned, parameters[n]) && !slices.Contains(assigned, number) {
				passed[number], passed[parameters[n]] = params, params
			}
		}
		calls = append(calls, passed)
	}
	return calls
}

// list returns the items in the brackets with which a text starts.
func (t Text) list() []Text {
	if len(t) < 2 || !t.startsWith("(") || t[1].is(")") {
		return nil
	}
	return t.partAt(1).split(",")
}

func (t Text) split(separator string) (items []Text) {
	for len(t) > 0 {
		var item Text
		item, t = t.cut(separator)
		items = append(items, item)
	}
	return items
}

// Variables returns the names, such as n or new.id, that a function's body may declare or assign to, and some more.
func Variables(body string) (names []string) {
	for _, t := range Statements(body) {
		if t.has("call", "alias", "diagnostics", "cursor") {
			names = append(names, t.Words()...)
		}
		for i := range t {
			if i == 0 || t[i-1].is("begin", "declare", "then", "else", "loop", "for", "foreach", "into", "strict") {
				names = append(names, t[i:].targets()...)
			}
			if i > 0 && t[i-1].is("return") && !t[i].is("new", "old", "null") { // that takes the place of a trigger's row
				names = append(names, "new")
			}
		}
	}
	return names
}

// targets returns the names in the list with which a text starts. One that has a block's label counts without it too.
func (t Text) targets() (names []string) {
	for {
		name := t[0].name()
		for ; len(t) > 2 && t[1].is("."); t = t[2:] {
			name, names = name+"."+t[2].name(), append(names, t[2].name())
		}
		if names = append(names, name); len(t) < 3 || !t[1].is(",") {
			return names
		}
		t = t[2:]
	}
}

// Row returns the arguments of the triggers that a write fires. columns are its table's, in order.
func (w Write) Row(columns []string, a Arguments) Arguments {
	row := Arguments{}
	if w.Verb == Insert {
		for column, params := range w.Text.inserted(columns, a) {
			row["new."+column] = params
		}
		return row
	}
	for column, params := range w.Fixed(columns, a) {
		if params == nil {
			continue
		}
		row["old."+column] = params
		if w.Verb == Update && !slices.Contains(w.Assigned(), column) {
			row["new."+column] = params
		}
	}
	for _, assignment := range w.Text.assignments() {
		if column, value := assignment.cut("="); len(column) == 1 && a.of(value) != nil && !w.Text.startsWith("merge") {
			row["new."+column[0].name()] = a.of(value)
		}
	}
	return row
}

// inserted returns the known values of an INSERT of one row.
func (t Text) inserted(columns []string, a Arguments) map[string][]int {
	head, rows := t.cut("values")
	if !t.startsWith("insert") || head.has("select", "with", "overriding") || len(rows) == 0 {
		return nil
	}
	if after := rows[1:].afterBrackets(); len(after) > 0 && !after[0].is("on", "returning") {
		return nil
	}
	if i := slices.IndexFunc(head, func(token token) bool { return token.is("(") }); i >= 0 {
		columns = head[i:].listedNames()
	}
	values := map[string][]int{}
	for i, value := range rows.list() {
		if params := a.of(value); params != nil && i < len(columns) {
			values[columns[i]] = params
		}
	}
	return values
}

// afterBrackets takes a text that starts inside the outermost ones.
func (t Text) afterBrackets() Text {
	_, after := t.cut(")")
	return after
}

// listedNames is list for names. An item that is more than a name has none.
func (t Text) listedNames() (names []string) {
	for _, item := range t.list() {
		names = append(names, strings.Join(item.Words(), " "))
	}
	return names
}
