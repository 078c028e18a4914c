//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"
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
		"a statement in the pool": inThePool(authorSQL),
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
	keepsSession := func(read string, config ...string) func(*lab) {
		return func(l *lab) {
			author := "coalesce(" + read + ", 'system')"
			l.start(notesSchema(author)+trigger("sign", "BEFORE INSERT ON notes", "new.author = "+author), config...)
			const laneSQL = "SELECT max(backend_start) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'sluice lane%'"
			l.eventually(l.call("nothing", "{}"))
			opened := l.db.Text(l, laneSQL)
			authorsAreSystem(l)
			l.want(laneSQL, opened)
		}
	}
	runAll(t, map[string]func(*lab){
		"in a default and a trigger": keepsSession("nullif(current_setting('app.author', true), '')", notesConfig),
		"with a computed name":       keepsSession("nullif(current_setting(lower('APP.' || 'AUTHOR'), true), '')", notesConfig),
		"or one that nobody sets":    keepsSession("current_setting('app.other', true)", notesConfig),
		"or a computed one, if nothing is set": keepsSession("current_setting('app.' || 'author', true)",
			collection("notes", "author"), statement("act", "bufferable", "UPDATE notes SET author = notes.author", "")),
	})
}

const computedAuthorSQL = "coalesce(current_setting(lower('APP.' || 'AUTHOR'), true), 'system')"

func TestASettingWhoseNameIsComputedIsUndefinedAgain(t *testing.T) {
	readBy := func(schema string, config ...string) func(*lab) {
		return func(l *lab) {
			l.start(schema, config...)
			authorsAreSystem(l)
		}
	}
	setBy := func(definition string) func(*lab) {
		return readBy(notesSchema(computedAuthorSQL)+"CREATE FUNCTION act() RETURNS text "+definition,
			collection("notes", "author"), statement("act", "bufferable", "SELECT act()", ""))
	}
	runAll(t, map[string]func(*lab){
		"in a default": readBy(notesSchema("coalesce(current_setting(lower('APP.AUTHOR'), true), 'system')"), notesConfig),
		"in a trigger": readBy(notesSchema("NULL")+trigger("sign", "BEFORE INSERT ON notes",
			"new.author = coalesce(current_setting('app.' || 'author', true), 'system')"), notesConfig),
		"set by SET":                 setBy("LANGUAGE plpgsql AS $$ BEGIN SET LOCAL app.author = ada; RETURN ''; END $$"),
		"set by a string":            setBy("LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET %s = ada', 'app.author'); RETURN ''; END $$"),
		"set by a function's clause": setBy("SET app.author = ada RETURN ''"),
		"set by a SQL body":          setBy("RETURN set_config('app.author', 'ada', true)"),
		"in the pool":                inThePool(computedAuthorSQL),
	})
}

func TestASettingIsUndefinedAgainBehindAPooler(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, read := range map[string]string{"by name": authorSQL, "computed": computedAuthorSQL} {
		for version, claimed := range map[string]string{"": "", ", before version 15": "14.9", ", before version 14": "13.9"} {
			checks[name+version] = func(l *lab) {
				l.url = strings.Replace(l.url, l.db.Address, l.reusingPooler(claimed), 1)
				l.start(notesSchema(read), notesConfig)
				authorsAreSystem(l)
			}
		}
		checks[name+", after another gateway"] = func(l *lab) {
			l.url = strings.Replace(l.url, l.db.Address, l.reusingPooler(""), 1)
			l.start(notesSchema(read), notesConfig)
			l.eventually(l.call("act", "{}"))
			l.driver.Close()
			l.open()
			l.eventually(l.put("notes/a", `{}`))
			l.want("SELECT author FROM notes", "system")
		}
		checks[name+", in the pool"] = func(l *lab) {
			l.url = strings.Replace(l.url, l.db.Address, l.reusingPooler(""), 1)
			inThePool(read)(l)
		}
	}
	runAll(t, checks)
}

func inThePool(read string) func(*lab) {
	return func(l *lab) {
		l.connections = 1
		l.start("", statement("set", "read", "SELECT set_config('app.author', 'ada', true)", ""), statement("who", "read", "SELECT "+read, ""))
		for range 2 {
			l.read("set")
			l.wantIn(string(l.read("who").Result.Value), "system")
		}
	}
}

func TestASecondTryDoesNotFindItsOwnSetting(t *testing.T) {
	// A sequence counts the tries, since no rollback undoes it.
	const firstTry = "CREATE SEQUENCE tries; CREATE FUNCTION stumble() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF nextval('tries') = 1 THEN %s; END IF; END $$"
	cases := map[string]func(*lab){}
	for name, read := range map[string]string{"by name": authorSQL, "computed": computedAuthorSQL} {
		for why, stumble := range map[string]string{
			"slow":        "PERFORM pg_sleep(60)",
			"asked again": "RAISE serialization_failure",
			"replanned":   "RAISE datatype_mismatch",
		} {
			cases[name+", "+why] = func(l *lab) {
				l.start(notesSchema(read)+fmt.Sprintf(firstTry, stumble), notesConfig, statement("stumble", "bufferable", "SELECT stumble()", ""))
				l.eventually(l.put("notes/a", `{}`), l.call("act", "{}"), l.call("stumble", "{}"))
				l.want("SELECT author FROM notes", "system")
			}
		}
		for verdict, sql := range map[string]string{"accepted": "SELECT pg_sleep(0.3)", "refused": "DO $$ BEGIN RAISE serialization_failure; END $$"} {
			cases[name+", and one that always stumbles is "+verdict] = func(l *lab) {
				l.start(notesSchema(read), notesConfig, statement("s", "bufferable", sql, ""))
				intent := steps{l.call("act", "{}"), l.call("s", "{}")}
				l.wantVerdicts(l.settle(l.finish(l.batch(intent)), intent), verdict)
			}
		}
	}
	runAll(t, cases)
}

func TestAReadLeavesNoSettingToItsOwnWorkflow(t *testing.T) {
	cases := map[string]func(*lab){}
	for name, read := range map[string]string{"by name": authorSQL, "computed": computedAuthorSQL} {
		start := func(l *lab) {
			l.start(notesSchema(read), notesConfig, statement("look", "read", "SELECT set_config('app.author', 'ada', true)", ""),
				statement("who", "read", "SELECT "+read, ""), statement("count", "read", "SELECT count(*) FROM notes", ""))
		}
		decide := func(l *lab, want string, intents ...steps) {
			l.wantVerdicts(l.settle(l.finish(l.batch(intents...)), intents...), want)
		}
		cases[name+", for its write"] = func(l *lab) {
			start(l)
			decide(l, "accepted", steps{l.read("look"), l.put("notes/a", `{}`)})
			l.want("SELECT author FROM notes", "system")
		}
		cases[name+", for its next read"] = func(l *lab) {
			start(l)
			decide(l, "accepted", steps{l.read("look"), l.read("who")})
		}
		cases[name+", and still sees the write before it in its batch"] = func(l *lab) {
			start(l)
			reads := steps{l.read("count"), l.read("who")}
			verdicts := l.finish(l.batch(steps{l.put("notes/a", `{}`)}, reads))
			if kinds(verdicts) == "accepted accepted" {
				l.Fatal("a count from before the write was accepted after it")
			}
		}
	}
	runAll(t, cases)
}
