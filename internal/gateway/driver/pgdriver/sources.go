package pgdriver

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog/sqltext"
)

// PostgreSQL does not record which tables a function uses. So this file follows a statement through the texts of its
// functions, views, rules and triggers. A name stands for all that has it in any schema, so no search path matters.
// That is for what must be known before a statement runs. Afterwards the server reports what it has done (observed.go).

const (
	// functionsSQL returns a function for each that is named in $1, and for those behind operators and casts. A name after a dot may be
	// a call with one argument. A function in C may write if it is volatile, unless it only makes ids, hashes or times.
	functionsSQL = `SELECT to_json(ARRAY(SELECT json_build_object('Name', proname, 'IsTrigger', prorettype = 'trigger'::regtype,
		'Body', CASE WHEN lanname IN ('sql', 'plpgsql') THEN coalesce(nullif(prosrc, ''), pg_get_functiondef(p.oid)) END,
		'Parameters', ARRAY(SELECT CASE WHEN NOT EXISTS (SELECT FROM pg_attribute WHERE attname = proargnames[i]::name
				AND strpos(lower(prosrc), lower((SELECT relname FROM pg_class WHERE oid = attrelid))) > 0) THEN proargnames[i] END
			FROM generate_series(1, pronargs) i WHERE coalesce(proargmodes[1:i] <@ '{i,b}', true) ORDER BY i))
		FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE (` + mayUseTablesSQL + `
				OR p.oid >= 16384 AND lanname = 'c' AND provolatile = 'v' AND probin !~ '/(uuid-ossp|pgcrypto|moddatetime)$')
			AND (proname = ANY (ARRAY(SELECT json_array_elements_text($1::json))::name[])
				OR pronargs > 0 AND '.' || proname IN (SELECT json_array_elements_text($1::json))
				OR p.oid IN (SELECT oprcode FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))))`

	// looksUpEveryRowSQL is true of a constraint that is a foreign key, and is checked for each new row.
	looksUpEveryRowSQL = `contype = 'f' AND conparentid = 0
		AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) AND NOT attnotnull)
		AND EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = pg_constraint.oid AND tgrelid = conrelid AND tgtype & 4 <> 0 AND tgenabled = 'O')`

	// namedRelationsSQL returns a relation for each that is named in $1.
	namedRelationsSQL = `SELECT to_json(ARRAY(SELECT json_build_object('OID', c.oid::int8, 'Name', relname, 'Root', ` + rootNameSQL + `,
		'Opaque', relkind = 'f' OR relkind = 'r' AND relhassubclass, 'Stored', relkind IN ('r', 'p'),
		'Parents', ARRAY(SELECT confrelid::int8 FROM pg_constraint WHERE conrelid = c.oid AND NOT condeferrable AND ` + looksUpEveryRowSQL + `),
		'Expressions', ARRAY(SELECT pg_get_expr(tree, c.oid) FROM (SELECT adbin FROM pg_attrdef WHERE adrelid = c.oid
			UNION ALL SELECT conbin FROM pg_constraint WHERE conrelid = c.oid) expressions (tree) WHERE tree::text ~ 'funcid [0-9]{5}'),
		'Columns', (SELECT json_object_agg(attnum, attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
		'Key', ARRAY(SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = c.oid AND indisprimary),
		'View', CASE relkind WHEN 'v' THEN pg_get_viewdef(c.oid) END,
		'Policies', ARRAY(SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid = c.oid),
		'Generated', (SELECT json_object_agg(attname, pg_get_expr(adbin, adrelid)) FROM pg_attribute
			JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = c.oid AND attgenerated <> ''),
		'Rules', ARRAY(SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = c.oid AND ev_type <> '1'),
		'Triggers', ARRAY(SELECT json_build_object('Type', tgtype, 'Call', quote_ident(proname) || '()',
				'Of', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr))) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
			WHERE tgrelid = ANY (family) AND NOT tgisinternal AND NOT ` + ownTriggerSQL + `),
		'Children', ARRAY(SELECT json_build_object('Name', child.relname, 'OnUpdate', confupdtype, 'OnDelete', confdeltype,
				'Columns', (SELECT json_object_agg(own.attname, parent.attname) FROM unnest(conkey, confkey) pair (own, parent)
					JOIN pg_attribute own ON (own.attrelid, own.attnum) = (conrelid, pair.own)
					JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, pair.parent)))
			FROM pg_constraint JOIN pg_class child ON child.oid = conrelid WHERE contype = 'f' AND confrelid = ANY (family)))
		FROM pg_class c, LATERAL (SELECT c.oid || ARRAY` + partitionsSQL + `) parts (family)
		WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
			AND relname = ANY (ARRAY(SELECT json_array_elements_text($1::json))::name[])))`
)

// withoutJIT spares these queries a compilation that would take far longer than they do. It needs no right to call set_config.
var withoutJIT = query{sql: "SET LOCAL jit = off"}

// relation is a table or a view, with all that takes part in its reads and writes.
type relation struct {
	OID             uint32
	Name, Root      string
	Opaque          bool     // another server or its heirs have its rows
	Stored          bool     // it is a table of this server's
	Parents         []uint32 // one for each foreign key that looks up every new row at once
	Expressions     []string // its defaults and checks that call a function of the user's
	Columns         map[uint16]string
	Key             []string
	Generated       map[string]string // the expressions of such columns
	View            string
	Policies, Rules []string
	Triggers        []rowTrigger
	Children        []child
}

type rowTrigger struct {
	Type int
	Call string
	Of   []string // the columns of its UPDATE OF
}

// child is a table whose foreign key refers to another.
type child struct {
	Name, OnUpdate, OnDelete string
	Columns                  map[string]string // each with the one to which it refers
}

func (r *relation) columnsInOrder() (names []string) {
	for _, number := range slices.Sorted(maps.Keys(r.Columns)) {
		names = append(names, r.Columns[number])
	}
	return names
}

type function struct {
	Name       string
	Body       string   // empty if it is in another language
	Parameters []string // a name is empty if the body may mean a column by it
	IsTrigger  bool
}

// code is a statement, with what is known of its arguments.
type code struct {
	sqltext.Text
	arguments sqltext.Arguments
	site      site
}

// site is where a write stands.
type site int

const (
	inCode      site = iota // of a function, a trigger, a rule or a view
	inStatement             // a step's own
	underLock               // its rows go with one that the step has locked, by a foreign key or by being that row
)

func codeOf(sql string) code {
	text := sqltext.Scan(sql)
	return code{text, text.Parameters(), inStatement}
}

// argumentsFrom returns those of each call that some statements make.
func (f function) argumentsFrom(callers []code) (calls []sqltext.Arguments) {
	assigned := sqltext.Variables(f.Body)
	for _, caller := range callers {
		if f.IsTrigger {
			calls = append(calls, caller.arguments.Without(assigned))
		} else {
			calls = append(calls, caller.Calls(f.Name, f.Parameters, assigned, caller.arguments)...)
		}
	}
	if calls == nil { // it is behind an operator or a cast
		return []sqltext.Arguments{nil}
	}
	return calls
}

// sources is one walk through the catalog. After an error it finds nothing more.
type sources struct {
	ctx        context.Context
	send       sender
	visited    map[string]bool
	bodies     []string // of the functions that it has met
	statements []code   // that eachWrite has met
	err        error
}

func newSources(ctx context.Context, send sender) *sources {
	return &sources{ctx: ctx, send: send, visited: map[string]bool{}}
}

// sourcesOn is for a connection that is in no transaction.
func sourcesOn(ctx context.Context, conn *pgconn.PgConn) *sources {
	return newSources(ctx, func(ctx context.Context, queries ...query) (int, error) {
		return 0, exchangeAndRollBack(ctx, conn, append([]query{withoutJIT}, queries...)...)
	})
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

func (s *sources) isNew(parts ...any) bool {
	key := fmt.Sprintln(parts...)
	visited := s.visited[key]
	s.visited[key] = true
	return !visited
}

func (s *sources) relations(names ...string) (found []*relation) {
	s.ask(namedRelationsSQL, names, &found)
	return found
}

// called returns the statements of all the functions that some code may call, at any depth. It is not known if they, or that code, may do more than they say.
func (s *sources) called(c code) (statements []code, known bool) {
	known = !c.IsOpaque()
	followed := map[string]bool{}
	for callers := []code{c}; len(callers) > 0; {
		var names []string
		for _, caller := range callers {
			names = slices.Concat(names, caller.Functions(), caller.Fields())
		}
		var functions []function
		s.ask(functionsSQL, names, &functions)
		first := len(statements)
		for _, f := range functions {
			for _, arguments := range f.argumentsFrom(callers) {
				call := fmt.Sprint(f.Body, arguments)
				if followed[call] {
					continue
				}
				followed[call], s.bodies = true, append(s.bodies, f.Body)
				for _, text := range sqltext.Statements(f.Body) {
					statements, known = append(statements, code{text, arguments, inCode}), known && f.Body != "" && !text.IsOpaque()
				}
			}
		}
		callers = statements[first:]
	}
	return statements, known
}

// read returns the relations that a query may use. Unless they are known, it may use any others too.
func (s *sources) read(text sqltext.Text) (used []*relation, known bool) {
	known = true
	for pending := []sqltext.Text{text}; len(pending) > 0; pending = pending[1:] {
		statements, shown := s.called(code{Text: pending[0]})
		known = known && shown
		var words []string
		for _, statement := range append(statements, code{Text: pending[0]}) {
			words = append(words, statement.WithoutInsertTargets().Words()...)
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
	}
	return used, known
}
