//go:build integration

package pgdriver_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/transport/wire"
)

// forced starts a migration that the guard lets through.
const forced = "SET LOCAL sluice_guard.force = on;"

// olderSnapshot starts a transaction now, and returns a function that runs a statement in it and gives its error.
func (l *lab) olderSnapshot() func(sql string) string {
	tx := l.outsider("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT 1")
	return func(sql string) string {
		_, err := tx.Exec(l.Context(), sql)
		l.must(tx.Rollback(l.Context()))
		return fmt.Sprint(err)
	}
}

// drainBehind starts a drain that waits for another, and returns a function that awaits its error.
func (l *lab) drainBehind(isolation string) func() string {
	tx, ended := l.outsider("SET TRANSACTION ISOLATION LEVEL "+isolation), make(chan error, 1)
	go func() {
		ctx, cancel := context.WithDeadline(l.Context(), soon())
		defer cancel()
		_, err := tx.Exec(ctx, "SELECT sluice_guard.drain_promises()")
		ended <- err
	}()
	l.await(func() bool {
		return l.db.Text(l, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'") == "1"
	})
	return func() string { return fmt.Sprint(<-ended) }
}

func TestWhatAPromiseHasReadIsKept(t *testing.T) {
	order := func(l *lab) steps {
		return steps{l.get("customers/bob"), l.get("customers/cy"), l.get("stock/b"), shared(l.add("stock/a", -1))}
	}
	changes := []string{"UPDATE customers SET name = 'x' WHERE k = 'bob'", "DELETE FROM customers WHERE k = 'bob'", "INSERT INTO customers VALUES ('cy')"}
	checks := map[string]func(*lab){
		"from a program with an older snapshot": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			first, second := l.olderSnapshot(), l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			l.wantIn(first(changes[0]), "awaits the answer")
			l.wantIn(second("UPDATE customers SET name = 'x' WHERE k = 'ann'"), "<nil>")
		},
		"from a program that drains with an older snapshot": func(l *lab) {
			const drain = "SELECT sluice_guard.drain_promises()"
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			during := l.olderSnapshot()
			l.pass("accepted", wire.Pass_APPLY, 1, order(l)[3])
			l.wantIn(during(drain), "40001")
			l.wantIn(l.olderSnapshot()(drain), "<nil>")
		},
		"from a program that drains behind another": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			first := l.outsider("SELECT sluice_guard.drain_promises()")
			second := l.drainBehind("REPEATABLE READ")
			l.must(first.Commit(l.Context()))
			l.wantIn(second(), "cannot see the writes")
		},
		"and a serialization failure does not pass for a promise": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			first := l.outsider("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT sluice_guard.drain_promises()")
			second := l.drainBehind("SERIALIZABLE")
			_, err := first.Exec(l.Context(), changes[0])
			l.must(errors.Join(err, first.Commit(l.Context())))
			l.wantIn(second(), "40001")
		},
		"from a promise whose trigger changes nothing yet": func(l *lab) {
			touch := trigger("touch", "AFTER UPDATE ON stock", "UPDATE customers SET name = name WHERE k = 'bob'")
			l.startPromising(shopSchema+touch, strings.Replace(shopConfig, "held = {", vouched+"held = {", 1))
			read, check := l.get("customers/bob"), shared(l.atLeast("stock/a", 1))
			l.pass("accepted", wire.Pass_PROMISE, 1, read, check)
			l.pass("busy", wire.Pass_PROMISE, 2, read, check)
			l.db.Run(l, "UPDATE stock SET k = k")
			l.pass("accepted", wire.Pass_APPLY, 1, check)
			l.pass("accepted", wire.Pass_PROMISE, 2, read, check)
		},
		"but not from a hold on the row": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.atLeast("stock/b", 1)))
			l.one("busy", l.put("customers/bob", `{"name":"x"}`))
		},
		"nor from what a trigger adds to the end of a hold": func(l *lab) {
			touch := "ALTER TABLE stock ADD touched timestamptz;" + trigger("touch", "BEFORE UPDATE ON stock", "new.touched := clock_timestamp()")
			l.startPromising(shopSchema+touch, strings.Replace(shopConfig, "held = {", vouched+"held = {", 1))
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.atLeast("stock/b", 1)))
			l.pass("accepted", wire.Pass_PROMISE, 2, order(l)...)
			l.pass("accepted", wire.Pass_APPLY, 1, shared(l.atLeast("stock/b", 1)))
		},
		"in each partition": func(l *lab) {
			l.startPromising(shopSchema+`CREATE TABLE t (k text PRIMARY KEY, n int) PARTITION BY LIST (k);
				CREATE TABLE a PARTITION OF t FOR VALUES IN ('a'); INSERT INTO t VALUES ('a')`, shopConfig+collection("t", "n"))
			l.pass("accepted", wire.Pass_PROMISE, 1, l.get("t/a"), order(l)[3])
			l.wantFailure("TRUNCATE a", "40001")
			l.db.Run(l, forced+"CREATE TABLE b PARTITION OF t DEFAULT")
			l.wantIn(l.unmet(), "nothing keeps the rows")
		},
		"or the promise is refused": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			read := order(l)
			l.db.Run(l, "ALTER TABLE customers DISABLE TRIGGER sluice_room_keep_delete")
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, read...).Reason, "tools check")
			l.wantIn(l.unmet(), "nothing keeps the rows")
		},
	}
	for name, end := range map[string]func(*lab){
		"its apply":   func(l *lab) { l.pass("accepted", wire.Pass_APPLY, 1, order(l)[3]) },
		"its release": func(l *lab) { l.pass("accepted", wire.Pass_RELEASE, 1, order(l)[3]) },
		"a sweep":     func(l *lab) { l.driver.ReleaseOrphans(l.Context(), soon(), "c", 2) },
	} {
		checks["until "+name] = func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			for _, sql := range append([]string{"UPDATE customers SET k = 'cy' WHERE k = 'ann'", "TRUNCATE customers CASCADE"}, changes...) {
				l.wantFailure(sql, "40001")
			}
			l.db.Run(l, "UPDATE customers SET name = 'x' WHERE k = 'ann'")
			end(l)
			l.db.Run(l, strings.Join(changes, ";"))
			l.want("SELECT count(*) FROM sluice_guard.kept", "0")
		}
	}
	runAll(t, checks)
}

// Every promise has an entry whose `what` is 0, and a popular row has as many. Those that have ended stay in the indexes until a vacuum.
func TestEndedPromisesDoNotSlowTheGuard(t *testing.T) {
	runAll(t, map[string]func(*lab){"before a vacuum": func(l *lab) {
		l.startPromising(shopSchema, shopConfig)
		l.db.Run(l, "ALTER TABLE sluice_guard.kept SET (autovacuum_enabled = off)")
		l.db.Run(l, `INSERT INTO sluice_guard.kept SELECT 'c', n, unnest(ARRAY[0, hashint8extended(n, 1), hashint8extended(n % 15, 2)]) FROM generate_series(1, 20000) n;
			DELETE FROM sluice_guard.kept`)
		var plans []struct {
			Plan struct {
				Hit  int `json:"Shared Hit Blocks"`
				Read int `json:"Shared Read Blocks"`
			}
		}
		const writes, ask = 1000, "SELECT sluice_guard.keeps_row(hashint8extended(n, 3)) FROM generate_series(1, $1) n"
		l.must(l.db.QueryRow(l.Context(), "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) "+ask, writes).Scan(&plans))
		if pages := (plans[0].Plan.Hit + plans[0].Plan.Read) / writes; pages == 0 || pages > 10 {
			l.Errorf("the guard reads %d pages for each write, want a few", pages)
		}
	}})
}

func TestAMigrationCannotBreakAPromise(t *testing.T) {
	schema := `CREATE DOMAIN small AS int; CREATE TABLE t (k text PRIMARY KEY, n small, id serial); CREATE TABLE log (k text); CREATE TABLE other (n int);
		CREATE TYPE size AS ENUM ('s'); ALTER TABLE t ADD size size; GRANT ALL ON t TO PUBLIC;` + trigger("audit", "AFTER INSERT ON t", "INSERT INTO log VALUES (new.k)")
	const migration = "ALTER TABLE t ADD CHECK (n < 9)"
	start := func(l *lab) steps {
		l.startPromising(schema, collection("t", "n")+"own_keys = true\n"+vouched)
		return steps{exclusive(l.put("t/a", `{"n":6}`)), exclusive(l.put("t/b", `{"n":10}`))}
	}
	runAll(t, map[string]func(*lab){
		"what could is refused, and nothing else": func(l *lab) {
			puts := start(l)
			older := l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, puts[0])
			l.wantIn(older(migration), "55006")
			for _, sql := range []string{
				migration, "ALTER TABLE t ADD x int NOT NULL", "ALTER TABLE t RENAME n TO m", "DROP TABLE t", "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
				"CREATE UNIQUE INDEX ON t (n)", "CREATE UNIQUE INDEX CONCURRENTLY ON t (n)", "REVOKE INSERT ON t FROM PUBLIC", "ALTER SCHEMA public RENAME TO shop",
				"ALTER DOMAIN small ADD CHECK (value < 5)", "ALTER SEQUENCE t_id_seq MAXVALUE 2", "ALTER TABLE log ADD CHECK (false)", "DROP TABLE log",
				"CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$", "CREATE TABLE child () INHERITS (t)",
				"ALTER TYPE size RENAME VALUE 's' TO 'small'", "ALTER TABLE t ADD note text", "ALTER TABLE log ADD note text",
			} {
				l.wantFailure(sql, "55006")
			}
			for _, sql := range []string{
				"ALTER TABLE other ADD CHECK (n > 0)", "CREATE INDEX CONCURRENTLY ON other (n)", "CREATE TEMP TABLE scratch ()", "CREATE VIEW v AS TABLE t",
				"GRANT ALL ON log TO PUBLIC", "CREATE FUNCTION one() RETURNS int RETURN 1", "ALTER TYPE size ADD VALUE 'm'",
			} {
				l.db.Run(l, sql)
			}
			l.pass("accepted", wire.Pass_APPLY, 1, puts[0])
			l.db.Run(l, migration)
		},
		"a nullable column may come if no code could notice it": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
			l.db.Run(l, "ALTER TABLE orders ADD note text; ALTER TABLE revenue ADD note text")
			l.pass("accepted", wire.Pass_APPLY, 1, l.shipment("o1", 4)...)
		},
		"no promise starts while one is uncommitted": func(l *lab) {
			puts := start(l)
			l.outsider("REVOKE INSERT ON t FROM PUBLIC")
			l.pass("busy", wire.Pass_PROMISE, 1, puts[0])
		},
		"a table's owner can drain the promises": func(l *lab) {
			puts, owner := start(l), l.db.Text(l, "SELECT current_database()")
			l.db.Run(l, "CREATE ROLE "+owner+"; ALTER TABLE t OWNER TO "+owner)
			l.pass("accepted", wire.Pass_PROMISE, 1, puts[0])
			migrated := make(chan error, 1)
			go func() {
				_, err := l.db.Exec(l.Context(), "SET LOCAL ROLE "+owner+"; SELECT sluice_guard.drain_promises();"+migration)
				migrated <- err
			}()
			l.awaitGate()
			l.pass("busy", wire.Pass_PROMISE, 2, puts[1])
			l.pass("accepted", wire.Pass_APPLY, 1, puts[0])
			l.must(<-migrated)
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 2, puts[1]).Reason, "23514")
		},
		"with no superuser there is no guard, and no promise": func(l *lab) {
			l.start(keptSchema, keptConfig+heldUnits)
			l.asRole("GRANT CREATE ON DATABASE " + l.db.Text(l, "SELECT current_database()") + " TO who; GRANT CREATE ON SCHEMA public TO who; ALTER TABLE t OWNER TO who")
			asOwner := "SET LOCAL ROLE " + l.db.Text(l, "SELECT tableowner::text FROM pg_tables WHERE tablename = 't'") + ";"
			for _, mistake := range l.driver.Check(l.Context(), l.catalog) {
				if _, sql, _ := strings.Cut(mistake, "run: "); strings.HasPrefix(mistake, "services.") {
					l.wantFailure(asOwner+sql, "the guard needs event triggers")
				} else {
					l.db.Run(l, asOwner+sql)
				}
			}
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1))).Reason, "as a superuser")
			l.db.Run(l, asOwner+"CREATE SCHEMA sluice_guard; CREATE TABLE sluice_guard.kept (); CREATE TABLE sluice_guard.waiting ()")
			l.wantFailure(pgdriver.GuardStatements("CURRENT_USER"), "belongs to another role") // who may have left code in it
			l.db.Run(l, "DROP SCHEMA sluice_guard CASCADE")
			l.mend()
			l.pass("accepted", wire.Pass_PROMISE, 2, l.get("t/b"), shared(l.add("t/a", -1)))
			l.wantFailure("INSERT INTO t VALUES ('b', 1)", "40001")
		},
	})
}

func TestASequenceCannotRunOutBetweenThePasses(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, column := range map[string]string{"serial": "id smallserial", "identity": "id smallint GENERATED ALWAYS AS IDENTITY"} {
		checks[name] = func(l *lab) {
			l.startPromising("CREATE TABLE t (k text PRIMARY KEY, n int, "+column+")", collection("t", "n")+"own_keys = true\n")
			first, second := exclusive(l.put("t/a", `{"n":1}`)), exclusive(l.put("t/b", `{"n":1}`))
			l.db.Run(l, "SELECT setval('t_id_seq', 30000)")
			l.pass("accepted", wire.Pass_PROMISE, 1, first)
			l.db.Run(l, "SELECT setval('t_id_seq', 32760)")
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 2, second).Reason, "t_id_seq could run out")
			l.pass("accepted", wire.Pass_APPLY, 1, first)
		}
	}
	runAll(t, checks)
}

func TestASequenceCannotOutrunItsColumnBetweenThePasses(t *testing.T) {
	checks := map[string]func(*lab){}
	for kind, widest := range map[string]string{"smallint": "32767", "integer": "2147483647", "small": "32767", "numeric(8, 2)": "999999"} {
		checks[kind] = func(l *lab) {
			l.startPromising("CREATE DOMAIN small AS int2; CREATE SEQUENCE ids; CREATE TABLE t (k text PRIMARY KEY, n int, id "+kind+" DEFAULT nextval('ids'))",
				collection("t", "n")+"own_keys = true\n")
			l.pass("accepted", wire.Pass_PROMISE, 1, exclusive(l.put("t/a", `{"n":1}`)))
			l.db.Run(l, "SELECT setval('ids', "+widest+" - 9)")
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 2, exclusive(l.put("t/b", `{"n":1}`))).Reason, "ids could run out")
		}
	}
	runAll(t, checks)
}

// After a restore the log has no locks for its promises.
func TestAPromiseThatTheLogHasLost(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"keeps its own rows from other workflows": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			put := l.put("orders/o1", `{"n":1}`)
			l.pass("accepted", wire.Pass_PROMISE, 1, exclusive(put))
			l.pass("busy", wire.Pass_PROMISE, 2, exclusive(put))
			l.one("busy", put)
			l.db.Run(l, "INSERT INTO orders (k, n) VALUES ('o1', 2)") // by the operator
			l.pass("busy", wire.Pass_PROMISE, 2, exclusive(put))
			l.driver.ReleaseOrphans(l.Context(), soon(), "c", 2)
			l.one("accepted", put)
		},
		"gives its units to the operator's write": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 7)...)
			l.pass("accepted", wire.Pass_PROMISE, 2, l.shipment("o2", 3)...)
			const settle = "SELECT sluice_guard.release_promise(1); UPDATE stock SET n = n - 7 WHERE k = 'a'"
			l.db.Run(l, settle)
			l.wantFailure(settle, "no open promise")
			l.driver.ReleaseOrphans(l.Context(), soon(), "c", 2)
			l.want(shopState, "3/3 0 0 0 1")
		},
	})
}

// So a dump of the tables' schema can be restored by itself.
func TestTheTriggersOutliveTheGuard(t *testing.T) {
	runAll(t, map[string]func(*lab){"and then refuse nothing": func(l *lab) {
		order := l.startLooking("TABLE names")
		l.db.Run(l, forced+"DROP SCHEMA sluice_guard CASCADE")
		l.want("SELECT count(*) FROM pg_trigger WHERE tgrelid = 'customers'::regclass AND NOT tgisinternal", "7")
		l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, order...).Reason, "tools check")
		l.wantIn(l.pass("refused", wire.Pass_PROMISE, 2, l.get("customers/bob"), order[1]).Reason, "tools check")
		l.db.Run(l, "UPDATE customers SET name = 'x'")
	}})
}

func TestASubscriptionCannotChangeWhatAPromiseHasRead(t *testing.T) {
	// This is what CREATE SUBSCRIPTION notes of a table, and how its worker writes.
	subscribe := func(table string) string {
		return "INSERT INTO pg_subscription_rel VALUES (1, '" + table + "'::regclass, 'r')"
	}
	const asWorker = "SET LOCAL session_replication_role = replica;"
	const parts = `CREATE TABLE t (k text PRIMARY KEY, n int) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF t FOR VALUES IN ('a'); INSERT INTO t VALUES ('a');`
	checks := map[string]func(*lab){}
	for name, read := range map[string]func(*lab) driver.Step{
		"a get":      func(l *lab) driver.Step { return l.get("t/a") },
		"a SQL read": func(l *lab) driver.Step { return l.read("look") },
	} {
		for _, table := range []string{"t", "a"} {
			checks[name+", with a subscription to "+table] = func(l *lab) {
				l.startPromising(shopSchema+parts, shopConfig+collection("t", "n")+promisableRead("TABLE t"))
				l.db.Run(l, asWorker+"UPDATE t SET n = 1")
				l.db.Run(l, subscribe(table))
				take := func() driver.Step { return shared(l.add("stock/a", -1)) }
				l.pass("accepted", wire.Pass_PROMISE, 2, read(l), take())
				l.wantFailure(asWorker+"UPDATE t SET n = 2", "40001")
				l.wantFailure(asWorker+"TRUNCATE a", "40001")
				l.pass("accepted", wire.Pass_APPLY, 2, take())
				l.db.Run(l, asWorker+"UPDATE t SET n = 2")
			}
		}
	}
	runAll(t, checks)
}
