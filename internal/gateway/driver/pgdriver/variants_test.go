//go:build integration

package pgdriver_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
)

func TestVariantsOfTablesAndKeys(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"a composite key has a domain over citext outside the search path": compositeCitext,
		"an unlogged partition is attached":                                unloggedAttached,
		"a generated column is put with a row that is replaced":            generatedAfterDelete,
		"a parameter's column becomes a domain":                            parameterBecomesDomain,
		"many rehearsals of absent rows share two connections":             manyRehearsals,
		"a trigger's upsert meets a row that a get found absent":           absentRowUpserted,
		"an absent row has a deferred unique key":                          absentRowWithDeferredKey,
	})
}

func compositeCitext(l *lab) {
	l.start(`CREATE SCHEMA ext; CREATE EXTENSION citext SCHEMA ext; CREATE DOMAIN email AS ext.citext;
		CREATE TABLE quota (site int, k email, n int, PRIMARY KEY (site, k)); INSERT INTO quota VALUES (1, 'Ada', 1)`,
		"[records.quota]\nservice = 's'\ntable = 'quota'\nkey_columns = ['site', 'k']\ncolumns = ['n']\n")
	l.one("accepted", l.saw("quota/1/ada", `{"n":1}`), l.add("quota/1/ada", 1))
	other := l.outsider("SELECT FROM quota FOR UPDATE")
	l.one("busy", l.add("quota/1/ada", 1))
	if l.awaitUnlocked("quota/1/ada", time.Now().Add(200*time.Millisecond)) != driver.Retry {
		l.Fatal("the probe does not find the row")
	}
	l.must(other.Rollback(l.Context()))
	l.eventually(l.delete("quota/1/ada"))
	l.want("SELECT count(*) FROM quota", "0")
}

func unloggedAttached(l *lab) {
	l.start(`CREATE TABLE stock (k text PRIMARY KEY, n int) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF stock FOR VALUES IN ('a');
		CREATE UNLOGGED TABLE rest (k text PRIMARY KEY, n int)`, stockConfig)
	l.one("accepted", l.put("stock/a", `{"n":1}`))
	l.db.Run(l, "ALTER TABLE stock ATTACH PARTITION rest DEFAULT")
	l.wantIn(l.one("refused", l.put("stock/b", `{"n":1}`)).Reason, "ALTER TABLE rest SET LOGGED")
	l.db.Run(l, "ALTER TABLE rest SET LOGGED")
	l.one("accepted", l.put("stock/b", `{"n":1}`))
}

func generatedAfterDelete(l *lab) {
	l.start("CREATE TABLE bins (k text PRIMARY KEY, used int, n int GENERATED ALWAYS AS (10 - used) STORED); INSERT INTO bins VALUES ('a', 1)",
		collection("bins", "used", "n"))
	l.decide("refused refused refused", steps{l.put("bins/a", `{"used":1,"n":5}`)}, steps{l.put("bins/a", `{"used":2,"n":null}`)},
		steps{l.delete("bins/a"), l.put("bins/a", `{"used":2,"n":5}`)})
	l.wantRecord("bins/a", `{"used":1,"n":9}`)
}

func parameterBecomesDomain(l *lab) {
	const sql, params = "INSERT INTO loads VALUES ($1)", "params = ['{kg}']"
	l.onOneConnection("CREATE TABLE loads (kg real); CREATE DOMAIN weight numeric",
		statement("held", "bufferable", sql, params), statement("sent", "irreversible", sql, params))
	for change, kg := range []string{`{"kg":1}`, `{"kg":1234567.89}`} {
		if change > 0 {
			l.db.Run(l, "ALTER TABLE loads ALTER kg TYPE weight")
		}
		l.wantVetted(l.call("held", kg), "")
		l.one("accepted", l.call("held", kg))
		l.send("sent", kg)
	}
	l.want("SELECT kg FROM loads WHERE kg > 1", "1234567.89;1234567.89")
}

func manyRehearsals(l *lab) {
	l.connections = 2
	l.start(stockSchema+"CREATE TABLE items (k text PRIMARY KEY, n int);"+
		trigger("open", "AFTER INSERT ON items", "INSERT INTO stock VALUES (new.k, 0)"), stockConfig, collection("items", "n"))
	var rehearsals sync.WaitGroup
	for i := range 16 {
		key := fmt.Sprint("/new", i)
		rehearsal := steps{l.saw("stock"+key, ""), l.put("items"+key, `{}`), l.add("stock"+key, 5), l.ask("stock" + key)}
		rehearsals.Go(func() {
			answer := driver.Answer{Kind: driver.Retry, Particular: true}
			for answer.Kind == driver.Retry && answer.Particular { // two inserts may meet at a table's end
				answer = l.driver.Rehearse(l.Context(), soon(), rehearsal)
			}
			if string(answer.Value) != `{"n":5}` {
				l.Errorf("got %+v", answer)
			}
		})
	}
	rehearsals.Wait()
}

func absentRowUpserted(l *lab) {
	l.start(stockSchema+gateSchema+"CREATE TABLE items (k text PRIMARY KEY, n int);"+
		trigger("open", "AFTER INSERT ON items", "PERFORM wait(); INSERT INTO stock VALUES ('c', 0) ON CONFLICT (k) DO UPDATE SET n = 0"),
		stockConfig, collection("items", "n"))
	l.wantVerdicts(l.raceAtLongGate("INSERT INTO stock VALUES ('c', 70)", steps{l.get("stock/c"), l.put("items/c", `{}`)}), "stale")
	l.wantRecord("stock/c", `{"n":70}`)
}

// The key's index lets both rows in until the constraint is checked.
func absentRowWithDeferredKey(l *lab) {
	l.start(gateSchema+"CREATE TABLE seats (k text UNIQUE DEFERRABLE INITIALLY DEFERRED, n int CHECK (n <> 1 OR wait()::text = ''))",
		collection("seats", "n"))
	l.wantVerdicts(l.raceAtLongGate("INSERT INTO seats VALUES ('c', 70)", steps{l.get("seats/c"), l.put("seats/c", `{"n":1}`)}), "stale")
	l.want("TABLE seats", "c,70")
}
