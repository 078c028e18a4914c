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
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct{ columns, code, want string }{
		"a trigger sets both":              {"m int, h int", priced("; new.h := new.m * new.n"), "refused"},
		"a trigger may set the whole row":  {"m int, h int", priced(`; new := json_populate_record(new, '{"h": 1}')`), "refused"},
		"a trigger sets only m":            {"m int, h serial", priced(""), "accepted"},
		"a check compares two defaults":    {"m int DEFAULT floor(random()), h serial, CHECK (h - m < 9)", "", "refused"},
		"m is generated from a sequence":   {"h serial, m int GENERATED ALWAYS AS (h / 9) STORED", "", "refused"},
		"m is generated from steady parts": {"h int DEFAULT 2, id serial, m int GENERATED ALWAYS AS (h * n) STORED", "", "accepted"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising("CREATE TABLE prices AS SELECT 1; CREATE TABLE t (k text PRIMARY KEY, n int, "+c.columns+");"+c.code, collection("t", "n", "m")+soleWriter+vouched)
			put := l.put("t/a", `{"n":2}`)
			found := l.driver.Rehearse(l.Context(), soon(), steps{put, l.step("t/a", &wire.Op{})})
			l.pass(c.want, wire.Pass_PROMISE, 1, exclusive(put), exclusive(l.saw("t/a", string(found.Value))))
		}
	}
	runAll(t, checks)
}
