package pgdriver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
)

// Sluice's tables belong in a schema that has a collection, so that a dump of the user's rows has them too. Otherwise:
//
//	the orders are in app, and sluice_progress in public     app is restored     sluice_progress vouches for commits that are gone

const (
	// installedSQL is true if the tables and the function of schema.sql exist.
	installedSQL = `(to_regclass('sluice_calls'), to_regclass('sluice_progress'), to_regclass('sluice_verdicts'),
		to_regproc('sluice_unexpected')) IS NOT NULL`
	// lockSchemaSQL starts one implicit transaction. The lock is for gateways that start together.
	lockSchemaSQL = "SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('sluice'));"

	// ownSchemaSQL gives the fields of an ownSchema. $1 lists the collections' tables.
	ownSchemaSQL = `SELECT quote_ident(present), quote_ident(proper), proper = ANY (current_schemas(false)),
			(SELECT has_schema_privilege(oid, 'CREATE') FROM pg_namespace WHERE nspname = proper), ` + installedSQL + `
		FROM (SELECT (SELECT min(nspname) FROM pg_namespace WHERE oid IN (SELECT relnamespace ` + ownTablesSQL + `)) present) own,
		LATERAL (SELECT coalesce((SELECT nspname FROM json_array_elements_text($1::json) name
			JOIN pg_class c ON c.oid = to_regclass(name) JOIN pg_namespace n ON n.oid = relnamespace
			ORDER BY nspname IS DISTINCT FROM present, array_position(current_schemas(false), nspname), nspname LIMIT 1),
			present, current_schema(), 'public') proper) users`

	// makeTablesSQL takes the schema, the role, schema.sql and what must precede that.
	makeTablesSQL = `DO $make$ DECLARE path text := current_setting('search_path'); BEGIN
PERFORM pg_advisory_xact_lock(hashtext('sluice'));
%[4]sSET LOCAL search_path = %[1]s;

%[3]s
GRANT SELECT, INSERT, UPDATE, DELETE ON sluice_calls, sluice_progress, sluice_verdicts TO %[2]s;
GRANT EXECUTE ON FUNCTION sluice_unexpected TO %[2]s;
PERFORM set_config('search_path', path, true);
END $make$;`
	// moveTablesSQL takes two schemas.
	moveTablesSQL = `ALTER TABLE IF EXISTS %[1]s.sluice_progress SET SCHEMA %[2]s;
ALTER TABLE IF EXISTS %[1]s.sluice_calls SET SCHEMA %[2]s;
ALTER TABLE IF EXISTS %[1]s.sluice_verdicts SET SCHEMA %[2]s;
DROP FUNCTION IF EXISTS %[1]s.sluice_unexpected;
`
	// extendPathSQL takes the role, the database, the role's search path and a schema.
	extendPathSQL = `-- Stop the gateways first, since only a new session gets this path. A search_path in the url must name the schema too.
ALTER ROLE %s IN DATABASE %s SET search_path = %s, %s;
`
)

// RunTablesSQL ends each mistake that the statement of TablesSQL mends.
const RunTablesSQL = `have an administrator run what "sluice tools sql" prints`

// ownSchema says where Sluice's tables are, and where they belong.
type ownSchema struct {
	present, proper   string // quoted schemas. The first is "" if there are no tables
	onPath, mayCreate bool   // of the proper one
	installed         bool
}

func ownSchemaOf(ctx context.Context, conn *pgconn.PgConn, collections []*catalog.Records) (s ownSchema, err error) {
	tables := []string{}
	for _, records := range collections {
		if !records.Documents {
			tables = append(tables, pgx.Identifier(records.Table.Name).Sanitize())
		}
	}
	list, _ := json.Marshal(tables) // strings always can be
	var onPath, mayCreate, installed string
	_, err = exchange(ctx, conn, query{sql: ownSchemaSQL, params: [][]byte{list}, onRow: scan(&s.present, &s.proper, &onPath, &mayCreate, &installed)})
	s.onPath, s.mayCreate, s.installed = onPath == "t", mayCreate == "t", installed == "t"
	return s, err
}

// check fails unless the tables are in their proper schema, or the role can make them there.
func (s ownSchema) check() error {
	switch {
	case s.present != "" && s.present != s.proper:
		return misfitf("Sluice's own tables are in the schema %s, which has no collection, so a restore of %s would lose commits unnoticed; %s", s.present, s.proper, RunTablesSQL)
	case s.installed:
		return nil
	case !s.onPath:
		return misfitf("Sluice's own tables belong in the schema %s, so that its dumps have them, and that is not on the role's search path; stop the gateways, and %s", s.proper, RunTablesSQL)
	case !s.mayCreate:
		return misfitf("Sluice's own tables do not exist, and the role may not create them; grant it CREATE on the schema %s, or %s", s.proper, RunTablesSQL)
	}
	return nil
}

// createOwnTables makes the driver's own tables. It looks first, so that a role which may
// not create tables can use ones that were made for it.
func createOwnTables(ctx context.Context, conn *pgconn.PgConn, collections []*catalog.Records) error {
	var installed string
	_, err := exchange(ctx, conn, query{sql: "SELECT " + installedSQL, onRow: scan(&installed)})
	if err != nil || installed == "t" {
		return err
	}
	s, err := ownSchemaOf(ctx, conn, collections)
	if err == nil && s.present == "" {
		err = s.check()
	}
	if err != nil {
		return err
	}
	return conn.Exec(ctx, lockSchemaSQL+"SET LOCAL search_path = "+cmp.Or(s.present, s.proper)+";"+schema).Close()
}

// TablesSQL returns a statement with which an administrator can make, move or mend Sluice's tables, or "" if they are as they should be.
func (d *Driver) TablesSQL(ctx context.Context) (string, error) {
	const ask = `SELECT quote_ident(current_user), quote_ident(session_user), quote_ident(current_database()),
		coalesce(nullif(current_setting('search_path'), '""'), 'pg_catalog'),
		CASE WHEN ` + installedSQL + ` THEN (` + ungrantedSQL + `) IS NULL AND NOT (SELECT bool_or(` + lacksSignsSQL + `) ` + ownTablesSQL + `) END`
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	var role, login, database, path, whole, first string
	var s ownSchema
	err := d.borrow(ctx, func(conn *pgconn.PgConn) (err error) {
		if s, err = ownSchemaOf(ctx, conn, d.service.Postgres.Collections); err == nil {
			_, err = exchange(ctx, conn, query{sql: ask, onRow: scan(&role, &login, &database, &path, &whole)})
		}
		return err
	})
	if err != nil {
		return "", fmt.Errorf("services.%s: %s", d.service.Name, d.reason(err))
	}
	if whole == "t" && s.present == s.proper {
		return "", nil
	}
	if !s.onPath {
		first = fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s;\n"+extendPathSQL, s.proper, role, login, database, path, s.proper)
	}
	if s.present != "" && s.present != s.proper {
		first += fmt.Sprintf(moveTablesSQL, s.present, s.proper)
	}
	return fmt.Sprintf(makeTablesSQL, s.proper, role, schema, first), nil
}

// lineStart finds a quoted text, which is left as it is, or else a place where a statement of Check's is best broken.
var lineStart = regexp.MustCompile(`'[^']*'|"[^"]*"|; | BEGIN | THEN | LOOP `)

// Readable spreads a statement that Check has given over lines, and gives the guard its comments back.
func Readable(statement string) string {
	for _, guard := range []string{guardSource(true), guardSource(false)} {
		if before, after, found := strings.Cut(statement, inOneLine(guard)); found {
			return Readable(before) + "\n" + guard + Readable(after)
		}
	}
	return lineStart.ReplaceAllStringFunc(strings.TrimLeft(statement, " "), func(found string) string {
		if start, isBreak := strings.CutSuffix(found, " "); isBreak {
			return start + "\n"
		}
		return found
	})
}
