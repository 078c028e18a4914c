package pgdriver

import (
	"context"
	"encoding/json"
	"slices"

	"sluice/internal/catalog/sqltext"
)

// PostgreSQL does not record which tables a function uses. So this file follows a statement through the texts of its
// functions, views, rules and triggers. A name stands for all that has it in any schema, so no search path matters.

const (
	// functionsSQL returns the bodies of the functions named in $1, and of those behind operators and casts. One in another language is null.
	functionsSQL = `SELECT to_json(ARRAY(SELECT CASE WHEN lanname IN ('sql', 'plpgsql') THEN coalesce(nullif(prosrc, ''), pg_get_functiondef(p.oid)) END
		FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE ` + mayUseTablesSQL + `
			AND (proname = ANY (ARRAY(SELECT json_array_elements_text($1::json))::name[])
				OR p.oid IN (SELECT oprcode FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))))`

	// namedRelationsSQL returns a relation for each that is named in $1.
	namedRelationsSQL = `SELECT to_json(ARRAY(SELECT json_build_object('OID', c.oid::int8, 'Name', relname, 'Root', ` + rootNameSQL + `,
		'Opaque', relkind = 'f' OR relkind = 'r' AND relhassubclass,
		'Columns', (SELECT json_object_agg(attnum, attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
		'View', CASE relkind WHEN 'v' THEN pg_get_viewdef(c.oid) END,
		'Policies', ARRAY(SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid = c.oid),
		'Generated', (SELECT json_object_agg(attname, pg_get_expr(adbin, adrelid)) FROM pg_attribute
			JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = c.oid AND attgenerated <> ''),
		'Rules', ARRAY(SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = c.oid AND ev_type <> '1'),
		'Triggers', ARRAY(SELECT json_build_object('Type', tgtype, 'Call', quote_ident(proname) || '()') FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
			WHERE tgrelid = ANY (family) AND NOT tgisinternal AND NOT ` + ownTriggerSQL + `),
		'Children', ARRAY(SELECT json_build_object('Name', child.relname, 'OnUpdate', confupdtype, 'OnDelete', confdeltype,
				'Key', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey)))
			FROM pg_constraint JOIN pg_class child ON child.oid = conrelid WHERE contype = 'f' AND confrelid = ANY (family)))
		FROM pg_class c, LATERAL (SELECT c.oid || ARRAY` + partitionsSQL + `) parts (family)
		WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
			AND relname = ANY (ARRAY(SELECT json_array_elements_text($1::json))::name[])))`
)

// relation is a table or a view, with all that takes part in its reads and writes.
type relation struct {
	OID             uint32
	Name, Root      string
	Opaque          bool // another server or its heirs have its rows
	Columns         map[uint16]string
	Generated       map[string]string // the expressions of such columns
	View            string
	Policies, Rules []string
	Triggers        []struct {
		Type int
		Call string
	}
	Children []struct { // whose foreign keys refer to it
		Name, OnUpdate, OnDelete string
		Key                      []string
	}
}

// triggerBits are those of pg_trigger.tgtype.
var triggerBits = map[sqltext.Verb]int{sqltext.Insert: 4, sqltext.Delete: 8 | 32, sqltext.Update: 16}

// sources is one walk through the catalog. After an error it finds nothing more.
type sources struct {
	ctx     context.Context
	send    sender
	visited map[any]bool
	err     error
}

func newSources(ctx context.Context, send sender) *sources {
	return &sources{ctx: ctx, send: send, visited: map[any]bool{}}
}

func (s *sources) ask(sql string, names []string, into any) {
	if s.err != nil {
		return
	}
	var text string
	if _, s.err = s.send(s.ctx, query{sql: sql, params: texts(jsonList(append([]string{}, names...))), onRow: scan(&text)}); s.err == nil {
		s.err = json.Unmarshal([]byte(text), into)
	}
}

func (s *sources) isNew(key any) bool {
	visited := s.visited[key]
	s.visited[key] = true
	return !visited
}

func (s *sources) relations(names ...string) (found []*relation) {
	s.ask(namedRelationsSQL, names, &found)
	return found
}

// called returns the statements of all the functions that a text may call, at any depth. It is not known if they, or the text, may do more than they say.
func (s *sources) called(text sqltext.Text) (statements []sqltext.Text, known bool) {
	known = !text.IsOpaque()
	var followed []string
	for names, more := text.Functions(), true; more; more = len(names) > 0 {
		var bodies []string
		s.ask(functionsSQL, names, &bodies)
		names = nil
		for _, body := range bodies {
			if slices.Contains(followed, body) {
				continue
			}
			followed = append(followed, body)
			for _, statement := range sqltext.Statements(body) {
				statements, names = append(statements, statement), append(names, statement.Functions()...)
				known = known && body != "" && !statement.IsOpaque()
			}
		}
	}
	return statements, known
}

// read returns the relations that a query may use, and all the texts through which it does.
func (s *sources) read(text sqltext.Text) (used []*relation, through []sqltext.Text, known bool) {
	for pending := []sqltext.Text{text}; len(pending) > 0; pending = pending[1:] {
		statements, known := s.called(pending[0])
		var words []string
		for _, statement := range append(statements, pending[0]) {
			through, words = append(through, statement), append(words, statement.Words()...)
		}
		for _, r := range s.relations(words...) {
			if slices.ContainsFunc(used, func(other *relation) bool { return other.OID == r.OID }) {
				continue
			}
			used, known = append(used, r), known && !r.Opaque
			for _, source := range append(r.Policies, r.View) {
				if source != "" {
					pending = append(pending, sqltext.Scan(source))
				}
			}
		}
		if !known {
			return nil, nil, false
		}
	}
	return used, through, true
}

// origin is how a step comes to make a write. A write that is reached in several steps has the last of their origins in this list.
type origin int

const (
	ownText     origin = iota
	calledCode         // a function of the statement's, or a view that it writes to
	afterAWrite        // a trigger, a rule or a foreign key
	afterADelete
)

// writeVisitor is given each write that a step may make, with a nil table for those that no text shows. It says whether to follow what that write fires.
type writeVisitor func(w sqltext.Write, table *relation, from origin) bool

func (s *sources) eachWrite(text sqltext.Text, from origin, visit writeVisitor) {
	if !s.isNew([2]any{text.String(), from}) {
		return
	}
	for _, w := range text.Writes() {
		s.follow(w, from, visit)
	}
	statements, known := s.called(text)
	if !known {
		visit(sqltext.Write{Verb: sqltext.Update}, nil, max(from, calledCode))
	}
	for _, statement := range statements {
		for _, w := range statement.Writes() {
			s.follow(w, max(from, calledCode), visit)
		}
	}
}

func (s *sources) follow(w sqltext.Write, from origin, visit writeVisitor) {
	if !s.isNew([4]any{w.Verb, w.Table, w.Text.String(), from}) {
		return
	}
	for _, r := range s.relations(w.Table) {
		fired := max(from, afterAWrite)
		switch {
		case r.View != "":
			fired = max(from, calledCode)
		case w.Verb == sqltext.Delete:
			fired = afterADelete
		}
		if !visit(w, r, from) {
			continue
		}
		if r.Opaque {
			visit(w, nil, from)
		}
		if view := sqltext.Scan(r.View); view != nil {
			for _, base := range s.relations(view.Words()...) {
				s.follow(w.Through(view, base.Name), fired, visit)
			}
		}
		for _, rule := range r.Rules {
			s.eachWrite(sqltext.Scan(rule), fired, visit)
		}
		for _, trigger := range r.Triggers {
			if trigger.Type&triggerBits[w.Verb] != 0 {
				s.eachWrite(sqltext.Scan(trigger.Call), fired, visit)
			}
		}
		for _, cascade := range r.cascades(w) {
			s.follow(cascade, fired, visit)
		}
	}
}

// cascades returns the writes that foreign keys make after one to r.
func (r *relation) cascades(w sqltext.Write) (writes []sqltext.Write) {
	assigned := r.columnsAmong(w.Assigned())
	for _, child := range r.Children {
		if !slices.ContainsFunc(child.Key, func(column string) bool { return slices.Contains(assigned, column) }) {
			continue
		}
		switch map[sqltext.Verb]string{sqltext.Update: child.OnUpdate, sqltext.Delete: child.OnDelete}[w.Verb] {
		case "c":
			writes = append(writes, sqltext.Write{Verb: w.Verb, Table: child.Name})
		case "n", "d": // SET NULL and SET DEFAULT
			writes = append(writes, sqltext.Write{Verb: sqltext.Update, Table: child.Name})
		}
	}
	return writes
}
