//go:build integration

package pgdriver_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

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

func TestASharedRowIsKept(t *testing.T) {
	order := func(l *lab) steps { return steps{shared(l.add("stock/a", -1)), l.credit("revenue/all", 1)} }
	const drain = "SELECT sluice_guard.drain_promises()"
	schema, deletes := shopSchema+"INSERT INTO revenue VALUES ('other', 0);", []string{"DELETE FROM stock WHERE k = 'a'", "DELETE FROM revenue WHERE k = 'all'"}
	checks := map[string]func(*lab){
		"from a program with an older snapshot": func(l *lab) {
			l.startPromising(schema, shopConfig)
			first, second, third := l.olderSnapshot(), l.olderSnapshot(), l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			l.wantIn(first(deletes[0]), "40001")
			l.wantIn(second(deletes[1]), "awaits the answer")
			l.wantIn(third("DELETE FROM revenue WHERE k = 'other'; DELETE FROM stock WHERE k = 'b'"), "<nil>")
		},
		"from a program that drains with an older snapshot": func(l *lab) {
			l.startPromising(schema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			during := l.olderSnapshot()
			l.pass("accepted", wire.Pass_APPLY, 1, order(l)...)
			l.wantIn(during(drain), "40001")
			l.wantIn(l.olderSnapshot()(drain), "<nil>")
		},
		"from a program that drains behind another": func(l *lab) {
			l.startPromising(schema, shopConfig)
			first := l.outsider(drain)
			second := l.drainBehind("REPEATABLE READ")
			l.must(first.Commit(l.Context()))
			l.wantIn(second(), "cannot see the writes")
		},
		"and a serialization failure does not pass for a promise": func(l *lab) {
			l.startPromising(schema, shopConfig)
			first := l.outsider("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;" + drain)
			second := l.drainBehind("SERIALIZABLE")
			_, err := first.Exec(l.Context(), deletes[1])
			l.must(errors.Join(err, first.Commit(l.Context())))
			l.wantIn(second(), "40001")
		},
		"from its parent's deletion": func(l *lab) {
			l.startPromising(schema+"ALTER TABLE revenue ADD owner text DEFAULT 'ann' REFERENCES customers ON DELETE CASCADE", shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			l.wantFailure("DELETE FROM customers", "40001")
		},
		"in each partition": func(l *lab) {
			l.startPromising(`CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL) PARTITION BY LIST (k);
				CREATE TABLE a PARTITION OF t FOR VALUES IN ('a'); INSERT INTO t VALUES ('a', 0)`, collection("t", "n")+"pinned = true\n"+adding("t"))
			l.pass("accepted", wire.Pass_PROMISE, 1, l.credit("t/a", 1))
			for _, sql := range []string{"TRUNCATE a", "DELETE FROM a"} {
				l.wantFailure(sql, "40001")
			}
			for _, sql := range []string{"DROP TABLE a", "ALTER TABLE t DETACH PARTITION a", "ALTER TABLE a ADD CHECK (n < 1)", "CREATE UNIQUE INDEX ON a (n)", "CREATE TABLE b PARTITION OF t DEFAULT"} {
				l.wantFailure(sql, "55006")
			}
			l.db.Run(l, forced+"CREATE TABLE b PARTITION OF t DEFAULT")
			l.wantIn(l.unmet(), "the guard does not know")
			l.wantEarly("tools check", 2, l.credit("t/a", 1))
		},
		"in a partition that a nightly job has added": func(l *lab) {
			l.startPromising("CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL) PARTITION BY LIST (k)", collection("t", "n")+"pinned = true\n"+adding("t"))
			l.db.Run(l, "CREATE TABLE a PARTITION OF t FOR VALUES IN ('a')")
			l.db.Run(l, "CREATE TABLE rest (LIKE t) PARTITION BY LIST (k); CREATE TABLE b PARTITION OF rest DEFAULT")
			l.db.Run(l, "ALTER TABLE t ATTACH PARTITION rest DEFAULT; INSERT INTO t VALUES ('a', 0), ('b', 0)")
			l.pass("accepted", wire.Pass_PROMISE, 1, l.credit("t/a", 1), l.credit("t/b", 1))
			for _, sql := range []string{"TRUNCATE a", asReplica + "TRUNCATE b"} {
				l.wantFailure(sql, "40001")
			}
			l.want("SELECT ''", l.unmet())
		},
		"or its write is early": func(l *lab) {
			l.startPromising(schema, shopConfig)
			l.db.Run(l, "ALTER TABLE revenue DISABLE TRIGGER sluice_room_late_delete")
			l.wantEarly("tools check", 1, order(l)...)
			l.wantIn(l.unmet(), "the guard does not know")
		},
	}
	for kind, key := range map[string]string{"char(5)": "ab", "varchar(5)": "ab", "smallint": "-7", "date": "2027-01-10", "code": "ab", "uuid": "00000000-0000-0000-0000-000000000001"} {
		checks["under a key of type "+kind] = func(l *lab) {
			l.startPromising("CREATE DOMAIN code AS varchar(9); CREATE TABLE t (k "+kind+" PRIMARY KEY, n bigint NOT NULL); INSERT INTO t VALUES ('"+key+"', 0)",
				collection("t", "n")+"pinned = true\n"+adding("t"))
			l.pass("accepted", wire.Pass_PROMISE, 1, l.credit("t/"+key, 1))
			l.wantFailure("DELETE FROM t", "40001")
		}
	}
	for name, end := range map[string]func(*lab){
		"its apply":   func(l *lab) { l.pass("accepted", wire.Pass_APPLY, 1, order(l)...) },
		"its release": func(l *lab) { l.pass("accepted", wire.Pass_RELEASE, 1, order(l)...) },
		"a sweep":     func(l *lab) { l.driver.ReleaseOrphans(l.Context(), soon(), "c", 2) },
	} {
		checks["until "+name] = func(l *lab) {
			l.startPromising(schema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, order(l)...)
			for _, sql := range append(deletes[:2:2], "TRUNCATE revenue") {
				l.wantFailure(sql, "40001")
			}
			end(l)
			l.db.Run(l, strings.Join(deletes, ";")+"; TRUNCATE stock")
			l.want("SELECT count(*) FROM sluice_guard.kept", "0")
		}
	}
	runAll(t, checks)
}

func TestTheGuardLeavesOtherProgramsAlone(t *testing.T) {
	const parts = `CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF t FOR VALUES IN ('a');
		CREATE TABLE b PARTITION OF t DEFAULT; CREATE INDEX first ON b (n); CREATE INDEX second ON stock (n); INSERT INTO t VALUES ('a', 0);`
	config := shopConfig + collection("t", "n") + "pinned = true\n" + adding("t") + promisableRead("TABLE customers")
	runAll(t, map[string]func(*lab){
		"a table that declares nothing has nothing of Sluice's": func(l *lab) {
			l.startPromising(shopSchema+parts, config)
			l.want("SELECT count(*) FROM pg_trigger WHERE tgrelid = 'customers'::regclass AND NOT tgisinternal", "0")
			l.want("SELECT string_agg(conrelid::regclass::text, ' ') FROM pg_constraint WHERE confrelid = 'customers'::regclass", "orders")
		},
		"their jobs run while no promise is open": func(l *lab) {
			l.startPromising(shopSchema+parts, config)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.credit("t/a", 1))
			l.pass("accepted", wire.Pass_APPLY, 1, l.credit("t/a", 1))
			session, err := l.db.Acquire(l.Context())
			l.must(err)
			defer session.Release()
			for _, sql := range []string{
				"SET default_transaction_isolation = 'repeatable read'", "DROP INDEX CONCURRENTLY first", "SET default_transaction_isolation = serializable",
				"DROP INDEX CONCURRENTLY second", "CREATE INDEX CONCURRENTLY ON stock (n)", "TRUNCATE stock, revenue", "DROP TABLE a", "RESET ALL",
			} {
				_, err := session.Exec(l.Context(), sql)
				l.must(err)
			}
		},
		"a new table needs no look at the guarded ones": func(l *lab) {
			l.startPromising(shopSchema+parts, config)
			l.db.Run(l, forced+"ALTER FUNCTION sluice_guard.guarded_objects RENAME TO unused")
			l.db.Run(l, "CREATE TEMP TABLE scratch (id serial PRIMARY KEY); CREATE INDEX ON scratch (id); CREATE TABLE other (id serial PRIMARY KEY)")
		},
		"row security that does not apply to the role is no obstacle": func(l *lab) {
			l.startPromising(shopSchema+"ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY nobody ON stock USING (false)", shopConfig)
			l.want("SELECT ''", l.unmet())
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("stock/a", -1)))
		},
		"nor is a subscription that is disabled": func(l *lab) {
			l.startPromising(shopSchema+"CREATE SUBSCRIPTION off CONNECTION '' PUBLICATION none WITH (connect = false, slot_name = NONE);"+
				"INSERT INTO pg_subscription_rel SELECT oid, 'stock'::regclass, 'r' FROM pg_subscription WHERE subname = 'off'", shopConfig)
			l.want("SELECT ''", l.unmet())
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("stock/a", -1)))
		},
	})
}

// The command's snapshot is taken while the promise is being opened, and it then waits for that to commit.
func TestNoIndexThatAPromiseNeedsIsDroppedOnAnOldSnapshot(t *testing.T) {
	const schema = `CREATE TABLE t (k text NOT NULL, n bigint NOT NULL, code int NOT NULL, nick text); INSERT INTO t VALUES ('a', 0, 0);
		CREATE UNIQUE INDEX by_key ON t (k); CREATE UNIQUE INDEX by_code ON t (code); CREATE UNIQUE INDEX by_nick ON t (nick);
		ALTER TABLE t REPLICA IDENTITY USING INDEX by_code`
	drop := func(index string) func(*lab) {
		return func(l *lab) {
			l.startPromising(schema, collection("t", "n")+"pinned = true\n"+adding("t"))
			session, err := l.db.Acquire(l.Context())
			l.must(err)
			defer session.Release()
			run := func(sql string) error {
				_, err := session.Exec(l.Context(), sql)
				return err
			}
			l.must(run("SET default_transaction_isolation = 'repeatable read'"))
			l.must(run("DROP INDEX CONCURRENTLY by_nick"))
			opening := l.outsider("INSERT INTO sluice_guard.kept SELECT 'c', 1, 0 WHERE sluice_guard.admit_promise()")
			dropped := make(chan error, 1)
			go func() { dropped <- run("DROP INDEX CONCURRENTLY " + index) }()
			l.await(func() bool {
				return len(dropped) > 0 || l.db.Text(l, fmt.Sprint("SELECT cardinality(pg_blocking_pids(", session.Conn().PgConn().PID(), "))")) != "0"
			})
			l.must(opening.Commit(l.Context()))
			l.wantIn(fmt.Sprint(<-dropped), "READ COMMITTED")
			l.want("SELECT indisvalid::text FROM pg_index WHERE indexrelid = '"+index+"'::regclass", "true")
			l.must(run("DELETE FROM sluice_guard.kept"))
			l.must(run("RESET ALL"))
			l.must(run("DROP INDEX CONCURRENTLY " + index))
		}
	}
	runAll(t, map[string]func(*lab){"that of the key": drop("by_key"), "that of the replica identity": drop("by_code")})
}

// Every promise has an entry whose `what` is 0, and a popular row has as many. Those that have ended stay in the indexes until a vacuum.
func TestEndedPromisesDoNotSlowTheGuard(t *testing.T) {
	runAll(t, map[string]func(*lab){"before a vacuum": func(l *lab) {
		l.startPromising(shopSchema, shopConfig)
		l.db.Run(l, "ALTER TABLE sluice_guard.kept SET (autovacuum_enabled = off)")
		l.db.Run(l, `INSERT INTO sluice_guard.kept SELECT 'c', n, unnest(ARRAY[0, abs(hashint8extended(n, 1)), abs(hashint8extended(n % 15, 2))]) FROM generate_series(1, 20000) n;
			DELETE FROM sluice_guard.kept`)
		var plans []struct {
			Plan struct {
				Hit  int `json:"Shared Hit Blocks"`
				Read int `json:"Shared Read Blocks"`
			}
		}
		const writes, ask = 1000, "SELECT sluice_guard.is_kept(abs(hashint8extended(n, 3))) FROM generate_series(1, $1) n"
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
		"an index that is built concurrently, with an older snapshot": func(l *lab) {
			start(l)
			firstPass := l.outsider("INSERT INTO sluice_guard.kept SELECT 'c', 1, 0 WHERE sluice_guard.admit_promise()")
			session, err := l.db.Acquire(l.Context())
			l.must(err)
			defer session.Release()
			_, err = session.Exec(l.Context(), "SET default_transaction_isolation = 'repeatable read'")
			l.must(err)
			built := make(chan error, 1)
			go func() {
				_, err := session.Exec(l.Context(), "CREATE UNIQUE INDEX CONCURRENTLY rival ON t (n)")
				built <- err
			}()
			l.await(func() bool {
				return l.db.Text(l, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "1"
			})
			l.must(firstPass.Commit(l.Context()))
			l.wantIn(fmt.Sprint(<-built), "55006")
			l.want("SELECT count(*) FROM pg_class WHERE relname = 'rival'", "0")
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
		"with no superuser there is no guard, and no late write": func(l *lab) {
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
			l.wantEarly("guard is missing", 1, shared(l.add("t/a", -1)))
			l.db.Run(l, asOwner+"CREATE SCHEMA sluice_guard; CREATE TABLE sluice_guard.kept ()")
			l.wantFailure(pgdriver.GuardStatements("CURRENT_USER", true), "belongs to another role") // who may have left code in it
			l.db.Run(l, "DROP SCHEMA sluice_guard CASCADE")
			l.mend()
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.add("t/a", -1)))
		},
		"unless the service says that its migrations drain": func(l *lab) {
			l.start(keptSchema, keptConfig+heldUnits)
			l.asRole("GRANT CREATE ON DATABASE " + l.db.Text(l, "SELECT current_database()") + " TO who; GRANT CREATE ON SCHEMA public TO who; ALTER TABLE t OWNER TO who")
			l.catalog.Services["s"].Postgres.MigrationsDrain = true
			for _, mistake := range l.driver.Check(l.Context(), l.catalog) {
				_, sql, _ := strings.Cut(mistake, "run: ")
				l.db.Run(l, "SET LOCAL ROLE "+l.db.Text(l, "SELECT tableowner::text FROM pg_tables WHERE tablename = 't'")+";"+sql)
			}
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1)))
			l.wantFailure("DELETE FROM t", "40001")
			l.want("SELECT count(*) FROM pg_event_trigger", "0")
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
			l.wantEarly("t_id_seq could run out", 2, second)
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
			l.wantEarly("ids could run out", 2, exclusive(l.put("t/b", `{"n":1}`)))
		}
	}
	runAll(t, checks)
}

func TestAPromiseThatTheLogHasLost(t *testing.T) {
	runAll(t, map[string]func(*lab){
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
		l.startPromising(shopSchema, shopConfig)
		l.db.Run(l, forced+"DROP SCHEMA sluice_guard CASCADE")
		l.want("SELECT count(*) FROM pg_trigger WHERE tgrelid = 'revenue'::regclass AND starts_with(tgname, 'sluice_room_late')", "4")
		l.wantEarly("tools check", 1, l.credit("revenue/all", 1))
		l.db.Run(l, "DELETE FROM revenue")
	}})
}
