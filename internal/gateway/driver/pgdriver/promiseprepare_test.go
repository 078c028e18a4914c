//go:build integration

package pgdriver_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func early(all ...driver.Step) steps {
	all = slices.Clone(all)
	for i := range all {
		all[i].Reservation = wire.Reservation_EARLY
	}
	return all
}

// prepare makes a promise's early steps. Their read locks outlast their writes.
func (l *lab) prepare(want string, promise uint64, all ...driver.Step) *wire.Verdict {
	l.Helper()
	return l.wantVerdicts([]*wire.Verdict{l.tryToPrepare(promise, all...)}, want)[0]
}

func (l *lab) tryToPrepare(promise uint64, all ...driver.Step) *wire.Verdict {
	return l.prepareBeside(driver.OtherDatabases, promise, all...)
}

func (l *lab) prepareBeside(rest driver.Rest, promise uint64, all ...driver.Step) *wire.Verdict {
	l.Cleanup(func() { l.rollBackPrepared() }) // for the server's other tests
	intent := pass(wire.Pass_PROMISE, promise, all...)
	return l.driver.Prepare(l.Context(), soon(), &intent, driver.Floor{}, rest)
}

func (l *lab) rollBackPrepared() {
	var names []string
	_ = l.db.QueryRow(context.Background(), "SELECT array_agg(gid) FROM pg_prepared_xacts WHERE database = current_database()").Scan(&names) // it may be down
	for _, name := range names {
		_, _ = l.db.Exec(context.Background(), "ROLLBACK PREPARED '"+name+"'")
	}
}

func secondPass(kind wire.Pass_Kind, promise uint64, late, earlySteps steps) driver.Intent {
	intent := pass(kind, promise, late...)
	if intent.Pass.Prepares = len(earlySteps) > 0; kind == wire.Pass_APPLY {
		intent.Steps = append(intent.Steps, early(earlySteps...)...)
	}
	return intent
}

// end makes the second pass of a promise that has early steps.
func (l *lab) end(want string, kind wire.Pass_Kind, promise uint64, late, earlySteps steps) *wire.Verdict {
	l.Helper()
	return l.wantVerdicts(l.passes(secondPass(kind, promise, late, earlySteps)), want)[0]
}

const preparedKinds = "SELECT coalesce(string_agg(split_part(gid, ' ', 3), ' ' ORDER BY gid), '') FROM pg_prepared_xacts WHERE database = current_database()"

func (l *lab) awaitNothingPrepared() {
	l.Helper()
	l.await(func() bool { return l.db.Text(l, preparedKinds) == "" })
}

func (l *lab) wantBlocked(sql string) {
	l.Helper()
	l.wantFailure("SET LOCAL lock_timeout = 1;"+sql, "55P03")
}

// ordinaryShop has what no late write can: serial ids, a second unique column, child rows, and a deferred trigger that may refuse.
const ordinaryShop = shopSchema + `CREATE TABLE invoices (id serial PRIMARY KEY, request text UNIQUE, customer text NOT NULL REFERENCES customers);
	CREATE TABLE items (id serial PRIMARY KEY, invoice int NOT NULL REFERENCES invoices, cents numeric(14, 2));
	CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF (SELECT sum(cents) FROM items WHERE invoice = new.invoice) <> 0 THEN RAISE 'it does not balance'; END IF; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();`

func invoicing(name, amounts string) string {
	return statement(name, "bufferable", "WITH made AS (INSERT INTO invoices (request, customer) VALUES ('r', 'ann') RETURNING id) "+
		"INSERT INTO items (invoice, cents) SELECT id, unnest(ARRAY["+amounts+"]) FROM made", "")
}

const invoiced = "SELECT (SELECT count(*) FROM invoices) || ' ' || (SELECT count(*) FROM items)"

func (l *lab) startInvoicing(more ...string) steps {
	l.startPromising(ordinaryShop, shopConfig+invoicing("invoice", "5, -5")+invoicing("unbalanced", "5")+strings.Join(more, ""))
	return steps{l.call("invoice", `{}`)}
}

func TestEarlyWrites(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"other programs can neither see nor spoil them": func(l *lab) {
			writes := append(l.startInvoicing(), l.delete("customers/bob"), l.put("customers/cy", `{"name":"Cy"}`))
			l.prepare("accepted", 1, writes...)
			l.want(invoiced, "0 0")
			for _, sql := range []string{
				"DELETE FROM customers WHERE k = 'ann'", "INSERT INTO invoices (request, customer) VALUES ('r', 'ann')", "INSERT INTO orders VALUES ('o', 'bob')",
				"ALTER TABLE items ADD CHECK (cents > 9)", asReplica + "INSERT INTO customers VALUES ('cy')", "TRUNCATE items",
			} {
				l.wantBlocked(sql)
			}
			l.db.Run(l, "CREATE OR REPLACE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$")
			l.wantRows(l.end("accepted", wire.Pass_APPLY, 1, nil, writes), "")
			l.want(invoiced, "1 2")
			l.want("SELECT string_agg(k, ' ' ORDER BY k) FROM customers", "ann cy")
			l.want("SELECT count(*) FROM sluice_verdicts WHERE lane = 'unapplied'", "0")
		},
		"a server that lacks a confirmed commit neither makes them nor vouches for them": func(l *lab) {
			writes := l.startInvoicing()
			intent, lost := pass(wire.Pass_PROMISE, 1, writes...), driver.Floor{Lanes: map[string]uint64{"cluster/s/1": 1}}
			for _, prepared := range []string{"", "writes"} {
				v := l.driver.Prepare(l.Context(), soon(), &intent, lost, driver.NothingElse)
				l.wantIn(l.wantVerdicts([]*wire.Verdict{v}, "busy")[0].Reason, "lacks commits")
				l.want(preparedKinds, prepared)
				l.prepare("accepted", 1, writes...)
			}
		},
		"what the database would refuse is refused before the call": func(l *lab) {
			l.startInvoicing(statement("tell", "bufferable", "NOTIFY everybody", ""))
			l.wantIn(l.prepare("refused", 1, l.call("unbalanced", `{}`)).Reason, "does not balance")
			l.wantIn(l.prepare("refused", 2, l.call("tell", `{}`)).Reason, "notify only from irreversible statements")
			l.prepare("stale", 3, l.saw("customers/ann", ""), l.call("invoice", `{}`))
			l.want(preparedKinds, "")
		},
		"they are made once, however often they are prepared and applied": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			add := steps{l.add("stock/a", 1)}
			for range 2 {
				l.prepare("accepted", 1, add...)
				l.prepare("accepted", 1, add...)
				l.end("accepted", wire.Pass_APPLY, 1, nil, add)
			}
			l.want("SELECT n FROM stock WHERE k = 'a'", "11")
			l.driver.EndLeftovers(l.Context(), soon(), "c", &wire.PromiseList{EndedBefore: 2})
			l.want("SELECT count(*) FROM sluice_verdicts WHERE kind = 'RECEIPT'", "0")
			l.wantIn(l.prepare("busy", 1, add...).Reason, "has ended") // by a relay that was paused
			l.prepare("accepted", 2, add...)
		},
		"a release leaves nothing": func(l *lab) {
			writes, take := append(l.startInvoicing(), l.get("customers/bob")), steps{shared(l.add("stock/a", -1))}
			l.pass("accepted", wire.Pass_PROMISE, 1, take...)
			l.prepare("accepted", 1, writes...)
			l.want(preparedKinds, "reads writes")
			l.end("accepted", wire.Pass_RELEASE, 1, take, writes)
			l.want(preparedKinds, "")
			l.want(invoiced, "0 0")
			l.want(shopState, "10/0 0 0 0 0")
		},
		"a release takes both of a promise's transactions, or its writes could commit on reads that no longer hold": func(l *lab) {
			writes := append(l.startInvoicing(), l.get("customers/bob"))
			l.prepare("accepted", 1, writes...)
			name := l.db.Text(l, "SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND gid ~ 'writes'")
			l.db.Run(l, "ROLLBACK PREPARED '"+name+"'")
			time.Sleep(500 * time.Millisecond)
			l.prepare("accepted", 1, writes...) // so those are younger than the read locks
			_, _, err := l.driver.ReleasePromises(l.Context(), 500*time.Millisecond)
			l.must(err)
			l.want(preparedKinds, "")
		},
		"a release spares the read locks of an apply that has begun": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			read, take := steps{l.get("customers/bob")}, steps{shared(l.add("stock/a", -1))}
			l.pass("accepted", wire.Pass_PROMISE, 1, take...)
			l.prepare("accepted", 1, read...)
			other, err := l.db.Begin(l.Context())
			l.must(err)
			defer other.Rollback(l.Context())
			_, err = other.Exec(l.Context(), "SELECT FROM stock WHERE k = 'a' FOR UPDATE")
			l.must(err)
			l.end("busy", wire.Pass_APPLY, 1, take, read)
			if released, spared, err := l.driver.ReleasePromises(l.Context(), 0); err != nil || len(released) != 0 || len(spared) != 1 {
				l.Fatalf("%v were released and %v spared: %v", released, spared, err)
			}
			l.wantBlocked("DELETE FROM customers WHERE k = 'bob'")
			l.must(other.Rollback(l.Context()))
			l.awaitApply(1, take, read)
			l.awaitNothingPrepared()
			l.driver.EndLeftovers(l.Context(), soon(), "c", &wire.PromiseList{EndedBefore: 2})
			l.want("SELECT count(*) FROM sluice_verdicts WHERE kind = 'CLAIM'", "0")
		},
		"an apply does not rely on read locks that a release is about to end": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			read := steps{l.get("customers/bob")}
			l.prepare("accepted", 1, read...)
			release, err := l.db.Begin(l.Context())
			l.must(err)
			defer release.Rollback(l.Context())
			_, err = release.Exec(l.Context(), "SELECT pg_advisory_xact_lock(hashtextextended('sluice-promise 1 c', 0))")
			l.must(err)
			l.end("busy", wire.Pass_APPLY, 1, nil, read)
		},
		"a sweep ends only what the log names": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.prepare("accepted", 1, l.add("stock/a", 1))
			l.prepare("accepted", 2, l.add("stock/b", 1))
			l.await(func() bool {
				found, _ := l.driver.Leftovers(l.Context(), soon(), "c")
				return len(found) == 2
			})
			l.driver.EndLeftovers(l.Context(), soon(), "another", &wire.PromiseList{Ids: []uint64{1, 2}})
			l.driver.EndLeftovers(l.Context(), soon(), "c", &wire.PromiseList{Ids: []uint64{1}})
			l.db.Run(l, "UPDATE stock SET n = 0 WHERE k = 'a'")
			l.wantBlocked("UPDATE stock SET n = 0 WHERE k = 'b'")
		},
		"no report sees them without the late ones": func(l *lab) {
			writes, take := l.startInvoicing(promisableRead("SELECT count(*) FROM invoices")), steps{shared(l.add("stock/a", -1))}
			l.catalog.Services["s"].MeetsPromises = true
			l.pass("accepted", wire.Pass_PROMISE, 1, take...)
			l.prepare("accepted", 1, writes...)
			other := l.outsider("SELECT FROM stock FOR UPDATE")
			l.end("busy", wire.Pass_APPLY, 1, take, writes)
			l.want(invoiced, "1 2")
			l.wantIn(l.one("busy", l.read("look")).Reason, "others are yet to be made")
			if _, answer := l.driver.OpenView(l.Context(), shortly()); answer.Kind != driver.Retry {
				l.Fatalf("a snapshot got %+v", answer)
			}
			l.must(other.Rollback(l.Context()))
			l.awaitApply(1, take, writes)
			l.one("accepted", l.read("look"))
		},
	})
}

// The old primary still answers, as when it has been cut off from its standby.
func TestNoApplyRestsOnEarlyWritesThatAnOldPrimaryCommitted(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	standby, address := l.db.Standby(t), l.lineTo(l.db)
	writes := l.startInvoicing()
	l.useHosts(address.address)
	l.prepare("accepted", 1, writes...)
	(&pair{lab: l, standby: standby}).awaitStandby()
	standby.Run(t, "SELECT pg_promote()")
	address.target.Store(standby)
	l.db = standby
	l.awaitApply(1, nil, writes)
	l.want(invoiced, "1 2")
}

func shortly() time.Time { return time.Now().Add(200 * time.Millisecond) }

// awaitApply repeats an apply while it is busy, as the log does.
func (l *lab) awaitApply(promise uint64, late, earlySteps steps) {
	l.Helper()
	var verdicts []*wire.Verdict
	l.await(func() bool {
		verdicts = l.passes(secondPass(wire.Pass_APPLY, promise, late, earlySteps))
		return verdicts[0].Kind != wire.Verdict_BUSY
	})
	l.wantVerdicts(verdicts, "accepted")
}

func TestSlowPreparationsAreNotRationed(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(shopSchema, shopConfig+statement("dawdle", "bufferable", "SELECT pg_sleep(0.15)", ""))
	for promise := range uint64(8) {
		l.one("accepted", l.add("revenue/all", 1)) // which is the quickest kind
		l.prepare("accepted", promise+1, l.call("dawdle", `{}`))
	}
}

func TestAServerThatCannotPrepareParksAPromise(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.StartWithoutPrepare(t))
	l.start(shopSchema, shopConfig)
	l.wantIn(strings.Join(l.driver.CheckEarlySteps(l.Context(), l.catalog), ""), "max_prepared_transactions = 0")
	if v := l.prepare("refused", 1, l.add("stock/a", 1)); !v.Retryable || !strings.Contains(v.Reason, "max_prepared_transactions") {
		t.Fatalf("got %v, which would fail a submission for good, or names no remedy", v)
	}
}

func TestPromisesLeaveSomeSlotsToSecondPasses(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(shopSchema, shopConfig)
	const slots, spare = 64, 16
	for promise := range uint64(slots - spare) {
		l.prepare("accepted", promise+1, l.put(fmt.Sprint("customers/", promise), `{}`))
	}
	l.wantIn(l.prepare("busy", slots, l.add("revenue/all", 1)).Reason, "as many promises")
}

const readSchema = shopSchema + `CREATE VIEW names AS SELECT name FROM customers; CREATE MATERIALIZED VIEW copied AS TABLE customers;
	CREATE TABLE bans (k text) PARTITION BY LIST (k); CREATE TABLE other_bans PARTITION OF bans DEFAULT;
	CREATE TABLE sluice_limits AS SELECT 5 AS n; CREATE TABLE sluice_pins_sold AS SELECT 1 AS m;
	CREATE FUNCTION banned() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM bans); END $$;
	CREATE FUNCTION hidden() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE 'TABLE ba' || 'ns'; END $$;
	CREATE FUNCTION caught() RETURNS text LANGUAGE plpgsql AS $$ DECLARE k text; BEGIN
		EXECUTE 'TABLE ba' || 'ns' INTO STRICT k; RETURN k; EXCEPTION WHEN no_data_found THEN RETURN NULL; END $$;`

// promisableRead declares the tool look.
func promisableRead(sql string) string { return statement("look", "read", sql, "") }

// startLooking promises a late take, and returns it with a SQL read.
func (l *lab) startLooking(sql string) (take, look steps) {
	l.startPromising(readSchema, shopConfig+promisableRead(sql))
	take = steps{shared(l.add("stock/a", -1))}
	l.pass("accepted", wire.Pass_PROMISE, 1, take...)
	return take, steps{l.read("look")}
}

// meanwhile starts another program's transaction, and returns once that waits for a lock.
func (l *lab) meanwhile(sql string) (result func() string) {
	tx, ended := l.outsider("SELECT"), make(chan error, 1)
	go func() {
		ctx, cancel := context.WithDeadline(l.Context(), soon())
		defer cancel()
		_, err := tx.Exec(ctx, sql+"; COMMIT")
		if err != nil {
			_, _ = tx.Exec(ctx, "ROLLBACK")
		}
		ended <- err
	}()
	l.await(func() bool {
		return l.db.Text(l, fmt.Sprint("SELECT count(*) FROM pg_locks WHERE NOT granted AND pid = ", tx.Conn().PgConn().PID())) == "1"
	})
	return func() string { return fmt.Sprint(<-ended) }
}

func TestNoWriteOutlastsTheLockOnWhatWasRead(t *testing.T) {
	const get, look, take = "get", "look", "take"
	checks := map[string]func(*lab){}
	for _, c := range []struct {
		read, sql string
		holds     bool
	}{
		{get, "INSERT INTO orders SELECT 'o', k FROM customers WHERE k = 'ann' FOR UPDATE", true},
		{get, "INSERT INTO orders SELECT 'o', k FROM customers WHERE k = 'ann' FOR NO KEY UPDATE", true},
		{get, "UPDATE customers SET name = 'x'", true},
		{get, "DELETE FROM customers", true},
		{get, "put", true},
		{look, "INSERT INTO customers VALUES ('cy')", true},
		{take, "INSERT INTO bans VALUES ('cy')", true},
		{get, "INSERT INTO orders VALUES ('o', 'ann')", false},
		{get, "UPDATE customers SET name = 'x' WHERE k = 'bob'", false},
		{look, "INSERT INTO orders SELECT 'o', k FROM customers WHERE k = 'ann' FOR UPDATE", false},
	} {
		checks[c.read+" and "+c.sql] = func(l *lab) {
			l.startPromising(readSchema, shopConfig+promisableRead("TABLE names")+statement("write", "bufferable", strings.Replace(c.sql, "put", "SELECT", 1), ""))
			all := steps{map[string]driver.Step{get: l.get("customers/ann"), look: l.read("look"), take: l.add("stock/b", -1)}[c.read], l.call("write", `{}`)}
			if c.read == take {
				all[0].Op.Min = new(int64)
			} else if c.sql == "put" {
				all[1] = l.put("customers/ann", `{"name":"x"}`)
			}
			if v := l.prepareBeside(driver.LateWrites, 1, all...); (v.Readiness == wire.Readiness_LATE_FIRST) != c.holds {
				l.Fatalf("beside late writes it got %v", v)
			} else if !c.holds {
				l.want(preparedKinds, "reads writes")
				return
			}
			l.want(preparedKinds, "")
			l.prepare("accepted", 2, all...)
			l.wantIn(l.db.Text(l, preparedKinds), "writes-last")
			l.end("accepted", wire.Pass_APPLY, 2, nil, all)
			l.awaitNothingPrepared()
		}
	}
	runAll(t, checks)
}

// That vacuum sleeps for a tenth of a second after each page, and has thousands.
func TestAutovacuumGivesWayToAPromisesReadLock(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.startPromising(shopSchema+`CREATE TABLE bans (k text) WITH (fillfactor = 10, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
			INSERT INTO bans SELECT generate_series(1, 200000)`, shopConfig+promisableRead("SELECT k FROM bans LIMIT 0"))
	l.db.Run(l, "ALTER SYSTEM SET autovacuum_naptime = 1")
	l.db.Run(l, "SELECT pg_reload_conf()")
	l.await(func() bool {
		return l.db.Text(l, "SELECT count(*) FROM pg_locks WHERE relation = 'bans'::regclass AND mode = 'ShareUpdateExclusiveLock'") == "1"
	})
	read := l.read("look")
	l.await(func() bool { return l.tryToPrepare(1, read).Kind == wire.Verdict_ACCEPTED })
	l.wantBlocked("INSERT INTO bans VALUES ('bob')")
}

func TestWhatAPromiseHasReadIsLocked(t *testing.T) {
	const rename = "UPDATE customers SET name = 'x'"
	checks := map[string]func(*lab){
		"until its late writes have been made, and not only its early ones": func(l *lab) {
			take, look := l.startLooking("TABLE bans")
			all := steps{look[0], l.get("customers/bob"), l.put("customers/cy", `{}`)}
			l.prepare("accepted", 1, all...)
			other := l.outsider("SELECT FROM stock FOR UPDATE")
			l.end("busy", wire.Pass_APPLY, 1, take, all)
			l.db.Run(l, rename+" WHERE k <> 'bob'")
			l.want("SELECT name FROM customers WHERE k = 'cy'", "x")
			l.wantBlocked(rename)
			l.wantBlocked("INSERT INTO bans VALUES ('bob')")
			l.must(other.Rollback(l.Context()))
			l.awaitApply(1, take, all)
			l.db.Run(l, rename+"; INSERT INTO bans VALUES ('bob')")
		},
		"also in a table that it writes": func(l *lab) {
			_, look := l.startLooking("TABLE names")
			l.prepare("accepted", 1, look[0], l.put("customers/cy", `{}`))
			l.wantBlocked(rename + " WHERE k = 'ann'")
		},
		"also in a table whose child it writes": func(l *lab) {
			l.startPromising(shopSchema+"CREATE TABLE log (n int); CREATE TABLE old_log () INHERITS (log); CREATE TABLE new_log () INHERITS (log);",
				shopConfig+promisableRead("TABLE log")+statement("note", "bufferable", "INSERT INTO new_log VALUES (1)", ""))
			l.prepare("accepted", 1, l.read("look"), l.call("note", `{}`))
			for _, table := range []string{"log", "old_log", "new_log"} {
				l.wantBlocked("INSERT INTO " + table + " VALUES (2)")
			}
		},
		"after the writers that began before it": func(l *lab) {
			_, look := l.startLooking("TABLE names")
			writer := l.outsider(rename)
			l.prepare("busy", 1, look...)
			l.must(writer.Commit(l.Context()))
			l.prepare("stale", 1, look...)
		},
		"which a materialized view cannot be": func(l *lab) {
			_, look := l.startLooking("TABLE copied")
			l.wantIn(l.prepare("refused", 1, look...).Reason, "ordinary table")
		},
		"nor a table that the role may only read": func(l *lab) {
			l.start(readSchema, shopConfig+promisableRead("TABLE bans"))
			l.asRole("GRANT CREATE ON SCHEMA public TO who; GRANT SELECT ON bans TO who")
			l.wantIn(strings.Join(l.driver.CheckEarlySteps(l.Context(), l.catalog), ""), "needs UPDATE or DELETE")
			if v := l.prepare("refused", 1, l.read("look")); !v.Retryable {
				l.Fatalf("got %v, which would fail a submission for good", v)
			}
		},
		"and a program that waits long gets a turn": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			read, last := steps{l.get("customers/bob")}, uint64(1)
			l.prepare("accepted", 1, read...)
			result := l.meanwhile(rename)
			l.await(func() bool {
				last++
				v := l.tryToPrepare(last, l.get("revenue/all"))
				l.end("accepted", wire.Pass_RELEASE, last, nil, read)
				return strings.Contains(v.Reason, "has its turn")
			})
			l.end("accepted", wire.Pass_APPLY, 1, nil, read)
			l.wantIn(result(), "<nil>")
		},
	}
	// Such a program is in the way of the late write, for which the read lock waits.
	for name, sql := range map[string]string{
		"a queued migration":            "ALTER TABLE stock ADD note text",
		"a program that has a late row": "UPDATE stock SET n = n + 1 WHERE k = 'a'; UPDATE stock SET n = 0 WHERE k = 'b'",
		"a migration of two tables":     "LOCK stock IN SHARE MODE; ALTER TABLE customers ADD note text",
	} {
		checks["and a deadlock is broken: "+name] = func(l *lab) {
			take, _ := l.startLooking("TABLE bans")
			reads := steps{l.get("stock/b"), l.get("customers/bob")}
			l.prepare("accepted", 1, reads...)
			bystander := l.meanwhile(rename)
			result := l.meanwhile(sql)
			l.awaitApply(1, take, reads)
			l.wantIn(result(), "57014")
			l.wantIn(bystander(), "<nil>")
		}
	}
	for read, change := range map[string]string{
		"SELECT count(*) FROM customers": "DELETE FROM customers",
		"TABLE names":                    asReplica + rename,
		"SELECT banned()":                "INSERT INTO other_bans VALUES ('ann')",
		"SELECT hidden()":                "INSERT INTO bans VALUES ('ann')",
		"SELECT caught()":                "INSERT INTO bans VALUES ('ann')",
		"SELECT 1 / banned()":            "INSERT INTO bans VALUES ('ann')",
		"TABLE bans":                     "TRUNCATE other_bans",
		"TABLE other_bans":               "TRUNCATE bans",
		"TABLE sluice_limits":            "UPDATE sluice_limits SET n = 0",
		"TABLE sluice_pins_sold":         "UPDATE sluice_pins_sold SET m = 0",
		"SELECT name FROM names":         "CREATE OR REPLACE VIEW names AS SELECT name FROM customers WHERE false",
	} {
		checks["until its apply: "+read] = func(l *lab) {
			take, look := l.startLooking(read)
			l.prepare("accepted", 1, look...)
			l.wantBlocked(change)
			l.db.Run(l, "UPDATE revenue SET n = 1")
			l.end("accepted", wire.Pass_APPLY, 1, take, look)
			l.db.Run(l, change)
			l.awaitNothingPrepared()
		}
	}
	runAll(t, checks)
}
