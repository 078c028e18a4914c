//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

const depotSchema = shopSchema + `CREATE TABLE depots (k text PRIMARY KEY); INSERT INTO depots VALUES ('north');
	ALTER TABLE stock ADD depot text DEFAULT 'north' REFERENCES depots;`

// promiseTake reads a record, and takes stock late.
func (l *lab) promiseTake(promise uint64, read, stock string) (take, reads steps) {
	take, reads = steps{shared(l.add(stock, -1))}, steps{l.get(read)}
	l.pass("accepted", wire.Pass_PROMISE, promise, take...)
	l.prepare("accepted", promise, reads...)
	return take, reads
}

// awaitReason repeats an apply until it is busy for that reason.
func (l *lab) awaitReason(part string, promise uint64, late, earlySteps steps) {
	l.Helper()
	l.await(func() bool {
		return strings.Contains(l.end("busy", wire.Pass_APPLY, promise, late, earlySteps).Reason, part)
	})
}

func (l *lab) awaitOverdueWaiter() {
	l.Helper()
	l.await(func() bool {
		return l.db.Text(l, `SELECT count(*) > 0 FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE datname = current_database() AND waitstart < now() - current_setting('deadlock_timeout')::interval`)[0] == 't'
	})
}

func TestAStalledApplyFollowsItsRealBlockers(t *testing.T) {
	const takeAndRename = "UPDATE stock SET n = n + 1 WHERE k = '%s'; UPDATE customers SET name = 'x' WHERE k = '%s'"
	checks := map[string]func(*lab){
		"through another promise that is being applied": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			takeA, ann := l.promiseTake(1, "customers/ann", "stock/a")
			takeB, bob := l.promiseTake(2, "customers/bob", "stock/b")
			first, second := l.meanwhile(fmt.Sprintf(takeAndRename, "a", "bob")), l.meanwhile(fmt.Sprintf(takeAndRename, "b", "ann"))
			open := map[uint64][2]steps{1: {takeA, ann}, 2: {takeB, bob}}
			l.await(func() bool {
				for promise, its := range open {
					if l.passes(secondPass(wire.Pass_APPLY, promise, its[0], its[1]))[0].Kind == wire.Verdict_ACCEPTED {
						delete(open, promise)
					}
				}
				return len(open) == 0
			})
			l.wantIn(first()+second(), "57014")
		},
		"and spares a bystander that has waited longer than the program in its way": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			take, ann := l.promiseTake(1, "customers/ann", "stock/a")
			bystander := l.meanwhile("UPDATE customers SET name = 'x'")
			migration := l.outsider("LOCK stock IN SHARE MODE")
			l.awaitReason("waits for process", 1, take, ann)
			l.awaitOverdueWaiter()
			ended := make(chan error, 1)
			go func() {
				_, err := migration.Exec(l.Context(), "ALTER TABLE customers ADD note text")
				ended <- err
			}()
			l.awaitApply(1, take, ann)
			l.wantIn(fmt.Sprint(<-ended), "57014")
			l.wantIn(bystander(), "<nil>")
		},
		"but it only names one that waits for a call": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			take, ann := l.promiseTake(1, "customers/ann", "stock/a")
			other, bob := l.promiseTake(2, "customers/bob", "stock/b")
			result := l.meanwhile("SET application_name = web;" + fmt.Sprintf(takeAndRename, "a", "bob"))
			l.awaitOverdueWaiter()
			l.awaitReason("(postgres, web)", 1, take, ann)
			l.end("accepted", wire.Pass_RELEASE, 2, other, bob)
			l.wantIn(result(), "<nil>")
			l.awaitApply(1, take, ann)
		},
	}
	for name, c := range map[string]struct{ read, sql string }{
		"to a migration of a parent table": {"depots/north", "ALTER TABLE depots ADD note text"},
		"to a lock on a parent row":        {"customers/ann", "SELECT FROM depots FOR UPDATE; UPDATE customers SET name = 'x'"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising(depotSchema+"ALTER TABLE depots ADD city text", shopConfig+collection("depots", "city"))
			take, reads := l.promiseTake(1, c.read, "stock/a")
			result := l.meanwhile(c.sql)
			l.awaitApply(1, take, reads)
			l.wantIn(result(), "57014")
		}
	}
	checks["and a role that may not cancel is told so, and names the process"] = func(l *lab) {
		l.startPromising(shopSchema, shopConfig)
		l.promiseTake(1, "customers/ann", "stock/a")
		l.asRole("SET sluice_guard.force = on; CREATE ROLE who_installer; ALTER FUNCTION sluice_guard.cancel_waiter OWNER TO who_installer;" +
			"GRANT ALL ON ALL TABLES IN SCHEMA public, sluice_guard TO who; GRANT USAGE ON SCHEMA sluice_guard TO who; GRANT EXECUTE ON FUNCTION sluice_guard.cancel_waiter TO who")
		l.wantIn(strings.Join(l.driver.CheckEarlySteps(l.Context(), l.catalog), ""), "pg_signal_backend")
		take, reads := steps{shared(l.add("stock/a", -1))}, steps{l.get("customers/ann")}
		result := l.meanwhile("UPDATE stock SET n = n + 1; UPDATE customers SET name = 'x'")
		l.awaitReason("run SELECT pg_cancel_backend(", 1, take, reads)
		l.rollBackPrepared()
		l.wantIn(result(), "<nil>")
	}
	runAll(t, checks)
}

func TestNobodyHasATurnForWaitingForAnotherProgram(t *testing.T) {
	runAll(t, map[string]func(*lab){"that has left a transaction prepared": func(l *lab) {
		l.start(shopSchema, collection("revenue", "n"))
		l.db.Run(l, "BEGIN; UPDATE customers SET name = 'x'; PREPARE TRANSACTION '"+l.db.Text(l, "SELECT current_database()")+"'")
		result, read, promise := l.meanwhile("UPDATE customers SET name = 'y'"), steps{l.get("revenue/all")}, uint64(0)
		l.await(func() bool {
			waited := l.db.Text(l, "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE datname = current_database() AND waitstart < now() - interval '3s'")
			promise++
			l.prepare("accepted", promise, read...)
			l.end("accepted", wire.Pass_RELEASE, promise, nil, read)
			return waited == "1"
		})
		l.rollBackPrepared()
		l.wantIn(result(), "<nil>")
	}})
}
