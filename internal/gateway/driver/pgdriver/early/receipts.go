package early

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// MarkerLane and a promise's number are the key of its marker.
const MarkerLane = "unapplied"

// These take a promise's cluster and its number, and end its writes. IsForgottenSQL must then find no row. Otherwise:
//
//	a promise ends, and its receipt is forgotten     one paused relay prepares its writes again, and another commits them again
const (
	ReceiptSQL = `INSERT INTO sluice_verdicts VALUES ('receipts ' || $1::text, $2::int8, 'RECEIPT', '', 0, ''),
		('` + MarkerLane + `', $2::int8, 'MARKER', $1::text, 0, '')`
	IsForgottenSQL = `FROM sluice_verdicts WHERE lane = 'forgotten ' || $1::text AND number > $2::int8`
)

// HasMarkerSQL is true if the database shows writes that their lane has yet to apply.
const HasMarkerSQL = `SELECT EXISTS (SELECT FROM sluice_verdicts WHERE lane = '` + MarkerLane + `')`

// HasMarker asks that.
func (b *Books) HasMarker(ctx context.Context) (has bool, _ error) {
	err := b.pool.QueryRow(ctx, HasMarkerSQL).Scan(&has)
	return has, err
}

// DropMarkers is for promises that no lane will apply.
func (b *Books) DropMarkers(ctx context.Context, cluster string, ids ...uint64) error {
	_, err := b.pool.Exec(ctx, `DELETE FROM sluice_verdicts WHERE lane = '`+MarkerLane+`' AND number = ANY ($2::int8[]) AND reason = $1`, cluster, ids)
	return err
}

const (
	// leftOverAfter spares the log most questions about promises whose calls are simply out.
	leftOverAfter = 2 * time.Second
	receiptsKept  = "1000"
)

// Leftovers lists a cluster's promises that have a marker, or a transaction that is not new. It reports whether there are any, or many receipts.
// One that is as old as releaseAfter is not new, unless that is 0.
func (b *Books) Leftovers(ctx context.Context, cluster string, releaseAfter time.Duration) (ids []uint64, due bool, _ error) {
	var batch pgx.Batch
	queueList(&batch, func(t Transaction) {
		if t.Cluster == cluster && t.Age >= min(leftOverAfter, cmp.Or(releaseAfter, leftOverAfter)) {
			ids = append(ids, t.ID)
		}
	})
	var marked []uint64
	batch.Queue(`SELECT ARRAY(SELECT number FROM sluice_verdicts WHERE lane = '`+MarkerLane+`' AND reason = $1),
		EXISTS (SELECT FROM sluice_verdicts WHERE lane = 'receipts ' || $1 OFFSET `+receiptsKept+`)`, cluster).QueryRow(func(row pgx.Row) error {
		return row.Scan(&marked, &due)
	})
	if err := b.pool.SendBatch(ctx, &batch).Close(); err != nil {
		return nil, false, err
	}
	ids = append(ids, marked...)
	return ids, due || len(ids) > 0, nil
}

// Release rolls back each promise that has a transaction for which isDue is true, and returns its transactions. Its writes go first. Otherwise:
//
//	the read locks are the older, and go alone     another program changes what was read, and a yes commits the writes unchecked
func (b *Books) Release(ctx context.Context, isDue func(Transaction) bool) (released []Transaction, _ error) {
	all, err := b.List(ctx)
	if err != nil {
		return nil, err
	}
	due := map[Promise]bool{}
	for _, t := range all {
		due[t.Promise] = due[t.Promise] || isDue(t)
	}
	for _, kind := range []Kind{Writes, Reads} {
		for _, t := range all {
			if t.Kind != kind || !due[t.Promise] {
				continue
			}
			switch err := b.end(ctx, "ROLLBACK", t.Name); {
			case errors.Is(err, ErrGone): // it may have committed, and then its late writes need the read locks
				due[t.Promise] = false
			case err != nil:
				return released, err
			default:
				released = append(released, t)
			}
		}
	}
	return released, nil
}

// EndReadLocks takes promises that have ended. It leaves those whose writes are still prepared.
func (b *Books) EndReadLocks(ctx context.Context, cluster string, ended []uint64) error {
	states, err := b.States(ctx, cluster, ended...)
	if err != nil {
		return err
	}
	var names []string
	for _, state := range states {
		if state.Writes == "" {
			names = append(names, state.Reads)
		}
	}
	return b.RollBack(ctx, names...)
}

// Forget ends all that the database has of some promises that have ended, and deletes the receipts of all below a number.
func (b *Books) Forget(ctx context.Context, cluster string, ended []uint64, before uint64) error {
	if len(ended) > 0 {
		all, err := b.List(ctx)
		var names []string
		for _, t := range all {
			if t.Cluster == cluster && slices.Contains(ended, t.ID) {
				names = append(names, t.Name)
			}
		}
		if err == nil {
			err = b.RollBack(ctx, names...)
		}
		if err == nil {
			err = b.DropMarkers(ctx, cluster, ended...)
		}
		if err != nil {
			return err
		}
	}
	const forget = `WITH receipts AS (DELETE FROM sluice_verdicts WHERE lane = 'receipts ' || $1::text AND number < $2::int8 RETURNING 1),
		earlier AS (DELETE FROM sluice_verdicts WHERE lane = 'forgotten ' || $1 AND number < $2 AND EXISTS (TABLE receipts))
		INSERT INTO sluice_verdicts SELECT 'forgotten ' || $1, $2, 'FORGOTTEN', '', 0, '' WHERE EXISTS (TABLE receipts) ON CONFLICT DO NOTHING`
	_, err := b.pool.Exec(ctx, forget, cluster, before)
	return err
}
