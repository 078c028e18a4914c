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
		"a replica's session takes a pinned row, or its room, or changes the schema": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			older := l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
			for _, sql := range []string{"DELETE FROM stock WHERE k = 'a'", "UPDATE revenue SET k = 'x'", "TRUNCATE stock"} {
				l.wantFailure(asReplica+sql, "40001")
			}
			l.wantFailure(asReplica+"UPDATE revenue SET n = 9223372036854775807", "23001")
			l.wantFailure(asReplica+check, "55006")
			l.wantIn(older(asReplica+"DELETE FROM revenue"), "40001")
			l.db.Run(l, asReplica+"DELETE FROM stock WHERE k = 'b'")
			l.pass("accepted", wire.Pass_APPLY, 1, l.shipment("o1", 4)...)
			l.db.Run(l, asReplica+"DELETE FROM stock")
		},
		"a replica's session, in a database that subscribes to the guard's entries, unless it is that subscription's": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
			publisher := pgtest.StartPublisher(l)
			publisher.Run(l, `CREATE TABLE revenue (k text PRIMARY KEY); INSERT INTO revenue VALUES ('all');
				CREATE SCHEMA sluice_guard; CREATE TABLE sluice_guard.kept (); CREATE PUBLICATION everything FOR ALL TABLES`)
			l.db.Run(l, "CREATE SUBSCRIPTION former CONNECTION '"+publisher.URL+"' PUBLICATION everything WITH (copy_data = false)")
			l.wantFailure(asReplica+"DELETE FROM revenue", "40001")
			publisher.Run(l, "DELETE FROM revenue")
			l.await(func() bool { return l.db.Text(l, "SELECT count(*) FROM revenue") == "0" })
		},
		"the function of one partition's trigger is replaced": func(l *lab) {
			l.startPromising(`CREATE TABLE t (k text PRIMARY KEY, n int) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF t DEFAULT;`+
				trigger("watch", "BEFORE INSERT ON a", "NULL"), collection("t", "n")+"own_keys = true\n"+vouched)
			l.pass("accepted", wire.Pass_PROMISE, 1, exclusive(l.put("t/a", `{"n":1}`)))
			l.wantFailure("CREATE OR REPLACE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$", "55006")
		},
		"the function of one partition's index is replaced": func(l *lab) {
			const rank = "CREATE OR REPLACE FUNCTION rank_of(n int) RETURNS int IMMUTABLE LANGUAGE sql AS "
			l.startPromising(rank+`'SELECT n'; CREATE TABLE t (k text PRIMARY KEY, n int) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF t DEFAULT;
				CREATE INDEX ON a (rank_of(n))`, collection("t", "n")+"own_keys = true\n"+vouched)
			l.pass("accepted", wire.Pass_PROMISE, 1, exclusive(l.put("t/a", `{"n":1}`)))
			l.wantFailure(rank+"'SELECT n / 0'", "55006")
		},
		"so is that of a trigger on a partition of a table that a trigger writes": func(l *lab) {
			l.startPromising(`CREATE TABLE t (k text PRIMARY KEY, n int); CREATE TABLE audit (k text) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF audit DEFAULT;`+
				trigger("note", "BEFORE INSERT ON t", "INSERT INTO audit VALUES (new.k)")+trigger("watch", "BEFORE INSERT ON a", "NULL"), collection("t", "n")+"own_keys = true\n"+vouched)
			l.pass("accepted", wire.Pass_PROMISE, 1, exclusive(l.put("t/a", `{"n":1}`)))
			l.wantFailure("CREATE OR REPLACE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$", "55006")
		},
		"a restore drops a key before the second pass": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			put := exclusive(l.put("lines/a", `{"of":"o"}`))
			order := exclusive(l.put("orders/o", `{"n":1}`))
			l.pass("accepted", wire.Pass_PROMISE, 1, order, put)
			l.db.Run(l, "DROP EVENT TRIGGER sluice_guard_start, sluice_guard_end; ALTER TABLE lines DROP CONSTRAINT lines_pkey CASCADE") // as pg_restore --clean begins
			l.pass("busy", wire.Pass_APPLY, 1, order, put)
			l.pass("busy", wire.Pass_RELEASE, 1, order, put)
			l.db.Run(l, "ALTER TABLE lines ADD PRIMARY KEY (k)")
			l.pass("accepted", wire.Pass_APPLY, 1, order, put)
		},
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
		"ALTER TABLE orders DISABLE TRIGGER sluice_room_late", "ALTER TABLE revenue ENABLE TRIGGER USER",
	} {
		checks["no write is late after "+sql] = func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...)
			l.pass("accepted", wire.Pass_APPLY, 1, l.shipment("o1", 4)...)
			l.db.Run(l, sql)
			l.wantEarly("run", 2, l.shipment("o2", 4)...)
			l.mend()
			l.pass("accepted", wire.Pass_PROMISE, 3, l.shipment("o2", 4)...)
		}
	}
	runAll(t, checks)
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
			l.wantEarly("the rule sums", 1, shared(l.add("t/a", -1)))
		},
	})
}
