package pgdriver

import (
	"context"
	"fmt"
	"regexp"
	"strings"
)

// Sluice's tables stay in the role's first schema, so that every dump and reload of the user's rows has them too: see journal/restoring-one-schema.md.

// makeTablesSQL takes that schema, the role and schema.sql.
const makeTablesSQL = `DO $make$ DECLARE path text := current_setting('search_path'); BEGIN
PERFORM pg_advisory_xact_lock(hashtext('sluice'));
SET LOCAL search_path = %[1]s;

%[3]s
GRANT SELECT, INSERT, UPDATE, DELETE ON sluice_calls, sluice_progress, sluice_verdicts TO %[2]s;
PERFORM set_config('search_path', path, true);
END $make$;`

// TablesSQL returns a statement with which an administrator can make Sluice's tables, or "" if they exist.
func (d *Driver) TablesSQL(ctx context.Context) (string, error) {
	const ask = `SELECT quote_ident(coalesce((SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass('sluice_calls')),
		current_schema(), 'public')), quote_ident(current_user), ` + installedSQL
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	var place, role, installed string
	if err := d.ask(ctx, query{sql: ask, onRow: scan(&place, &role, &installed)}); err != nil {
		return "", fmt.Errorf("services.%s: %s", d.service.Name, d.reason(err))
	}
	if installed == "t" {
		return "", nil
	}
	return fmt.Sprintf(makeTablesSQL, place, role, schema), nil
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
