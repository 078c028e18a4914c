package sqltext

import (
	"fmt"
	"testing"
)

func TestUsesWholeRowsOf(t *testing.T) {
	for sql, want := range map[string]bool{
		"SELECT count(*), 2 * n FROM t WHERE n > 0":   false,
		"SELECT a.n FROM s.t AS a JOIN u USING (key)": false,
		"SELECT * FROM t":            true,
		"SELECT row(a.*) FROM t a":   true,
		"SELECT to_json(a) FROM t a": true,
		"SELECT y FROM t a (x, y)":   true,
		"TABLE t":                    true,
	} {
		if got := Scan(sql).UsesWholeRowsOf("t"); got != want {
			t.Errorf("%s: got %t", sql, got)
		}
	}
}

func TestFixed(t *testing.T) {
	for sql, want := range map[string]string{
		"SELECT n FROM t WHERE t.k = $2::int AND s = 'a' AND w IS NULL AND n > $1 ORDER BY n": "map[k:[1] s:[] w:[]]",
		"UPDATE t a SET n = 1 FROM u WHERE a.k IN ($1, $2) AND u.j = $3":                      "map[k:[0 1]]",
		"DELETE FROM t WHERE k = $1 AND s = 'a' OR n = 0":                                     "map[]",
		"SELECT n FROM t WHERE k = $1 || 'a'":                                                 "map[]",
		"SELECT b.n FROM t a JOIN t b ON b.k = a.parent WHERE a.k = $1":                       "map[]",
		"SELECT (SELECT sum(n) FROM t) FROM t WHERE k = $1":                                   "map[]",
	} {
		if got := fmt.Sprint(Scan(sql).Fixed()); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}

func TestTheWritesOfABody(t *testing.T) {
	for body, want := range map[string]string{
		"BEGIN IF x THEN UPDATE ONLY s.a SET n = ';'; ELSE DELETE FROM b; END IF; END": "update a;delete b;",
		"INSERT INTO a VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 1":                 "insert a;update a;",
		"MERGE INTO a USING b ON true WHEN MATCHED THEN UPDATE SET n = 1":              "insert a;update a;delete a;",
		"WITH gone AS (DELETE FROM a RETURNING *) INSERT INTO b TABLE gone":            "delete a;insert b;",
		`TRUNCATE TABLE a, "B"; SELECT FROM c FOR NO KEY UPDATE OF c`:                  "delete a;delete B;",
	} {
		var got string
		for _, statement := range Statements(body) {
			for _, w := range statement.Writes() {
				got += []string{"insert", "update", "delete"}[w.Verb] + " " + w.Table + ";"
			}
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", body, got, want)
		}
	}
}
