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

	// A program that has waited for patience gets a turn. It may be waiting for a call in doubt,
	// so all turns together take only turnsLast of each turnsWindow.
	patience, turnsLast, turnsWindow = 2 * time.Second, 10 * time.Second, time.Minute
	lookEvery                        = 200 * time.Millisecond
)

// turns remembers since when each server process has been seen waiting. It waits for a row's holders one by one, so no one wait shows that.
type turns struct {
	mu     sync.Mutex
	since  map[int32]time.Time
	looked time.Time

	window   time.Time     // when its first turn began
	spent    time.Duration // on turns since then
	isOthers bool
}

// note takes those that wait now.
func (t *turns) note(waiters []int32, now time.Time) {
	since, isOverdue := make(map[int32]time.Time, len(waiters)), false
	for _, pid := range waiters {
		first, known := t.since[pid]
		if !known || now.Sub(t.looked) > turnsLast { // it may have waited twice
			first = now
		}
		since[pid], isOverdue = first, isOverdue || now.Sub(first) >= patience
	}
	if t.isOthers {
		t.spent += now.Sub(t.looked)
	}
	if isOverdue && now.Sub(t.window) >= turnsWindow {
		t.window, t.spent = now, 0
	}
	t.since, t.looked, t.isOthers = since, now, isOverdue && t.spent < turnsLast
}

// waitsSQL defines waits, which has each process that waits for one of this database's promises, with the name of that transaction.
const waitsSQL = `locks AS MATERIALIZED (SELECT * FROM pg_locks),
	held AS MATERIALIZED (SELECT gid, l.* FROM pg_prepared_xacts p JOIN locks own ON own.transactionid = p.transaction AND own.pid IS NULL
		JOIN locks l ON l.virtualtransaction = own.virtualtransaction AND l.pid IS NULL
		WHERE p.database = current_database() AND starts_with(gid, '` + namePrefix + `') AND EXISTS (SELECT FROM locks WHERE NOT granted)),
	waits AS (SELECT w.pid, w.waitstart, gid FROM locks w
		JOIN held h ON w.transactionid = h.transactionid OR (w.locktype, w.database, w.relation) = ('relation', h.database, h.relation)
		WHERE CASE WHEN NOT w.granted THEN 0 = ANY (pg_blocking_pids(w.pid)) END)`

const waitersSQL = `WITH ` + waitsSQL + ` SELECT DISTINCT pid FROM waits`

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
	return b.turns.isOthers, nil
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
