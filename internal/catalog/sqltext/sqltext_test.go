package sqltext

import (
	"fmt"
	"testing"
)

func TestOnlyAdds(t *testing.T) {
	for sql, want := range map[string]bool{
		"INSERT INTO t VALUES ($1, ' set a = 1') ON CONFLICT DO NOTHING;":             true,
		"/* a */ update t SET n = N - $2::int, at = now() WHERE k = $1 RETURNING n":   true,
		`INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET n = t.n + excluded.n`: true,
		`INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET n = excluded.n + 1`:   false,
		"UPDATE t SET n = $2 WHERE k = $1":                                            false,
		"UPDATE t SET n = n + greatest(1, 2), m = $1":                                 false,
		"UPDATE t SET n = n - n + $1":                                                 false,
		`UPDATE t SET "N" = n + 1`:                                                    false,
		"UPDATE t SET (n, m) = (n + 1, 2)":                                            false,
		"WITH u AS (UPDATE t SET n = 1) INSERT INTO t VALUES (1)":                     false,
		`INSERT INTO t VALUES (E'\'') ON CONFLICT (k) DO UPDATE SET n = 1 -- '`:       false,
		"WITH v AS (SELECT 1) INSERT INTO t TABLE v":                                  true,
		"UPDATE t a SET n = a.n + v.fee FROM v":                                       true,
		"UPDATE t a SET n = v.n + v.fee FROM v":                                       false,
		"UPDATE t SET n = coalesce(n, 0) + new.n - old.n":                             true,
		"UPDATE t SET n = new.n + 1":                                                  false,
		"DELETE FROM t":                                                               false,
		"SELECT set_balance($1)":                                                      false,
		"":                                                                            false,
	} {
		if got := Scan(sql).OnlyAdds(); got != want {
			t.Errorf("%s: got %v", sql, got)
		}
	}
}

func TestChange(t *testing.T) {
	for sql, want := range map[string]string{
		"UPDATE t SET n = $1 WHERE k>=$3 AND -- why\n m = $2 + $3 RETURNING n":      "t|t|t WHERE k>=$1 AND m = $2 + $1|[2 1]",
		`UPDATE ONLY s."T" AS x SET a = b IS DISTINCT FROM c FROM u WHERE(x.k=u.k)`: `s."T"|x|ONLY s."T" AS x , u WHERE (x.k=u.k)|[]`,
		"DELETE FROM s.t USING u JOIN v USING (k);":                                 "s.t|t|s.t , u JOIN v USING (k)|[]",
		"UPDATE t SET n = (SELECT 1 FROM u WHERE true)":                             "t|t|t|[]",
		"WITH u AS (SELECT 1) DELETE FROM t":                                        "",
		`DELETE FROM t WHERE k ~ '\' AND m = E'\' $1' /* /* */ $1 */ AND n = $2`:    `t|t|t WHERE k ~ '\' AND m = E'\' $1' AND n = $1|[1]`,
		"DELETE FROM t WHERE k IN ($a$'$$ $1$a$, $$;$$, $2)":                        "t|t|t WHERE k IN ($a$'$$ $1$a$, $$;$$, $1)|[1]",
		"SELECT k FROM t WHERE n = $2 FOR UPDATE LIMIT 1":                           "||SELECT k FROM t WHERE n = $1 LIMIT 1|[1]",
		"SELECT k FROM t FOR UPDATE SKIP LOCKED":                                    "",
		"UPDATE":                                                                    "",
	} {
		var got string
		if c := Scan(sql).Change(); c != nil {
			got = fmt.Sprintf("%s|%s|%s|%v", c.Table, c.Alias, c.Source, c.Params)
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}
