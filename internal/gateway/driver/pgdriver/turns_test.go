//go:build integration

package pgdriver_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/internal/gateway/driver/pgdriver"
)

const lanesSQL = "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'sluice lane%'"

// queuedBehind has another program take a lock, and asks for an intent until a session of the lane's queues for that lock.
func (l *lab) queuedBehind(lock string, intent func() steps) pgx.Tx {
	l.Helper()
	other := l.outsider(lock)
	l.await(func() bool {
		l.decide("busy", intent())
		return l.db.Text(l, lanesSQL+" AND wait_event_type = 'Lock'") == "1"
	})
	return other
}

func TestATurn(t *testing.T) {
	add := func(l *lab) func() steps { return func() steps { return steps{l.add("stock/a", 1)} } }
	// The other program asks for the lock again at once, so the lane itself would never find it free.
	isTaken := func(lock, sql string) func(*lab) {
		return func(l *lab) {
			l.start(stockSchema+"CREATE TABLE lines (item text REFERENCES stock)", stockConfig, statement("s", "bufferable", sql, ""))
			call := func() steps { return steps{l.call("s", "{}")} }
			other := l.queuedBehind(lock, call)
			l.await(func() bool {
				_, err := other.Exec(l.Context(), "COMMIT; BEGIN; SELECT pg_sleep(0.001)")
				l.must(err)
				locked := make(chan error)
				go func() {
					_, err := other.Exec(l.Context(), lock)
					locked <- err
				}()
				defer func() { l.must(<-locked) }()
				time.Sleep(50 * time.Millisecond)
				return kinds(l.finish(l.batch(steps{l.atLeast("stock/b", 0)}, call()))[1:]) == "accepted"
			})
		}
	}
	const update = "UPDATE stock SET n = n WHERE k = 'a'"
	runAll(t, map[string]func(*lab){
		"is taken for a statement's row":  isTaken(update, update),
		"for a foreign key's parent":      isTaken("SELECT FROM stock WHERE k = 'a' FOR UPDATE", "INSERT INTO lines VALUES ('a')"),
		"for a table":                     isTaken("LOCK lines", "INSERT INTO lines VALUES ('a')"),
		"for a negative advisory lock":    isTaken("SELECT pg_advisory_xact_lock(-5000000000)", "SELECT pg_advisory_xact_lock(-5000000000)"),
		"and for one that has two halves": isTaken("SELECT pg_advisory_xact_lock(-1, -2)", "SELECT pg_advisory_xact_lock_shared(-1, -2)"),
		"wakes the workflows of another gateway": func(l *lab) {
			l.start(stockSchema, stockConfig)
			gateway, err := pgdriver.New(l.catalog.Services["s"])
			l.must(err)
			defer gateway.Close()
			come, stop := gateway.OnTurn("add", l.catalog.Records["stock"], "a")
			defer stop()
			l.await(func() bool { // again if the machine was too slow to look during the turn
				l.must(l.queuedBehind(update, add(l)).Commit(l.Context()))
				select {
				case <-come:
					return true
				case <-time.After(time.Second):
					return false
				}
			})
		},
		"is given up if nobody comes": func(l *lab) {
			l.start(stockSchema, stockConfig)
			l.must(l.queuedBehind(update, add(l)).Commit(l.Context()))
			l.await(func() bool { return l.db.Text(l, lanesSQL) == "1" })
			l.want("SELECT n FROM stock WHERE k = 'a' FOR UPDATE", "100")
		},
		"gives way in a deadlock": func(l *lab) {
			l.start(stockSchema, stockConfig)
			other := l.queuedBehind("SET LOCAL deadlock_timeout = '1min'; "+update, add(l))
			_, err := other.Exec(l.Context(), "LOCK stock")
			l.must(err)
			l.must(other.Commit(l.Context()))
			l.eventually(l.add("stock/a", 1))
			l.want("SELECT n FROM stock WHERE k = 'a'", "101")
		},
	})
}
