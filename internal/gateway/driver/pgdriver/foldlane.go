package pgdriver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// This file takes a fold (fold.go) through the lane's transaction. One round trip locks and reads, and another writes and commits.

const (
	// minFolded is the fewest intents that are worth a transaction of their own, if the next one does not fold.
	minFolded = 16
	// maxAtOnce is the most intents that are written in the round trip that reads their rows. More seldom all go as their runs expect.
	maxAtOnce = 40
	// foldTime is how long a fold may keep its rows from other programs, unless it has at most alwaysFolded intents.
	foldTime, alwaysFolded = 40 * time.Millisecond, 256
	// maxPasses bounds the round trips that evaluate versions. Each refusal gives a row other versions from there on.
	maxPasses = 3

	// followSQL locks a lane's row, and fails unless the batch follows its last intent and has its latest grant.
	followSQL = `SELECT CASE WHEN (decided, intent_id) = ($2, $3) AND last_grant <= $4 THEN forgotten ELSE sluice_unexpected()::int END
		FROM (SELECT) one LEFT JOIN (` + lockLaneSQL + `) lane ON true`
)

var (
	errAltered   = errors.New("a table has been altered")
	errSurprised = errors.New("a row is not as the fold has assumed")
	// errMisjudged is an error in the driver. The next request finds the verdicts that were stored.
	errMisjudged = errors.New("a fold has committed on a forecast that its rows do not bear out")
)

// foldMemory is what a lane's session keeps from one fold to the next.
type foldMemory struct {
	size      int    // how many intents fit in foldTime
	unfolded  uint64 // the intents up to this number are not folded, since a fold of theirs has failed
	surprised uint64 // the fold that starts with this number evaluates all its versions before it writes
	forgotten uint64 // as in the lane's row, or less
}

// foldRun is one try at a fold.
type foldRun struct {
	*fold
	session *laneSession
	batch   *driver.Batch
}

// decideFolded is decideOnce for a batch whose first intents fold. Otherwise it
// fails with errUnfoldable, and leaves no transaction open. It leaves every kind of trouble to the other path.
func (d *Driver) decideFolded(ctx context.Context, s *laneSession, batch *driver.Batch) ([]*wire.Verdict, error) {
	if d.neverFolds || batch.After < s.folds.unfolded || d.foldLost.Load() == batch.Intents[0].ID || d.suspects.of(batch).singly {
		return nil, errUnfoldable
	}
	intents := batch.Intents[:min(len(batch.Intents), max(s.folds.size, alwaysFolded))]
	f, err := forecast(ctx, intents, []*foldPart{d.newFoldPart(s)})
	if err != nil && causeOf(err) == causeSession {
		return nil, err
	} else if err != nil || len(f.intents) < min(len(intents), minFolded) {
		return nil, errUnfoldable
	}
	f.joinWaiters()
	defer f.leaveWaiters(ctx)
	run, began := &foldRun{fold: f, session: s, batch: batch}, time.Now()
	if err := run.decide(ctx); err != nil {
		return nil, run.failed(ctx, err)
	}
	if len(f.intents) >= alwaysFolded {
		s.folds.size = int(time.Duration(len(f.intents)) * foldTime / time.Since(began))
	}
	s.rowCreated = true
	d.long.charge(intents[0].Steps, time.Since(began)/time.Duration(len(f.intents))) // so that slow kinds make way for these
	f.queueForBusyRows()
	return f.verdicts, nil
}

// failed returns what Decide must make of an error.
func (r *foldRun) failed(ctx context.Context, err error) error {
	d := r.parts[0].driver
	switch {
	case errors.Is(err, errRedo), errors.Is(err, errUnreplicated), errors.Is(err, errMisjudged):
		return err
	case errors.Is(err, errSurprised):
		r.session.folds.surprised = r.batch.After + 1
		return errRedo
	case errors.Is(err, errAltered):
		for _, p := range r.parts {
			for _, t := range p.tables {
				p.driver.tables.Delete(t.described.records)
			}
		}
	case causeOf(err) == causeSession && !errors.Is(err, errUnfoldable):
		d.foldLost.Store(r.batch.Intents[0].ID)
		return err
	}
	r.session.folds.unfolded = r.batch.After + uint64(len(r.intents)+1)/2
	if err := r.session.rollBack(ctx); err != nil {
		return err
	}
	return errUnfoldable
}

func (r *foldRun) decide(ctx context.Context) error {
	p, fence := r.parts[0], r.session.fence(r.batch)
	fence = append(fence, r.session.lookAroundFolded(p.driver, r.batch.Intents[:len(r.intents)])...)
	queries := slices.Concat(fence, p.lockAndRead(r.fold))
	reads, atOnce := len(queries), r.certain && len(r.intents) <= maxAtOnce
	if atOnce { // The savepoint keeps the locks if the forecast is wrong. It writes nothing, so it takes no transaction id.
		guard := []query{{sql: "SAVEPOINT forecast"}, {sql: unsurprisedSQL, guards: errSurprised}, {sql: "RELEASE forecast"}}
		queries = slices.Concat(queries, guard, p.write(nil), r.commit())
	}
	succeeded, err := exchange(ctx, p.conn, queries...)
	switch {
	case errors.Is(err, errSurprised):
		p.pending = []query{{sql: "ROLLBACK TO forecast"}, {sql: "RELEASE forecast"}}
	case err != nil && len(fence) <= succeeded && succeeded < reads:
		return p.failedToRead(err)
	case err != nil:
		return err
	case atOnce:
		return r.describeCommitted()
	}
	if err := r.settle(ctx); err != nil {
		return err
	}
	return p.send(ctx, append(p.write(r.doubts), r.commit()...))
}

// fence returns the queries that begin a fold's transaction.
func (s *laneSession) fence(batch *driver.Batch) []query {
	queries := []query{{sql: "BEGIN"}}
	if !s.rowCreated {
		queries = append(queries, query{sql: createLaneSQL, params: texts(s.lane)})
	}
	return append(queries, query{
		sql: followSQL, params: texts(s.lane, number(batch.After), number(batch.AfterID), number(batch.Grant)),
		onRow: func(_ []pgconn.FieldDescription, c [][]byte) { s.folds.forgotten = parseNumber(c[0]) },
	})
}

// commit returns the queries that store the verdicts and end the transaction.
func (r *foldRun) commit() []query {
	return append(r.session.record(r.batch, r.session.folds.forgotten, r.verdicts), query{sql: durableSQL}, query{sql: "COMMIT"})
}

// describeCommitted gives the verdicts of a forecast that has committed their rows.
func (r *foldRun) describeCommitted() error {
	committed := r.verdicts
	r.judge()
	if !slices.EqualFunc(committed, r.verdicts, func(a, b *wire.Verdict) bool { return a.Kind == b.Kind }) {
		return errMisjudged
	}
	return nil
}

// settle judges the intents, until the doubts that are left can be sent with the writes.
func (r *foldRun) settle(ctx context.Context) error {
	careful := r.session.folds.surprised == r.batch.After+1
	for pass := 0; ; pass++ {
		r.judge()
		i := slices.IndexFunc(r.doubts, func(d doubt) bool { return careful || d.guessed || d.row.flawed })
		switch {
		case len(r.verdicts) == 0:
			return errUnfoldable
		case i < 0:
			return nil
		case pass >= maxPasses:
			r.intents = r.intents[:r.doubts[i].intent]
		default:
			if err := r.parts[0].send(ctx, r.parts[0].probe(r.doubts)); err != nil {
				return err
			}
		}
	}
}
