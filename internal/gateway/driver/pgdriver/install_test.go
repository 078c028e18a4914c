//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver"
)

func TestAnAdministratorMakesTheTablesInPlace(t *testing.T) {
	runAll(t, map[string]func(*lab){"for a role": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.db.Run(l, "DROP TABLE IF EXISTS sluice_calls, sluice_progress, sluice_verdicts")
		sql, err := l.driver.TablesSQL(l.Context())
		l.must(err)
		l.db.Run(l, sql)
		l.want("SELECT count(*) FROM pg_tables WHERE schemaname = 'public' AND tablename ~ '^sluice_'", "3")
		if again, err := l.driver.TablesSQL(l.Context()); again != "" || err != nil {
			l.Fatal(again, err)
		}
		l.take()
	}})
}

func TestWhatCheckPrintsDoesTheSameOnManyLines(t *testing.T) {
	runAll(t, map[string]func(*lab){"": func(l *lab) {
		l.start(shopSchema, shopConfig)
		var script string
		for _, mistake := range l.driver.Check(l.Context(), l.catalog) {
			_, sql, _ := strings.Cut(mistake, "run: ")
			script += fmt.Sprintln(pgdriver.Readable(sql))
		}
		l.db.Run(l, script)
		l.open()
		if l.unmet() != "" || !strings.Contains(script, "\n-- The event triggers.") {
			l.Fatal(l.unmet(), script)
		}
	}})
}
