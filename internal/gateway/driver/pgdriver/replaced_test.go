//go:build integration

package pgdriver_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A locking read that has waited for such a transaction finds neither the old row nor the new one.
func TestARowThatIsDeletedAndInsertedAgainIsNeverAbsent(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"an add": func(l *lab) {
		l.start("CREATE TABLE stock (k text PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO stock VALUES ('a', 1000000)", stockConfig)
		var other sync.WaitGroup
		defer other.Wait()
		var replaced atomic.Int32
		const times = 100
		other.Go(func() {
			for ; replaced.Load() < times; replaced.Add(1) {
				if _, err := l.db.Exec(l.Context(), "DELETE FROM stock; INSERT INTO stock VALUES ('a', 1000000); SELECT pg_sleep(0.002)"); err != nil {
					l.Error(err)
				}
			}
		})
		for replaced.Load() < times {
			take := l.step("stock/a", &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: -1})
			if v := l.finish(l.batch(steps{take}))[0]; v.Kind != wire.Verdict_ACCEPTED && v.Kind != wire.Verdict_BUSY {
				l.Fatalf("got %v", v)
			}
		}
	}})
}

// Under row security, a row that a locking read does not get may be one that the role can only see. But this one is
// replaced during each such read, while the policy for updates holds that up. So no verdict may rest on it.
func TestAReplacedRowIsNotTakenForOneThatAPolicyKeepsFromBeingLocked(t *testing.T) {
	runAll(t, map[string]func(*lab){"a check": func(l *lab) {
		l.start(`CREATE TABLE stock (k text PRIMARY KEY, n int); INSERT INTO stock VALUES ('a', 0); CREATE SEQUENCE asked;
			CREATE FUNCTION replaced() RETURNS bool LANGUAGE plpgsql SECURITY DEFINER AS $$ DECLARE wanted int := nextval('asked'); BEGIN
				WHILE (SELECT n FROM stock) < wanted LOOP PERFORM pg_sleep(0.001); END LOOP; RETURN true; END $$;
			ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
			CREATE POLICY see ON stock FOR SELECT USING (true); CREATE POLICY change ON stock FOR UPDATE USING (replaced())`, stockConfig)
		l.asRole("GRANT ALL ON stock TO who")
		var other sync.WaitGroup
		defer other.Wait()
		var decided atomic.Bool
		defer decided.Store(true)
		other.Go(func() {
			for !decided.Load() {
				if _, err := l.db.Exec(l.Context(), `WITH gone AS (DELETE FROM stock WHERE n < (SELECT last_value FROM asked WHERE is_called) RETURNING k, n + 1)
					INSERT INTO stock TABLE gone`); err != nil {
					l.Error(err)
					return
				}
			}
		})
		l.one("busy", l.atLeast("stock/a", 0))
	}})
}

// rareTakes catch an error or make a locking read. Each exists only for the statement that calls it, since unread code may call any function.
func rareTakes(sql string) (schema string) {
	if strings.Contains(sql, "take_by_name") {
		return `CREATE FUNCTION take_if_there(int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE taken text := (SELECT min(k) FROM stock); BEGIN
			BEGIN EXECUTE 'WITH taken AS (UPDATE stock SET n = n - $1 WHERE passes(k) RETURNING k) SELECT k FROM taken LIMIT 1' INTO STRICT taken USING $1;
			EXCEPTION WHEN no_data_found THEN END; END $$;`
	}
	for name, body := range map[string]string{
		"take_if_locked":  "PERFORM FROM stock WHERE passes(k) FOR UPDATE; IF FOUND THEN PERFORM take($1); END IF; EXECUTE 'SELECT 1'",
		"take_if_told":    "EXECUTE 'SELECT min(k) FROM (SELECT k FROM stock WHERE passes(k) FOR SHARE) s' INTO seen; IF seen > '' THEN PERFORM take_dynamically($1); END IF",
		"note_if_locked":  "SELECT k INTO seen FROM stock WHERE passes(k) FOR SHARE; IF FOUND THEN INSERT INTO noted VALUES ($1); END IF",
		"note_if_joined":  "SELECT k INTO seen FROM (SELECT 1) one JOIN stock s ON passes(k) FOR KEY SHARE OF s; IF FOUND THEN INSERT INTO noted VALUES ($1); END IF",
		"note_if_pieced":  "EXECUTE 'SELECT k FROM stock WHERE passes(k) FOR ' || 'SHARE' INTO seen; IF seen > '' THEN INSERT INTO noted VALUES ($1); END IF",
		"note_if_passing": "FOR seen IN SELECT k FROM passing LIMIT 1 FOR UPDATE LOOP INSERT INTO noted VALUES ($1); END LOOP",
	} {
		if strings.Contains(sql, name) {
			schema += "CREATE TABLE noted (n int); CREATE FUNCTION " + name + "(int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE seen text; BEGIN " + body + "; END $$;"
		}
	}
	return schema
}

// deferredTake makes its trigger only for the statement that fires it, since any such trigger has all of a database's writes observed.
func deferredTake(sql string) string {
	if strings.Contains(sql, "later_note_if_pieced") {
		return `CREATE TABLE later_note_if_pieced (n int);
			CREATE FUNCTION noting() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM note_if_pieced(new.n); RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER later AFTER INSERT ON later_note_if_pieced INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION noting();`
	}
	if !strings.Contains(sql, "later_takes") {
		return ""
	}
	return "CREATE CONSTRAINT TRIGGER later AFTER INSERT ON later_takes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION taken();"
}

// lateTakes are migrations that make a statement take from stock, once it has been described as one that does not.
var lateTakes = map[string]string{
	"SELECT idle($1)":                        "CREATE OR REPLACE FUNCTION idle(int) RETURNS void LANGUAGE sql AS 'SELECT take($1)'",
	"INSERT INTO idle_takes VALUES ($1)":     "CREATE TRIGGER taken AFTER INSERT ON idle_takes FOR EACH ROW EXECUTE FUNCTION taken()",
	"INSERT INTO idle_takes SELECT $1":       "CREATE CONSTRAINT TRIGGER taken AFTER INSERT ON idle_takes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION taken()",
	"INSERT INTO idle_takes (n) VALUES ($1)": "CREATE RULE taken AS ON INSERT TO idle_takes DO ALSO UPDATE stock SET n = stock.n - new.n WHERE passes(k)",
}

// replaceDuring has another program replace all rows of stock while a statement that takes one from each is held up in its condition.
func replaceDuring(l *lab, tier, sql string, grants ...string) {
	l.start(stockSchema+gateSchema+`CREATE FUNCTION passes(text) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM wait(); RETURN true; END $$;
		CREATE FUNCTION take(int) RETURNS void LANGUAGE sql AS $$ UPDATE stock SET n = n - $1 WHERE passes(k) $$;
		CREATE FUNCTION take_dynamically(int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT take($1)' USING $1; END $$;
		CREATE VIEW passing AS SELECT * FROM stock WHERE passes(k); CREATE TABLE takes (n int);
		CREATE FUNCTION take_as_owner(int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'SELECT take($1)';
		CREATE FUNCTION take_by_name(int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT take_' || 'if_there($1)' USING $1; END $$;
		CREATE FUNCTION take_row(takes) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM take($1.n); RETURN 0; END';
		CREATE FUNCTION take_one() RETURNS int LANGUAGE sql AS 'SELECT take(1); SELECT 0'; CREATE TABLE default_takes (n int, m int DEFAULT take_one());
		CREATE FUNCTION idle(int) RETURNS void LANGUAGE sql AS 'SELECT'; CREATE TABLE idle_takes (n int);
		CREATE TABLE dynamic_takes (n int); CREATE TABLE later_takes (n int);`+
		trigger("taken_dynamically", "AFTER INSERT ON dynamic_takes", "PERFORM take_dynamically(new.n)")+
		trigger("taken", "AFTER INSERT ON takes", "PERFORM take(new.n)")+deferredTake(sql)+rareTakes(sql),
		statement("take", tier, sql, "params = ['{n}']"))
	for _, grant := range grants {
		l.asRole("GRANT SELECT ON gate TO who; GRANT " + grant + " ON stock TO who")
	}
	take := func(n string) {
		step := l.call("take", `{"n":`+n+`}`)
		step.Call.Key = n
		for done := false; !done; {
			if tier == "bufferable" {
				done = l.finish(l.batch(steps{step}))[0].Kind != wire.Verdict_BUSY
			} else {
				done = l.driver.Send(l.Context(), soon(), step.Call).Kind != driver.Retry
			}
		}
	}
	l.openGate()
	take("0") // after which a script can hold the statement
	if migration, migrates := lateTakes[sql]; migrates {
		l.db.Run(l, migration)
	}
	l.db.Run(l, "DELETE FROM gate")
	var other sync.WaitGroup
	other.Go(func() {
		if _, err := l.db.Exec(l.Context(), `DO $$ BEGIN
				WHILE NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep') LOOP
					PERFORM pg_sleep(0.002), pg_stat_clear_snapshot(); END LOOP; END $$;
			WITH gone AS (DELETE FROM stock RETURNING *) INSERT INTO stock TABLE gone; INSERT INTO gate DEFAULT VALUES`); err != nil {
			l.Error(err)
		}
	})
	take("1")
	other.Wait()
	switch {
	case strings.HasPrefix(sql, "DELETE"):
		l.want("SELECT count(*) FROM stock", "0")
	case strings.Contains(sql, "note_if"):
		l.want("SELECT sum(n) FROM noted", "1")
	default:
		l.want("SELECT n FROM stock", "99;99")
	}
}

func TestAStatementMissesNoRowThatIsDeletedAndInsertedAgain(t *testing.T) {
	const update = "UPDATE stock s SET n = n - $1 WHERE passes(s.k)"
	runBothWays(t, map[string]func(*lab){
		"in the lane": func(l *lab) { replaceDuring(l, "bufferable", update) },
		"in a WITH clause": func(l *lab) {
			replaceDuring(l, "bufferable", "WITH taken AS ("+update+" RETURNING k) SELECT count(*) FROM taken")
		},
		"with any strings":       func(l *lab) { replaceDuring(l, "bufferable", update+` AND k <> $$;$$ /* a /* b */ c */`) },
		"with grants on columns": func(l *lab) { replaceDuring(l, "bufferable", update, "SELECT (k, n), UPDATE (n)") },
		"with no grant to lock": func(l *lab) {
			replaceDuring(l, "bufferable", "DELETE FROM stock WHERE $1 > 0 AND passes(k)", "SELECT, DELETE")
		},
		"from a locking select": func(l *lab) {
			replaceDuring(l, "bufferable", "INSERT INTO stock SELECT k, n - $1 FROM stock WHERE passes(k) FOR SHARE ON CONFLICT (k) DO UPDATE SET n = excluded.n")
		},
		"by itself": func(l *lab) { replaceDuring(l, "irreversible", update) },
	})
}

func TestALockTakesTheTypesOfItsStatementsParameters(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"a fraction": func(l *lab) {
		const sql = "WITH logged AS (INSERT INTO payments VALUES ($1)) UPDATE stock SET n = n - 2 * $1 WHERE $1 > 0"
		l.start(stockSchema+"CREATE TABLE payments (amount numeric)", statement("pay", "bufferable", sql, "params = ['{n}']"))
		for range 2 {
			l.one("accepted", l.call("pay", `{"n":2.5}`))
		}
		l.want("SELECT n FROM stock", "90;90")
	}})
}

func TestAFunctionMissesNoRowThatIsDeletedAndInsertedAgain(t *testing.T) {
	cases := map[string]func(*lab){"by itself": func(l *lab) { replaceDuring(l, "irreversible", "SELECT take($1)") }}
	for name, sql := range map[string]string{
		"in the lane":          "SELECT take($1)",
		"a trigger":            "INSERT INTO takes VALUES ($1)",
		"a view":               "UPDATE passing SET n = n - $1",
		"a merge":              "MERGE INTO stock USING (SELECT $1::int) v (taken) ON passes(k) WHEN MATCHED THEN UPDATE SET n = n - taken",
		"a volatile condition": "UPDATE stock SET n = n - $1 WHERE passes(k) AND random() < 2",
	} {
		cases[name] = func(l *lab) { replaceDuring(l, "bufferable", sql) }
	}
	runBothWays(t, cases)
}

func TestCodeThatCannotBeReadMissesNoRowThatIsDeletedAndInsertedAgain(t *testing.T) {
	cases := map[string]func(*lab){}
	for name, story := range map[string]struct{ sql, grant string }{
		"EXECUTE":                      {sql: "SELECT take_dynamically($1)"},
		"EXECUTE in a trigger":         {sql: "INSERT INTO dynamic_takes VALUES ($1)"},
		"EXECUTE whose miss is caught": {sql: "SELECT take_by_name($1)"},
		"a deferred trigger":           {sql: "INSERT INTO later_takes VALUES ($1)"},
		"a default":                    {sql: "INSERT INTO default_takes (n) SELECT $1::int WHERE $1 > 0"},
		"a function as a field":        {sql: "SELECT (ROW($1::int)::takes).take_row"},
		"SECURITY DEFINER":             {"SELECT take_as_owner($1)", "REFERENCES"},
		"SECURITY DEFINER, readable":   {"SELECT take_as_owner($1)", "SELECT"},
	} {
		for _, tier := range []string{"bufferable", "irreversible"} {
			cases[name+", "+tier] = func(l *lab) { replaceDuring(l, tier, story.sql, strings.Fields(story.grant)...) }
		}
	}
	runBothWays(t, cases)
}

func TestAFunctionsLockingReadMissesNoRowThatIsDeletedAndInsertedAgain(t *testing.T) {
	cases := map[string]func(*lab){}
	for _, function := range []string{"take_if_locked", "take_if_told", "note_if_locked", "note_if_joined", "note_if_pieced", "note_if_passing"} {
		for _, tier := range []string{"bufferable", "irreversible"} {
			cases[function+", "+tier] = func(l *lab) { replaceDuring(l, tier, "SELECT "+function+"($1)") }
		}
	}
	cases["deferred"] = func(l *lab) { replaceDuring(l, "irreversible", "INSERT INTO later_note_if_pieced VALUES ($1)") }
	runAll(t, cases)
}

func TestCodeThatHasJustChangedMissesNoRowThatIsDeletedAndInsertedAgain(t *testing.T) {
	cases := map[string]func(*lab){}
	for sql := range lateTakes {
		for _, tier := range []string{"bufferable", "irreversible"} {
			cases[sql+", "+tier] = func(l *lab) { replaceDuring(l, tier, sql) }
		}
	}
	runAll(t, cases)
}

// keepCommitting has another program repeat a statement until the test ends.
func keepCommitting(l *lab, sql string) {
	var other sync.WaitGroup
	var ended atomic.Bool
	other.Go(func() {
		for !ended.Load() {
			if _, err := l.db.Exec(context.Background(), sql); err != nil {
				l.Error(err)
				return
			}
		}
	})
	l.Cleanup(func() {
		ended.Store(true)
		other.Wait()
	})
}

// Another program keeps a write to each table open, so no lock on one could be had. Row security rules out the cursors too.
func TestADynamicInsertLocksNoTable(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"on a busy server": func(l *lab) {
		l.start(stockSchema+`CREATE TABLE audit (k text); CREATE TABLE noise (n int); CREATE TABLE lines (k text NOT NULL REFERENCES stock);`+
			trigger("audited", "AFTER INSERT OR UPDATE ON stock", "EXECUTE 'INSERT INTO audit VALUES ($1)' USING new.k; PERFORM pg_sleep(0.03)")+
			`CREATE TRIGGER audited AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION audited();
			ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON stock USING (true);
			ALTER TABLE audit ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON audit USING (true)`,
			stockConfig+statement("line", "bufferable", "INSERT INTO lines VALUES ('a')", "")+
				statement("empty", "bufferable", "UPDATE stock SET n = 0 WHERE k = 'a'", ""))
		l.asRole("GRANT ALL ON stock, audit, lines TO who")
		open, err := l.db.Begin(l.Context())
		if err == nil {
			_, err = open.Exec(l.Context(), "INSERT INTO stock VALUES ('open', 0)")
		}
		if err != nil {
			l.Fatal(err)
		}
		defer open.Rollback(l.Context())
		keepCommitting(l, "INSERT INTO noise VALUES (1)")
		for _, k := range []string{"c", "d"} {
			l.one("accepted", l.put("stock/"+k, `{"n":1}`), l.add("stock/a", 1), l.call("line", "{}"), l.call("empty", "{}"))
		}
		l.want("SELECT count(*) FROM audit", "8")
	}})
}

// awaitNoise holds up a function until another transaction has ended, so that the first proof fails.
// It must scan no table, which the third proof could lock against the very writer that it waits for.
const awaitNoise = `DECLARE seen text := (SELECT pg_current_snapshot());
	BEGIN WHILE (SELECT pg_current_snapshot()::text) = seen LOOP PERFORM pg_sleep(0.001); END LOOP; END`

func TestATriggerMayCreateTheTableThatItWrites(t *testing.T) {
	story := func(tier string) func(*lab) {
		return func(l *lab) {
			l.start("CREATE TABLE noise (n int); CREATE TABLE lines (n int);"+trigger("logged", "AFTER INSERT ON lines",
				"EXECUTE format('CREATE TABLE IF NOT EXISTS log_%s (n int PRIMARY KEY); INSERT INTO log_%1$s VALUES (1)', new.n);"+awaitNoise),
				statement("line", tier, "INSERT INTO lines VALUES (1)", ""))
			keepCommitting(l, "INSERT INTO noise SELECT 1 FROM pg_sleep(0.001)")
			if step := l.call("line", "{}"); tier == "bufferable" {
				l.one("accepted", step)
			} else if answer := l.driver.Send(l.Context(), soon(), step.Call); answer.Kind != driver.Done {
				l.Fatalf("got %v", answer)
			}
			l.want("SELECT n FROM log_1", "1")
		}
	}
	runAll(t, map[string]func(*lab){"in the lane": story("bufferable"), "by itself": story("irreversible")})
}

func TestAProofIsNotTakenForAReversibleStatementsUseOfACollection(t *testing.T) {
	runAll(t, map[string]func(*lab){"to which its row refers": func(l *lab) {
		l.start(stockSchema+`CREATE TABLE noise (n int); CREATE TABLE lines (k text NOT NULL REFERENCES stock DEFERRABLE); CREATE TABLE audit (k text);`+
			trigger("audited", "AFTER INSERT ON lines", "BEGIN EXECUTE 'INSERT INTO audit VALUES ($1)' USING new.k; EXCEPTION WHEN disk_full THEN END;"+awaitNoise),
			stockConfig+statement("line", "reversible", "INSERT INTO lines VALUES ('a')", "[tools.line.undo]\nsql = 'DELETE FROM lines'"))
		keepCommitting(l, "INSERT INTO noise SELECT 1 FROM pg_sleep(0.001)")
		if answer := l.driver.Send(l.Context(), soon(), l.call("line", "{}").Call); answer.Kind != driver.Done {
			l.Fatalf("got %v", answer)
		}
		l.want("SELECT k FROM audit", "a")
	}})
}

// The foreign key may look once in stock, but does not, since its column is null or its row is gone.
func TestAForeignKeyHidesNoLockingReadOfACollection(t *testing.T) {
	const pieced = "EXECUTE 'SELECT n FROM stock WHERE k = ''a'' FOR ' || 'SHARE' INTO new.n"
	story := func(column, value, code string) func(*lab) {
		return func(l *lab) {
			l.start(stockSchema+"CREATE TABLE lines (k text "+column+" REFERENCES stock, n int);"+code,
				stockConfig+statement("line", "reversible", "INSERT INTO lines VALUES ("+value+")", "[tools.line.undo]\nsql = 'DELETE FROM lines'"))
			if answer := l.driver.Send(l.Context(), soon(), l.call("line", "{}").Call); !strings.Contains(answer.Reason, "the collection stock outside the commit") {
				l.Fatalf("got %v", answer)
			}
			l.want("SELECT count(*) FROM lines", "0")
		}
	}
	counted := func(body string) string { return trigger("counted", "BEFORE INSERT ON lines", body) }
	runAll(t, map[string]func(*lab){
		"by a reversible statement": story("", "NULL", counted("EXECUTE 'SELECT n FROM stock WHERE k = ''a'' FOR SHARE' INTO new.n")),
		"put together from pieces":  story("", "NULL", counted(pieced)),
		"beside a true lookup":      story("NOT NULL", "'a'", counted(pieced)),
		"in a function that only EXECUTE names": story("", "NULL", counted("EXECUTE 'SELECT peek()' INTO new.n")+
			"CREATE FUNCTION peek() RETURNS int LANGUAGE sql AS $$ SELECT n FROM stock WHERE k = 'a' FOR SHARE $$;"),
		"after deleting the new row": story("NOT NULL", "'a'", `CREATE FUNCTION early() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM lines; `+pieced+`; RETURN NULL; END $$;
			CREATE TRIGGER "Ahead of the lookup" AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION early();`),
	})
}

// On a busy server the trigger's UPDATE is made twice, and the foreign key's lookup with it.
func TestEachTryOfAReversibleInsertMayLookUpACollection(t *testing.T) {
	runAll(t, map[string]func(*lab){"on a busy server": func(l *lab) {
		l.start(stockSchema+`CREATE TABLE noise (n int); CREATE TABLE lines (k text NOT NULL REFERENCES stock); CREATE TABLE total AS SELECT 0 n;`+
			trigger("counted", "AFTER INSERT ON lines", "EXECUTE 'UPDATE total SET n = n + 1';"+awaitNoise),
			stockConfig+statement("line", "reversible", "INSERT INTO lines VALUES ('a'), ('b')", "[tools.line.undo]\nsql = 'DELETE FROM lines'"))
		keepCommitting(l, "INSERT INTO noise SELECT 1 FROM pg_sleep(0.001)")
		if answer := l.driver.Send(l.Context(), soon(), l.call("line", "{}").Call); answer.Kind != driver.Done {
			l.Fatalf("got %v", answer)
		}
		l.want("SELECT n FROM total", "2")
	}})
}

func TestAWriteThatNothingCanProveNamesTheGrantThatItNeeds(t *testing.T) {
	runAll(t, map[string]func(*lab){"on a busy server": func(l *lab) {
		l.start(stockSchema+`CREATE TABLE noise (n int); CREATE FUNCTION take() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
				DECLARE seen int := (SELECT count(*) FROM noise);
				BEGIN UPDATE stock SET n = n - 1; WHILE (SELECT count(*) FROM noise) = seen LOOP END LOOP; END $$`,
			statement("take", "bufferable", "SELECT take()", ""))
		l.asRole("GRANT REFERENCES ON stock TO who")
		keepCommitting(l, "INSERT INTO noise SELECT 1 FROM pg_sleep(0.001)")
		if v := l.finish(l.batch(steps{l.call("take", "{}")}))[0]; v.Kind != wire.Verdict_BUSY || !strings.Contains(v.Reason, "GRANT SELECT, UPDATE") {
			l.Fatalf("got %v", v)
		}
		l.db.Run(l, "GRANT SELECT, UPDATE ON stock TO PUBLIC")
		var v *wire.Verdict
		l.await(func() bool { // during its back-off the call is turned away untried
			v = l.finish(l.batch(steps{l.call("take", "{}")}))[0]
			return v.Kind != wire.Verdict_BUSY || v.Reason != "another program still holds a lock that take needs"
		})
		if v.Kind != wire.Verdict_ACCEPTED {
			l.Fatalf("got %v", v)
		}
		l.want("SELECT n FROM stock", "99;99")
	}})
}

// Another program keeps a write to the table open, so no lock on that table could be had.
func TestAFunctionLocksNoTableWhileOthersOnlyUpdateIt(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"that deletes a row itself": func(l *lab) {
		l.start(`CREATE TABLE bins AS SELECT generate_series(1, 9) k, 0 n;
			CREATE FUNCTION drop_bin(int) RETURNS void LANGUAGE sql AS 'DELETE FROM bins WHERE k = $1; SELECT ''drop''; SELECT pg_sleep(0.03)'`,
			statement("drop_bin", "bufferable", "SELECT drop_bin($1)", "params = ['{k}']"))
		open, err := l.db.Begin(l.Context())
		if err != nil {
			l.Fatal(err)
		}
		defer open.Rollback(l.Context())
		if _, err := open.Exec(l.Context(), "UPDATE bins SET n = 1 WHERE k = 9"); err != nil {
			l.Fatal(err)
		}
		var other sync.WaitGroup
		defer other.Wait()
		var decided atomic.Bool
		defer decided.Store(true)
		other.Go(func() {
			for !decided.Load() {
				if _, err := l.db.Exec(l.Context(), "UPDATE bins SET n = n + 1 WHERE k = 8"); err != nil {
					l.Error(err)
					return
				}
			}
		})
		for _, k := range []string{"1", "2", "3"} {
			l.one("accepted", l.call("drop_bin", `{"k":`+k+`}`))
		}
		l.want("SELECT count(*) FROM bins", "6")
	}})
}

// The trigger's table is too large for a scan, and another program's open write keeps it from being locked.
func TestATriggerMissesNoReplacedRowOfALargeAndBusyTable(t *testing.T) {
	story := func(write func(l *lab, n string) driver.Step) func(*lab) {
		return func(l *lab) {
			l.start(`CREATE TABLE stock (k text PRIMARY KEY, n int); CREATE TABLE totals (k int PRIMARY KEY, hits int, padding text);
				INSERT INTO totals SELECT k, 0, repeat('x', 1000) FROM generate_series(1, 10000) k;`+
				trigger("counted", "AFTER INSERT ON stock", "UPDATE totals SET hits = hits + 1 WHERE k = new.n"),
				stockConfig+statement("note", "bufferable", "INSERT INTO stock (n, k) VALUES ($1, random())", "params = ['{n}']"))
			begin := func(sql string) pgx.Tx {
				tx, err := l.db.Begin(l.Context())
				if err == nil {
					_, err = tx.Exec(l.Context(), sql)
				}
				if err != nil {
					l.Fatal(err)
				}
				return tx
			}
			open := begin("UPDATE totals SET hits = 1 WHERE k = 9")
			defer open.Rollback(l.Context())
			l.one("accepted", write(l, "1"))
			replacing := begin("WITH gone AS (DELETE FROM totals WHERE k = 2 RETURNING *) INSERT INTO totals TABLE gone")
			var other sync.WaitGroup
			other.Go(func() {
				if _, err := replacing.Exec(l.Context(), `DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks
					WHERE NOT granted AND transactionid = pg_current_xact_id()::xid) LOOP PERFORM pg_sleep(0.0005); END LOOP; END $$`); err != nil {
					l.Error(err)
				}
				if err := replacing.Commit(l.Context()); err != nil {
					l.Error(err)
				}
			})
			for l.finish(l.batch(steps{write(l, "2")}))[0].Kind == wire.Verdict_BUSY {
			}
			other.Wait()
			l.want("SELECT hits FROM totals WHERE k = 2", "1")
		}
	}
	runBothWays(t, map[string]func(*lab){
		"of a put":       story(func(l *lab, n string) driver.Step { return l.put("stock/"+n, `{"n":`+n+`}`) }),
		"of a statement": story(func(l *lab, n string) driver.Step { return l.call("note", `{"n":`+n+`}`) }),
	})
}

func TestAFunctionMayTruncateATableThatItUpdates(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"in the lane": func(l *lab) {
		l.start(stockSchema+`CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS 'UPDATE stock SET n = 0; TRUNCATE stock'`,
			statement("clear", "bufferable", "SELECT clear()", ""))
		l.one("accepted", l.call("clear", "{}"))
		l.want("SELECT count(*) FROM stock", "0")
	}})
}

// Nobody else uses the table, so no statement may take a difference between two scans for a replaced row.
func TestAStatementThatMayChooseItsRowsGetsItsLocks(t *testing.T) {
	const (
		small = "CREATE TABLE quotes AS SELECT generate_series(1, 1000) id; CREATE VIEW drawn AS SELECT id FROM quotes ORDER BY random() LIMIT 100"
		// Over a quarter of shared_buffers, a scan starts where the last has stopped. Each row has its own page.
		large = `CREATE TABLE quotes WITH (fillfactor = 10) AS SELECT generate_series(1, setting::int / 4 + 1000) id, repeat('x', 800)
			FROM pg_settings WHERE name = 'shared_buffers'; CREATE INDEX ON quotes (id); ANALYZE quotes`
	)
	cases := map[string]func(*lab){}
	for name, c := range map[string]struct{ schema, choice string }{
		"in a large table": {large, "SELECT id FROM quotes WHERE repeat <> '' LIMIT 100"},
		"at random":        {small, "SELECT id FROM drawn"},
		"with FETCH":       {small, "SELECT id FROM quotes FOR UPDATE FETCH FIRST 100 ROWS ONLY"},
		"with OFFSET":      {small, "SELECT id FROM quotes WHERE id IN (SELECT id FROM quotes LIMIT 105) FOR UPDATE OFFSET 5"},
	} {
		cases[name] = func(l *lab) {
			sql := "DELETE FROM quotes WHERE id IN (" + c.choice + ")"
			l.start(c.schema+"; CREATE TABLE before AS SELECT count(*) n FROM quotes", statement("held", "bufferable", sql, ""), statement("sent", "irreversible", sql, ""))
			l.one("accepted", l.call("held", "{}"))
			l.one("accepted", l.call("held", "{}"))
			call := l.call("sent", "{}").Call
			call.Key = "purge"
			if answer := l.driver.Send(l.Context(), soon(), call); answer.Kind != driver.Done {
				l.Fatalf("outside the lane it gets %v", answer)
			}
			l.want("SELECT n - (SELECT count(*) FROM quotes) FROM before", "300")
		}
	}
	cases["and changes those that it has locked"] = func(l *lab) {
		l.start(large, statement("held", "bufferable", "DELETE FROM quotes WHERE id IN (SELECT id FROM quotes WHERE repeat <> '' LIMIT 100)", ""))
		l.one("accepted", l.call("held", "{}"))
		l.want("SELECT count(*) FROM quotes WHERE xmax <> 0", "0")
	}
	runAll(t, cases)
}
