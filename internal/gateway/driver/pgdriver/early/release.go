package early

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
)

// A release takes only read locks that no apply has **claimed**, and an apply relies only on those that it has claimed (I54). Otherwise:
//
//	an apply sees that the read locks are there     a release ends them, and another program closes the account
//	the apply inserts an order
//
// A claim is a row of sluice_verdicts, and is forgotten with the receipts. ROLLBACK PREPARED cannot share a transaction with
// the look for that row, so an advisory lock on the promise keeps the two sides apart.

const (
	lockKeySQL = `hashtextextended('` + namePrefix + `' || id || ' ' || $1::text, 0) `
	claimSQL   = `WITH claimed AS (INSERT INTO sluice_verdicts SELECT 'claims ' || $1::text, id, 'CLAIM', '', 0, '' FROM unnest($2::int8[]) id
			WHERE EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()
				AND (starts_with(gid, '` + namePrefix + `' || id || ' reads ') OR starts_with(gid, '` + namePrefix + `' || id || ' ` + string(LastWrites) + ` '))
				 AND right(gid, length($1) + 1) = ' ' || $1)
			ORDER BY id ON CONFLICT DO NOTHING RETURNING 1)
		SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off' AND EXISTS (TABLE claimed)`
)

// Claim is States for second passes. No release takes the read locks that it reports for one of applying, which are among ids.
// LastWrites count as read locks. It also fills in a sight.
func (b *Books) Claim(ctx context.Context, cluster string, ids, applying []uint64, sight *Sight) (map[uint64]State, error) {
	var batch pgx.Batch
	if queueSight(&batch, sight); len(ids) == 0 {
		return nil, b.pool.SendBatch(ctx, &batch).Close()
	}
	batch.Queue(`SELECT pg_advisory_xact_lock_shared(`+lockKeySQL+`) FROM unnest($2::int8[]) id`, cluster, applying)
	states := queueStates(&batch, cluster, ids)
	batch.Queue(claimSQL, cluster, applying)
	return states, b.pool.SendBatch(ctx, &batch).Close()
}

// Release rolls back each promise that has a transaction for which isDue is true, and returns its transactions.
// It also returns the promises that it has spared, because they are being applied.
func (b *Books) Release(ctx context.Context, isDue func(Transaction) bool) (released []Transaction, spared []Promise, _ error) {
	all, err := b.List(ctx)
	if err != nil || !slices.ContainsFunc(all, isDue) {
		return nil, nil, err
	}
	session, err := b.pool.Acquire(ctx)
	if err != nil {
		return nil, nil, err
	}
	conn := session.Hijack() // its lock ends with it
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, `SELECT set_config(name, '1s', false) FROM pg_settings WHERE name = 'idle_session_timeout'`); err != nil {
		return nil, nil, err
	}
	seen := map[Promise]bool{}
	for _, t := range all {
		if seen[t.Promise] || !isDue(t) {
			continue
		}
		seen[t.Promise] = true
		ended, err := releaseOne(ctx, conn, t.Promise)
		released = append(released, ended...)
		if errors.Is(err, errApplying) {
			spared = append(spared, t.Promise)
		} else if err != nil {
			return released, spared, err
		}
	}
	return released, spared, nil
}

var errApplying = errors.New("its apply has begun")

// releaseOne ends the writes first. Otherwise:
//
//	the read locks go alone     another program changes what was read, and a yes commits the writes unchecked
func releaseOne(ctx context.Context, conn *pgx.Conn, p Promise) (released []Transaction, _ error) {
	var batch pgx.Batch
	var own []Transaction
	var claimed bool
	batch.Queue(`SELECT pg_advisory_unlock_all()`)
	batch.Queue(`SELECT pg_advisory_lock(`+lockKeySQL+`) FROM (SELECT $2::int8) one (id)`, p.Cluster, p.ID)
	queueList(&batch, func(t Transaction) {
		if t.Promise == p {
			own = append(own, t)
		}
	})
	if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
		return nil, err
	}
	const isClaimed = `SELECT EXISTS (SELECT FROM sluice_verdicts WHERE lane = 'claims ' || $1 AND number = $2::int8)` // in a snapshot that follows the lock
	if err := conn.QueryRow(ctx, isClaimed, p.Cluster, p.ID).Scan(&claimed); err != nil {
		return nil, err
	}
	if claimed {
		return nil, errApplying
	}
	for _, kind := range []Kind{Writes, Reads} {
		for _, t := range own {
			if t.Kind != kind {
				continue
			}
			if err := end(ctx, conn, "ROLLBACK", t.Name); errors.Is(err, ErrGone) { // the log has ended it
				return released, nil
			} else if err != nil {
				return released, err
			}
			released = append(released, t)
		}
	}
	return released, nil
}
