//go:build integration

package pgdriver_test

import (
	"fmt"
	"testing"

	"sluice/internal/gateway/driver"
)

func TestPutsOfRowsThatHaveAlwaysBeenNew(t *testing.T) {
	start := func(l *lab) {
		l.start("CREATE TABLE stock (k text PRIMARY KEY, n int); INSERT INTO stock VALUES ('a', 1), ('b', 1)", stockConfig)
		var puts steps
		for i := range 200 {
			puts = append(puts, l.put(fmt.Sprint("stock/", i), `{"n":0}`))
		}
		l.wantVerdicts(l.fold(puts), "accepted")
	}
	runFolded(t, map[string]func(*lab){
		"a row that is there after all is updated": func(l *lab) {
			start(l)
			l.wantVerdicts(l.fold(steps{l.put("stock/new", `{"n":3}`)}, steps{l.put("stock/a", `{"n":2}`)}), "accepted accepted")
			l.want("SELECT n FROM stock WHERE n > 0 ORDER BY k", "2;1;3")
		},
		"a row that was not read is not reported as absent": func(l *lab) {
			start(l)
			v := l.wantVerdicts(l.fold(steps{l.put("stock/a", `{"n":2}`), l.saw("stock/b", `{"n":0}`)}), "stale")[0]
			if len(v.Rows) != 1 || v.Rows[0].Resource != "stock/b" {
				l.Fatalf("got %v", v)
			}
		},
		"a row that another step uses is read": func(l *lab) {
			start(l)
			l.wantVerdicts(l.fold(steps{l.put("stock/a", `{"n":2}`), l.saw("stock/b", `{"n":0}`)}, steps{l.saw("stock/a", `{"n":1}`)}), "stale accepted")
		},
	})
}

func TestADuplicateAmongManyNewRowsIsRefusedAtOnce(t *testing.T) {
	runFolded(t, map[string]func(*lab){"in a second unique column": func(l *lab) {
		l.start("CREATE TABLE stock (k text PRIMARY KEY, n int UNIQUE); INSERT INTO stock VALUES ('a', 0)", stockConfig)
		var puts steps
		for i := range 250 {
			puts = append(puts, l.put(fmt.Sprint("stock/", i), fmt.Sprintf(`{"n":%d}`, i)))
		}
		if verdicts, err := l.driver.Fold(l.Context(), l.batch(puts)); verdicts != nil || err != nil { // Fold redoes without a bound
			l.Fatalf("got %v and %v", verdicts, err)
		}
		l.wantIn(l.wantVerdicts(l.settle(l.finish(l.batch(puts)), puts), "refused")[0].Reason, "23505")
	}})
}

func TestOnlyAWriteThatNoRowCouldFailNeedsNoLoad(t *testing.T) {
	runAll(t, map[string]func(*lab){"writes": func(l *lab) {
		l.start(`CREATE TABLE wide (k int PRIMARY KEY, n bigint NOT NULL); CREATE TABLE narrow (k varchar(3) PRIMARY KEY, n int NOT NULL);
			CREATE TABLE nullable (k text PRIMARY KEY, n bigint); CREATE TABLE sited (k text PRIMARY KEY, n bigint NOT NULL, site int NOT NULL)`,
			collection("wide", "n"), collection("narrow", "n"), collection("nullable", "n"), collection("sited", "n"))
		want := func(fits bool, writes ...driver.Step) {
			for _, step := range writes {
				if l.driver.FitsAnyRecord(&step) != fits {
					l.Errorf("%s: want %v", describe(steps{step}), fits)
				}
			}
		}
		want(false, l.add("wide/7", 1))
		for _, table := range []string{"wide", "narrow", "nullable", "sited"} {
			l.load(table + "/1")
		}
		want(true, l.add("wide/7", 1), l.put("narrow/abc", `{"n":1}`), l.delete("sited/a"))
		want(false, l.add("wide/007", 1), l.add("wide/x", 1), l.add("wide/3000000000", 1), l.put("narrow/abcd", `{"n":1}`), l.put("narrow/a", `{"n":3000000000}`),
			l.put("wide/7", `{}`), l.add("narrow/a", 1), l.add("nullable/a", 1), l.add("sited/a", 1), l.put("sited/a", `{"n":1}`))
	}})
}
