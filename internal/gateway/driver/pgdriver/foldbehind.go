package pgdriver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// A fold that follows others (package line) reads its own rows first. In its turn it locks the lane's row and the votes, for
// which the server has it wait, and then the shared rows. From there on it goes as any fold does.
// If its turn is further off, it reads its own rows in a round trip of their own, and writes some of them too (foldearly.go).

const (
	// A follower that starts ahead of its turn takes two more round trips. It is worth that with one intent for each earlyWork in a COMMIT's round trip.
	earlyWork, leastWorth, mostWorth = 40 * time.Microsecond, 48, 256
	// longestEarly is how long a follower keeps its rows for a turn that does not come.
	longestEarly = 500 * time.Millisecond
	// longestHandOver is how long it waits in the server for a batch that is committing.
	longestHandOver = 10 * laneLockTimeout
	// behindFactor times as many intents fit in a follower as in a batch that is alone, since only its turn keeps busy rows locked.
	behindFactor = 2

	// followerSQL takes an advisory lock by which evictSQL knows a follower of the lane $1.
	followerSQL = `SELECT pg_advisory_xact_lock_shared(hashtext('sluice follower'), hashtext($1))`
	evictSQL    = terminateSQL + ` AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory'
		AND (classid, objid, objsubid) = (hashtext('sluice follower')::oid, hashtext($3)::oid, 2))`
	evictEvery = time.Second
)

var errNoTurn = errors.New("the batch ahead has not committed")

// decideBehind is Decide for a follower. It leaves every kind of trouble to a batch that is alone.
func (d *Driver) decideBehind(ctx context.Context, batch *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	giveWay := driver.Answer{Kind: driver.Retry}
	if d.contended(batch) {
		return nil, giveWay
	}
	s, err := d.takeSession(ctx, batch)
	if err != nil {
		return nil, giveWay
	}
	var verdicts []*wire.Verdict
	defer func() { d.returnSession(s, len(verdicts) > 0) }()
	if d.mayTry(ctx, s, batch).Kind != driver.Done {
		return nil, giveWay
	}
	began := time.Now()
	if verdicts, err = d.decideFolded(ctx, s, batch); err != nil {
		if s.rollBack(ctx) != nil {
			s.close()
		}
		if ctx.Err() != nil {
			return nil, d.failed(driver.NoAnswer, withoutControl(err))
		}
		return nil, giveWay
	}
	reason := d.explainDelay(ctx, s.conn, time.Since(began), len(batch.Intents)-len(verdicts))
	if lag := d.primary.awaitStandbys(ctx, s.conn); lag != nil {
		return nil, d.failed(driver.NoAnswer, lag)
	}
	return verdicts, driver.Answer{Kind: driver.Done, Reason: reason}
}

// skipsLocks reports whether the lane has lately waited in vain for a lock.
func (d *Driver) skipsLocks() bool { return d.locks.stalledLately() || d.waiters.exist() }

// contended reports whether other programs' locks are in a batch's way. It then has no line, and holds its own locks for no longer than it must.
func (d *Driver) contended(batch *driver.Batch) bool {
	for _, participant := range batch.Participants {
		if participant.(*Driver).skipsLocks() {
			return true
		}
	}
	return d.skipsLocks()
}

// evictFollowers follows a wait in vain, by a batch that has no follower. A follower that froze or was cut off
// may keep rows without the lane's, so terminatePredecessors would never be called for it.
func (d *Driver) evictFollowers(batch *driver.Batch) {
	now := time.Now().UnixNano()
	if last := d.evicted.Load(); now-last < int64(evictEvery) || !d.evicted.CompareAndSwap(last, now) {
		return
	}
	evict := func(in *Driver, row string) {
		go func() {
			ctx, cancel := context.WithTimeout(in.background, in.service.Timeout)
			defer cancel()
			_ = in.ask(ctx, query{sql: evictSQL, params: texts(sessionPrefix(row), number(batch.Grant), row)}) // there is the next time
		}()
	}
	evict(d, batch.Lane)
	for name, participant := range batch.Participants {
		evict(participant.(*Driver), voteName(name, batch.Lane))
	}
}

// lead lets others follow the fold.
func (r *foldRun) lead() {
	d, rows := r.parts[0].driver, r.rows
	worth := cmp.Or(d.shortBatches, min(max(int(time.Duration(d.commitTrip.Load())/earlyWork), leastWorth), mostWorth))
	r.place.Take(len(r.intents), worth, func(row line.Row) bool { return rows[lockName{collection: row.Collection, key: row.Key}] != nil })
}

// noteCommitTrip follows a joint batch's COMMIT. One that stalls counts for little.
func (d *Driver) noteCommitTrip(took time.Duration) {
	mean := d.commitTrip.Load()
	d.commitTrip.Store(mean + (int64(min(took, earlyWork*mostWorth))-mean)/16)
}

func isShared(r *foldedRow) bool { return r.shared }
func isOwn(r *foldedRow) bool    { return !r.shared }

// readBehind is read for a follower. It begins after the batch ahead, so that now() rises with the lane's order.
func (r *foldRun) readBehind(ctx context.Context) (committed bool, err error) {
	for name, row := range r.rows {
		row.shared = r.place.Shares(line.Row{Collection: name.collection, Key: name.key})
		row.unread = row.unread && !row.shared
	}
	ahead := r.place.Await(ctx, line.Begun, longestEarly)
	if ahead < line.Begun || ahead == line.Broken {
		return false, errNoTurn
	}
	_ = r.inEach(func(p *foldPart) error { // which sends nothing
		// The proof comes first. A row that is read while a dump is being restored may only seem to be absent.
		mark := query{sql: followerSQL, params: texts(p.session.lane)}
		p.pending = slices.Concat([]query{{sql: "BEGIN"}, mark}, p.driver.proofFor(r.batch), p.lockAndRead(r.fold, isOwn))
		return nil
	})
	if ahead < line.Committing {
		if err := r.workEarly(ctx); err != nil {
			return false, err
		}
		if ahead = r.place.Await(ctx, line.Committing, longestEarly); ahead < line.Committing || ahead == line.Broken {
			return false, errNoTurn
		}
	}
	for _, p := range r.parts {
		patience := min(longestHandOver, p.driver.longLimit()/2)
		p.pending = append(p.pending, query{sql: "SET LOCAL lock_timeout = " + milliseconds(patience)})
	}
	r.fence()
	return r.read(ctx, isShared)
}
