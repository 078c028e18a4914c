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

// Under row security, a row that a locking read does not get may be one that the role can only see. But this one is
// replaced during each such read, while the policy for updates holds that up. So no verdict may rest on it.
func TestAReplacedRowIsNotTakenForOneThatAPolicyKeepsFromBeingLocked(t *testing.T) {
	runAll(t, map[string]func(*lab){"a check": func(l *lab) {
		l.start(`CREATE TABLE stock (k text PRIMARY KEY, n int); INSERT INTO stock VALUES ('a', 0); CREATE SEQUENCE asked;
			CREATE FUNCTION replaced() RETURNS bool LANGUAGE plpgsql SECURITY DEFINER AS $$ DECLARE wanted int := nextval('asked'); BEGIN
				WHILE (SELECT n FROM stock) < wanted LOOP PERFORM pg_sleep(0.001); END LOOP; RETURN true; END $$;
			ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
			CREATE POLICY see ON stock FOR SELECT USING (true); CREATE POLICY change ON stock FOR UPDATE USING (replaced())`, stockConfig)
		l.asRole("GRANT ALL ON stock TO who")
		var other sync.WaitGroup
		defer other.Wait()
		var decided atomic.Bool
		defer decided.Store(true)
		other.Go(func() {
			for !decided.Load() {
				if _, err := l.db.Exec(l.Context(), `WITH gone AS (DELETE FROM stock WHERE n < (SELECT last_value FROM asked WHERE is_called) RETURNING k, n + 1)
					INSERT INTO stock TABLE gone`); err != nil {
					l.Error(err)
					return
				}
			}
		})
		l.one("busy", l.atLeast("stock/a", 0))
	}})
}
