//go:build integration

package pgdriver_test

import (
	"strconv"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
)

func TestAgedPlansRefuseNobody(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"a write in the lane":          agedPlanInLane,
		"a read in the lane":           agedPlanInRepeatedRead,
		"a read":                       agedPlanInCall("peek"),
		"an effect":                    agedPlanInCall("touch"),
		"a rehearsal":                  agedPlanInRehearsal,
		"a true mismatch is a refusal": trueMismatch,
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
	if answer.Kind != driver.Refused {
		l.Fatalf("got %+v", answer)
	}
	l.wantIn(answer.Reason, "42804")
}

// A new session would store the amount as it is written.
func TestAFunctionsVariableFollowsItsColumnsType(t *testing.T) {
	if knownbug.Open(t, "stale-variable-type") {
		return
	}
	runAll(t, map[string]func(*lab){"a column is widened": func(l *lab) {
		l.connections = 1
		l.start(`CREATE TABLE prices (amount numeric(10, 0));
			CREATE FUNCTION price() RETURNS void LANGUAGE plpgsql AS $$
			DECLARE kept prices.amount%TYPE; BEGIN kept := 1.25; INSERT INTO prices VALUES (kept); END $$;`,
			statement("price", "irreversible", "SELECT price()", ""))
		for i, change := range []string{"SELECT", "ALTER TABLE prices ALTER amount TYPE numeric(10, 2)"} {
			l.db.Run(l, change)
			if answer := l.sendUnder(strconv.Itoa(i), "price"); answer.Kind != driver.Done {
				l.Fatalf("after %s: got %+v", change, answer)
			}
		}
		l.want("SELECT max(amount) FROM prices", "1.25")
	}})
}
