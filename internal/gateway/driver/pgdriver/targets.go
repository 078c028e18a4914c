package pgdriver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/catalog/sqltext"
)

// Under READ COMMITTED, an UPDATE or a DELETE skips a row that another program deletes and inserts again meanwhile:
//
//	an import replaces a row by an equal one     a workflow's UPDATE waits for it, and then finds neither row
//	                                             the workflow commits, and has changed nothing
//
// So the rows that a statement is about, its **targets**, are locked first, by a query that also shows which of them it has skipped.

// targets is how to lock those of one statement.
type targets struct {
	locks []targetLock
	// count is for a DELETE whose role may not lock rows. It returns how many the statement must find, or else be tried again.
	count     *targetLock
	hidden    *hiddenTargets
	types     []uint32 // of the statement's parameters
	described time.Time
	schema    string // see describer
}

// targetLock returns a digest of the row versions that it has seen and not locked, or their number, or no row if there are none.
type targetLock struct {
	sql    string
	again  string   // takes the place of sql once that has returned a row, if it is set
	params []int    // among the statement's
	types  []uint32 // that they have there, which a part of the statement may not imply
	// mayRepeat says that the same answer twice means rows that a policy keeps from being locked.
	mayRepeat bool
}

func newTargetLock(sql string, change *sqltext.Change, statement *parameterTypes) targetLock {
	lock := targetLock{sql: sql, params: change.Params}
	for _, i := range lock.params {
		lock.types = append(lock.types, statement.oids[i])
	}
	return lock
}

func (l targetLock) query(statement query) query {
	q := query{sql: l.sql, parseAgain: true, types: l.types}
	for _, i := range l.params {
		q.params = append(q.params, statement.params[i])
	}
	return q
}

const (
	lockTargetsSQL = `SELECT pg_catalog.sum(pg_catalog.hashtextextended(skipped::text, 0)) FROM (
		SELECT %[1]s.tableoid, %[1]s.ctid FROM %[2]s EXCEPT SELECT * FROM (SELECT %[1]s.tableoid, %[1]s.ctid FROM %[2]s FOR NO KEY UPDATE OF %[1]s) locked
	) skipped HAVING pg_catalog.count(*) > 0`
	// lockVersionsSQL evaluates the condition only once, since it may choose other rows each time, as through a view with ORDER BY random().
	// It is not the first try, because it opens every partition of the table.
	lockVersionsSQL = `WITH sluice_seen AS MATERIALIZED (SELECT DISTINCT %[1]s.tableoid, %[1]s.ctid FROM %[2]s)
		SELECT pg_catalog.sum(pg_catalog.hashtextextended(skipped::text, 0)) FROM sluice_seen skipped
		WHERE NOT EXISTS (SELECT FROM %[3]s t WHERE t.tableoid = skipped.tableoid AND t.ctid = skipped.ctid FOR NO KEY UPDATE) HAVING pg_catalog.count(*) > 0`
	// lockAndCountSQL takes a query and its locking clause. It is for rows whose versions cannot be read.
	lockAndCountSQL = `SELECT seen - locked FROM (SELECT pg_catalog.count(*) FROM (%[1]s) q) a (seen),
		(SELECT pg_catalog.count(*) FROM (%[1]s %[2]s) q) b (locked) WHERE seen > locked`
	// targetTraitsSQL returns a targetTraits for the table $1, which may be null, and the functions $2.
	targetTraitsSQL = `SELECT json_build_object('Table', relkind IN ('r', 'p'), 'MayLock', has_any_column_privilege(oid, 'UPDATE'),
		'SeesVersions', has_table_privilege(oid, 'SELECT'), 'MayCount', has_any_column_privilege(oid, 'SELECT'),
		'MayKeepRows', row_security_active(oid) OR relhasrules OR relkind = 'r' AND relhassubclass OR ` + triggersSQL + `,
		'Policies', EXISTS (SELECT FROM pg_policy WHERE polrelid = c.oid OR c.oid IS NULL),
		'Volatile', EXISTS (SELECT FROM pg_proc WHERE proname = ANY (ARRAY(SELECT json_array_elements_text($2::json))::name[]) AND provolatile = 'v'))
		FROM (SELECT) one LEFT JOIN pg_class c ON oid = to_regclass(nullif($1, ''))`

	maxTargetLocks = 3
)

type targetTraits struct {
	Table, MayLock, MayCount, SeesVersions bool
	MayKeepRows                            bool // from a DELETE that finds them
	Policies                               bool
	Volatile                               bool // one of the functions could mind being called again
}

// describer has the descriptions that hold for one session. A session commits the user's code only while the database's schema
// is the one that it was opened with (types.go). So it may go by what any session with that schema has found.
type describer struct {
	*Driver
	schema string
}

func (d *Driver) describerOn(conn *pgconn.PgConn) describer {
	return describer{d, preparedOn(conn).types}
}

func (t *transaction) describer() describer { return t.driver.describerOn(t.conn) }

func (d describer) keepTargets(sql string, known *targets) {
	known.schema = d.schema
	d.targets.Store(sql, known)
}

// knownTargets returns a recent description, or nil.
func (d describer) knownTargets(sql string) *targets {
	if cached, ok := d.targets.Load(sql); ok && cached.(*targets).schema == d.schema && time.Since(cached.(*targets).described) <= descriptionLifetime {
		return cached.(*targets)
	}
	return nil
}

// writeTargets makes a statement so that it misses none of its targets, and returns how. bound has a place for its count,
// and next returns the queries of each try. The caller refuses the statement if it uses a barred table.
func (d describer) writeTargets(ctx context.Context, send sender, statement *catalog.Statement, bound query, next func() []query, barred ...uint32) (*targets, error) {
	known, err := d.describeTargets(ctx, send, statement)
	if err != nil {
		return nil, err
	}
	least, err := known.lock(ctx, send, bound)
	if err != nil {
		d.targets.Delete(statement.SQL)
		return nil, err
	}
	if err := known.hidden.barring(barred).write(ctx, send, bound, next); err != nil || *bound.count >= least {
		return known, err
	}
	return nil, lockError{}
}

// lock comes before a statement, in its transaction. It returns the least number of rows that the statement must then affect.
func (t *targets) lock(ctx context.Context, send sender, bound query) (least int64, err error) {
	ask := func(lock targetLock) (answer string, err error) {
		q := lock.query(bound)
		q.onRow = scan(&answer)
		_, err = send(ctx, q)
		return answer, err
	}
	for _, lock := range t.locks {
		for try, before := 1, ""; ; try++ {
			skipped, err := ask(lock)
			if err != nil {
				return 0, err
			}
			if skipped == "" || skipped == before && lock.mayRepeat {
				break
			}
			if try == maxTargetLocks {
				return 0, lockError{}
			}
			before, lock.sql = skipped, cmp.Or(lock.again, lock.sql)
		}
	}
	if t.count == nil {
		return 0, nil
	}
	count, err := ask(*t.count)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(count, 10, 64)
}

func (d describer) describeTargets(ctx context.Context, send sender, statement *catalog.Statement) (*targets, error) {
	known := d.knownTargets(statement.SQL)
	if known != nil && (len(known.types) == 0 || known.locks == nil && known.count == nil && known.hidden == nil) {
		return known, nil
	}
	types, err := d.describe(ctx, send, statement.SQL) // each time, since a column may have been given another type
	if err != nil || known != nil && slices.Equal(known.types, types.oids) {
		return known, err
	}
	known = &targets{described: time.Now(), types: types.oids}
	for _, change := range statement.Text.Changes() {
		if !change.Fits(min(statement.Params(), len(types.oids))) {
			continue
		}
		if err := known.add(ctx, send, change, types); err != nil {
			return nil, err
		}
	}
	sites := []site{inCode}
	if known.count == nil && len(known.locks) < len(statement.Text.Changes()) || statement.Text.Names("merge") {
		sites = append(sites, inStatement)
	}
	if statement.Params() == len(types.oids) { // or else the server refuses it
		if known.hidden, err = findHiddenTargets(ctx, send, statement.SQL, types.oids, sites...); err != nil {
			return nil, err
		}
	}
	d.keepTargets(statement.SQL, known)
	return known, nil
}

// add also has the server parse the lock, which fails if it needs another part of its statement.
func (t *targets) add(ctx context.Context, send sender, change *sqltext.Change, types *parameterTypes) error {
	lock := newTargetLock(fmt.Sprintf(lockAndCountSQL, "SELECT FROM "+change.Source.String(), "FOR NO KEY UPDATE OF "+change.Alias), change, types)
	if change.Locking != nil {
		lock.sql = fmt.Sprintf(lockAndCountSQL, change.Source, change.Locking)
	}
	var text string
	if ok, err := parses(ctx, send, lock, query{sql: targetTraitsSQL, params: texts(change.Table.String(), jsonList(change.Source.Functions())), onRow: scan(&text)}); !ok {
		return err
	}
	var traits targetTraits
	if err := json.Unmarshal([]byte(text), &traits); err != nil || traits.Volatile {
		return err
	}
	switch mayLock := traits.Table && traits.MayLock; {
	case mayLock && traits.SeesVersions:
		lock.sql, lock.mayRepeat = fmt.Sprintf(lockTargetsSQL, change.Alias, change.Source), true
		lock.again = fmt.Sprintf(lockVersionsSQL, change.Alias, change.Source, change.Table)
		t.locks = append(t.locks, lock)
	case mayLock, change.Locking != nil:
		lock.mayRepeat = traits.Policies
		t.locks = append(t.locks, lock)
	case traits.Table && traits.MayCount && change.Counted && !traits.MayKeepRows:
		lock.sql = "SELECT pg_catalog.count(*) FROM " + change.Source.String()
		t.count = &lock
	}
	return nil
}

// parses reports whether the server takes a lock's text, and some queries before it.
func parses(ctx context.Context, send sender, lock targetLock, first ...query) (bool, error) {
	parse := query{sql: lock.sql, types: lock.types, onlyParse: true, onTypes: func([]uint32) error { return nil }}
	_, failure := send(ctx, slices.Concat([]query{{sql: "SAVEPOINT describing"}}, first, []query{parse})...)
	if failure != nil && !recurs(failure) {
		return false, failure
	}
	_, err := send(ctx, query{sql: "ROLLBACK TO describing"}, query{sql: "RELEASE describing"})
	return err == nil && failure == nil, err
}

func jsonList(names []string) string { return jsonText(names) }

func jsonText[T []string | map[string]string](texts T) string {
	text, _ := json.Marshal(texts) // strings always can be
	return string(text)
}

// scriptedLocks returns a statement's locks as queries that fail if they skip a row, so that the stepper takes over.
func (t *targets) scriptedLocks(bound query) (queries []query) {
	for _, lock := range t.locks {
		q := lock.query(bound)
		q.sql = "SELECT 1 / (NOT EXISTS (" + q.sql + "))::int"
		queries = append(queries, q)
	}
	return queries
}
