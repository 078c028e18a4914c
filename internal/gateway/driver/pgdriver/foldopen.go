package pgdriver

import (
	"context"
	"slices"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// While a lane waits for a crowded row's next intent, its batch is open (driver.Batch.Grow). The transaction then takes several
// folds in a row, so that little is left to do when that intent comes. Each fold's writes leave with the next one's
// reads, which see them. So the folds share nothing but their transaction, as the intents of stepwise.go do.

// skipsLocks reports whether the lane has lately waited in vain for a lock.
func (d *Driver) skipsLocks() bool { return d.locks.stalledLately() || d.waiters.exist() }

// contended reports whether other programs' locks are in a batch's way. Its own locks are then held for no longer than they must be.
func (d *Driver) contended(batch *driver.Batch) bool {
	for _, participant := range batch.Participants {
		if participant.(*Driver).skipsLocks() {
			return true
		}
	}
	return d.skipsLocks()
}

// mayGrow reports whether another fold may follow, if the present one decides so many intents.
func (r *foldRun) mayGrow(decided int) bool {
	taken := len(r.earlier) + decided
	skips := func(p *foldPart) bool { return p.skips }
	return r.request.Grow != nil && taken == len(r.request.Intents) && taken < r.session.folds.limit() &&
		len(r.parts) > len(r.batch.Participants) && !slices.ContainsFunc(r.parts, skips)
}

// grow waits for more intents, and reports whether they have become the next fold.
func (r *foldRun) grow(ctx context.Context) (bool, error) {
	taken, began := len(r.batch.Intents), time.Now()
	r.request.Grow()
	r.waited += time.Since(began)
	r.batch.Intents = r.request.Intents[:min(len(r.request.Intents), r.session.folds.limit())]
	r.batch.Intents = r.batch.Intents[:holdable(r.batch.Intents)]
	r.joint.takeNewIntents()
	next := &fold{}
	for _, p := range r.parts {
		next.parts = append(next.parts, p.successor(r.fold))
	}
	if err := next.forecast(ctx, r.batch.Intents[taken:], r.joint.foregone[taken:]); err != nil || len(next.intents) == 0 {
		return false, err
	}
	r.earlier, r.fold = r.allVerdicts(), next
	for _, p := range r.parts {
		p.pending = append(p.pending, r.lookAround(p)...)
	}
	return true, nil
}

// successor returns the next fold's part. That keeps the tables, since the last fold checks that none has been altered.
func (p *foldPart) successor(f *fold) *foldPart {
	next := &foldPart{part: p.part, conn: p.conn}
	next.pending = slices.Concat(p.pending, p.write(f.doubts, f.logged), []query{{sql: forgetSurprisesSQL}})
	for _, t := range p.tables {
		next.tables = append(next.tables, &foldedTable{folding: t.folding, described: t.described, part: next, spellings: map[assignment]string{}})
	}
	return next
}

func (r *foldRun) allVerdicts() []*wire.Verdict { return slices.Concat(r.earlier, r.verdicts) }

// size counts the intents of all the folds so far.
func (r *foldRun) size() int { return len(r.earlier) + len(r.intents) }
