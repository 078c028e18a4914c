package sqltext

import (
	"fmt"
	"testing"
)

func TestFixed(t *testing.T) {
	columns := []string{"k", "n", "s", "w"}
	for sql, want := range map[string]string{
		"UPDATE t a SET n = 1 FROM u WHERE a.k IN ($1, $2) AND u.s = $3 AND j = $3":          "map[k:[0 1]]",
		"DELETE FROM t WHERE k = $1 AND s = 'a' OR n = 0":                                    "map[]",
		"DELETE FROM t WHERE $1 = k AND s IN ($2, n) AND w IN ($1) IS NOT TRUE":              "map[k:[0]]",
		"INSERT INTO t VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET n = 1":                  "map[k:[0]]",
		"INSERT INTO t (s, k) VALUES ($1, $2) ON CONFLICT (lower(s), k) DO UPDATE SET n = 1": "map[k:[1]]",
		"INSERT INTO t VALUES ($1), ($2) ON CONFLICT (k) DO UPDATE SET n = 1":                "map[]",
		"INSERT INTO t VALUES ($1) ON CONFLICT ON CONSTRAINT c DO UPDATE SET n = 1":          "map[]",
	} {
		text := Scan(sql)
		var fixed map[string][]int
		for _, w := range text.Writes() {
			fixed = w.Fixed(columns, text.Parameters())
		}
		if got := fmt.Sprint(fixed); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}

func TestACastInAFunctionFixesNoColumn(t *testing.T) {
	w := Scan("UPDATE t SET n = 1 WHERE day = at::date AND hour = $1::int AND k = at").Writes()[0]
	if got := fmt.Sprint(w.Fixed([]string{"day", "hour", "k"}, Arguments{"at": {0}, "$1": {0}})); got != "map[k:[0]]" {
		t.Errorf("got %s", got)
	}
}

func TestAFunctionKeepsOnlyTheArgumentsThatItLeavesAlone(t *testing.T) {
	call := Scan("SELECT f($2, $1 + 1)")
	for body, keeps := range map[string]bool{
		"BEGIN IF p = 1 THEN UPDATE t SET n = p WHERE k = p; END IF; END": true,
		"BEGIN p := 1; END":                         false,
		"BEGIN IF q THEN $1 = 1; END IF; END":       false,
		"BEGIN SELECT 1, 2 INTO STRICT q, p; END":   false,
		"BEGIN FOR p IN 1..2 LOOP END LOOP; END":    false,
		"DECLARE q int; p int; BEGIN END":           false,
		"DECLARE q ALIAS FOR $1; BEGIN q := 1; END": false,
		"BEGIN f.p := 1; END":                       false,
		"BEGIN CALL g(p); END":                      false,
	} {
		want := map[bool]string{true: "[map[$1:[1] p:[1]]]", false: "[map[]]"}[keeps]
		if got := fmt.Sprint(call.Calls("f", []string{"p", "q"}, Variables(body), call.Parameters())); got != want {
			t.Errorf("%s: got %s, want %s", body, got, want)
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

func TestLockingReads(t *testing.T) {
	for sql, want := range map[string]string{
		"IF x THEN SELECT n INTO v FROM ONLY s.a WHERE a.k = $1 FOR NO KEY UPDATE":        "a map[k:[0]];",
		"PERFORM FROM a AS x JOIN b ON true WHERE x.k = $1 FOR SHARE":                     "a map[k:[0]];b map[];",
		"SELECT FROM a x, b WHERE b.k = $2 FOR KEY SHARE OF b":                            "b map[k:[1]];",
		"SELECT FROM a, b FOR SHARE OF a FOR UPDATE OF b":                                 "a map[];b map[];",
		"SELECT FROM a WHERE k = $1 OR n = 0 FOR UPDATE":                                  "a map[];",
		"SELECT FROM (a JOIN b ON true) WHERE k = $1 FOR UPDATE":                          "a map[];b map[];",
		"FOR r IN SELECT * FROM a ORDER BY k, n FOR UPDATE LOOP INSERT INTO b VALUES (1)": "a map[];",
		"IF EXISTS (SELECT FROM a WHERE k = $1 FOR UPDATE) THEN RETURN":                   "a map[k:[0]];",
		"SELECT FROM a FOR UPDATE SKIP LOCKED":                                            "",
		"FOR r IN SELECT * FROM a LOOP FOR key IN 1..2 LOOP RETURN":                       "",
	} {
		text, got := Scan(sql), ""
		for _, read := range text.LockingReads() {
			got += fmt.Sprint(read.Table, " ", read.Fixed([]string{"k", "n"}, text.Parameters()), ";")
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}
