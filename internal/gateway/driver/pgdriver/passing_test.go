//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestAPassingFailureIsNoFinalRefusal(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"a lock that outlasts the commit's wait": lockAtCommit,
		"a serialization failure at the commit":  failureAtCommit,
		"a time-out":                             failureInAStep("PERFORM pg_sleep(600)", true),
		"a statement that is cancelled":          failureInAStep("PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(600)", true),
		"a serialization failure":                failureInAStep("RAISE serialization_failure", true),
		"a server that cannot be reached":        failureInAStep("PERFORM dblink_connect('host=127.0.0.1 port=1')", true),
		"a file that is missing":                 failureInAStep("PERFORM pg_read_file('missing')", true),
		"a limit on temporary files": failureInAStep(
			"SET LOCAL temp_file_limit = 0; SET LOCAL work_mem = 64; PERFORM FROM generate_series(1, 10000)", true),
		"but the application's own code is final": failureInAStep("RAISE disk_full", false),
		"too many connections":                    noSecondSession("0"),
		"too many connections, and a slow write":  noSecondSession("0.3"),
		"a migration of many steps":               longMigration,
	})
}

// A transaction that notifies holds a lock of the whole server while it commits. With a synchronous standby that is absent,
// it keeps that lock until its wait is cancelled. The lane's own sessions wait for no standby.
func TestACommitWaitsForAnotherThatNotifies(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.timeout = "10m"
	l.db.Run(l, "ALTER SYSTEM SET synchronous_commit = local")
	l.db.Run(l, "ALTER SYSTEM SET synchronous_standby_names = absent")
	l.db.Run(l, "SELECT pg_reload_conf()")
	l.await(func() bool { return l.db.Text(l, "SHOW synchronous_standby_names") == "absent" })
	l.db.Reset()
	l.start(stockSchema, statement("print", "bufferable", "SELECT pg_notify('labels', '')", ""))
	l.one("accepted", l.call("nothing", "{}"))

	const waiting = "SELECT count(*) FROM pg_stat_activity WHERE "
	committed := make(chan error, 1)
	committed <- nil
	l.await(func() bool { // commits begin to wait only once the checkpointer has read the new setting
		if len(committed) > 0 {
			l.must(<-committed)
			go func() {
				_, err := l.db.Exec(l.Context(), "SET LOCAL synchronous_commit = on; UPDATE stock SET n = 1; NOTIFY labels")
				committed <- err
			}()
		}
		return l.db.Text(l, waiting+"wait_event = 'SyncRep'") == "1"
	})
	answered := make(chan []*wire.Verdict, 1)
	answer := l.inBackground(l.batch(steps{l.call("print", "{}")}))
	go func() {
		verdicts, _ := answer()
		answered <- verdicts
	}()
	l.await(func() bool {
		return len(answered) > 0 || l.db.Text(l, waiting+"wait_event = 'object' AND clock_timestamp() - query_start > '200 ms'") == "1"
	})
	l.db.Run(l, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	l.must(<-committed)
	l.wantVerdicts(<-answered, "accepted")
}

// startDoomed has a tool, doom, whose transaction runs body in its COMMIT.
func (l *lab) startDoomed(body string) (doomed steps) {
	l.start(stockSchema+"CREATE TABLE doom (); CREATE TABLE parent ()", stockConfig,
		statement("doom", "bufferable", "INSERT INTO doom DEFAULT VALUES", ""))
	l.atCommit("IF EXISTS (SELECT FROM doom) THEN " + body + "; END IF")
	return steps{l.add("stock/b", 1), l.call("doom", "{}")}
}

func lockAtCommit(l *lab) {
	l.timeout = "8s"
	doomed := l.startDoomed("LOCK parent")
	other := l.outsider("LOCK parent")
	l.wantIn(l.decide("accepted busy accepted", steps{l.add("stock/a", 1)}, doomed, steps{l.add("stock/a", 1)})[1].Reason, "55P03")
	l.must(other.Rollback(l.Context()))
	l.one("accepted", doomed...)
	l.want("SELECT n FROM stock ORDER BY k", "102;101")
}

func failureAtCommit(l *lab) {
	doomed := l.startDoomed("RAISE serialization_failure")
	l.decide("busy accepted", doomed, steps{l.add("stock/a", 1)})
	l.want("SELECT n FROM stock ORDER BY k", "101;100")
}

func failureInAStep(body string, passing bool) func(*lab) {
	return func(l *lab) {
		l.timeout = "8s"
		l.start(stockSchema+"CREATE EXTENSION dblink;"+trigger("fail", "BEFORE UPDATE ON stock", body), stockConfig)
		if v := l.one("refused", l.add("stock/a", 1)); v.Retryable != passing {
			l.Fatalf("got %v", v)
		}
	}
}

// A workflow with a SQL read and a write has its read checked in a second session. The canceller cannot connect either.
// So a write that runs out of time, as any may on a busy machine, is taken for locked until a probe has found it free.
func noSecondSession(seconds string) func(*lab) {
	return func(l *lab) {
		l.start(stockSchema, stockConfig, statement("look", "read", "SELECT n FROM stock WHERE k = 'b'", ""))
		intent := steps{l.read("look"), l.add("stock/a", 1)}
		l.asRole("GRANT ALL ON stock TO who")
		l.one("accepted", l.add("stock/a", 1))
		l.db.Run(l, "ALTER TABLE stock ADD CHECK (pg_sleep("+seconds+")::text = '') NOT VALID")
		limit := "ALTER ROLE " + l.db.Text(l, "SELECT current_database()") + " CONNECTION LIMIT "
		l.db.Run(l, limit+"1")
		began := time.Now()
		l.wantIn(l.one("busy", intent...).Reason, "53300")
		longest := time.Since(began)
		slowSinceProbe := longest >= pgdriver.QuickLimit
		l.db.Run(l, limit+"-1")
		var verdicts []*wire.Verdict
		l.await(func() bool {
			began = time.Now()
			verdicts = l.finish(l.batch(intent))
			took := time.Since(began)
			longest, slowSinceProbe = max(longest, took), slowSinceProbe || took >= pgdriver.QuickLimit
			if longest < pgdriver.QuickLimit || kinds(verdicts) != "busy" {
				return true
			} else if !strings.Contains(verdicts[0].Reason, "a lock") {
				return !isRationed(verdicts[0])
			}
			l.awaitUnlocked("stock/a", soon())
			excused := slowSinceProbe
			slowSinceProbe = false
			return !excused
		})
		l.wantVerdicts(verdicts, "accepted")
		l.want("SELECT n FROM stock WHERE k = 'a'", "102")
	}
}

// In each of eight transactions, another session changes the table after it has been described.
func longMigration(l *lab) {
	l.start(stockSchema+fmt.Sprintf(`CREATE EXTENSION dblink; CREATE SEQUENCE changes; CREATE TABLE turn ();
		CREATE FUNCTION migrate() RETURNS void LANGUAGE sql AS $$
			SELECT dblink_exec('%s', 'LOCK turn; GRANT SELECT (n) ON stock TO PUBLIC') WHERE nextval('changes') <= 8 $$`, l.db.URL),
		stockConfig, statement("migrate", "bufferable", "SELECT migrate()", ""))
	l.one("accepted", l.call("migrate", "{}"), l.add("stock/a", 1))
	l.want("SELECT n, last_value > 8 FROM stock, changes WHERE k = 'a'", "101,t")
}
