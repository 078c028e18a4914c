package early

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// This file looks after the other programs that wait for prepared transactions. PostgreSQL does not: it lets
// a new shared lock on a row pass a waiting writer, and finds no deadlock that leads through a prepared transaction.

// The reasons for which no promise may be prepared now.
var (
	ErrCannotPrepare = errors.New("max_prepared_transactions is 0")
	ErrNoRoom        = errors.New("as many promises are open as max_prepared_transactions allows")
	ErrOthersTurn    = errors.New("another program has waited long for the open promises, and has its turn")
)

const (
	// SpareSlots are left to the commits over several databases, which a promise's own second pass may be.
	SpareSlots = 16

	// A program that has waited for patience gets a turn. It may be waiting for a call in doubt, so the turn is short, and seldom repeated.
	patience, turnLasts, turnEvery = 2 * time.Second, 10 * time.Second, time.Minute
	lookEvery                      = 200 * time.Millisecond
)

// turns remembers since when each server process has been seen waiting. It waits for a row's holders one by one, so no one wait shows that.
type turns struct {
	mu     sync.Mutex
	since  map[int32]time.Time
	looked time.Time
}

// note takes those that wait now.
func (t *turns) note(waiters []int32, now time.Time) {
	since := make(map[int32]time.Time, len(waiters))
	for _, pid := range waiters {
		first, known := t.since[pid]
		if !known || now.Sub(t.looked) > turnLasts { // it may have waited twice
			first = now
		}
		since[pid] = first
	}
	t.since, t.looked = since, now
}

func (t *turns) isOthers(now time.Time) bool {
	for _, first := range t.since {
		if waited := now.Sub(first) - patience; waited >= 0 && waited%turnEvery < turnLasts {
			return true
		}
	}
	return false
}

const waitersSQL = `SELECT pid FROM pg_stat_activity WHERE CASE WHEN datname = current_database()
	AND pid IN (SELECT pid FROM pg_locks WHERE NOT granted) THEN 0 = ANY (pg_blocking_pids(pid)) END`

func (b *Books) isOthersTurn(ctx context.Context) (bool, error) {
	b.turns.mu.Lock()
	defer b.turns.mu.Unlock()
	if time.Since(b.turns.looked) >= lookEvery {
		rows, _ := b.pool.Query(ctx, waitersSQL) // which keep the error
		waiters, err := pgx.CollectRows(rows, pgx.RowTo[int32])
		if err != nil {
			return false, err
		}
		b.turns.note(waiters, time.Now())
	}
	return b.turns.isOthers(time.Now()), nil
}

// Slots returns max_prepared_transactions, and how many of those a promise may still use.
func (b *Books) Slots(ctx context.Context) (all, free int, _ error) {
	var used int
	err := b.pool.QueryRow(ctx, `SELECT current_setting('max_prepared_transactions')::int, count(*) FROM pg_prepared_xact()`).Scan(&all, &used)
	return all, all - min(SpareSlots, all/2) - used, err
}

// OverfullSQL finds a row if other transactions have all the slots that promises may use. $1 and $2 name a promise's own.
// Preparations that Admit has let through together can take more than that, so each looks again once it is prepared. Otherwise:
//
//	a burst of promises takes every slot, and calls     each apply needs one more, so none ever ends
const OverfullSQL = `FROM (SELECT current_setting('max_prepared_transactions')::int) setting (slots)
	WHERE (SELECT count(*) FROM pg_prepared_xact() WHERE gid NOT IN ($1, $2)) >= slots - least($3::int, slots / 2)`

// Admit precedes a new promise.
func (b *Books) Admit(ctx context.Context) error {
	switch all, free, err := b.Slots(ctx); {
	case err != nil:
		return err
	case all == 0:
		return ErrCannotPrepare
	case free <= 0:
		return ErrNoRoom
	}
	othersTurn, err := b.isOthersTurn(ctx)
	if othersTurn {
		return ErrOthersTurn
	}
	return err
}

// deadlockedSQL lists the processes that have waited for the prepared transaction $1 for deadlock_timeout, if they, or any that
// wait for them, have or want a lock on one of the tables $2 that is more than a reader's. Those that do so themselves go first. NULL stands for all tables.
const deadlockedSQL = `WITH RECURSIVE locks AS MATERIALIZED (SELECT * FROM pg_locks),
	held AS (SELECT l.* FROM pg_prepared_xacts p JOIN locks own ON own.transactionid = p.transaction AND own.pid IS NULL
		JOIN locks l ON l.virtualtransaction = own.virtualtransaction AND l.pid IS NULL WHERE gid = $1),
	chains (first, pid) AS (
		SELECT w.pid, w.pid FROM locks w JOIN held h ON w.transactionid = h.transactionid OR (w.locktype, w.database, w.relation) = ('relation', h.database, h.relation)
			WHERE NOT w.granted AND w.waitstart < clock_timestamp() - current_setting('deadlock_timeout')::interval AND 0 = ANY (pg_blocking_pids(w.pid))
		UNION SELECT first, w.pid FROM chains c JOIN locks w ON NOT w.granted AND c.pid = ANY (pg_blocking_pids(w.pid)))
	SELECT first FROM chains JOIN locks USING (pid) WHERE mode <> 'AccessShareLock'
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND ($2::text[] IS NULL OR EXISTS (SELECT FROM unnest($2) name WHERE to_regclass(name) = relation OR to_regclass(name) IN (SELECT pg_partition_ancestors(relation))))
	GROUP BY first ORDER BY bool_or(first = pid) DESC FETCH FIRST ROW WITH TIES`

// BreakDeadlock follows a busy try at a promise's late writes to some tables. It cancels the statement of each program that is in their way, and waits
// for the promise's read locks. Those must outlast the late writes, and the call stands, so the promise cannot give way. Otherwise:
//
//	a program updates a late row, and then one that the promise has read     the late write waits for the program, and the program for the promise
func (b *Books) BreakDeadlock(ctx context.Context, reads string, tables []string) error {
	rows, _ := b.pool.Query(ctx, deadlockedSQL, reads, tables) // which keep the error
	victims, err := pgx.CollectRows(rows, pgx.RowTo[int32])
	for _, pid := range victims {
		_, failure := b.pool.Exec(ctx, "SELECT sluice_guard.cancel_waiter($1)", pid)
		if hasCode(failure, undefinedFunction, undefinedSchema) {
			_, failure = b.pool.Exec(ctx, "SELECT pg_cancel_backend($1)", pid)
		}
		err = errors.Join(err, failure)
	}
	return err
}
