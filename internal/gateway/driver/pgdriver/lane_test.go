//go:build integration

package pgdriver_test

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestLane(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"the first verdict is final":                               firstVerdict,
		"a relay that wakes late applies nothing":                  lateRelay,
		"a deleted refusal never turns into a commit":              deletedVerdicts,
		"a lane with another history stops":                        otherHistory,
		"a new grant ends its predecessor, and never a successor":  frozenPredecessor,
		"a refusal is not reported unless its cause has committed": failedCommit,
		"a transaction stays within 64 subtransactions":            subtransactions,
		"a commit waits for the disk whatever the default":         durableCommit,
		"a poisonous intent gets a verdict of its own":             poison,
		"a read-only server refuses nobody":                        readOnlyServer,
		"a full disk refuses nobody":                               fullDisk,
		"a statement that alters a table is refused":               alteringStatement,
		"a locked row stalls the lane once":                        lockedRow,
		"a locked table stalls the lane once":                      lockedTable,
		"a lock that no probe can see is backed off from":          lockedParent,
		"an earlier probe does not answer a later waiter":          lockedAfterItsProbe,
		"the lane gives way in a deadlock":                         deadlock,
		"a row that was read stays locked until the commit":        readLocks,
		"so does one that a first attempt has read":                quickReadLocks,
	})
}

func (l *lab) wantAnswer(batch *driver.Batch, kind driver.Kind, reason string) {
	l.Helper()
	verdicts, answer := l.request(l.driver, soon(), batch)
	if answer.Kind != kind || len(verdicts) > 0 {
		l.Fatalf("got %v, %+v, want kind %d", verdicts, answer, kind)
	}
	l.wantIn(answer.Reason, reason)
}

func firstVerdict(l *lab) {
	l.start(stockSchema, stockConfig)
	batch := l.batch(steps{l.add("stock/a", 1)}, steps{l.add("stock/a", 60)}, steps{l.add("stock/b", -101)}, steps{l.add("stock/b", 1)})
	batch.Intents[3].Revoked = true
	first := l.wantVerdicts(l.finish(batch), "accepted refused stale revoked")

	// The obstacles go, the revocations change places, and a new relay asks again with one more intent.
	l.db.Run(l, "UPDATE stock SET n = CASE k WHEN 'a' THEN 0 ELSE 150 END")
	batch.Intents[0].Revoked, batch.Intents[3].Revoked = true, false
	batch.Grant, batch.Intents = 2, append(batch.Intents, l.batch(steps{l.add("stock/a", 5)}).Intents...)
	l.open()
	again := l.wantVerdicts(l.finish(batch), "accepted refused stale revoked accepted")
	l.wantIn(again[1].Reason, first[1].Reason)
	l.wantIn(string(again[2].Found), `{"n":100}`)
	l.want("SELECT n FROM stock ORDER BY k", "5;150")
}

func lateRelay(l *lab) {
	l.start(stockSchema, stockConfig)
	late := l.batch(steps{l.add("stock/a", 60)})
	l.grant++
	l.decide("refused accepted", steps{l.add("stock/a", 60)}, steps{l.add("stock/a", -100)})
	l.wantAnswer(late, driver.Refused, "taken the lane over")
	l.want("SELECT n FROM stock WHERE k = 'a'", "0")
}

func deletedVerdicts(l *lab) {
	l.start(stockSchema, stockConfig)
	all := l.batch(append([]steps{{l.add("stock/a", 60)}}, slices.Repeat([]steps{{l.atLeast("stock/a", 0)}}, 2500)...)...)
	l.finish(all) // its Logged stays 0
	l.want("SELECT number FROM sluice_verdicts", "1")
	l.one("accepted", l.add("stock/a", -100))
	l.want("SELECT number FROM sluice_verdicts", "")

	all.Grant, all.Intents = 2, append(all.Intents, driver.Intent{Number: l.after, ID: idOf(l.after)})
	l.wantAnswer(all, driver.Mismatch, "restored from a backup")
}

func otherHistory(l *lab) {
	l.start(stockSchema, stockConfig)
	take := steps{l.add("stock/a", -1)}
	rewound, copied := l.batch(take), l.batch(take, take, take)
	l.decide("accepted accepted", take, take)
	l.wantAnswer(rewound, driver.Mismatch, "Sluice was restored")
	copied.Intents[1].ID++
	l.wantAnswer(copied, driver.Mismatch, "number 2 is not the log's")
	next := l.batch(take)
	next.AfterID++
	l.wantAnswer(next, driver.Mismatch, "number 2 is not the log's")
	l.db.Run(l, "UPDATE sluice_progress SET decided = 1")
	l.wantAnswer(l.batch(take), driver.Mismatch, "lost committed writes")
	l.db.Run(l, "DELETE FROM sluice_progress")
	l.wantAnswer(l.batch(take), driver.Mismatch, "lost committed writes")
	l.want("SELECT n FROM stock WHERE k = 'a'", "98")
}

func frozenPredecessor(l *lab) {
	l.start(stockSchema+gateSchema, stockConfig, gateConfig)
	l.asRole("GRANT ALL ON stock, gate TO who")
	stuck := steps{l.add("stock/a", 1), l.call("wait", "{}")}
	l.grant = 10
	frozen := l.inBackground(l.batch(stuck))
	l.awaitGate()

	l.open()
	l.grant = 9
	if _, answer := l.request(l.driver, time.Now().Add(300*time.Millisecond), l.batch(stuck[:1])); answer.Kind == driver.Done {
		l.Fatal(answer)
	}
	l.awaitGate()

	l.grant = 11
	batch := l.batch(stuck)
	batch.Intents[0].Revoked = true
	l.wantVerdicts(l.finish(batch), "revoked")
	if verdicts, answer := frozen(); answer.Kind != driver.NoAnswer {
		l.Fatal(verdicts, answer)
	}
	l.want("SELECT n FROM stock WHERE k = 'a'", "100")
}

// atCommit has the lane's COMMIT itself run body, in PL/pgSQL, after every intent's constraints have been checked.
func (l *lab) atCommit(body string) {
	l.one("accepted", l.call("nothing", "{}")) // this makes the driver's tables
	l.db.Run(l, `CREATE FUNCTION at_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+body+`; RETURN new; END $$;
		CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON sluice_progress INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION at_commit()`)
}

func failedCommit(l *lab) {
	l.start("CREATE TABLE seats (k text PRIMARY KEY, n int UNIQUE); CREATE TABLE doom (n int)", collection("seats", "n"),
		statement("doom", "bufferable", "INSERT INTO doom VALUES (0)", ""))
	l.atCommit("PERFORM 1 / n FROM doom")
	verdicts := l.decide("accepted refused accepted", steps{l.put("seats/first", `{"n":0}`)},
		steps{l.put("seats/a", `{"n":1}`), l.call("doom", "{}")}, steps{l.put("seats/b", `{"n":1}`)})
	l.wantIn(verdicts[1].Reason, "division by zero")
	l.want("SELECT k FROM seats ORDER BY n", "first;b")
}

func subtransactions(l *lab) {
	l.start(`CREATE TABLE plain (k text PRIMARY KEY, n int, tx bigint DEFAULT txid_current());
		CREATE TABLE guarded (LIKE plain INCLUDING ALL); CREATE TABLE trail (k text);`+
		trigger("note", "AFTER INSERT ON guarded", "BEGIN INSERT INTO trail VALUES (new.k); EXCEPTION WHEN others THEN END"),
		collection("plain", "n"), collection("guarded", "n"))
	for _, table := range []string{"plain", "guarded"} {
		var intents []steps
		for i := range 150 {
			intents = append(intents, steps{l.put(fmt.Sprint(table, "/", i), `{}`)})
		}
		l.finish(l.batch(intents...))
		l.want("SELECT max(ids) <= 60, sum(n) FROM (SELECT count(DISTINCT t.xmin::text) + count(DISTINCT trail.xmin::text) AS ids, count(*) AS n FROM "+
			table+" t LEFT JOIN trail USING (k) GROUP BY tx) sizes", "t,150")
	}
}

func durableCommit(l *lab) {
	l.db.Run(l, "ALTER DATABASE "+l.db.Text(l, "SELECT current_database()")+" SET synchronous_commit = off")
	l.start(stockSchema+"CREATE TABLE seen (setting text)", stockConfig)
	l.atCommit("INSERT INTO seen VALUES (current_setting('synchronous_commit'))")
	l.one("accepted", l.add("stock/a", 1))
	l.want("SELECT * FROM seen", "on")
}

func poison(l *lab) {
	l.timeout = "2s"
	l.start(stockSchema, stockConfig)
	for i, body := range []string{
		"PERFORM pg_sleep(60)",
		"PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(60)",
		"RAISE serialization_failure",
		"RAISE disk_full",
		"RAISE SQLSTATE 'ZZ123'",
		"PERFORM repeat('x', 2000000000)",
		"SET LOCAL transaction_read_only = on; DELETE FROM stock",
	} {
		l.db.Run(l, trigger("poison", "BEFORE UPDATE ON stock", "IF new.k = 'b' THEN "+body+"; END IF"))
		l.decide("accepted refused accepted", steps{l.add("stock/a", 1)}, steps{l.add("stock/a", 1), l.add("stock/b", 1)}, steps{l.add("stock/a", 1)})
		l.want("SELECT n FROM stock ORDER BY k", fmt.Sprint(102+2*i, ";100"))
		l.db.Run(l, "DROP FUNCTION poison CASCADE")
	}
}

func readOnlyServer(l *lab) {
	l.start(stockSchema, stockConfig)
	l.one("accepted", l.add("stock/a", 1))
	writable := l.url
	l.url += "&default_transaction_read_only=on"
	l.open()
	for range 10 {
		l.wantAnswer(l.batch(steps{l.add("stock/a", 1)}), driver.Retry, "is read-only")
	}
	l.url = writable
	l.open()
	l.one("accepted", l.add("stock/a", 1))
}

// The lane's session is open already, so it is a statement that meets the fence.
func TestAServerThatBecomesReadOnlyRefusesNobody(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema, stockConfig)
	l.one("accepted", l.add("stock/a", 1))
	l.setReadOnly("on")
	l.wantAnswer(l.batch(steps{l.add("stock/a", 1)}), driver.NoAnswer, "25006")
	l.setReadOnly("off")
	l.one("accepted", l.add("stock/a", 1))
	l.want("SELECT n FROM stock WHERE k = 'a'", "102")
}

func (l *lab) setReadOnly(setting string) {
	l.db.Run(l, "ALTER SYSTEM SET default_transaction_read_only = "+setting)
	l.db.Run(l, "SELECT pg_reload_conf()")
	l.await(func() bool { l.db.Reset(); return l.db.Text(l, "SHOW transaction_read_only") == setting }) // a new session follows the signals to all others
}

func fullDisk(l *lab) {
	if _, err := os.Stat("/dev/full"); err != nil {
		l.Skip(err)
	}
	l.start(stockSchema, stockConfig, statement("fill", "bufferable", "COPY (SELECT repeat('x', 100000)) TO '/dev/full'", ""))
	fill := steps{l.add("stock/b", 1), l.call("fill", "{}")}
	l.decide("accepted busy accepted", steps{l.add("stock/a", 1)}, fill, steps{l.add("stock/a", 1)})
	for range 10 {
		l.wantIn(l.one("busy", fill...).Reason, "53100")
	}

	// Now no transaction can commit.
	l.atCommit("COPY (SELECT repeat('x', 100000)) TO '/dev/full'")
	for range 10 {
		l.wantAnswer(l.batch(fill, steps{l.add("stock/a", 1)}), driver.NoAnswer, "53100")
	}
	l.want("SELECT n FROM stock ORDER BY k", "102;100")
	last := l.batch(steps{l.add("stock/a", 1)})
	for range 10 {
		l.wantAnswer(last, driver.NoAnswer, "53100")
	}
	l.db.Run(l, "DROP TRIGGER at_commit ON sluice_progress")
	l.wantVerdicts(l.finish(last), "accepted")
}

func alteringStatement(l *lab) {
	l.timeout = "10m" // the verdict must not depend on a time-out
	l.start(stockSchema, stockConfig, statement("alter", "bufferable", "ALTER TABLE stock ADD x int", ""),
		statement("truncate", "bufferable", "TRUNCATE stock", ""))
	add := l.add("stock/a", 1)
	intents := []steps{{add}, {add, l.call("alter", "{}")}, {l.call("truncate", "{}"), add}}
	verdicts := l.wantVerdicts(l.settle(l.finish(l.batch(intents...)), intents...), "accepted refused accepted")
	want := "a,1"
	if verdicts[0].Number > verdicts[2].Number { // the first was rationed, and so came after the truncation
		want = "a,2"
	}
	l.want("SELECT * FROM stock", want)
}

// timeouts counts the verdicts for which the lane waited for a lock.
func timeouts(verdicts []*wire.Verdict) (n int) {
	for _, v := range verdicts {
		if strings.Contains(v.Reason, "55P03") {
			n++
		}
	}
	return n
}

func (l *lab) awaitUnlocked(resource string, deadline time.Time) driver.Kind {
	step := l.step(resource, nil)
	for {
		if answer := l.driver.AwaitUnlocked(l.Context(), deadline, step.Records, step.Key); !answer.Particular {
			return answer.Kind
		}
	}
}

// eventually decides an intent again for as long as it is busy.
func (l *lab) eventually(steps ...driver.Step) {
	l.Helper()
	l.await(func() bool { return kinds(l.finish(l.batch(steps))) == "accepted" })
}

func lockedRow(l *lab) {
	l.start(stockSchema, stockConfig)
	other := l.outsider("UPDATE stock SET n = 1 WHERE k = 'a'")
	blocked, free := steps{l.atLeast("stock/b", 0), l.add("stock/a", 1)}, steps{l.add("stock/b", -1)}
	began := time.Now()
	verdicts := l.decide(strings.TrimSpace(strings.Repeat("busy accepted ", 50)), slices.Repeat([]steps{blocked, free}, 50)...)
	l.wantIn(fmt.Sprint(timeouts(verdicts[:1]), verdicts[0].Step, verdicts[2].Step), "1 2 2")
	if took := time.Since(began); timeouts(verdicts[1:]) > int(took/time.Second) { // a lock is forgotten if nobody meets it for a second
		l.Fatalf("the lane waited %d times in %v", timeouts(verdicts), took)
	}

	var waiters sync.WaitGroup
	defer waiters.Wait() // or after a failure they would outlive the test, whose name would be lost in their panic
	for range 300 {
		waiters.Go(func() {
			if kind := l.awaitUnlocked("stock/a", soon()); kind != driver.Done {
				l.Error(kind)
			}
		})
	}
	if l.awaitUnlocked("stock/a", time.Now().Add(200*time.Millisecond)) != driver.Retry || l.awaitUnlocked("stock/b", soon()) != driver.Done {
		l.Fatal("the wrong row is locked")
	}
	l.wantRecord("stock/a", `{"n":100}`) // the pool has four connections
	// One probe may be waiting, and beside it a fold's waiter.
	l.want(fmt.Sprintf(`SELECT count(*) FILTER (WHERE NOT waiter) <= 1 AND count(*) FILTER (WHERE waiter) <= 1 FROM pg_stat_activity,
		LATERAL (SELECT %t AND application_name LIKE 'sluice lane%%') kind (waiter) WHERE datname = current_database() AND wait_event_type = 'Lock'`, l.driver.MayHaveFolded()), "t")
	l.must(other.Commit(l.Context()))
	waiters.Wait()
	l.one("accepted", blocked...)
	l.wantRecord("stock/a", `{"n":2}`)
}

func lockedTable(l *lab) {
	l.start(stockSchema+"CREATE TABLE other (k text PRIMARY KEY, n int)", stockConfig, collection("other", "n"))
	other := l.outsider("LOCK stock IN SHARE MODE")
	key := 0
	l.await(func() bool { // until a row that the lane has never met is turned away at once
		key++
		return timeouts(l.decide("busy accepted", steps{l.put(fmt.Sprint("stock/", key), `{"n":1}`)}, steps{l.add("other/a", 1)})) == 0
	})
	l.one("accepted", l.get("stock/a"))
	if l.awaitUnlocked("stock/b", time.Now().Add(200*time.Millisecond)) != driver.Retry {
		l.Fatal("the table is locked")
	}
	l.must(other.Rollback(l.Context()))
	l.eventually(l.add("stock/a", 1))
}

func lockedParent(l *lab) {
	l.start(stockSchema+"CREATE TABLE lines (k text PRIMARY KEY, item text REFERENCES stock)", collection("lines", "item"))
	other := l.outsider("SELECT FROM stock WHERE k = 'a' FOR UPDATE")
	blocked := l.put("lines/1", `{"item":"a"}`)
	waits := 0
	began := time.Now()
	for time.Since(began) < time.Second {
		waits += timeouts(l.decide("busy", steps{blocked}))
	}
	if waits > 15 { // without a backoff there are hundreds
		l.Fatalf("the lane waited %d times in a second", waits)
	}
	l.one("accepted", l.put("lines/2", `{"item":"b"}`))
	l.must(other.Rollback(l.Context()))
	l.eventually(blocked)
}

// The row's watch finds it free, and backs off for a second because of its parent. The row is locked during that time.
func lockedAfterItsProbe(l *lab) {
	l.start(stockSchema+"CREATE TABLE lines (k text PRIMARY KEY, item text REFERENCES stock); INSERT INTO lines VALUES (1, 'b')", collection("lines", "item"))
	l.outsider("SELECT FROM stock WHERE k = 'a' FOR UPDATE")
	waits := 0
	l.await(func() bool {
		waits += timeouts(l.decide("busy", steps{l.put("lines/1", `{"item":"a"}`)}))
		return waits == 7
	})
	l.awaitUnlocked("lines/2", soon()) // which gives the row's probe its time
	l.outsider("SELECT FROM lines FOR UPDATE")
	if l.awaitUnlocked("lines/1", time.Now().Add(time.Second)) != driver.Retry {
		l.Fatal("the row is locked")
	}
}

// A statement takes the second lock, since a long attempt would lock a record before it reached the gate.
func deadlock(l *lab) {
	l.start(stockSchema+gateSchema, stockConfig, gateConfig, statement("other", "bufferable", "UPDATE stock SET n = n + 1 WHERE k = 'b'", ""))
	other := l.outsider("SET LOCAL deadlock_timeout = '1min'; UPDATE stock SET n = 1 WHERE k = 'b'")
	answer := l.inBackground(l.batch(steps{l.add("stock/a", 1), l.call("wait", "{}"), l.call("other", "{}")}))
	l.awaitLongGate()
	updated := make(chan error)
	go func() {
		_, err := other.Exec(l.Context(), "UPDATE stock SET n = 1 WHERE k = 'a'")
		updated <- err
	}()
	l.await(func() bool {
		return l.db.Text(l, "SELECT wait_event_type FROM pg_stat_activity WHERE pid = $1", other.Conn().PgConn().PID()) == "Lock"
	})
	l.openGate()
	verdicts, _ := answer()
	l.must(<-updated)
	l.wantIn(l.wantVerdicts(verdicts, "busy")[0].Reason, "55P03")
}

// The gate is in the COMMIT, so the intent is scripted and needs no long attempt.
func quickReadLocks(l *lab) {
	l.start(stockSchema+gateSchema, stockConfig)
	l.atCommit("PERFORM wait()")
	answer := l.inBackground(l.batch(steps{l.get("stock/a"), l.atLeast("stock/b", 1)}))
	l.awaitGate()
	l.want("SELECT k FROM stock FOR NO KEY UPDATE SKIP LOCKED", "")
	l.openGate()
	verdicts, _ := answer()
	l.wantVerdicts(verdicts, "accepted")
}

func readLocks(l *lab) {
	l.start(stockSchema+gateSchema, stockConfig, gateConfig)
	answer := l.inBackground(l.batch(steps{l.get("stock/a"), l.atLeast("stock/b", 1), l.call("wait", "{}")}))
	l.awaitLongGate() // the locks are let go between the first attempt and the long one
	l.want("SELECT k FROM stock FOR NO KEY UPDATE SKIP LOCKED", "")
	l.openGate()
	verdicts, _ := answer()
	l.wantVerdicts(verdicts, "accepted")
}

// An old snapshot shows in every database of its server, so this test has a server to itself.
func TestASlowLaneNamesTheOldSnapshot(t *testing.T) {
	runAll(t, map[string]func(*lab){"for an ordinary role": func(l *lab) {
		l.unfolded = true // or a backlog of this size would be none
		l.start(stockSchema, stockConfig)
		l.asRole("GRANT ALL ON stock TO who")
		other := l.outsider("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM stock")
		backlog := slices.Repeat([]steps{{l.add("stock/a", 0)}}, 300)
		l.db.Run(l, "DO $$ BEGIN FOR i IN 1..2000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$")
		var reason string
		l.await(func() bool {
			verdicts, answer := l.request(l.driver, soon(), l.batch(backlog...))
			l.after, reason = l.after+uint64(len(verdicts)), answer.Reason
			return reason != ""
		})
		l.wantIn(reason, "session "+strconv.Itoa(int(other.Conn().PgConn().PID())))
	}})
}
