//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
)

const authorSQL = "coalesce(current_setting('app.author', true), 'system')"

var notesConfig = collection("notes", "author") + statement("act", "bufferable", "SELECT set_config('app.author', 'ada', true)", "")

func notesSchema(author string) string {
	return "CREATE TABLE notes (k text PRIMARY KEY, author text DEFAULT " + author + ");"
}

// authorsAreSystem has a workflow set the author, and others write in the same batch and in the next.
func authorsAreSystem(l *lab) {
	intents := []steps{{l.call("act", "{}")}, {l.put("notes/a", `{}`)}, {l.call("act", "{}")}}
	l.wantVerdicts(l.settle(l.finish(l.batch(intents...)), intents...), "accepted accepted accepted")
	l.eventually(l.put("notes/b", `{}`))
	l.want("SELECT count(*) FROM notes WHERE author = 'system'", "2")
}

func TestASettingIsUndefinedAgainForTheNextWorkflow(t *testing.T) {
	readBy := func(schema string) func(*lab) {
		return func(l *lab) {
			l.start(schema, notesConfig)
			authorsAreSystem(l)
		}
	}
	runAll(t, map[string]func(*lab){
		"a default":             readBy(notesSchema(authorSQL)),
		"a trigger":             readBy(notesSchema("NULL") + trigger("sign", "BEFORE INSERT ON notes", "new.author = "+authorSQL)),
		"a function's SQL body": readBy("CREATE FUNCTION author() RETURNS text RETURN " + authorSQL + ";" + notesSchema("author()")),
		"a default that is added later": func(l *lab) {
			l.start(notesSchema("NULL"), notesConfig)
			l.eventually(l.call("act", "{}"))
			l.db.Run(l, "ALTER TABLE notes ALTER author SET DEFAULT "+authorSQL)
			authorsAreSystem(l)
		},
		"a statement in the pool": func(l *lab) {
			l.connections = 1
			l.start("", statement("set", "read", "SELECT set_config('app.author', 'ada', true)", ""), statement("who", "read", "SELECT "+authorSQL, ""))
			l.read("set")
			l.wantIn(string(l.read("who").Result.Value), "system")
		},
	})
}

func TestASettingIsUndefinedAgainHoweverItsReadIsSpelled(t *testing.T) {
	inDefault := func(read string) string { return notesSchema("coalesce(" + read + ", 'system')") }
	inFunction := func(read string) string {
		return "CREATE FUNCTION author() RETURNS text LANGUAGE sql AS $f$ SELECT " + read + " $f$;" + inDefault("author()")
	}
	cases := map[string]func(*lab){}
	for name, schema := range map[string]string{
		"nullif with another value": inDefault("nullif(current_setting('app.author', true), 'anonymous')"),
		"a cast":                    inDefault("current_setting('app.author'::varchar, true)"),
		"dollar quotes":             inFunction("current_setting($$app.author$$, true)"),
		"an escape string":          inFunction("current_setting(E'app.author', true)"),
		"parentheses":               inFunction("current_setting(('app.author'), true)"),
	} {
		cases[name] = func(l *lab) {
			l.start(schema, notesConfig)
			authorsAreSystem(l)
		}
	}
	runAll(t, cases)
}

func TestASettingThatReadsTheSameWhenEmptyCostsNoSession(t *testing.T) {
	const author = "coalesce(nullif(current_setting('app.author', true), ''), 'system')"
	runAll(t, map[string]func(*lab){"in a default and a trigger": func(l *lab) {
		l.start(notesSchema(author)+trigger("sign", "BEFORE INSERT ON notes", "new.author = "+author), notesConfig)
		const laneSQL = "SELECT max(backend_start) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'sluice lane%'"
		l.eventually(l.call("nothing", "{}"))
		opened := l.db.Text(l, laneSQL)
		authorsAreSystem(l)
		l.want(laneSQL, opened)
	}})
}

func TestASettingWhoseNameIsComputedIsUndefinedAgain(t *testing.T) {
	if knownbug.Open(t, "setting-stays-empty") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start(notesSchema("coalesce(current_setting(lower('APP.AUTHOR'), true), 'system')"), notesConfig)
	authorsAreSystem(l)
}
