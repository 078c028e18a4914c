package sqltext

import "slices"

// Verb is what a write does to a row.
type Verb int

const (
	Insert Verb = iota
	Update
	Delete
)

// Write is one way in which a statement changes a table. An upsert or a MERGE has several.
type Write struct {
	Verb  Verb
	Table string // without its schema
	Text  Text   // the part of the statement that makes it
}

// Assigned returns the columns that an UPDATE or an upsert sets, or nil if the write may change any.
func (w Write) Assigned() []string {
	if w.Verb != Update || w.Text.startsWith("merge") {
		return nil
	}
	return w.Text.setList()
}

// IsUpsert reports whether the write is the update that an INSERT makes on a conflict.
func (w Write) IsUpsert() bool { return w.Verb == Update && w.Text.startsWith("insert") }

// Searches reports whether the write looks for its rows, which an insert or an upsert does not.
func (w Write) Searches() bool {
	return w.Verb != Insert && !w.IsUpsert() && !w.Text.startsWith("truncate")
}

// Through returns a write to a view as one to a table of that view's query.
func (w Write) Through(view Text, table string) Write {
	assigned := w.Assigned()
	for i := 1; i < len(view); i++ {
		if view[i-1].is("as") && slices.Contains(assigned, view[i].name()) { // the table has another name for it
			return Write{Verb: w.Verb, Table: table}
		}
	}
	return Write{w.Verb, table, w.Text}
}

// Statements splits the body of a function at its semicolons.
func Statements(body string) (statements []Text) {
	from, at := 0, 0
	for text, start := next(body); text != ""; text, start = next(body[at:]) {
		at += start + len(text)
		if text == ";" {
			statements, from = append(statements, Scan(body[from:at])), at
		}
	}
	return append(statements, Scan(body[from:]))
}

// IsOpaque reports whether a statement may use tables that it does not name, or change them in a way that Writes does not list.
func (t Text) IsOpaque() bool {
	for i, token := range t {
		first := i == 0 || t[i-1].is("begin", "then", "else", "loop")
		if first && token.is("do", "alter", "drop", "refresh", "copy") || token.is("execute") {
			return true
		}
	}
	return slices.ContainsFunc(t.Functions(), runsItsArgument.MatchString)
}

// Writes finds them anywhere in a statement of SQL or of PL/pgSQL.
func (t Text) Writes() (writes []Write) {
	for i, first := range t {
		if !first.is("insert", "update", "delete", "merge", "truncate") {
			continue
		}
		part := t.partAt(i)
		add := func(target Text, verbs ...Verb) {
			for _, verb := range verbs {
				writes = append(writes, Write{verb, target.table(), part})
			}
		}
		switch rest := part[1:]; {
		case first.is("insert") && rest.startsWith("into"):
			add(rest[1:], Insert)
			if _, assignments := rest.cut("set"); assignments != nil {
				add(rest[1:], Update)
			}
		case first.is("update") && !rest.startsWith("set") && (i == 0 || !t[i-1].is("for", "key")):
			add(rest, Update)
		case first.is("delete") && rest.startsWith("from"):
			add(rest[1:], Delete)
		case first.is("merge") && rest.startsWith("into"):
			add(rest[1:], Insert, Update, Delete)
		case first.is("truncate"):
			for ; len(rest) > 0; _, rest = rest.cut(",") {
				add(rest, Delete)
			}
		}
	}
	return writes
}

// WithoutInsertTargets leaves out the name that follows each INSERT INTO.
func (t Text) WithoutInsertTargets() (rest Text) {
	for i := 0; i < len(t); i++ {
		rest = append(rest, t[i])
		if i > 0 && t[i-1].is("insert") && t[i].is("into") {
			i++
			for i+2 < len(t) && t[i+1].is(".") {
				i += 2
			}
		}
	}
	return rest
}

// partAt returns the text from a token to the end of the brackets that it is in.
func (t Text) partAt(i int) (part Text) {
	for _, token := range t[i:] {
		if token.depth < t[i].depth {
			break
		}
		token.depth -= t[i].depth
		part = append(part, token)
	}
	return part
}

// table returns the name, without its schema, of the table with which the text starts.
func (t Text) table() string {
	for t.startsWith("table") || t.startsWith("only") {
		t = t[1:]
	}
	for len(t) > 2 && t[1].is(".") {
		t = t[2:]
	}
	if len(t) == 0 {
		return ""
	}
	return t[0].name()
}
