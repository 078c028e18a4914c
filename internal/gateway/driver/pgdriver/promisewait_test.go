//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func (l *lab) wantToWait(answer driver.Answer) {
	l.Helper()
	if answer.Kind != driver.Retry || !answer.Particular {
		l.Fatalf("got %+v, want to be told to wait", answer)
	}
}

func TestSluicesOwnConstraintsMeanWait(t *testing.T) {
	picks := "CREATE TABLE picks (k text PRIMARY KEY, n int);" + trigger("pick", "AFTER INSERT ON picks", "UPDATE t SET n = n - new.n")
	const oldCheck = "ALTER TABLE t ADD held bigint NOT NULL DEFAULT 0, ADD CHECK (held >= 0 AND n - held >= 0);"
	takeByTrigger := func(schema string) func(*lab) {
		return func(l *lab) {
			l.startPromising(keptSchema+schema+picks, collection("picks", "n")+keptConfig+heldUnits)
			take := shared(l.add("t/a", -4))
			l.pass("accepted", wire.Pass_PROMISE, 1, take)
			l.one("busy", l.put("picks/p", `{"n":2}`))
			l.one("refused", l.put("picks/p", `{"n":6}`))
			l.pass("accepted", wire.Pass_RELEASE, 1, take)
			l.one("accepted", l.put("picks/p", `{"n":2}`))
		}
	}
	runAll(t, map[string]func(*lab){
		"a trigger needs held units":               takeByTrigger("ALTER TABLE t ADD CHECK (n >= 0);"),
		"likewise, once 0.3.0's check is replaced": takeByTrigger(oldCheck),
		"a rehearsal meets a pin": func(l *lab) {
			l.startPromising(keptSchema, keptConfig+heldUnits)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.credit("t/a", 4))
			l.wantToWait(l.driver.Rehearse(l.Context(), soon(), steps{l.delete("t/a"), l.step("t/a", &wire.Op{})}))
		},
		"a statement meets a pin, or needs held units": func(l *lab) {
			l.startPromising(keptSchema, statement("drop", "irreversible", "DELETE FROM t", "")+statement("empty", "irreversible", "UPDATE t SET n = 0", "")+keptConfig+heldUnits)
			take := shared(l.add("t/a", -4))
			l.pass("accepted", wire.Pass_PROMISE, 1, take)
			l.wantToWait(l.send("empty", `{}`))
			l.wantToWait(l.send("drop", `{}`))
			l.pass("accepted", wire.Pass_RELEASE, 1, take)
			l.send("drop", `{}`)
			l.want("SELECT count(*) FROM t", "0")
		},
		"with no promise open they bind nobody": func(l *lab) {
			l.startPromising(keptSchema, keptConfig+heldUnits)
			l.wantEarly("too few units", 1, l.credit("t/a", -6))
			l.db.Run(l, "UPDATE t SET n = -1")
		},
	})
}

func TestARehearsalThatMeetsARivalsInsertStartsAgain(t *testing.T) {
	runAll(t, map[string]func(*lab){"it finds the rival's row": func(l *lab) {
		l.start(keptSchema, keptConfig)
		rival := l.outsider("INSERT INTO t VALUES ('new', 7)")
		answers := make(chan driver.Answer)
		go func() {
			for {
				answer := l.driver.Rehearse(l.Context(), soon(), steps{l.add("t/new", 1), l.step("t/new", &wire.Op{})})
				if answer.Kind != driver.Retry || l.Context().Err() != nil {
					answers <- answer
					return
				}
			}
		}()
		const commitOnceAwaited = `DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE transactionid = pg_current_xact_id()::xid AND NOT granted)
			LOOP PERFORM pg_sleep(0.001); END LOOP; END $$; COMMIT`
		if _, err := rival.Exec(l.Context(), commitOnceAwaited); err != nil {
			l.Fatal(err)
		}
		answer := <-answers
		l.wantIn(string(answer.Value)+answer.Reason, `"n":8`)
	}})
}
