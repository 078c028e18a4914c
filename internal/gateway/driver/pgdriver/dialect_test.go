//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
)

func TestADatabaseWhoseStringsHaveEscapes(t *testing.T) {
	withEscapes := func(check func(*lab)) func(*lab) {
		return func(l *lab) {
			l.db.Run(l, "ALTER DATABASE "+l.db.Text(l, "SELECT current_database()")+" SET standard_conforming_strings = off")
			check(l)
		}
	}
	runAll(t, map[string]func(*lab){
		"a new grant ends its predecessor": withEscapes(frozenPredecessor),
		"a default's setting does not pass on": withEscapes(func(l *lab) {
			l.start(seenSchema+"CREATE TABLE plain (k text PRIMARY KEY, n int, note bool DEFAULT "+enterSQL+")", collection("plain", "n"), collection("seen", "n"))
			l.decide("accepted accepted", steps{l.put("plain/a", `{"n":1}`)}, steps{l.put("seen/a", `{"n":1}`)})
			l.want("SELECT count(*) FROM seen WHERE tenant <> ''", "0")
			l.want(`SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND datname = current_database()`, "0")
		}),
	})
}

func TestAnHstoreThatIsWrittenAsAnObjectIsRefusedForGood(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"and its text is accepted": func(l *lab) {
		l.start("CREATE EXTENSION hstore; CREATE TABLE tagged (k text PRIMARY KEY, tags hstore)", collection("tagged", "tags"))
		l.one("accepted", l.put("tagged/a", `{"tags":"a=>1, b=>NULL"}`))
		put := l.put("tagged/b", string(l.load("tagged/a").Value))
		if answer := l.driver.Vet(l.Context(), soon(), &put); answer.Kind != driver.Refused {
			l.Fatal(answer)
		}
		verdict := l.one("refused", put)
		if l.wantIn(verdict.Reason, "must be written as a string"); verdict.Retryable {
			l.Fatal(verdict)
		}
	}})
}

func TestOneConnectionIsEnough(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"for intents that need a second session": func(l *lab) {
		l.onOneConnection(stockSchema+trigger("touch", "BEFORE INSERT OR UPDATE ON stock", "PERFORM 1"), stockConfig,
			statement("total", "read", "SELECT sum(n) FROM stock", ""), statement("bump", "bufferable", "UPDATE stock SET n = n + 1", ""))
		l.eventually(l.read("total"), l.get("stock/none"), l.call("bump", "{}"), l.put("stock/c", `{"n":1}`))
		l.wantRehearsal(`{"n":102}`, l.call("bump", "{}"), l.ask("stock/a"))
		if l.driver.Varies(l.Context(), soon(), steps{l.call("bump", "{}"), l.ask("stock/a")}) {
			l.Fatal("a sum is said to vary")
		}
		other := l.outsider("UPDATE stock SET n = 1 WHERE k = 'a'")
		l.one("busy", l.add("stock/a", 1))
		l.wantRecord("stock/b", `{"n":101}`) // beside the probe of that lock
		l.must(other.Commit(l.Context()))
		l.eventually(l.add("stock/a", 1))
	}})
}
