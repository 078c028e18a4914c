//go:build integration

package pgdriver_test

import "testing"

// Each trigger leaves something in its session, which the next intent must not find.
func TestAScriptResetsAfterAnyCodeThatNeedsIt(t *testing.T) {
	const found = "current_setting('work_mem') = '5MB'"
	checks := map[string]func(*lab){}
	for name, code := range map[string]struct{ schema, leaves, finds string }{
		"SET":                 {"", "SET work_mem = '5MB'", found},
		"after a comment":     {"", "NULL; -- update stock\nSET LOCAL work_mem = '5MB'", found},
		"in a branch":         {"", `IF true THEN set"work_mem" = '5MB'; END IF`, found},
		"a command in pieces": {"", "EXECUTE 'SE' || 'T work_mem = 5120'", found},
		"the view":            {"", "UPDATE pg_settings SET setting = '5120' WHERE name = 'work_mem'", found},
		"another function":    {"CREATE FUNCTION enter() RETURNS void LANGUAGE sql AS 'SET work_mem = 5120';", "PERFORM ENTER()", found},
		"a procedure":         {"CREATE PROCEDURE enter() LANGUAGE sql AS 'SET work_mem = 5120';", "CALL enter()", found},
		"a parsed function":   {"CREATE FUNCTION enter() RETURNS text RETURN set_config('work_mem', '5MB', false);", "PERFORM enter()", found},
		"a view":              {"CREATE VIEW enter AS SELECT set_config('work_mem', '5MB', false) AS it;", "PERFORM it FROM enter", found},
		"a temporary table":   {"", "CREATE TEMP TABLE scratch ()", "to_regclass('scratch') IS NOT NULL"},
		"an advisory lock":    {"", "PERFORM pg_try_advisory_lock(7)", "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())"},
	} {
		checks[name] = func(l *lab) {
			l.start(stockSchema+code.schema+"CREATE TABLE finds (found bool);"+
				trigger("leave", "AFTER UPDATE ON stock", "INSERT INTO finds SELECT "+code.finds+"; "+code.leaves), stockConfig)
			l.decide("accepted accepted", steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 1)})
			l.want("SELECT * FROM finds", "f;f")
		}
	}
	runAll(t, checks)
}
