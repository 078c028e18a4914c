//go:build integration

package pgdriver_test

import (
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestNewPromisesStayBehindWorkThatIsOwed(t *testing.T) {
	start := func(l *lab, sql string) (send func(driver.Kind)) {
		l.startPromising(readSchema, shopConfig+promisableRead("TABLE names")+statement("act", "irreversible", sql, ""))
		return func(want driver.Kind) {
			l.Helper()
			if answer := l.send("act", "{}"); answer.Kind != want {
				l.Fatal(answer)
			}
			l.db.Run(l, "SELECT setval('sluice_guard.turn', 1)") // as when the writers' turn is over
		}
	}
	const rename = "UPDATE customers SET name = 'x' WHERE k = 'bob'"
	checks := map[string]func(*lab){
		"a second pass whose trigger is refused": func(l *lab) {
			touch := "ALTER TABLE customers ADD touched timestamptz;" + trigger("touch", "AFTER UPDATE ON stock", "UPDATE customers SET touched = clock_timestamp() WHERE k = 'bob'")
			l.startPromising(shopSchema+touch, strings.Replace(shopConfig, "held = {", vouched+"held = {", 1))
			check, credit, last := shared(l.atLeast("stock/b", 1)), l.credit("revenue/all", 1), uint64(2)
			l.pass("accepted", wire.Pass_PROMISE, 1, check)
			l.pass("accepted", wire.Pass_PROMISE, last, l.get("customers/bob"), credit)
			l.await(func() bool { // readers overlap until one is held back
				l.pass("busy", wire.Pass_APPLY, 1, check)
				verdict := kinds(l.passes(pass(wire.Pass_PROMISE, last+1, l.get("customers/bob"), credit)))
				l.pass("accepted", wire.Pass_RELEASE, last, credit)
				last++
				return verdict == "busy"
			})
			l.pass("accepted", wire.Pass_APPLY, 1, check)
			l.pass("accepted", wire.Pass_PROMISE, last, l.get("customers/bob"), credit)
		},
		"for longer and longer, behind overlapping calls of three minutes": func(l *lab) {
			send, take := start(l, rename), shared(l.add("stock/a", -1))
			promise := func(want string, id uint64) { l.pass(want, wire.Pass_PROMISE, id, l.get("customers/bob"), take) }
			waitOneCall := func() {
				send(driver.Retry)
				l.db.Run(l, "UPDATE sluice_guard.waiting SET since = since - interval '3 minutes'")
				send(driver.Retry)
			}
			promise("accepted", 1)
			for _, open := range []uint64{1, 2} { // which outlast turns of one and two minutes
				waitOneCall()
				promise("accepted", open+1)
				l.pass("accepted", wire.Pass_APPLY, open, take)
			}
			waitOneCall()
			promise("busy", 4)
			l.pass("accepted", wire.Pass_APPLY, 3, take)
			send(driver.Done)
			promise("accepted", 4)
		},
		"a delete of a pinned row, but not all the time that a promise is parked": func(l *lab) {
			send := start(l, "DELETE FROM stock WHERE k = 'a'")
			take := shared(l.add("stock/a", -1))
			l.pass("accepted", wire.Pass_PROMISE, 1, take)
			send(driver.Retry)
			l.pass("busy", wire.Pass_PROMISE, 2, take)
			l.db.Run(l, "UPDATE sluice_guard.waiting SET since = since - interval '2 minutes'")
			send(driver.Retry)
			l.pass("accepted", wire.Pass_PROMISE, 2, take)
		},
	}
	for name, read := range map[string]func(*lab) driver.Step{
		"a SQL read": func(l *lab) driver.Step { return l.read("look") },
		"a get":      func(l *lab) driver.Step { return l.get("customers/bob") },
	} {
		checks["a statement that waits for "+name] = func(l *lab) {
			send := start(l, rename)
			take := shared(l.add("stock/a", -1))
			l.pass("accepted", wire.Pass_PROMISE, 1, read(l), take)
			send(driver.Retry)
			l.pass("busy", wire.Pass_PROMISE, 2, read(l), take)
			l.pass("accepted", wire.Pass_PROMISE, 3, l.get("customers/ann"), take)
			l.pass("accepted", wire.Pass_APPLY, 1, take)
			send(driver.Done)
			l.pass("accepted", wire.Pass_PROMISE, 2, read(l), take)
		}
	}
	runAll(t, checks)
}

func TestTheGuardComparesRowsThatAreNoJSONB(t *testing.T) {
	runAll(t, map[string]func(*lab){"with an escaped U+0000": func(l *lab) {
		order := l.startLooking("SELECT sum(n) FROM stock")
		l.db.Run(l, `ALTER TABLE stock ADD note json DEFAULT '"\u0000"'; UPDATE stock SET n = n + 1; UPDATE stock SET n = n - 1`)
		l.pass("accepted", wire.Pass_PROMISE, 1, order...)
		l.db.Run(l, "UPDATE stock SET n = n")
		l.wantFailure("UPDATE stock SET n = n + 1", "40001")
		l.pass("accepted", wire.Pass_APPLY, 1, order[1])
	}})
}
