//go:build integration

package pgdriver_test

import (
	"fmt"
	"os"
	"regexp"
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

// runPrintedSQL does what an administrator does, and starts the gateway again.
func (l *lab) runPrintedSQL() {
	sql, err := l.driver.TablesSQL(l.Context())
	l.must(err)
	l.db.Run(l, sql)
	l.open()
}

func (l *lab) checked() string { return strings.Join(l.driver.Check(l.Context(), l.catalog), "\n") }

func TestOwnTablesAreInASchemaWithACollection(t *testing.T) {
	start := func(l *lab) {
		l.start("CREATE SCHEMA app;"+stockSchema+"; ALTER TABLE stock SET SCHEMA app", regexp.MustCompile(`(table = .)stock`).ReplaceAllString(stockConfig, "${1}app.stock"))
	}
	wantInApp := func(l *lab) {
		l.take()
		l.want("SELECT count(*) FILTER (WHERE schemaname = 'app'), count(*) FROM pg_tables WHERE tablename ~ '^sluice_'", "3,3")
		if sql, err := l.driver.TablesSQL(l.Context()); sql != "" || err != nil || l.checked() != "" {
			l.Fatal(sql, err, l.checked())
		}
	}
	runAll(t, map[string]func(*lab){
		"that is later on the search path": func(l *lab) {
			start(l)
			l.db.Run(l, "ALTER DATABASE "+l.db.Text(l, "SELECT current_database()")+" SET search_path = public, app")
			l.open()
			wantInApp(l)
		},
		"that is not on it": func(l *lab) {
			start(l)
			_, answer := l.driver.Decide(l.Context(), soon(), l.taking())
			l.wantIn(answer.Reason, pgdriver.RunTablesSQL)
			l.wantIn(l.checked(), pgdriver.RunTablesSQL)
			l.runPrintedSQL()
			wantInApp(l)
		},
		"once those of an earlier release are moved": func(l *lab) {
			start(l)
			schema, err := os.ReadFile("schema.sql")
			l.must(err)
			l.db.Run(l, string(schema))
			l.take()
			l.wantIn(l.checked(), "would lose commits unnoticed")
			l.runPrintedSQL()
			wantInApp(l)
		},
	})
}

func TestThePrintedSQLLetsARoleCallItsFunction(t *testing.T) {
	runAll(t, map[string]func(*lab){"which is not public": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.asRole("")
		l.db.Run(l, "GRANT ALL ON stock TO PUBLIC; REVOKE EXECUTE ON FUNCTION sluice_unexpected FROM PUBLIC")
		l.wantIn(l.checked(), "EXECUTE on sluice_unexpected")
		sql, err := l.driver.TablesSQL(l.Context())
		l.must(err)
		l.db.Run(l, sql)
		l.one("accepted", l.add("stock/a", -1))
	}})
}
