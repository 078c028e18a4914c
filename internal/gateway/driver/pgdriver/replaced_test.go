//go:build integration

package pgdriver_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/transport/wire"
)

// A locking read that has waited for such a transaction finds neither the old row nor the new one.
func TestARowThatIsDeletedAndInsertedAgainIsNeverAbsent(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"an add": func(l *lab) {
		l.start("CREATE TABLE stock (k text PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO stock VALUES ('a', 1000000)", stockConfig)
		var other sync.WaitGroup
		defer other.Wait()
		var replaced atomic.Int32
		const times = 100
		other.Go(func() {
			for ; replaced.Load() < times; replaced.Add(1) {
				if _, err := l.db.Exec(l.Context(), "DELETE FROM stock; INSERT INTO stock VALUES ('a', 1000000); SELECT pg_sleep(0.002)"); err != nil {
					l.Error(err)
				}
			}
		})
		for replaced.Load() < times {
			take := l.step("stock/a", &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: -1})
			if v := l.finish(l.batch(steps{take}))[0]; v.Kind != wire.Verdict_ACCEPTED && v.Kind != wire.Verdict_BUSY {
				l.Fatalf("got %v", v)
			}
		}
	}})
}
