package pgdriver

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A SQL read or a search names no row, so the guard keeps each table that it has used. The promise learns those from the locks that
// the read takes, and so needs no knowledge of views or functions. It reads only once the tables' present writers have ended. Otherwise:
//
//	another program closes an account, and the guard has no entry     a promise reads that the account is open, and makes its entry
//	the program commits                                               the call is sent

const (
	// usedTablesSQL lists the tables that the session has locked, apart from Sluice's own, each as a usedTable. $1 has the held columns by table.
	usedTablesSQL = `SELECT coalesce(json_agg(json_build_object('Schema', root.relnamespace::regnamespace, 'Name', quote_ident(root.relname),
			'Stored', c.relkind IN ('r', 'p'), 'Held', (SELECT min(value) FROM json_each_text($1::json) WHERE to_regclass(key) = root.oid),
			'Keepers', ARRAY(SELECT encode(tgargs, 'hex') FROM pg_trigger WHERE ` + firesSQL + `
				AND (tgrelid, tgname) IN ((c.oid, 'sluice_room_read'), (root.oid, 'sluice_room_read_truncate')))) ORDER BY root.oid), '[]')
		FROM pg_locks JOIN pg_class c ON c.oid = relation JOIN pg_class root ON root.oid = coalesce(pg_partition_root(c.oid), c.oid)
		WHERE pid = pg_backend_pid() AND c.oid >= 16384 AND c.relkind NOT IN ('v', 'i', 'I', 'S', 't', 'c')
			AND c.relname NOT IN ('sluice_calls', 'sluice_progress', 'sluice_verdicts') AND c.relnamespace IS DISTINCT FROM to_regnamespace('sluice_guard')
			AND NOT (starts_with(c.relname, '` + pinsPrefix + `') AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'promise'))`

	// mayUseSQL lists the tables and views that the statement $1 may use, once the session has parsed it: those that it has locked, and those that its functions mention.
	mayUseSQL = `WITH RECURSIVE locked AS (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()),
		reached (source, called) AS (SELECT source COLLATE "C", false FROM (SELECT $1::text
				UNION ALL SELECT pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'v' AND oid >= 16384 AND oid IN (TABLE locked)
				UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid IN (TABLE locked)) texts (source)
			UNION SELECT coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C", true FROM reached, pg_proc p, LATERAL (SELECT proname::text) one (name)
				WHERE ` + mayUseTablesSQL + ` AND ` + mentionsSQL + `)
		SELECT oid::regclass FROM pg_class, LATERAL (SELECT relname::text) one (name)
		WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v') AND relpersistence <> 't' AND has_schema_privilege(relnamespace, 'USAGE')
			AND has_any_column_privilege(oid, 'SELECT') AND (oid IN (TABLE locked) OR EXISTS (SELECT FROM reached WHERE called AND ` + mentionsSQL + `))`

	admitReaderSQL = `SELECT sluice_guard.admit_reader($1)`
	keepTableSQL   = `INSERT INTO sluice_guard.kept VALUES ($1, $2, $3)`

	// rehearsingSQL lets a transaction that will be rolled back write to a kept table. Its workflow then queues in the log, where it cannot starve.
	rehearsingSQL = `SET LOCAL sluice_guard.rehearsal = on`
)

// usedTable is one that a read uses. A partition goes by its whole table's name.
type usedTable struct {
	Schema, Name string // as they would stand in SQL
	Held         string
	Stored       bool     // it is no foreign table or materialized view, whose changes fire no trigger
	Keepers      []string // the arguments of its triggers
}

func (u usedTable) String() string { return u.Schema + "." + u.Name }

// id stands for the table in the guard. It is positive.
func (u usedTable) id() int32 {
	digest := sha256.Sum256([]byte(u.String()))
	return int32(binary.BigEndian.Uint32(digest[:])>>1 | 1)
}

func (u usedTable) hasTriggers() bool {
	arguments := fmt.Sprintf("%x", fmt.Sprint(u.id(), "\x00", u.Held, "\x00"))
	return slices.Equal(u.Keepers, []string{arguments, arguments})
}

// statements makes the triggers.
func (u usedTable) statements() string {
	function := fmt.Sprintf("%s.%s%x", u.Schema, keeperPrefix, u.id())
	call := fmt.Sprintf("EXECUTE FUNCTION %s('%d', %s);", function, u.id(), quoteText(u.Held))
	return besidePromises(keeperFunction(function+"()", "trigger", passUnchanged(u.Held)+"PERFORM sluice_guard.admit_writer(tg_argv[0]::int, tg_table_name);") +
		fmt.Sprintf(" CREATE OR REPLACE TRIGGER sluice_room_read AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW %s", u, call) +
		" " + inEachPartition("CREATE OR REPLACE TRIGGER sluice_room_read_truncate AFTER TRUNCATE ON ", u.String(), " "+call) +
		" " + fireAlways(function+"()"))
}

// usedTables returns those that a transaction has locked after some queries.
func (d *Driver) usedTables(ctx context.Context, send sender, queries ...query) (used []usedTable, err error) {
	held := map[string]string{}
	for _, records := range d.service.Postgres.Collections {
		if column := records.Promising.HeldColumn; column != "" {
			held[pgx.Identifier(records.Table.Name).Sanitize()] = column
		}
	}
	columns, _ := json.Marshal(held) // strings always can be
	var text string
	if _, err := send(ctx, append(queries, query{sql: usedTablesSQL, params: [][]byte{columns}, onRow: scan(&text)})...); err != nil {
		return nil, err
	}
	return used, json.Unmarshal([]byte(text), &used)
}

// tablesOfText returns those that a statement may use, as far as its text shows. It needs a transaction that has used no others.
func (d *Driver) tablesOfText(ctx context.Context, send sender, sql string) ([]usedTable, error) {
	var opens []query // which also lock a table's children, and a view's tables
	open := func(_ []pgconn.FieldDescription, c [][]byte) {
		opens = append(opens, query{sql: "SELECT FROM " + string(c[0]) + " LIMIT 0", parseAgain: true})
	}
	parse := query{sql: sql, onlyParse: true, onTypes: func([]uint32) error { return nil }}
	if _, err := send(ctx, parse, query{sql: keepPlansSQL}, query{sql: mayUseSQL, params: texts(sql), onRow: open}); err != nil {
		return nil, err
	}
	return d.usedTables(ctx, send, opens...)
}

// tablesOfRead makes a read in another session, and returns the tables that it has used. A read that fails loses its locks, and so is judged by its text.
func (s *stepper) tablesOfRead(ctx context.Context, step *driver.Step) (used []usedTable, err error) {
	err = s.driver.readApart(ctx, s.timeLeft(), func(other *transaction) error {
		other.pending = append(other.pending, query{sql: "SET TRANSACTION READ ONLY"}, query{sql: "SAVEPOINT reading"})
		read, err := other.callQuery(ctx, step.Call)
		if err == nil {
			used, err = s.driver.usedTables(ctx, other.send, read)
		}
		if err == nil || causeOf(err) != causeIntent {
			return err
		}
		other.pending = append(other.pending, query{sql: "ROLLBACK TO reading"})
		used, err = s.driver.tablesOfText(ctx, other.send, step.Call.Request().Statement.SQL)
		return err
	})
	return used, s.apart(ctx, err)
}

// keepTables precedes a promise's steps. It shuts other writers out of the tables that its reads use, and returns the queries that enter those in the guard.
func (s *stepper) keepTables(ctx context.Context) (entries []query, err error) {
	hasSecondPass := slices.ContainsFunc(s.Steps, func(step driver.Step) bool { return step.Reservation != wire.Reservation_UNRESERVED })
	if !s.Pass.Guarded || !hasSecondPass { // see keepsRow
		return nil, nil
	}
	for i := range s.Steps {
		step := &s.Steps[i]
		if !step.ReadsCommitted() {
			continue
		}
		s.step = i
		if guarded, err := hasGuard(ctx, s.send); err != nil {
			return nil, err
		} else if !guarded {
			return nil, unguardedf("nothing would keep what %s has found while the call is out"+runCheck, step.Call.Tool.Name)
		}
		ids, err := s.lockTablesOf(ctx, step)
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			if step.Call.Tool.Unlisted { // a search: see admit_writer in guard.sql
				id = -id
			}
			entries = append(entries, query{sql: keepTableSQL, params: texts(s.Pass.Cluster, number(s.Pass.Promise), fmt.Sprint(id))})
		}
	}
	s.step = -1
	return entries, nil
}

// lockTablesOf goes on until a read uses only tables that were locked before it began, since what a function finds in one may lead it to another.
func (s *stepper) lockTablesOf(ctx context.Context, step *driver.Step) (locked []int32, _ error) {
	for {
		used, err := s.tablesOfRead(ctx, step)
		if err != nil {
			return nil, err
		}
		var locks []query
		for _, u := range used {
			const unkept = "nothing would keep %s as %s has read it while the deciding call is out; %s"
			switch {
			case !u.Stored:
				return nil, misfitf(unkept, u, step.Call.Tool.Name, "read an ordinary table, or give the deciding tool a hold instead")
			case !u.hasTriggers():
				return nil, unguardedf(unkept, u, step.Call.Tool.Name, "run: "+u.statements())
			case !slices.Contains(locked, u.id()):
				locked = append(locked, u.id())
				locks = append(locks, query{sql: admitReaderSQL, params: texts(fmt.Sprint(u.id()))})
			}
		}
		if len(locks) == 0 {
			return locked, nil
		}
		if _, err := s.send(ctx, locks...); err != nil {
			return nil, err
		}
	}
}

// missingKeepers returns the statements that make the triggers which a read's tables lack.
func (d *Driver) missingKeepers(ctx context.Context, send sender, sql string) (statements []string, _ error) {
	used, err := d.tablesOfText(ctx, send, sql)
	for _, u := range used {
		var lacks string
		if _, err := send(ctx, query{sql: partitionLacksSQL, params: texts(u.String(), "sluice_room_read_truncate"), onRow: scan(&lacks)}); err != nil {
			return nil, err
		}
		if u.Stored && (!u.hasTriggers() || lacks == "t") {
			statements = append(statements, u.statements())
		}
	}
	return statements, err
}

// checkKeptReads says nothing of a statement that cannot be described. Check reports that by itself, unless it is of documents whose table is yet to be made.
func (d *Driver) checkKeptReads(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	reads := map[string]string{}
	for name, tool := range c.Tools {
		switch {
		case tool.Service != d.service || tool.Records != nil || !tool.Rechecked || tool.CheckPromisable() != nil:
		case tool.Searches != nil:
			reads["records."+tool.Searches.Name] = "TABLE " + pgx.Identifier(tool.Searches.Table.Name).Sanitize()
		default:
			reads["tools."+name] = tool.Request.Statement.SQL
		}
	}
	printed := map[string]bool{}
	for _, field := range slices.Sorted(maps.Keys(reads)) {
		var missing []string
		ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
		err := d.readApart(ctx, d.service.Timeout, func(t *transaction) (err error) {
			missing, err = d.missingKeepers(ctx, t.send, reads[field])
			return err
		})
		cancel()
		if err != nil && causeOf(err) != causeIntent {
			mistakes = append(mistakes, field+": "+d.reason(err))
		}
		for _, statements := range missing {
			if !printed[statements] {
				mistakes = append(mistakes, field+": nothing keeps a table as a promise has read it; run: "+statements)
			}
			printed[statements] = true
		}
	}
	return mistakes
}
