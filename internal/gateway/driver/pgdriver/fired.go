package pgdriver

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog/sqltext"
)

// This file lists the writes that a step may make: its own, those of its functions, and all that these fire.

// write is one of them.
type write struct {
	sqltext.Write
	table   *relation // nil if no text shows it
	site    site
	adds    bool             // it is an insert or an add, and so overwrites nothing
	stored  bool             // its row is in the table by the time that the code which it fires runs
	columns []string         // that it may set
	fixed   map[string][]int // the columns whose values its condition dictates
}

// These are the bits of pg_trigger.tgtype.
var triggerBits = map[sqltext.Verb]int{sqltext.Insert: 4, sqltext.Delete: 8 | 32, sqltext.Update: 16}

const beforeBit = 2

// eachWrite visits the writes of some code, which an earlier write may have fired.
func (s *sources) eachWrite(c code, after write, visit func(write)) {
	if !s.isNew(c.Text, c.arguments, after.Write, after.stored) {
		return
	}
	statements, known := s.called(c)
	if !known {
		visit(write{})
	}
	for _, statement := range append(statements, c) {
		s.statements = append(s.statements, statement)
		for _, w := range statement.Writes() {
			s.follow(w, statement, after, visit)
		}
	}
}

func (s *sources) follow(text sqltext.Write, in code, after write, visit func(write)) {
	for _, r := range s.relations(text.Table) {
		rewritten := s.setBeforeWrites(r)
		w := write{
			Write: text, table: r, site: in.site, adds: text.Verb == sqltext.Insert || text.Text.OnlyAdds(),
			columns: r.columnsAmong(text.Assigned()), fixed: text.Fixed(r.columnsInOrder(), in.arguments),
		}
		if w.amends(after) {
			w.site, w.adds, w.fixed = underLock, w.adds || after.adds, maps.Clone(after.fixed)
		}
		w.columns = slices.Concat(w.columns, slices.DeleteFunc(r.columnsInOrder(), func(column string) bool { return !rewritten(column) }))
		if text.IsUpsert() {
			maps.DeleteFunc(w.fixed, func(column string, _ []int) bool { return rewritten(column) })
		}
		row := text.Row(r.columnsInOrder(), in.arguments)
		maps.DeleteFunc(row, func(name string, _ []int) bool {
			column, isNew := strings.CutPrefix(name, "new.")
			return (isNew || text.IsUpsert()) && rewritten(strings.TrimPrefix(column, "old."))
		})
		if s.isNew(r.OID, text, w.site, w.adds, w.fixed, row) {
			visit(w)
			s.fire(w, row, visit)
		}
	}
}

// amends reports whether w is a trigger's update of the very row that has fired it. That counts as a part of the first write.
// Before an insert, the row with that key is an older one.
func (w write) amends(first write) bool {
	if !first.stored || first.table.OID != w.table.OID || len(w.table.Key) == 0 || w.Verb != sqltext.Update {
		return false
	}
	return !slices.ContainsFunc(w.table.Key, func(column string) bool {
		return w.Fixed(w.table.columnsInOrder(), sqltext.Arguments{"new." + column: {0}})[column] == nil
	})
}

// columnsAmong returns all the columns, unless there are names and each is a column's.
func (r *relation) columnsAmong(names []string) []string {
	all := slices.Sorted(maps.Values(r.Columns))
	if names == nil || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(all, name) }) {
		return all
	}
	return names
}

// setBeforeWrites tells which columns of a new row a table's BEFORE triggers may set.
func (s *sources) setBeforeWrites(r *relation) func(column string) bool {
	var assigned []string
	for _, trigger := range r.Triggers {
		if trigger.Type&beforeBit == 0 {
			continue
		}
		var functions []function
		s.ask(functionsSQL, sqltext.Scan(trigger.Call).Functions(), &functions)
		for _, f := range functions {
			assigned = append(assigned, sqltext.Variables(f.Body)...)
		}
	}
	return func(column string) bool {
		_, generated := r.Generated[column]
		return generated || slices.Contains(assigned, "new") || slices.Contains(assigned, "new."+column)
	}
}

// fire visits what follows from a write. row has the arguments of its triggers.
func (s *sources) fire(w write, row sqltext.Arguments, visit func(write)) {
	r := w.table
	if r.Opaque && !w.adds {
		visit(write{})
	}
	for _, expression := range r.Expressions {
		if w.Verb != sqltext.Delete {
			s.eachWrite(code{Text: sqltext.Scan(expression)}, write{}, visit)
		}
	}
	if view := sqltext.Scan(r.View); view != nil {
		for _, base := range s.relations(view.Words()...) {
			s.follow(w.Through(view, base.Name), code{}, w, visit)
		}
	}
	for _, rule := range r.Rules {
		s.eachWrite(code{Text: sqltext.Scan(rule)}, w, visit)
	}
	for _, trigger := range r.Triggers {
		if trigger.firesOn(w) {
			w.stored = trigger.Type&beforeBit == 0
			s.eachWrite(code{sqltext.Scan(trigger.Call), row, inCode}, w, visit)
		}
	}
	for _, child := range r.Children {
		for _, cascade := range sqltext.Scan(child.statementAfter(w)).Writes() {
			s.follow(cascade, code{arguments: row, site: underLock}, w, visit)
		}
	}
}

func (t rowTrigger) firesOn(w write) bool {
	sets := func(column string) bool { return w.table.Generated[column] != "" || slices.Contains(w.columns, column) }
	return t.Type&triggerBits[w.Verb] != 0 && (w.Verb != sqltext.Update || len(t.Of) == 0 || slices.ContainsFunc(t.Of, sets))
}

// statementAfter returns what a foreign key does after a write to its parent, as a trigger would say it.
func (c child) statementAfter(w write) string {
	var columns, matches []string
	var reached bool
	for _, column := range slices.Sorted(maps.Keys(c.Columns)) {
		reached = reached || slices.Contains(w.columns, c.Columns[column])
		columns = append(columns, pgx.Identifier{column}.Sanitize())
		matches = append(matches, pgx.Identifier{column}.Sanitize()+" = "+pgx.Identifier{"old", c.Columns[column]}.Sanitize())
	}
	table, where := pgx.Identifier{c.Name}.Sanitize(), " WHERE "+strings.Join(matches, " AND ")
	switch action := map[sqltext.Verb]string{sqltext.Update: c.OnUpdate, sqltext.Delete: c.OnDelete}[w.Verb]; {
	case !reached:
	case action == "c" && w.Verb == sqltext.Delete:
		return "DELETE FROM " + table + where
	case action == "c", action == "n", action == "d": // CASCADE, SET NULL and SET DEFAULT
		return "UPDATE " + table + " SET (" + strings.Join(columns, ", ") + ") = (NULL)" + where
	}
	return ""
}
