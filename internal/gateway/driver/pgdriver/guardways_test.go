//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

const asReplica = "SET LOCAL session_replication_role = replica;"

func TestNothingGetsRoundTheGuard(t *testing.T) {
	const check = "ALTER TABLE orders ADD CHECK (n < 1)"
	checks := map[string]func(*lab){
		"a replica's session changes what was read, or the schema": func(l *lab) {
			order := l.startLooking("TABLE names")
			l.pass("accepted", wire.Pass_PROMISE, 1, append(steps{l.get("stock/b")}, order...)...)
			for _, sql := range []string{"UPDATE customers SET name = 'x'", "UPDATE stock SET n = 1 WHERE k = 'b'", "TRUNCATE customers CASCADE"} {
				l.wantFailure(asReplica+sql, "40001")
			}
			l.wantFailure(asReplica+check, "55006")
		},
		"a replica's session takes a pinned row, or its room": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			older := l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
			for _, sql := range []string{
				"DELETE FROM stock WHERE k = 'a'", "UPDATE revenue SET k = 'x'", "DELETE FROM customers WHERE k = 'ann'", "UPDATE revenue SET n = 9223372036854775807",
			} {
				l.wantFailure(asReplica+sql, "23001")
			}
			l.wantIn(older(asReplica+"DELETE FROM customers WHERE k = 'ann'"), "23001")
			l.db.Run(l, asReplica+"DELETE FROM stock WHERE k = 'b'; UPDATE customers SET name = 'x'; DELETE FROM customers WHERE k = 'bob'")
			l.pass("accepted", wire.Pass_APPLY, 1, l.shipment("o1", 4)...)
			l.db.Run(l, asReplica+"DELETE FROM stock")
		},
		"a replica's session takes a pinned row of a partition": func(l *lab) {
			l.startPromising(`CREATE TABLE parent (id bigint PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE first PARTITION OF parent DEFAULT;
				INSERT INTO parent VALUES (1), (2); CREATE TABLE t (k text PRIMARY KEY, n int REFERENCES parent)`, collection("t", "n")+"own_keys = true\n")
			l.pass("accepted", wire.Pass_PROMISE, 1, exclusive(l.put("t/a", `{"n":1}`)))
			l.wantFailure(asReplica+"DELETE FROM first WHERE id = 1", "23001")
			l.db.Run(l, asReplica+"DELETE FROM first WHERE id = 2")
		},
		"a replica's session, in a database that subscribes to the guard's entries, unless it is that subscription's": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, append(l.shipment("o1", 4), l.get("customers/bob"))...)
			publisher := pgtest.StartPublisher(l)
			publisher.Run(l, `CREATE TABLE customers (k text PRIMARY KEY); INSERT INTO customers VALUES ('ann'), ('bob');
				CREATE SCHEMA sluice_guard; CREATE TABLE sluice_guard.kept (); CREATE PUBLICATION everything FOR ALL TABLES`)
			l.db.Run(l, "CREATE SUBSCRIPTION former CONNECTION '"+publisher.URL+"' PUBLICATION everything WITH (copy_data = false)")
			l.wantFailure(asReplica+"DELETE FROM customers WHERE k = 'ann'", "23001")
			l.wantFailure(asReplica+"DELETE FROM customers WHERE k = 'bob'", "40001")
			publisher.Run(l, "DELETE FROM customers")
			l.await(func() bool { return l.db.Text(l, "SELECT count(*) FROM customers") == "0" })
		},
		"a view or a function is replaced": func(l *lab) {
			order := l.startLooking("TABLE names")
			l.db.Run(l, "CREATE FUNCTION one() RETURNS int RETURN 1; CREATE SCHEMA views CREATE VIEW v AS SELECT 1; CREATE SCHEMA code; CREATE FUNCTION code.f() RETURNS int RETURN 1")
			l.pass("accepted", wire.Pass_PROMISE, 1, order...)
			for _, sql := range []string{
				"CREATE OR REPLACE VIEW names AS SELECT name FROM customers WHERE false", "ALTER VIEW names RENAME TO former", "CREATE OR REPLACE FUNCTION one() RETURNS int RETURN 2",
				"ALTER SCHEMA views RENAME TO former", "ALTER SCHEMA code RENAME TO former",
			} {
				l.wantFailure(sql, "55006")
			}
			l.db.Run(l, "CREATE TEMP VIEW v AS SELECT 1; DROP VIEW v")
		},
		"a table's name starts as Sluice's do": func(l *lab) {
			l.startPromising(shopSchema+"CREATE TABLE sluice_limits AS SELECT 5 AS n; CREATE TABLE sluice_pins_sold AS SELECT 1 AS m",
				shopConfig+promisableRead("TABLE sluice_limits UNION TABLE sluice_pins_sold ORDER BY 1"))
			l.pass("accepted", wire.Pass_PROMISE, 1, l.read("look"), shared(l.add("stock/a", -1)))
			l.wantFailure("UPDATE sluice_limits SET n = 0", "40001")
			l.wantFailure("UPDATE sluice_pins_sold SET m = 0", "40001")
		},
		"a restore drops a key before the second pass": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			put := exclusive(l.put("lines/a", `{"of":"o"}`))
			l.db.Run(l, "INSERT INTO orders (k) VALUES ('o')")
			l.pass("accepted", wire.Pass_PROMISE, 1, put)
			l.db.Run(l, "DROP EVENT TRIGGER sluice_guard_start, sluice_guard_end; ALTER TABLE lines DROP CONSTRAINT lines_pkey CASCADE") // as pg_restore --clean begins
			l.pass("busy", wire.Pass_APPLY, 1, put)
			l.pass("busy", wire.Pass_RELEASE, 1, put)
			l.db.Run(l, "ALTER TABLE lines ADD PRIMARY KEY (k)")
			l.pass("accepted", wire.Pass_APPLY, 1, put)
		},
	}
	for name, c := range map[string]struct{ key, reference, stored, given string }{
		"an integer's numeric": {"numeric", "int", "5.0", "5"},
		"a date's timestamp":   {"timestamp", "date", "2030-01-02", `"2030-01-02"`},
		"a numeric's":          {"numeric", "numeric", "5.0", "5"},
	} {
		checks["a replica's session takes a pinned key that is spelled otherwise: "+name] = func(l *lab) {
			l.startPromising("CREATE TABLE parent (id "+c.key+" PRIMARY KEY); INSERT INTO parent VALUES ('"+c.stored+"');"+
				"CREATE TABLE t (k text PRIMARY KEY, n "+c.reference+" REFERENCES parent)", collection("t", "n")+"own_keys = true\n")
			put := exclusive(l.put("t/a", `{"n":`+c.given+`}`))
			l.pass("accepted", wire.Pass_PROMISE, 1, put)
			l.wantFailure(asReplica+"DELETE FROM parent", "23001")
			l.pass("accepted", wire.Pass_RELEASE, 1, put)
			l.db.Run(l, asReplica+"DELETE FROM parent")
		}
	}
	for _, event := range []string{"ddl_command_start", "ddl_command_end"} {
		for _, name := range []string{"audit", "watch"} {
			checks["the event trigger "+name+" runs a command at "+event] = func(l *lab) {
				l.startPromising(shopSchema+`CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE IF NOT EXISTS noted (); END $$`, shopConfig)
				l.db.Run(l, "CREATE EVENT TRIGGER "+name+" ON "+event+" WHEN tag IN ('ALTER TABLE') EXECUTE FUNCTION note()")
				l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
				l.wantFailure(check, "55006")
				l.wantFailure("CREATE TABLE other (); ALTER TABLE other ADD n int;"+check, "55006")
				l.db.Run(l, "CREATE TABLE other (); ALTER TABLE other ADD n int")
			}
		}
	}
	for _, sql := range []string{
		"DROP SCHEMA sluice_guard CASCADE", "DROP EVENT TRIGGER sluice_guard_end", "ALTER EVENT TRIGGER sluice_guard_start ENABLE",
		"ALTER TABLE customers DISABLE TRIGGER sluice_room_pinned", "ALTER TABLE revenue ENABLE TRIGGER USER",
	} {
		checks["no promise is made after "+sql] = func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
			l.pass("accepted", wire.Pass_APPLY, 1, l.shipment("o1", 4)...)
			l.db.Run(l, sql)
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 2, l.shipment("o2", 4)...).Reason, "run")
			l.mend()
			l.pass("accepted", wire.Pass_PROMISE, 3, l.shipment("o2", 4)...)
		}
	}
	runAll(t, checks)
}

// asOf040 leaves what tells the guard of 0.4.0 from the present one.
const asOf040 = forced + `DROP FUNCTION sluice_guard.version; ALTER EVENT TRIGGER sluice_guard_start ENABLE; ALTER EVENT TRIGGER sluice_guard_end ENABLE;
	DO $$ DECLARE g record; BEGIN FOR g IN SELECT tgrelid::regclass, tgname FROM pg_trigger WHERE starts_with(tgname, 'sluice_room_') LOOP
		EXECUTE format(CASE g.tgname WHEN 'sluice_room_pinned' THEN 'DROP TRIGGER %2$I ON %1$s' ELSE 'ALTER TABLE %s ENABLE TRIGGER %I' END, g.tgrelid, g.tgname);
	END LOOP; END $$`

func TestAnOutdatedGuardIsUpgradedBesideAnOpenPromise(t *testing.T) {
	runAll(t, map[string]func(*lab){"by the SQL that is printed": func(l *lab) {
		order := l.startLooking("TABLE names")
		l.pass("accepted", wire.Pass_PROMISE, 1, append(steps{l.get("stock/b")}, order...)...)
		l.db.Run(l, asOf040)
		l.wantIn(l.unmet(), "outdated")
		if v := l.pass("refused", wire.Pass_PROMISE, 2, l.shipment("o2", 4)...); !v.Retryable {
			l.Fatalf("got %v, which would fail a submission for good", v)
		}
		l.mend()
		l.want("SELECT ''", l.unmet())
		l.wantFailure(asReplica+"UPDATE customers SET name = 'x'", "40001")
		l.wantFailure(asReplica+"UPDATE stock SET n = 1 WHERE k = 'b'", "40001")
		l.wantFailure(asReplica+"DELETE FROM stock WHERE k = 'a'", "23001")
		l.pass("accepted", wire.Pass_APPLY, 1, order[1])
		l.pass("accepted", wire.Pass_PROMISE, 3, l.shipment("o2", 4)...)
	}})
}

func TestPromisesOnOrdinaryTables(t *testing.T) {
	const account = "CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO t VALUES ('a', 5);"
	held := collection("t", "n") + "held = { n = 'held' }\n"
	const charge = "[tools.charge]\nrecords = 't'\nkey = 'a'\nop = 'add'\nfield = 'n'\namount = 20\nnegate = true\n"
	const limited = charge + "min = 'limit'\n"
	debit := func(l *lab, limit *int64) steps {
		return steps{shared(l.step("t/a", &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: -20, Min: limit}))}
	}
	runAll(t, map[string]func(*lab){
		"an enum column": func(l *lab) {
			l.startPromising(account+"CREATE TYPE grade AS ENUM ('new'); ALTER TABLE t ADD grade grade", held)
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1)))
		},
		"a trigger that stamps its row costs no session": func(l *lab) {
			l.startPromising(account+"ALTER TABLE t ADD at timestamptz;"+trigger("touch", "BEFORE UPDATE ON t", "new.at := now()"), held+vouched)
			const session = "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE datname = current_database() AND starts_with(application_name, 'sluice lane')"
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1)))
			first := l.db.Text(l, session)
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.add("t/a", -1)))
			l.want(session, first)
		},
		"a credit limit that is an argument": func(l *lab) {
			l.startPromising(account, held+limited)
			l.pass("accepted", wire.Pass_PROMISE, 1, debit(l, new(int64(-100)))...)
			l.wantFailure("UPDATE t SET n = -81", "23514")
			l.db.Run(l, "UPDATE t SET n = -80")
			l.pass("accepted", wire.Pass_APPLY, 1, debit(l, new(int64(-100)))...)
		},
		"one whose schema has a minimum lets promises share the row": func(l *lab) {
			l.startPromising(account, held+limited+"schema.properties.limit = { type = 'integer', minimum = -100 }\n")
			l.pass("accepted", wire.Pass_PROMISE, 1, debit(l, new(int64(-100)))...)
			l.pass("accepted", wire.Pass_PROMISE, 2, debit(l, new(int64(-100)))...)
		},
		"a debit with no limit, beside a check that is too high for it": func(l *lab) {
			l.startPromising(account+"ALTER TABLE t ADD held int NOT NULL DEFAULT 0, ADD CONSTRAINT zz_sluice_held CHECK (held = 0 OR n - held >= 0)", held+charge)
			l.pass("accepted", wire.Pass_PROMISE, 1, debit(l, nil)...)
			l.pass("accepted", wire.Pass_PROMISE, 2, debit(l, nil)...)
		},
		"a rule that also updates": func(l *lab) {
			l.startPromising(account+"CREATE TABLE total (n int); CREATE RULE sums AS ON UPDATE TO t DO ALSO UPDATE total SET n = new.n", held+vouched)
			l.wantIn(l.unmet(), "the rule sums")
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1))).Reason, "the rule sums")
		},
	})
}
