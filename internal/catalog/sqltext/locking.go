package sqltext

import "slices"

// LockingRead is a table, or a view, whose rows a SELECT locks. Like an UPDATE, it misses a row that is replaced meanwhile.
type LockingRead struct {
	Table string // without its schema
	alias string
	query Text // nil if the table stands in brackets, where the condition may mean another
}

// Fixed takes the columns of the table.
func (r LockingRead) Fixed(columns []string, a Arguments) map[string][]int {
	return r.query.fixedIn(r.alias, columns, a)
}

// LockingReads finds them anywhere in a statement of SQL or of PL/pgSQL, and maybe some names of no table.
// It leaves out those with SKIP LOCKED, which may miss any row.
func (t Text) LockingReads() (reads []LockingRead) {
	for i, first := range t {
		if !first.is("select", "perform") {
			continue
		}
		part, _ := t.partAt(i).cut("loop")
		query, locking := part.cut("for")
		if len(locking) == 0 || !locking[0].is("update", "share", "no", "key") || locking.has("skip") {
			continue
		}
		_, locked := locking.cut("of")
		for _, read := range query.tablesOfQuery() {
			if locked == nil || locking.has("for") || read.query == nil || locked.Names(read.alias) {
				reads = append(reads, read)
			}
		}
	}
	return reads
}

func (t Text) tablesOfQuery() (tables []LockingRead) {
	_, from := t.cut("from")
	for _, clause := range []string{"where", "order", "limit"} {
		from, _ = from.cut(clause)
	}
	for i, first := range from {
		if i > 0 && !from[i-1].is("from", "join", ",", "(") || first.is("(") {
			continue
		}
		read := LockingRead{Table: from[i:].table()}
		if first.depth == 0 {
			read.alias, read.query = from[i:].aliasOf(read.Table), t
		}
		tables = append(tables, read)
	}
	return tables
}

// aliasOf takes the table with which an item of a FROM clause starts.
func (t Text) aliasOf(table string) string {
	for len(t) > 1 && (t.startsWith("only") || t.startsWith(".") || t[1].is(".")) {
		t = t[1:]
	}
	rest := slices.DeleteFunc(slices.Clone(t[1:]), func(token token) bool { return token.is("as") })
	if len(rest) == 0 || rest[0].is(",", "join", "inner", "left", "right", "full", "cross", "natural", "on", "using", "into") {
		return table
	}
	return rest[0].name()
}
