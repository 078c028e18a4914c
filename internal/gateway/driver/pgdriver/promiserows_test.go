//go:build integration

package pgdriver_test

import (
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const (
	addCy   = "INSERT INTO customers VALUES ('cy')"
	mayRead = `ALTER TABLE customers ENABLE ROW LEVEL SECURITY; CREATE POLICY see ON customers FOR SELECT USING (true);
		CREATE POLICY change ON customers FOR UPDATE USING (k = 'bob');`
)

// wantNothingLate makes a preparation whose gateway must be told to seal again with no late write.
func (l *lab) wantNothingLate(all ...driver.Step) {
	l.Helper()
	if v := l.prepareBeside(driver.LateWrites, 1, all...); v.Readiness != wire.Readiness_NEEDED || v.Step != 0 {
		l.Fatalf("beside late writes it got %v", v)
	}
	l.want(preparedKinds, "")
}

func TestARowThatCannotBeLockedHasItsTableLocked(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"if it is absent, until the late writes have been made": func(l *lab) {
			take, _ := l.startLooking("TABLE bans")
			all := steps{l.saw("customers/cy", ""), l.put("stock/b", `{"n":11}`)}
			l.wantVerdicts([]*wire.Verdict{l.prepareBeside(driver.LateWrites, 1, all...)}, "accepted")
			other := l.outsider("SELECT FROM stock WHERE k = 'a' FOR UPDATE")
			l.end("busy", wire.Pass_APPLY, 1, take, all)
			l.want("SELECT n FROM stock WHERE k = 'b'", "11")
			l.wantBlocked(addCy)
			l.must(other.Rollback(l.Context()))
			l.awaitApply(1, take, all)
			l.db.Run(l, addCy)
		},
		"after a writer that began before it": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			writer := l.outsider(addCy)
			l.prepare("busy", 1, l.saw("customers/cy", ""))
			l.must(writer.Commit(l.Context()))
			l.prepare("stale", 1, l.saw("customers/cy", ""))
		},
		"also if the promise deletes it, or inserts another": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			for i, write := range (steps{l.delete("customers/cy"), l.put("customers/di", `{}`)}) {
				l.prepare("accepted", uint64(i+1), l.saw("customers/cy", ""), write)
				l.wantBlocked(addCy)
				l.rollBackPrepared()
			}
			l.wantNothingLate(l.saw("customers/cy", ""), l.put("customers/di", `{}`))
		},
		"but not if the promise inserts it, or nobody else does": func(l *lab) {
			l.startPromising(shopSchema, shopConfig+statement("add_cy", "bufferable", addCy, ""))
			l.prepare("accepted", 1, l.saw("customers/cy", ""), l.call("add_cy", `{}`), l.saw("lines/l", ""))
			l.prepare("accepted", 2, l.saw("customers/di", ""), l.put("customers/di", `{}`))
			l.db.Run(l, "SET LOCAL lock_timeout = 1; LOCK customers, lines IN ROW EXCLUSIVE MODE; INSERT INTO customers VALUES ('ed')")
		},
		"if a policy bars the lock": func(l *lab) {
			l.start(shopSchema+mayRead, shopConfig)
			l.asRole("GRANT ALL ON customers TO who")
			l.prepare("accepted", 1, l.get("customers/bob"))
			l.db.Run(l, "SET LOCAL lock_timeout = 1; UPDATE customers SET name = 'x' WHERE k = 'ann'")
			l.rollBackPrepared()
			l.wantNothingLate(l.get("customers/ann"))
			l.prepare("accepted", 2, l.get("customers/ann"))
			l.wantBlocked("UPDATE customers SET name = 'y' WHERE k = 'ann'")
		},
		"or else the promise is refused": func(l *lab) {
			l.start(shopSchema, shopConfig)
			l.asRole("GRANT SELECT, UPDATE (name) ON customers TO who")
			if v := l.prepare("refused", 1, l.saw("customers/cy", "")); !v.Retryable || !strings.Contains(v.Reason, "needs UPDATE or DELETE") {
				l.Fatalf("got %v, which would fail a submission for good, or names no remedy", v)
			}
		},
	})
}

// Each preparation meets another transaction, which ends only once it has been waited for longer than an ordinary try would.
func TestAPromiseGetsATurnAtABusyTable(t *testing.T) {
	const isAwaited = `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'customers'::regclass AND mode = 'ShareLock' AND NOT granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND waitstart < clock_timestamp() - interval '100 ms')::text`
	runAll(t, map[string]func(*lab){"for its read locks": func(l *lab) {
		l.startPromising(shopSchema, shopConfig)
		all := steps{l.saw("customers/cy", ""), l.put("stock/b", `{"n":11}`)}
		l.await(func() bool {
			writer, verdict := l.outsider("INSERT INTO customers VALUES ('di')"), make(chan *wire.Verdict, 1)
			go func() { verdict <- l.prepareBeside(driver.LateWrites, 1, all...) }()
			l.await(func() bool { return len(verdict) > 0 || l.db.Text(l, isAwaited) == "true" })
			l.must(writer.Rollback(l.Context()))
			return (<-verdict).Kind == wire.Verdict_ACCEPTED
		})
		l.wantBlocked(addCy)
	}})
}

func TestABoundIsLateOnlyWhileAConstraintKeepsIt(t *testing.T) {
	const table = "CREATE TABLE t (k text PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES ('a', 3);"
	checks := map[string]func(*lab){
		"a minimum of 0, where nothing bounds the column": func(l *lab) {
			l.startPromising(table, adding("t")+collection("t", "n")+heldUnits)
			l.wantEarly("holds no units", 1, shared(l.atLeast("t/a", 0)))
			l.wantEarly("holds no units", 2, shared(l.add("t/a", 1))) // a credit with that minimum
		},
		"no other program changes held units": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			take := shared(l.add("stock/a", -3))
			l.pass("accepted", wire.Pass_PROMISE, 1, take)
			for _, session := range []string{"", asReplica} {
				l.wantFailure(session+"UPDATE stock SET n = 2, held = 0 WHERE k = 'a'", "23514")
			}
			l.db.Run(l, "UPDATE stock SET n = 9, held = 0 WHERE k = 'a'")
			l.want(shopState, "9/3 0 0 0 1")
			l.pass("accepted", wire.Pass_APPLY, 1, take)
			l.db.Run(l, "UPDATE stock SET n = 1, held = 3 WHERE k = 'a'")
			l.want(shopState, "1/0 0 0 0 0")
			l.db.Run(l, "DROP TRIGGER sluice_room_held ON stock")
			l.open()
			l.wantEarly("missing or outdated", 2, shared(l.add("stock/b", -1)))
			l.mend()
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.add("stock/b", -1)))
		},
		"a superuser's SQL lets the role use the pins, whose row security need not apply to it": func(l *lab) {
			l.start(table, collection("t", "n")+heldUnits)
			l.asRole("ALTER TABLE t OWNER TO who")
			l.mend()
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1)))
			l.pass("accepted", wire.Pass_RELEASE, 1, shared(l.add("t/a", -1)))
			l.db.Run(l, "ALTER TABLE sluice_pins_t ENABLE ROW LEVEL SECURITY")
			l.open()
			l.wantEarly("policy that applies", 2, shared(l.add("t/a", -1)))
			l.db.Run(l, "ALTER TABLE sluice_pins_t OWNER TO "+l.db.Text(l, "SELECT current_database()"))
			l.open()
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.add("t/a", -1)))
		},
	}
	for _, bound := range []string{"ADD CHECK (n >= 0)", "ADD CHECK (n >= -5)", "ADD held int NOT NULL DEFAULT 0, ADD CHECK (held >= 0 AND n >= held)"} {
		checks["a minimum of 0, after "+bound] = func(l *lab) {
			l.startPromising(table+"ALTER TABLE t "+bound, collection("t", "n")+heldUnits)
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.atLeast("t/a", 0)))
			l.wantFailure("UPDATE t SET n = -1", "23514")
		}
	}
	runAll(t, checks)
}
