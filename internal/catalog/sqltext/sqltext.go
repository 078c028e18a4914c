// Package sqltext recognizes a few plain forms of PostgreSQL's SELECT, INSERT, UPDATE and DELETE.
//
// It is no parser, and vouches for nothing in a statement of any other form. Packages catalog and pgdriver call it.
package sqltext

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// lexeme is a line's comment, a string, a quoted name, the start of a comment or of a dollar quote, a parameter, a number, a word, or any other character.
var lexeme = regexp.MustCompile(`(?s)--[^\n\r]*|[eE]'(?:[^'\\]|\\.|'(?:\s*\n\s*)?')*'|'(?:[^']|'')*'|"(?:[^"]|"")*"|/\*|` +
	`\$(?:[` + letters + `][\d` + letters + `]*)?\$|\$\d+|\d+|[` + letters + `][\d$` + letters + `]*|\S`)

// letters can start a name. PostgreSQL counts all that is not ASCII among them.
const letters = `A-Za-z_\x{80}-\x{10FFFF}`

var commentMark = regexp.MustCompile(`/\*|\*/`)

// next returns the first lexeme, and where it starts. A comment or a dollar quote that is left open runs to the end.
func next(sql string) (text string, start int) {
	at := lexeme.FindStringIndex(sql)
	if at == nil {
		return "", 0
	}
	text, rest := sql[at[0]:at[1]], sql[at[0]:]
	switch {
	case text == "/*":
		open := 0
		for _, mark := range commentMark.FindAllStringIndex(rest, -1) {
			if rest[mark[0]] == '/' {
				open++
			} else {
				open--
			}
			if open == 0 {
				return rest[:mark[1]], at[0]
			}
		}
		return rest, at[0]
	case len(text) > 1 && text[0] == '$' && text[len(text)-1] == '$':
		_, after, _ := strings.Cut(rest[len(text):], text)
		return rest[:len(rest)-len(after)], at[0]
	}
	return text, at[0]
}

type token struct {
	text   string
	spaced bool // from the token before it
	depth  int  // of the brackets around it
}

// Text is a statement, or a part of one.
type Text []token

// Scan takes a backslash for an escape only in a string that starts with E, as the driver's sessions do.
func Scan(sql string) (t Text) {
	depth, spaced := 0, false
	for text, start := next(sql); text != ""; text, start = next(sql) {
		sql, spaced = sql[start+len(text):], spaced || start > 0
		switch {
		case text == ";", strings.HasPrefix(text, "--"), strings.HasPrefix(text, "/*"):
			spaced = true
			continue
		case text == ")", text == "]":
			depth--
		}
		t, spaced = append(t, token{text, spaced, depth}), false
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
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII { // which PostgreSQL leaves as it is
			return r
		}
		return unicode.ToLower(r)
	}, t.text)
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

func (t Text) has(words ...string) bool {
	return slices.ContainsFunc(t, func(token token) bool { return token.is(words...) })
}

// NamesAWholeRow reports whether an expression of a plan has one, such as t.*.
func (t Text) NamesAWholeRow() bool { return strings.Contains(t.String(), ".*") }

// ColumnsOf returns the columns that an expression of a plan takes from a table. A name that stands alone is one too.
func (t Text) ColumnsOf(alias string) (names []string) {
	for i, token := range t {
		if len(t) == 1 || i >= 2 && t[i-1].is(".") && t[i-2].name() == alias {
			names = append(names, token.name())
		}
	}
	return names
}

// Assigned returns the columns that an UPDATE sets. It returns nil for any other statement.
func (t Text) Assigned() []string {
	if !t.startsWith("update") || t.Change() == nil {
		return nil
	}
	return t.setList()
}

func (t Text) setList() (names []string) {
	t, _ = t.cut("returning")
	t, _ = t.cut("where")
	for _, rest := t.cut("set"); len(rest) > 0; _, rest = rest.cut(",") {
		columns, _ := rest.cut("=")
		for i, token := range columns { // such as a, a[1], a.b or (a, b)
			if i == 0 && !token.is("(") || token.depth == 1 && columns.startsWith("(") && columns[i-1].is("(", ",") {
				names = append(names, token.name())
			}
		}
	}
	return names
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
	if t.startsWith("with") {
		main := slices.IndexFunc(t, func(token token) bool { return token.depth == 0 && token.is("insert", "update") })
		return main >= 0 && !t[:main].has("update", "delete", "merge") && t[main:].OnlyAdds()
	}
	if !t.startsWith("insert") && !t.startsWith("update") {
		return false
	}
	return len(t.Added()) == len(t.assignments())
}

// Added returns the columns to which an UPDATE or an upsert only adds.
func (t Text) Added() (columns []string) {
	isTarget := func(qualifier token) bool { return !qualifier.is(otherRows...) }
	if change := t.Change(); change != nil {
		isTarget = func(qualifier token) bool { return qualifier.name() == token{text: change.Alias}.name() }
	}
	for _, assignment := range t.assignments() {
		if adds(assignment, isTarget) {
			columns = append(columns, assignment[0].name())
		}
	}
	return columns
}

// assignments returns the items of a SET clause.
func (t Text) assignments() []Text {
	_, t = t.cut("set")
	for _, clause := range []string{"returning", "where", "from"} {
		t, _ = t.cut(clause)
	}
	return t.split(",")
}

// adds reports whether a value is its column plus or minus some arithmetic, or is the present time.
func adds(assignment Text, isTarget func(qualifier token) bool) bool {
	column, value := assignment.cut("=")
	if text := strings.ToLower(value.String()); text == "now()" || text == "current_timestamp" {
		return true
	}
	if len(value) > 1 && value[0].is("coalesce") {
		if items := value[1:].list(); len(items) == 2 && items[1].String() == "0" {
			value = slices.Concat(items[0], value.afterBrackets())
		}
	}
	if len(value) > 2 && value[1].is(".") && isTarget(value[0]) {
		value = value[2:]
	}
	if len(column) != 1 || len(value) < 3 || value[0].name() != column[0].name() || !value[1].is("+", "-") {
		return false
	}
	return !value[2:].withoutOtherRows().Names(column[0].name())
}

// otherRows are the row that an INSERT proposes, and those of a trigger.
var otherRows = []string{"excluded", "new", "old"}

// withoutOtherRows leaves out their columns.
func (t Text) withoutOtherRows() (rest Text) {
	for i, token := range t {
		if i < 2 || !t[i-1].is(".") || !t[i-2].is(otherRows...) {
			rest = append(rest, token)
		}
	}
	return rest
}

// Change is the rows that an UPDATE, a DELETE or a locking SELECT is about.
type Change struct {
	Table  Text
	Alias  string // by which the statement names that table
	Source Text   // a FROM clause, with any WHERE clause, that finds those rows. Its parameters are numbered anew, and
	Params []int  // are these of the statement's, from 0
	// Locking is the locking clause of a SELECT. Source is then the rest of that SELECT, and there is no Table.
	Locking Text
	Counted bool // the statement's count of rows is that of Source
}

// Fits reports whether a statement with so many parameters has all those of the change.
func (c *Change) Fits(params int) bool {
	return !slices.ContainsFunc(c.Params, func(i int) bool { return i < 0 || i >= params })
}

// Changes returns the statement's own change, and those in its WITH clause and its subqueries.
func (t Text) Changes() (changes []*Change) {
	for i, first := range t {
		if !first.is("select") && (!first.is("update", "delete") || i > 0 && !t[i-1].is("(", ")")) {
			continue
		}
		part := t.partAt(i)
		if change := part.Change(); change != nil {
			change.Counted = i == 0 && first.is("delete") && !part.has("using")
			changes = append(changes, change)
		}
	}
	return changes
}

// Change returns nil for any other statement.
func (t Text) Change() *Change {
	rest, _ := t.cut("returning")
	if t.startsWith("select") {
		return rest.lockingSelect()
	}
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
	return c.renumbered()
}

// lockingSelect returns nil unless the SELECT locks all the rows that it finds.
func (t Text) lockingSelect() *Change {
	if before, after := t.cut("conflict"); after != nil { // of the INSERT that it is in
		t = before[:len(before)-1]
	}
	query, locking := t.cut("for")
	if len(locking) == 0 || locking.has("skip") {
		return nil
	}
	locking = t[len(query):]
	for _, clause := range []string{"limit", "offset", "fetch"} { // all that may follow
		locking, _ = locking.cut(clause)
	}
	c := &Change{Source: slices.Clone(query), Locking: locking}
	if limits := t[len(query)+len(locking):]; len(limits) > 0 {
		c.Source = append(c.Source, limits[1:].after(limits[0].text)...)
	}
	return c.renumbered()
}

func (c *Change) renumbered() *Change {
	for i, token := range c.Source {
		if number, isParam := strings.CutPrefix(token.text, "$"); isParam && !strings.HasSuffix(number, "$") {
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
