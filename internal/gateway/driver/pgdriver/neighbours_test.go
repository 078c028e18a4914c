//go:build integration

package pgdriver_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice/internal/gateway/driver/pgdriver"
)

func TestWorkflowsDoNotDisturbEachOther(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"what a default sets ends with its intent":           expressionSettingsEnd("ALTER TABLE plain ADD note bool DEFAULT enter()"),
		"what a check sets ends with its intent":             expressionSettingsEnd("ALTER TABLE plain ADD CHECK (enter())"),
		"what a policy sets ends with its intent":            expressionSettingsEnd(policySchema),
		"what a policy sets ends with a load":                loadSettingsEnd,
		"a role that may not call set_config is reset":       roleWithoutSetConfig,
		"a history keyed by now() refuses nobody":            sharedClock,
		"nor does a plain table's default":                   sharedDefault,
		"a slow intent that is applied again keeps its turn": slowAndAppliedAgain,
		"a trigger's cursor ends with its intent":            cursorsEnd,
		"a stream of slow statements gets a share":           slowStream(func(l *lab, _ int) steps { return steps{l.call("nap", `{"seconds":0.2}`)} }),
		"so does a stream of rows with a slow check":         slowStream(func(l *lab, i int) steps { return steps{l.put(fmt.Sprint("slow/", i), `{"n":1}`)} }),
	})
}

func TestADatabaseThatIsSlowForEverybody(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"turns nobody away":                        slowForAll,
		"gives a long attempt time for its record": slowRead,
	})
}

func slowForAll(l *lab) {
	l.expectRationing()
	l.start(`CREATE TABLE first (k text PRIMARY KEY, n int CHECK (pg_sleep(0.1)::text = ''));
		CREATE TABLE second (LIKE first INCLUDING ALL)`, collection("first", "n"), collection("second", "n"))
	var intents []steps
	for i := range 10 {
		intents = append(intents, steps{l.put(fmt.Sprint("first/", i), `{"n":1}`)}, steps{l.put(fmt.Sprint("second/", i), `{"n":1}`)})
	}
	l.decide(strings.TrimSpace(strings.Repeat("accepted ", len(intents))), intents...)
}

func slowRead(l *lab) {
	l.startAsUser(enterSchema+`ALTER TABLE plain ENABLE ROW LEVEL SECURITY;
		CREATE POLICY slow ON plain USING (pg_sleep(0.3)::text = '')`, collection("plain", "n"))
	l.one("accepted", l.get("plain/old"))
}

func TestIntentsThatAreStaleTogetherAreNotEachPipelinedFirst(t *testing.T) {
	runAll(t, map[string]func(*lab){"stock has come back": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.one("accepted", l.add("stock/a", 1))
		before, _ := l.driver.LaneTraffic()
		toldNo := slices.Repeat([]steps{{refused(l.add("stock/a", -1))}}, 50)
		intents := append(toldNo, steps{l.add("stock/a", -1)})
		l.requests.Store(0)
		began := time.Now()
		verdicts := l.finish(l.batch(intents...))
		further := 3 * l.furtherRequests(began) // a busy machine splits the batch, and each part begins, pipelines and commits
		if after, _ := l.driver.LaneTraffic(); after-before > 75+further {
			l.Fatalf("50 stale intents took %d round trips", after-before)
		}
		l.wantVerdicts(l.settle(verdicts, intents...), strings.Repeat("stale ", 50)+"accepted")
	}})
}

const (
	enterSchema = `CREATE TABLE plain (k text PRIMARY KEY, n int); INSERT INTO plain VALUES ('old', 1);
		CREATE FUNCTION enter() RETURNS bool LANGUAGE sql AS $$ SELECT set_config('app.tenant', 'acme', false) <> '' $$;`
	policySchema = "ALTER TABLE plain ENABLE ROW LEVEL SECURITY; CREATE POLICY entering ON plain USING (enter())"
)

// startAsUser starts a driver whose role is subject to row security.
func (l *lab) startAsUser(schema string, config ...string) {
	role := l.db.Text(l, "SELECT current_database()")
	l.url += "&user=" + role
	l.start(fmt.Sprintf("%s; CREATE ROLE %s LOGIN; GRANT ALL ON SCHEMA public TO %[2]s; GRANT ALL ON ALL TABLES IN SCHEMA public TO %[2]s",
		schema, role), config...)
}

func expressionSettingsEnd(expression string) func(*lab) {
	return func(l *lab) {
		l.startAsUser(seenSchema+enterSchema+expression, collection("plain", "n"), collection("seen", "n"))
		l.decide("accepted accepted accepted", steps{l.put("seen/before", `{}`)},
			steps{l.put("plain/new", `{"n":1}`), l.put("plain/old", `{"n":2}`)}, steps{l.put("seen/after", `{}`)})
		l.one("accepted", l.put("seen/next", `{}`))
		l.want("SELECT string_agg(k, ' ') FROM seen WHERE tenant <> ''", "")
	}
}

func loadSettingsEnd(l *lab) {
	l.startAsUser(enterSchema+policySchema, collection("plain", "n"),
		statement("tenant", "read", "SELECT coalesce(current_setting('app.tenant', true), '') AS tenant", ""))
	l.wantRecord("plain/old", `{"n":1}`)
	l.wantIn(string(l.read("tenant").Result.Value), `"tenant":""`)
}

func sharedClock(l *lab) {
	l.start(stockSchema+"CREATE TABLE history (k text, at timestamptz DEFAULT now(), PRIMARY KEY (k, at));"+
		trigger("note", "AFTER UPDATE ON stock", "INSERT INTO history VALUES (new.k)"), stockConfig)
	add := l.add("stock/a", 1)
	l.decide("accepted accepted refused accepted", steps{add}, steps{add}, steps{add, add}, steps{add})
	l.want("SELECT count(*) FROM history", "3")
}

func sharedDefault(l *lab) {
	l.start("CREATE TABLE ticks (k text PRIMARY KEY, n int, at timestamptz UNIQUE DEFAULT now())", collection("ticks", "n"))
	l.decide("accepted accepted", steps{l.put("ticks/a", `{}`)}, steps{l.put("ticks/b", `{}`)})
}

// Each of the slow intents is applied twice. If it had to wait for its share in between, it would start afresh for ever.
func slowAndAppliedAgain(l *lab) {
	l.start(stockSchema+napSchema, stockConfig, napConfig, statement("truncate", "bufferable", "TRUNCATE stock", ""))
	l.expectRationing()
	nap := l.call("nap", `{"seconds":0.4}`)
	l.await(func() bool {
		return kinds(l.finish(l.batch(steps{l.add("stock/a", 0)}, steps{nap, l.add("stock/a", 100)}))) == "accepted refused"
	})
	l.eventually(l.get("stock/c"), nap, l.call("truncate", "{}"))
}

func cursorsEnd(l *lab) {
	l.start(stockSchema+trigger("scan", "BEFORE UPDATE ON stock", "DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT 1; END"), stockConfig)
	l.decide("accepted accepted", steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 1)})
}

// Each of the slow intents fits in a first attempt, and together they would hold the lane for 8 s.
func slowStream(slow func(l *lab, i int) steps) func(*lab) {
	return func(l *lab) {
		l.start(stockSchema+napSchema+`CREATE TABLE slow (k text PRIMARY KEY, n int CHECK (nextval('naps') || pg_sleep(0.2)::text <> ''))`,
			stockConfig, napConfig, collection("slow", "n"))
		var intents []steps
		for i := range 40 {
			intents = append(intents, slow(l, i), steps{l.add(fmt.Sprint("stock/quick", i), 1)}) // the lane would take equal intents for one
		}
		l.db.Run(l, "INSERT INTO stock SELECT 'quick' || i, 0 FROM generate_series(0, 39) i")
		l.expectRationing()
		began := time.Now()
		verdicts := l.finish(l.batch(intents...))
		took := time.Since(began)
		naps, err := strconv.Atoi(l.db.Text(l, "SELECT last_value FROM naps"))
		l.must(err)
		// A slow kind's share is of time, and it is slow only while the quick kind takes under a third as long. So each 60 ms
		// that a starved machine adds to the rest of the batch may rightly let one more slow intent in.
		rest := took - time.Duration(naps)*200*time.Millisecond
		if naps > max(10, 4+int(rest/(60*time.Millisecond))) {
			l.Fatalf("%d slow intents were applied, and all else took %v", naps, rest)
		}
		// A quick intent may be rationed only if its own first attempt has run out of time.
		rationed := 0
		for i := 1; i < len(intents); i += 2 {
			if !isRationed(verdicts[i]) {
				continue
			}
			if rationed++; rationed > int(rest/pgdriver.QuickLimit) {
				l.Fatalf("%d quick intents were rationed, and all but the slow ones took %v", rationed, rest)
			}
			l.settle(verdicts[i:i+1], intents[i])
		}
		l.want("SELECT count(*) FROM stock WHERE n = 1", "40")
		l.eventually(slow(l, 40)...)
	}
}

func roleWithoutSetConfig(l *lab) {
	l.start(stockSchema+"REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC", stockConfig,
		statement("enter", "bufferable", "SELECT set_config('role', 'pg_monitor', true)", ""), statement("nap", "bufferable", "SELECT pg_sleep(0.3)", ""))
	l.decide("accepted accepted", steps{l.call("enter", "{}")}, steps{l.add("stock/a", 1)})
	slow := steps{l.call("enter", "{}"), l.call("nap", "{}")}
	l.wantVerdicts(l.settle(l.finish(l.batch(slow)), slow), "accepted")
}
