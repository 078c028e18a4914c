//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/transport/wire"
)

// Workflows see n and m, and never h.
func TestAReadBackIsNotPromisedApartFromItsRow(t *testing.T) {
	priced := func(code string) string {
		return trigger("price", "BEFORE INSERT ON t", "new.m := (TABLE prices)"+code)
	}
	const listed = "CREATE FUNCTION listed() RETURNS int STABLE LANGUAGE sql AS 'TABLE prices';"
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct{ columns, code, want string }{
		"a trigger sets both":              {"m int, h int", priced("; new.h := new.m * new.n"), "refused"},
		"a trigger may set the whole row":  {"m int, h int", priced(`; new := json_populate_record(new, '{"h": 1}')`), "refused"},
		"two triggers have one source":     {"m int, h int", priced("") + trigger("total", "BEFORE INSERT ON t", "new.h := new.n * (TABLE prices)"), "refused"},
		"two defaults have one source":     {"m int, h int", listed + "ALTER TABLE t ALTER m SET DEFAULT listed(), ALTER h SET DEFAULT 2 * listed()", "refused"},
		"a default repeats m's number":     {"m serial, h int DEFAULT lastval()", "", "refused"},
		"m is drawn, and h has a source":   {"m serial, h int", listed + "ALTER TABLE t ALTER h SET DEFAULT listed()", "accepted"},
		"h says when the row was stored":   {"m int, h timestamptz DEFAULT now()", priced("") + trigger("touch", "BEFORE UPDATE ON t", "new.h := now()"), "accepted"},
		"a trigger sets only m":            {"m int, h serial", priced(""), "accepted"},
		"a check compares two defaults":    {"m int DEFAULT floor(random()), h serial, CHECK (h - m < 9)", "", "refused"},
		"m is generated from a sequence":   {"h serial, m int GENERATED ALWAYS AS (h / 9) STORED", "", "refused"},
		"m is generated from steady parts": {"h int DEFAULT 2, id serial, m int GENERATED ALWAYS AS (h * n) STORED", "", "accepted"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising("CREATE TABLE prices AS SELECT 1; CREATE TABLE t (k text PRIMARY KEY, n int, "+c.columns+");"+c.code, collection("t", "n", "m")+soleWriter+vouched)
			put := l.put("t/a", `{"n":2}`)
			found := l.driver.Rehearse(l.Context(), soon(), steps{put, l.step("t/a", &wire.Op{})})
			l.db.Run(l, "SELECT setval(to_regclass('t_m_seq'), 1, false)")
			l.pass(c.want, wire.Pass_PROMISE, 1, exclusive(put), exclusive(l.saw("t/a", string(found.Value))))
		}
	}
	start := func(l *lab, code string) steps {
		l.startPromising("CREATE TABLE prices AS SELECT 1; CREATE TABLE t (k text PRIMARY KEY, n int, m int, h int);"+code, collection("t", "n", "m")+soleWriter+vouched)
		return steps{exclusive(l.put("t/a", `{"n":2,"m":1}`)), exclusive(l.saw("t/a", `{"n":2,"m":1}`))}
	}
	checks["the workflow puts what a trigger looks up"] = func(l *lab) {
		l.pass("refused", wire.Pass_PROMISE, 1, start(l, priced("; new.h := new.m * new.n"))...)
	}
	checks["nor is it put back apart from its row"] = func(l *lab) {
		order := start(l, listed+trigger("price", "BEFORE INSERT ON t", "new.m := listed(); new.h := new.m * new.n"))
		l.pass("accepted", wire.Pass_PROMISE, 1, order...)
		l.db.Run(l, "DELETE FROM prices; INSERT INTO prices VALUES (5)")
		l.pass("stale", wire.Pass_APPLY, 1, order...)
	}
	runAll(t, checks)
}
