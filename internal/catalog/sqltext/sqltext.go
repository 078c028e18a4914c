// Package sqltext recognizes a few plain forms of PostgreSQL's INSERT, UPDATE and DELETE.
//
// It is no parser, and vouches for nothing in a statement of any other form. Package catalog calls it.
package sqltext

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// lexeme is a comment, a string, a quoted name, a parameter, a number, a word, or any other character.
var lexeme = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?\*/|'(?:[^']|'')*'|"(?:[^"]|"")*"|\$\d+|\d+|[\pL_][\pL\d_$]*|\S`)

type token struct {
	text   string
	spaced bool // from the token before it
	depth  int  // of the brackets around it
}

// Text is a statement, or a part of one.
type Text []token

// Scan returns nil for a statement with an escape, a dollar quote or a nested comment, whose tokens it might mistake.
func Scan(sql string) (t Text) {
	depth, end := 0, 0
	for _, at := range lexeme.FindAllStringIndex(sql, -1) {
		text := sql[at[0]:at[1]]
		switch {
		case text == "$", text[0] == '\'' && strings.Contains(text, `\`), strings.HasPrefix(text, "/*") && strings.Contains(text[2:], "/*"):
			return nil
		case text == ";", strings.HasPrefix(text, "--"), strings.HasPrefix(text, "/*"):
			continue
		case text == ")", text == "]":
			depth--
		}
		t, end = append(t, token{text, at[0] > end, depth}), at[1]
		if text == "(" || text == "[" {
			depth++
		}
	}
	return t
}

func (t Text) String() string {
	var b strings.Builder
	for i, token := range t {
		if token.spaced && i > 0 {
			b.WriteByte(' ')
		}
		b.WriteString(token.text)
	}
	return b.String()
}

func (t token) is(words ...string) bool { return slices.Contains(words, strings.ToLower(t.text)) }

// name returns the name that a word or a quoted name stands for.
func (t token) name() string {
	if len(t.text) > 1 && t.text[0] == '"' {
		return strings.ReplaceAll(t.text[1:len(t.text)-1], `""`, `"`)
	}
	return strings.ToLower(t.text)
}

// cut splits the text at the first keyword that is outside all brackets. IS DISTINCT FROM has none.
func (t Text) cut(keyword string) (before, after Text) {
	for i, token := range t {
		if token.depth == 0 && token.is(keyword) && (i == 0 || !t[i-1].is("distinct", ".")) {
			return t[:i], t[i+1:]
		}
	}
	return t, nil
}

func (t Text) startsWith(word string) bool { return len(t) > 0 && t[0].is(word) }

// Names reports whether the text has a name, such as a table's.
func (t Text) Names(name string) bool {
	return slices.ContainsFunc(t, func(token token) bool { return token.name() == name })
}

// Functions returns every name that is followed by a bracket.
func (t Text) Functions() []string {
	names := []string{}
	for i := 1; i < len(t); i++ {
		if t[i].is("(") {
			names = append(names, t[i-1].name())
		}
	}
	return names
}

// OnlyAdds reports whether a statement only inserts rows, or adds to their columns. It then overwrites nothing.
func (t Text) OnlyAdds() bool {
	if !t.startsWith("insert") && !t.startsWith("update") {
		return false
	}
	_, assignments := t.cut("set")
	for _, clause := range []string{"returning", "where", "from"} {
		assignments, _ = assignments.cut(clause)
	}
	for len(assignments) > 0 {
		var assignment Text
		if assignment, assignments = assignments.cut(","); !adds(assignment.cut("=")) {
			return false
		}
	}
	return true
}

// adds reports whether a value is its column plus or minus some arithmetic, or is the present time.
func adds(column, value Text) bool {
	if text := strings.ToLower(value.String()); text == "now()" || text == "current_timestamp" {
		return true
	}
	if len(value) > 2 && value[1].is(".") && value[0].name() != "excluded" {
		value = value[2:]
	}
	if len(column) != 1 || len(value) < 3 || value[0].name() != column[0].name() || !value[1].is("+", "-") {
		return false
	}
	return !value[2:].withoutExcluded().Names(column[0].name())
}

// withoutExcluded leaves out the columns of the row that an INSERT proposes.
func (t Text) withoutExcluded() (rest Text) {
	for i, token := range t {
		if i < 2 || t[i-2].name() != "excluded" {
			rest = append(rest, token)
		}
	}
	return rest
}

// Change is the rows that an UPDATE or a DELETE is about.
type Change struct {
	Table  Text
	Alias  string // by which the statement names that table
	Source Text   // a FROM clause, with any WHERE clause, that finds those rows. Its parameters are numbered anew, and
	Params []int  // are these of the statement's, from 0
}

// Fits reports whether a statement with so many parameters has all those of the change.
func (c *Change) Fits(params int) bool {
	return !slices.ContainsFunc(c.Params, func(i int) bool { return i < 0 || i >= params })
}

// Changes returns the statement's own change, and those in its WITH clause.
func (t Text) Changes() (changes []*Change) {
	for i, first := range t {
		if !first.is("update", "delete") || i > 0 && !t[i-1].is("(", ")") {
			continue
		}
		var part Text
		for _, token := range t[i:] {
			if token.depth < first.depth {
				break
			}
			token.depth -= first.depth
			part = append(part, token)
		}
		if change := part.Change(); change != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

// Change returns nil for any other statement.
func (t Text) Change() *Change {
	rest, _ := t.cut("returning")
	rest, condition := rest.cut("where")
	var target, others Text
	switch {
	case t.startsWith("update"):
		target, rest = rest[1:].cut("set")
		_, others = rest.cut("from")
	case t.startsWith("delete"):
		_, rest = rest.cut("from")
		target, others = rest.cut("using")
	}
	table := target
	if table.startsWith("only") {
		table = table[1:]
	}
	if len(table) == 0 {
		return nil
	}
	length := 1
	for length+1 < len(table) && table[length].is(".") {
		length += 2
	}
	c := &Change{Table: table[:length], Alias: target[len(target)-1].text, Source: slices.Concat(target, others.after(","), condition.after("WHERE"))}
	for i, token := range c.Source {
		if number, isParam := strings.CutPrefix(token.text, "$"); isParam {
			n, _ := strconv.Atoi(number)
			if !slices.Contains(c.Params, n-1) {
				c.Params = append(c.Params, n-1)
			}
			c.Source[i].text = "$" + strconv.Itoa(slices.Index(c.Params, n-1)+1)
		}
	}
	return c
}

// after returns a clause with its keyword, or nothing if it is empty.
func (t Text) after(keyword string) Text {
	if len(t) == 0 {
		return nil
	}
	clause := append(Text{{text: keyword, spaced: true}}, t...)
	clause[1].spaced = true
	return clause
}
