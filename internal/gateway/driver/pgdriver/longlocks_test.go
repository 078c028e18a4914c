//go:build integration

package pgdriver_test

import (
	"testing"
	"time"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
)

// The lock changes hands only while the lane is between two tries, so no luck lets the intent in. Any session that keeps its place would get it.
func TestAStatementKeepsItsPlaceBehindLongTransactions(t *testing.T) {
	if knownbug.Open(t, "long-transactions-starve", "the lock has changed hands twice") {
		return
	}
	const lock = "SELECT pg_advisory_xact_lock(1)"
	l := newLab(t, pgtest.Start(t))
	l.start("", statement("lock", "bufferable", lock, ""))
	holder := l.outsider(lock)
	for handovers := 0; ; handovers++ {
		for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
			if kinds(l.finish(l.batch(steps{l.call("lock", "{}")}))) == "accepted" {
				return
			}
		}
		if handovers == 2 {
			t.Fatal("the lock has changed hands twice, and the intent never had it")
		}
		next, locked := l.outsider("SELECT"), make(chan error, 1)
		go func() {
			_, err := next.Exec(t.Context(), lock)
			locked <- err
		}()
		l.await(func() bool {
			return l.db.Text(t, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") != "0"
		})
		l.must(holder.Commit(t.Context()))
		l.must(<-locked)
		holder = next
	}
}
