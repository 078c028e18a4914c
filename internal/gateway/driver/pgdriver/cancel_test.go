//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

const (
	swallow = "THEN RAISE WARNING 'no total: %', SQLERRM"
	reraise = "THEN RAISE 'no total: %', SQLERRM"
)

func TestAHandlerDoesNotCatchTheLanesTimeOuts(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"of a lock, to go on":               caughtLockWait("others " + swallow),
		"of a lock, to raise another":       caughtLockWait("others " + reraise),
		"of a lock, as a cancellation":      caughtLockWait("query_canceled " + swallow),
		"of a lock, to raise it as its own": caughtLockWait("query_canceled " + reraise),
		"of a slow step, to go on":          caughtSlowStep(swallow),
		"of a slow step, to raise another":  caughtSlowStep(reraise),
	})
}

func TestAHandlerDoesNotCatchThePoolsTimeOuts(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"in a rehearsal": caughtInRehearsal,
		"in a load":      caughtInLoad,
		"in a domain":    caughtInDomain,
	})
}

// startRollup has a trigger that runs first, counts an update of stock/a in a total, and has a handler.
func (l *lab) startRollup(first, handler string) {
	l.start(stockSchema+"CREATE TABLE total (n int); INSERT INTO total VALUES (0);"+
		trigger("rollup", "AFTER UPDATE ON stock", "BEGIN "+first+" UPDATE total SET n = n + 1 WHERE new.k = 'a'; EXCEPTION WHEN "+handler+"; END"), stockConfig)
}

func caughtLockWait(handler string) func(*lab) {
	return func(l *lab) {
		l.startRollup("", handler)
		other := l.outsider("UPDATE total SET n = n")
		l.decide("accepted busy accepted", steps{l.add("stock/b", 1)}, steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 1)})
		l.must(other.Commit(l.Context()))
		l.eventually(l.add("stock/a", 1))
		l.want("SELECT stock.n, total.n FROM stock, total ORDER BY k", "101,1;102,1")
	}
}

// The step is slow in a first attempt, and quick in the long one.
func caughtSlowStep(action string) func(*lab) {
	return func(l *lab) {
		l.startRollup("PERFORM pg_sleep(600) WHERE current_setting('statement_timeout')::interval < '1 s';", "query_canceled "+action)
		l.one("accepted", l.add("stock/a", 1))
		l.want("SELECT n FROM total", "1")
	}
}

func caughtInRehearsal(l *lab) {
	l.startRollup("", "others "+reraise)
	l.outsider("UPDATE total SET n = n")
	if answer := l.driver.Rehearse(l.Context(), soon(), steps{l.add("stock/a", 1), l.step("stock/a", &wire.Op{Kind: wire.Op_GET})}); answer.Kind != driver.Retry {
		l.Fatalf("got %+v", answer)
	}
}

const allowedSchema = `CREATE TABLE rights (); CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$
	BEGIN PERFORM FROM rights; RETURN true; EXCEPTION WHEN others THEN RETURN false; END $$;`

func caughtInLoad(l *lab) {
	l.startAsUser(stockSchema+allowedSchema+"ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY may ON stock USING (allowed())", stockConfig)
	l.outsider("LOCK rights")
	if answer := l.driver.Load(l.Context(), soon(), l.catalog.Records["stock"], "a"); answer.Kind != driver.Retry {
		l.Fatalf("got %+v", answer)
	}
}

func caughtInDomain(l *lab) {
	l.start(stockSchema+allowedSchema+"CREATE DOMAIN amount int CHECK (allowed()); ALTER TABLE stock ALTER n TYPE amount", stockConfig)
	l.outsider("LOCK rights")
	if answer := l.driver.Vet(l.Context(), soon(), new(l.put("stock/c", `{"n":1}`))); answer.Kind != driver.Done {
		l.Fatalf("got %+v", answer)
	}
}

func TestALockAbortsNobodyWithoutTheCanceller(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"that may not cancel":                 withoutCanceller("EXECUTE ON FUNCTION", "pg_cancel_backend"),
		"that may not look":                   withoutCanceller("SELECT ON", "pg_stat_activity"),
		"that may not cancel, with rationing": rationedWithoutCanceller,
	})
}

// A long attempt that waits for the lock puts the next off by 45 s.
func rationedWithoutCanceller(l *lab) {
	l.startAsUser(stockSchema+"ALTER TABLE stock ADD parent text REFERENCES stock; REVOKE EXECUTE ON FUNCTION pg_cancel_backend FROM PUBLIC",
		stockConfig, statement("nap", "bufferable", "SELECT pg_sleep(0.3)", ""))
	commit := func(intent steps) {
		l.awaitWithin(3*time.Minute, func() bool { return kinds(l.finish(l.batch(intent))) == "accepted" })
	}
	other := l.outsider("UPDATE stock SET n = n WHERE k = 'a'")
	l.one("busy", l.add("stock/a", 1))
	commit(steps{l.add("stock/b", 1)})
	l.must(other.Commit(l.Context()))
	commit(steps{l.add("stock/a", 1)})
	commit(steps{l.call("nap", "{}")})
	l.want("SELECT n FROM stock", "101;101")
}

func withoutCanceller(privilege, object string) func(*lab) {
	return func(l *lab) {
		l.startAsUser(stockSchema+"ALTER TABLE stock ADD parent text REFERENCES stock; REVOKE "+privilege+" "+object+" FROM PUBLIC",
			stockConfig, statement("nap", "bufferable", "SELECT pg_sleep(0.3)", ""))
		l.driver.Unration() // if the canceller is slow to fail, a long attempt waits for the lock, and the next is due 45 s later
		other := l.outsider("UPDATE stock SET n = n WHERE k = 'a'")
		if busy := l.one("busy", l.add("stock/a", 1)); l.unfolded || !l.driver.MayHaveFolded() { // a fold needs no canceller to see a lock
			l.wantIn(busy.Reason, object)
		}
		l.eventually(l.add("stock/b", 1))
		l.must(other.Commit(l.Context()))
		l.eventually(l.add("stock/a", 1))
		l.eventually(l.call("nap", "{}"))
		l.want("SELECT n FROM stock", "101;101")
		l.wantIn(strings.Join(l.driver.Check(l.Context(), l.catalog), "\n"), object)
	}
}

func TestABusyRowStarvesNobody(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"a write": onBusyRow(func(l *lab) bool { return kinds(l.finish(l.batch(steps{l.add("stock/a", 1)}))) == "accepted" }),
		"a write with a trigger": func(l *lab) {
			onBusyRow(func(l *lab) bool { return kinds(l.finish(l.batch(steps{l.put("lines/1", `{"n":1}`)}))) == "accepted" })(l)
		},
		"a statement": onBusyRow(func(l *lab) bool { return kinds(l.finish(l.batch(steps{l.call("take", "{}")}))) == "accepted" }),
		"a rehearsal": onBusyRow(func(l *lab) bool {
			return l.driver.Rehearse(l.Context(), soon(), steps{l.add("stock/a", 1), l.step("stock/a", &wire.Op{Kind: wire.Op_GET})}).Kind == driver.Done
		}),
	})
}

func TestOneSessionsShortTransactionsStarveNobody(t *testing.T) { betweenTransactions(t, 10, 0.6) }

func TestOneSessionsTransactionsStarveNobody(t *testing.T) {
	if knownbug.Sometimes(t, "long-transactions-starve", `LIKE 'DO %': got "0"`) {
		return
	}
	betweenTransactions(t, 3, 2)
}

func betweenTransactions(t *testing.T, count int, seconds float64) {
	load := fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d LOOP PERFORM pg_advisory_xact_lock(1), pg_sleep(%g); COMMIT; END LOOP; END $$", count, seconds)
	l := newLab(t, pgtest.Start(t))
	l.start("", statement("lock", "bufferable", "SELECT pg_advisory_xact_lock(1)", ""))
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() {
		_, _ = l.db.Exec(l.Context(), load) // only the load matters
	})
	l.awaitGate()
	l.eventually(l.call("lock", "{}"))
	l.want("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'DO %'", "1") // so it had its turn between two of them
}

// onBusyRow has three other programs take turns with a row. They queue for the table's lock, which is granted strictly in order.
func onBusyRow(try func(*lab) bool) func(*lab) {
	return func(l *lab) {
		l.start(stockSchema+"CREATE TABLE lines (LIKE stock INCLUDING ALL);"+trigger("sell", "AFTER INSERT ON lines", "UPDATE stock SET n = n - 1"),
			stockConfig, collection("lines", "n"), statement("take", "bufferable", "UPDATE stock SET n = n - 1", ""))
		var others sync.WaitGroup
		defer others.Wait()
		var stop atomic.Bool
		defer stop.Store(true)
		for range 3 {
			others.Go(func() {
				for !stop.Load() {
					_, _ = l.db.Exec(l.Context(), "LOCK stock IN EXCLUSIVE MODE; UPDATE stock SET n = n; SELECT pg_sleep(0.1)") // only the load matters
				}
			})
		}
		l.await(func() bool {
			return l.db.Text(l, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "2"
		})
		for deadline := time.Now().Add(5 * time.Second); !try(l); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				l.Fatal("it never had its turn")
			}
		}
	}
}

func TestTurns(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"none is spent behind one long transaction": func(l *lab) {
			l.startRollup("", "division_by_zero "+reraise)
			l.outsider("UPDATE total SET n = n")
			quickest, waits := time.Hour, 0
			l.await(func() bool {
				began := time.Now()
				hadTurn := l.driver.Turns()
				l.wantIn(l.one("busy", l.add("stock/a", 1)).Reason, "a lock that stock/a needs")
				if hadTurn != l.driver.Turns() {
					if waits++; waits > 1 { // the first is short in any case
						quickest = min(quickest, time.Since(began))
					}
				}
				return quickest < pgdriver.LongestTurn || waits > 4
			})
			if quickest >= pgdriver.LongestTurn {
				l.Fatalf("each turn took at least %v", quickest)
			}
		},
		"a waiter is sent back for one, though its row is never free": func(l *lab) {
			l.start(stockSchema, stockConfig)
			l.outsider("UPDATE stock SET n = n")
			if !l.driver.AwaitUnlocked(l.Context(), soon(), l.catalog.Records["stock"], "a").Particular {
				l.Fatal("it was not")
			}
		},
	})
}

func TestALockThatChangesHandsHoldsUpNobodyElse(t *testing.T) {
	runAll(t, map[string]func(*lab){"a row": func(l *lab) {
		l.timeout = "4m"
		l.start(stockSchema, stockConfig)
		for range 14 { // a wait that doubled with each holder would reach 30 s
			other := l.outsider("UPDATE stock SET n = n WHERE k = 'a'")
			l.await(func() bool {
				began := time.Now()
				verdicts := l.finish(l.batch(steps{l.add("stock/a", 1)}, steps{l.atLeast("stock/b", 0)}))
				if took := time.Since(began); took > 10*time.Second {
					l.Fatalf("the lane waited for %v", took)
				}
				return timeouts(verdicts) > 0
			})
			l.must(other.Commit(l.Context()))
			l.eventually(l.add("stock/a", 1))
		}
	}})
}
