//go:build integration

package pgdriver_test

import (
	"slices"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

const vouched = "never_refuses = true\n"

func TestAPromiseIsMadeOnlyIfItCanBeApplied(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"every insert of a batch is rehearsed": func(l *lab) {
			l.startPromising(keptSchema+`CREATE TABLE pairs (n int, m int, PRIMARY KEY (n, m)); INSERT INTO pairs VALUES (5, 1);
				ALTER TABLE t ALTER n DROP NOT NULL, ADD FOREIGN KEY (n, m) REFERENCES pairs MATCH FULL`, keptConfig+soleWriter)
			whole, half := exclusive(l.put("t/b", `{}`)), exclusive(l.put("t/c", `{"n":5}`))
			l.wantVerdicts(l.passes(pass(wire.Pass_PROMISE, 1, whole), pass(wire.Pass_PROMISE, 2, half)), "accepted refused")
		},
		"a row breaks a foreign key that was never validated": func(l *lab) {
			l.startPromising(keptSchema+"INSERT INTO t VALUES ('b', 5, 99); ALTER TABLE t ADD FOREIGN KEY (m) REFERENCES parent NOT VALID", keptConfig+heldUnits)
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, shared(l.add("t/b", -1))).Reason, "23503")
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.add("t/a", -1)))
			l.pass("accepted", wire.Pass_APPLY, 2, shared(l.add("t/a", -1)))
		},
		"a unique index takes two keys for equal": func(l *lab) {
			l.startPromising(keptSchema+`CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
				CREATE UNIQUE INDEX rival ON t (k COLLATE any_case)`, keptConfig+soleWriter)
			l.wantIn(l.unmet(), "through rival")
			l.wantEarly("through rival", 1, exclusive(l.put("t/B", `{"n":1}`)))
		},
		"an index's condition could fail on a sum": func(l *lab) {
			l.startPromising(keptSchema+"CREATE INDEX ON t (k) WHERE 100 / n > 1", keptConfig+heldUnits)
			l.wantEarly("depends on the column", 1, shared(l.add("t/a", -1)))
		},
		"a parent outside the columns could be set to null": func(l *lab) {
			l.startPromising(keptSchema+"ALTER TABLE t ADD FOREIGN KEY (m) REFERENCES parent ON DELETE SET NULL", collection("t", "n")+soleWriter)
			l.wantEarly("refers to a row of public.parent", 1, exclusive(l.put("t/a", `{"n":6}`)))
		},
		"arrays have no nulls by default": func(l *lab) {
			l.db.Run(l, "ALTER DATABASE "+l.db.Text(l, "SELECT current_database()")+" SET array_nulls = off")
			l.startPromising(keptSchema+"ALTER TABLE t ADD FOREIGN KEY (m) REFERENCES parent", keptConfig+heldUnits)
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1)))
		},
		"a trigger skips the hold": func(l *lab) {
			l.startPromising(keptSchema+trigger("skip", "BEFORE UPDATE ON t", "IF new.n = old.n THEN RETURN NULL; END IF"), keptConfig+heldUnits+vouched)
			l.wantEarly("skips or alters", 1, shared(l.add("t/a", -4)))
			l.want("SELECT count(*) FROM sluice_pins_t", "0")
		},
	})
}

func TestTheReachOfAStep(t *testing.T) {
	const everything = "everything"
	const write = "[tools.x]\nrecords = 't'\nkey = '{k}'\nop = 'delete'\n"
	read := func(sql string) string { return statement("x", "read", sql, "") }
	const count = "CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';"
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct{ schema, tool, want string }{
		"a plain write":        {"", write, "t"},
		"an audited write":     {"CREATE TABLE log (k text);" + trigger("audit", "AFTER DELETE ON t", "INSERT INTO log VALUES (old.k)"), write, "log t"},
		"a stamped write":      {trigger("stamp", "BEFORE UPDATE ON t", "new.m := old.m + 1"), write, "t"},
		"any other trigger":    {trigger("other", "AFTER DELETE ON t", "DELETE FROM parent"), write, everything},
		"a cascade":            {"CREATE TABLE lines (k text REFERENCES t ON DELETE CASCADE)", write, everything},
		"a read of a table":    {count, read("SELECT count(*) FROM parent"), "parent"},
		"a read of a view":     {"CREATE VIEW v AS TABLE t", read("SELECT count(*) FROM v"), "t v"},
		"a function":           {count, read("SELECT Total()"), everything},
		"a function in a view": {count + "CREATE VIEW v AS SELECT total() AS n", read("TABLE v"), everything},
	} {
		checks[name] = func(l *lab) {
			l.start(keptSchema+c.schema, c.tool+keptConfig)
			got := everything
			if reach := l.driver.Reach(l.Context(), soon(), l.catalog.Tools["x"]); reach.Known {
				got = strings.Join(slices.Sorted(slices.Values(reach.Tables)), " ")
			}
			if got != c.want {
				l.Fatalf("got %s, want %s", got, c.want)
			}
		}
	}
	checks["code that notifies"] = func(l *lab) {
		const ring = "CREATE FUNCTION ring() RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('bell', '') $$; CREATE TABLE log (); CREATE TABLE quiet (LIKE t INCLUDING ALL);"
		l.start(keptSchema+ring+trigger("audit", "AFTER INSERT ON t", "INSERT INTO log DEFAULT VALUES")+trigger("tell", "AFTER INSERT ON log", "PERFORM ring()")+
			trigger("idle", "AFTER INSERT ON quiet", "NULL"), collection("quiet", "n")+keptConfig)
		for resource, want := range map[string]bool{"t/b": true, "quiet/b": false} {
			if got := l.driver.Hindrance(l.Context(), soon(), new(l.put(resource, `{"n":1}`))); (got.Reason != "") != want {
				l.Fatalf("%s: got %+v", resource, got)
			}
		}
	}
	runAll(t, checks)
}
