//go:build integration

package pgdriver_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

func TestAgedPlansRefuseNobody(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"a write in the lane":       agedPlanInLane,
		"a read in the lane":        agedPlanInRepeatedRead,
		"a read":                    agedPlanInCall("peek"),
		"an effect":                 agedPlanInCall("touch"),
		"a rehearsal":               agedPlanInRehearsal,
		"a record of another table": recordOfAnotherTable,
		"a load":                    agedPlanInLoad,
		"a true mismatch is named":  trueMismatch,
	})
}

const retypeSQL = "ALTER TABLE notes ALTER body TYPE varchar(200)"

// startNotes has a trigger and a function whose plans hold the type of the column body.
func (l *lab) startNotes() {
	l.connections = 1
	l.start(`CREATE TABLE notes (k text PRIMARY KEY, body text); INSERT INTO notes VALUES ('a', 'x');
		CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
			SELECT * INTO r FROM notes WHERE k = 'a'; RETURN upper(r.body); END $$;`+
		trigger("shout", "BEFORE INSERT OR UPDATE ON notes", "new.body := upper(new.body)"), collection("notes", "body"),
		statement("peek", "read", "SELECT peek()", ""), statement("touch", "irreversible", "UPDATE notes SET body = 'y'", ""),
		statement("wrong", "irreversible", "SELECT 1 WHERE 1", ""), statement("held_wrong", "bufferable", "SELECT 1 WHERE 1", ""))
}

func (l *lab) sendUnder(key, tool string) driver.Answer {
	call := l.call(tool, "{}").Call
	call.Key = key
	return l.driver.Send(l.Context(), soon(), call)
}

func agedPlanInLane(l *lab) {
	l.startNotes()
	l.one("accepted", l.put("notes/b", `{"body":"b"}`))
	l.db.Run(l, retypeSQL)
	intents := []steps{{l.put("notes/c", `{"body":"c"}`)}, {l.put("notes/d", `{"body":"d"}`)}}
	l.wantVerdicts(l.settle(l.finish(l.batch(intents...)), intents...), "accepted accepted")
	l.want("SELECT string_agg(body, '' ORDER BY k) FROM notes", "xBCD")
}

// The read may be found stale once, which only makes its workflow run again.
func agedPlanInRepeatedRead(l *lab) {
	l.startNotes()
	read := steps{l.read("peek")}
	l.decide("accepted", read)
	l.db.Run(l, retypeSQL)
	if first := kinds(l.finish(l.batch(read))); first == "refused" {
		l.Fatal("the read is refused")
	}
	l.wantVerdicts(l.settle(l.finish(l.batch(read)), read), "accepted")
}

func agedPlanInCall(tool string) func(*lab) {
	return func(l *lab) {
		l.startNotes()
		for i, change := range []string{"SELECT", retypeSQL} {
			l.db.Run(l, change)
			if answer := l.sendUnder(strconv.Itoa(i), tool); answer.Kind != driver.Done {
				l.Fatalf("after %s: got %+v", change, answer)
			}
		}
	}
}

func agedPlanInRehearsal(l *lab) {
	l.startNotes()
	l.wantRehearsal(`{"body":"B"}`, l.put("notes/b", `{"body":"b"}`), l.ask("notes/b"))
	l.db.Run(l, retypeSQL)
	l.wantRehearsal(`{"body":"B"}`, l.put("notes/b", `{"body":"b"}`), l.ask("notes/b"))
}

func trueMismatch(l *lab) {
	l.startNotes()
	wrong := steps{l.call("held_wrong", "{}")}
	l.wantIn(l.wantVerdicts(l.settle(l.finish(l.batch(wrong)), wrong), "refused")[0].Reason, "42804")
	answer := l.sendUnder("key", "wrong")
	if answer.Kind != driver.Retry || !answer.Particular {
		l.Fatalf("got %+v", answer)
	}
	l.wantIn(answer.Reason, "42804")
}

// No table changes, but the function's record has other types in each call.
func recordOfAnotherTable(l *lab) {
	const sql, params = "SELECT first_of($1)", "params = ['{table}']"
	l.onOneConnection(`CREATE TABLE numbers AS SELECT 1 AS v; CREATE TABLE words AS SELECT 'one' AS v;
		CREATE FUNCTION first_of(name text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
			EXECUTE 'TABLE ' || name INTO r; RETURN r.v || ''; END $$`,
		statement("held", "bufferable", sql, params), statement("look", "read", sql, params), statement("act", "irreversible", sql, params))
	numbers, words := `{"table":"numbers"}`, `{"table":"words"}`
	l.decide("accepted accepted accepted", steps{l.call("held", numbers)}, steps{l.call("held", words)}, steps{l.call("held", numbers)})
	for _, tool := range []string{"look", "act"} {
		l.wantIn(string(l.send(tool, numbers).Value), `"1"`)
		l.wantIn(string(l.send(tool, words).Value), `"one"`)
	}
}

func agedPlanInLoad(l *lab) {
	l.connections = 1
	l.startAsUser(stockSchema+`CREATE TABLE limits AS SELECT 1 AS least;
		CREATE FUNCTION shown(n int) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
			SELECT * INTO r FROM limits; RETURN n >= r.least; END $$;
		ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON stock USING (shown(n))`, stockConfig)
	l.wantRecord("stock/a", `{"n":100}`)
	l.db.Run(l, "ALTER TABLE limits ALTER least TYPE bigint")
	l.wantRecord("stock/a", `{"n":100}`)
}

const (
	pricesSchema = `CREATE TABLE prices (amount numeric(10, 0));
		CREATE FUNCTION price() RETURNS void LANGUAGE plpgsql AS $$
		DECLARE kept prices.amount%TYPE; BEGIN kept := 1.25; INSERT INTO prices VALUES (kept); END $$;`
	widenSQL = "ALTER TABLE prices ALTER amount TYPE numeric(10, 2)"
)

// A new session would store the amount as it is written.
func TestAFunctionsVariableFollowsItsColumnsType(t *testing.T) {
	checks := map[string]func(*lab){
		"a trigger's own field":                   fieldOfATrigger,
		"a read":                                  variableInARead,
		"a variable that was too short":           variableTooShort,
		"a statement may make a table":            statementMakesATable,
		"a temporary table ages nobody's session": temporaryTable,
	}
	for _, tier := range []string{"irreversible", "bufferable"} {
		checks["a column is widened, "+tier] = variableAfter(tier, widenSQL)
		checks["tables change names, "+tier] = variableAfter(tier, "ALTER TABLE prices RENAME TO old; ALTER TABLE wide RENAME TO prices")
		checks["a column is made anew, "+tier] = variableAfter(tier, "ALTER TABLE prices DROP amount, ADD amount numeric(10, 2)")
		checks["a column is widened meanwhile, "+tier] = widenedMeanwhile(tier)
	}
	runAll(t, checks)
}

// perform has a tool's statement committed, in the lane or outside it.
func (l *lab) perform(key, tool string) {
	l.Helper()
	if l.catalog.Tools[tool].Tier == catalog.Bufferable {
		l.one("accepted", l.call(tool, "{}"))
	} else if answer := l.sendUnder(key, tool); answer.Kind != driver.Done {
		l.Fatalf("got %+v", answer)
	}
}

func variableAfter(tier, change string) func(*lab) {
	return func(l *lab) {
		l.onOneConnection(pricesSchema+"CREATE TABLE wide (amount numeric(10, 2))", statement("price", tier, "SELECT price()", ""))
		l.perform("before", "price")
		l.db.Run(l, change)
		l.perform("after", "price")
		l.want("SELECT max(amount) FROM prices", "1.25")
	}
}

// The column changes after the session has been found young, and before the function runs.
func widenedMeanwhile(tier string) func(*lab) {
	return func(l *lab) {
		l.onOneConnection(pricesSchema+gateSchema, statement("price", tier, "SELECT price()", ""),
			statement("late", tier, "SELECT wait(), price()", ""))
		l.perform("before", "price")
		var performing sync.WaitGroup
		performing.Go(func() { l.perform("after", "late") })
		l.awaitGate()
		l.db.Run(l, widenSQL+"; INSERT INTO gate DEFAULT VALUES")
		performing.Wait()
		l.want("SELECT amount FROM prices ORDER BY 1", "1.00;1.25")
	}
}

func fieldOfATrigger(l *lab) {
	l.onOneConnection("CREATE TABLE prices (k text PRIMARY KEY, amount numeric(10, 0));"+
		trigger("price", "BEFORE INSERT ON prices", "new.amount := 1.25"), collection("prices", "amount"))
	l.wantRehearsal(`{"amount":1}`, l.put("prices/a", `{}`), l.ask("prices/a"))
	l.one("accepted", l.put("prices/a", `{}`))
	l.db.Run(l, widenSQL)
	l.wantRehearsal(`{"amount":1.25}`, l.put("prices/b", `{}`), l.ask("prices/b"))
	l.one("accepted", l.put("prices/b", `{}`))
	l.wantRecord("prices/b", `{"amount":1.25}`)
}

// The read is made on the pool, again in the lane, and once more on the pool after the write.
func variableInARead(l *lab) {
	l.onOneConnection(pricesSchema+stockSchema+`CREATE FUNCTION quote() RETURNS numeric LANGUAGE plpgsql AS $$
		DECLARE kept prices.amount%TYPE := 1.25; BEGIN RETURN kept; END $$`, stockConfig, statement("quote", "read", "SELECT quote()", ""))
	before := l.read("quote")
	l.one("accepted", before, l.add("stock/a", 1))
	l.db.Run(l, widenSQL)
	after := l.read("quote")
	l.wantIn(string(after.Result.Value), "1.25")
	l.decide("stale accepted", steps{before}, steps{after, l.add("stock/a", 1)})
}

// This change rewrites nothing, and an aged session would refuse the call.
func variableTooShort(l *lab) {
	l.onOneConnection(`CREATE TABLE notes (body varchar(2)); CREATE FUNCTION note() RETURNS void LANGUAGE plpgsql AS $$
		DECLARE kept notes.body%TYPE := 'long'; BEGIN INSERT INTO notes VALUES (kept); END $$`,
		statement("held", "bufferable", "SELECT note()", ""), statement("sent", "irreversible", "SELECT note()", ""))
	l.one("refused", l.call("held", "{}"))
	l.wantIn(l.sendUnder("before", "sent").Reason, "22001")
	l.db.Run(l, "ALTER TABLE notes ALTER body TYPE varchar(4)")
	l.perform("", "held")
	l.perform("after", "sent")
	l.want("TABLE notes", "long;long")
}

func statementMakesATable(l *lab) {
	l.start(pricesSchema, statement("held", "bufferable", "CREATE TABLE held AS SELECT 1 AS n", ""),
		statement("sent", "irreversible", "CREATE TABLE sent AS SELECT 2 AS n", ""))
	l.perform("", "held")
	l.perform("key", "sent")
	l.want("TABLE held UNION ALL TABLE sent", "1;2")
}

func temporaryTable(l *lab) {
	const sql = "INSERT INTO sessions VALUES (pg_backend_pid())"
	l.onOneConnection(pricesSchema+"CREATE TABLE sessions (pid int)", statement("held", "bufferable", sql, ""), statement("sent", "irreversible", sql, ""))
	l.perform("", "held") // this makes the driver's tables
	for i := range 3 {
		l.perform("", "held")
		l.perform(strconv.Itoa(i), "sent")
		l.db.Run(l, fmt.Sprintf("CREATE TEMP TABLE scratch%d (n int PRIMARY KEY); ANALYZE; TRUNCATE prices", i))
	}
	l.want("SELECT count(DISTINCT pid) FROM sessions", "2")
}
