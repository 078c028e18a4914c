//go:build integration

package pgdriver_test

import (
	"context"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

// PostgreSQL merges the equal notifications of one transaction, and workflows share transactions.
func TestPGEdgeEachWorkflowNotifies(t *testing.T) {
	if knownbug.Open(t, "notifications-merged") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start("", statement("print", "bufferable", "SELECT pg_notify('labels', $1)", "params = ['{sku}']"))
	listener, err := l.db.Acquire(l.Context())
	l.must(err)
	defer listener.Release()
	_, err = listener.Exec(l.Context(), "LISTEN labels")
	l.must(err)
	label := steps{l.call("print", `{"sku":"a"}`)}
	l.decide("accepted accepted accepted", label, label, label)
	for heard := range 3 {
		ctx, cancel := context.WithTimeout(l.Context(), 5*time.Second)
		_, err := listener.Conn().WaitForNotification(ctx)
		cancel()
		if err != nil {
			t.Fatalf("3 workflows have committed, and %d of their notifications came", heard)
		}
	}
}

// An unlogged table is refused because a crash empties it. So must one be whose rows are in an unlogged partition.
func TestPGEdgeUnloggedPartitionIsRefused(t *testing.T) {
	if knownbug.Open(t, "unlogged-partition") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start(`CREATE TABLE stock (k text PRIMARY KEY, n int) PARTITION BY LIST (k);
		CREATE UNLOGGED TABLE stock_rest PARTITION OF stock DEFAULT`, stockConfig)
	if mistakes := l.driver.Check(l.Context(), l.catalog); len(mistakes) == 0 {
		t.Error("the check finds no mistake")
	}
	l.one("refused", l.put("stock/a", `{"n":1}`))
}

// The run finds no row, and its statement stores 1. Another program's row, inserted in between, must not be overwritten.
func TestPGEdgeStatementDoesNotOverwriteARowThatAGetFoundAbsent(t *testing.T) {
	if knownbug.Open(t, "absent-row-overwritten") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema+gateSchema, stockConfig, gateConfig,
		statement("store", "bufferable", "INSERT INTO stock VALUES ('c', 1) ON CONFLICT (k) DO UPDATE SET n = 1", ""))
	l.driver.Unration()
	wait := l.inBackground(l.batch(steps{l.saw("stock/c", ""), l.call("wait", "{}"), l.call("store", "{}")}))
	l.awaitGate()
	time.Sleep(time.Second) // so that it is in its long attempt
	l.db.Run(l, "INSERT INTO stock VALUES ('c', 70)")
	l.openGate()
	verdicts, answer := wait()
	if answer.Kind != driver.Done {
		t.Fatal(answer)
	}
	if verdicts[0].Kind == wire.Verdict_ACCEPTED {
		t.Errorf("it is accepted, and the other program's 70 is now %s", l.db.Text(l, "SELECT n FROM stock WHERE k = 'c'"))
	}
}

// The second put is an update, and is accepted if it comes in a later batch. It must not be refused for a guess that it inserts.
func TestPGEdgeWrongGuessRefusesNobody(t *testing.T) {
	if knownbug.Open(t, "wrong-guess-refuses") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start("CREATE TABLE parcels (k text PRIMARY KEY, state text);"+
		trigger("starts_new", "BEFORE INSERT ON parcels", "IF new.state <> 'new' THEN RAISE 'a parcel starts as new'; END IF"), collection("parcels", "state"))
	l.decide("accepted", steps{l.put("parcels/a", `{"state":"new"}`)})
	l.decide("accepted", steps{l.put("parcels/a", `{"state":"packed"}`)})
	l.decide("accepted accepted", steps{l.put("parcels/b", `{"state":"new"}`)}, steps{l.put("parcels/b", `{"state":"packed"}`)})
}

// Where citext is outside the search path, a bare = compares text. The row must be found, or the table refused.
func TestPGEdgeCitextKeyOutsideTheSearchPath(t *testing.T) {
	if knownbug.Open(t, "citext-outside-path") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start(`CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
		CREATE TABLE blocked (k extensions.citext PRIMARY KEY, n int); INSERT INTO blocked VALUES ('Ada@example.com', 1)`, collection("blocked", "n"))
	if got := l.load("blocked/ada@example.com"); got.Kind == driver.Done && len(got.Value) == 0 {
		t.Error("the row is said not to exist")
	}
}
