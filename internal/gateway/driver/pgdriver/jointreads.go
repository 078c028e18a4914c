package pgdriver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A joint batch commits in one database after another, and each commit ends that database's locks. So the rows that
// an intent has only read are locked once more, by a **lock holder**: a prepared transaction that writes nothing, and ends last. Otherwise:
//
//	an intent reads that an account is open, and that database commits     another program closes the account, and deletes its orders in the other
//	the other database commits the intent's order
//
// It is prepared so that it outlives its relay and its server's restart, as the order does. A batch that has no such row makes no request for this.

const (
	holderPrefix = "sluice-reads "

	// lockHoldersSQL is preparedSQL for the lock holders. Each is named for a vote or a decision, and so for its lane.
	lockHoldersSQL = `SELECT gid, lane, ` + preparedAgeSQL + ` FROM pg_prepared_xacts JOIN sluice_progress ON starts_with(gid, '` + holderPrefix + `' || ` + rowDigestSQL + ` || ' ')
		WHERE database = current_database()`
	// decisionsSQL lists the participants of the lane $1, each with its last token.
	decisionsSQL = `SELECT split_part(lane, ' ', 2), intent_id FROM sluice_progress WHERE lane = 'decision ' || split_part(lane, ' ', 2) || ' ' || $1`
)

var _ driver.LockHolder = (*Driver)(nil)

// exposedReads returns the steps by which an intent has only read a row that another program may write, if it writes in another database.
// A promise has locks of its own (promisereads.go), and its apply has such steps only if those are gone.
// A row that is absent has no lock, in one database or in several.
func exposedReads(intent *driver.Intent) (reads []*driver.Step) {
	if len(intent.Participants) == 0 || !intent.Pass.Kind.Writes() || endsStale(intent.Steps) {
		return nil
	}
	for i := range intent.Steps {
		read := &intent.Steps[i]
		if read.Op == nil || read.Writes() || !read.Records.OthersMayWrite() || read.Exact && len(read.Before) == 0 {
			continue
		}
		var overwritten, writesElsewhere bool
		for n := range intent.Steps {
			if other := &intent.Steps[n]; other.Writes() {
				overwritten = overwritten || other.Records == read.Records && other.Key == read.Key
				writesElsewhere = writesElsewhere || other.Service().Name != read.Service().Name
			}
		}
		if writesElsewhere && !overwritten {
			reads = append(reads, read)
		}
	}
	return reads
}

// holdable returns how many of some intents can share a transaction. A lock holder cannot lock a row that the batch writes.
func holdable(intents []driver.Intent) int {
	var read, written map[lockName]bool
	for i := range intents {
		if len(exposedReads(&intents[i])) > 0 {
			read, written = map[lockName]bool{}, map[lockName]bool{}
			break
		}
	}
	for i := 0; i < len(intents) && read != nil; i++ {
		for _, step := range exposedReads(&intents[i]) {
			if written[nameOf(step)] {
				return i
			}
			read[nameOf(step)] = true
		}
		for _, step := range intents[i].Steps {
			if step.Call != nil || !step.Writes() {
				continue
			}
			if read[nameOf(&step)] {
				return i
			}
			written[nameOf(&step)] = true
		}
	}
	return len(intents)
}

// holdReads precedes the end of any part's transaction, and leaves each part's error in it.
// alone says that nothing but the batch's one intent can have taken a row for writing, as by a trigger. The row then counts as written.
func (j *joint) holdReads(ctx context.Context, verdicts []*wire.Verdict, alone bool) (needed bool) {
	var reads map[*Driver][]*driver.Step
	for i, v := range verdicts {
		if v.Kind != wire.Verdict_ACCEPTED {
			continue
		}
		for _, step := range exposedReads(&j.batch.Intents[i]) {
			if reads == nil {
				reads = map[*Driver][]*driver.Step{}
			}
			d := j.parts[0].driver.driverOf(j.batch, step)
			reads[d] = append(reads[d], step)
		}
	}
	if reads == nil {
		return false
	}
	inEach(j.parts, func(p *part) error {
		if len(reads[p.driver]) == 0 {
			return nil
		}
		err := p.within(ctx, 1, func(ctx context.Context) error {
			return p.driver.borrowBy(ctx, p.driver.pool.Acquire, func(conn *pgconn.PgConn) error { return p.hold(ctx, conn, reads[p.driver], alone) })
		})
		if err == nil || ctx.Err() != nil {
			return err
		}
		if p.holdsReads && p != j.parts[0] { // its standbys lag, and the lane would wait for them once for each intent
			p.driver.noteAbsence(p.driver.reason(err))
		}
		return failedBatch{p.driver.unheld(err, reads[p.driver][0])}
	})
	return true
}

var errWrittenByTheBatch = errors.New("another intent of the batch has written a row that was only read")

// hold waits for no row. The part's own lock keeps other programs' writes out, so a row that cannot be shared is the batch's.
func (p *part) hold(ctx context.Context, conn *pgconn.PgConn, reads []*driver.Step, alone bool) error {
	queries := []query{{sql: "BEGIN"}, readRow(p.holdersRow(), new(*progress))} // so that the row cannot be dropped before its holder
	locked := map[lockName]bool{}
	var barred []barredRead
	for _, step := range reads {
		if locked[nameOf(step)] {
			continue
		}
		locked[nameOf(step)] = true
		t, err := p.driver.table(ctx, conn, step.Records)
		if err != nil {
			return err
		}
		r, err := t.row(step.Key)
		if err != nil {
			return err
		}
		if isBarred, err := r.isBarred(ctx, conn); err != nil {
			return err
		} else if isBarred {
			barred = append(barred, barredRead{&usage{row: r}, step})
			continue
		}
		lock := t.selectRow() + readLock + skipLocked
		if !alone {
			lock = "SELECT sluice_unexpected() WHERE NOT EXISTS (" + lock + ") AND " + t.isVisible(t.hasKey)
		}
		queries = append(queries, query{sql: lock, params: r.segments, guards: errWrittenByTheBatch})
	}
	var at position
	var err error
	if len(barred) > 0 {
		queries, err = nil, p.lockBarred(ctx, conn, queries, barred, alone)
	}
	if err == nil {
		_, err = exchange(ctx, conn, append(queries, query{sql: durableSQL}, p.driver.primary.commitQuery("PREPARE TRANSACTION "+quoteText(p.holdersName()), &at))...)
	}
	if err != nil {
		_, _ = exchange(ctx, conn, query{sql: "ROLLBACK"}) // or else the pool drops the connection
		return err
	}
	p.holdsReads = true
	if !p.driver.primary.has(conn) || !p.driver.primary.has(p.session.conn) {
		return errOldServer
	}
	return p.driver.primary.awaitStandbys(ctx, conn, at)
}

// holdersRow is one that was committed before the try began.
func (p *part) holdersRow() string {
	if p == p.joint.parts[0] {
		return p.joint.parts[1].decisionName()
	}
	return p.voteName()
}

func (p *part) holdersName() string {
	return fmt.Sprintf("%s%.16x %d", holderPrefix, sha256.Sum256([]byte(p.holdersRow())), p.joint.token)
}

// unheld returns the verdict on an intent for which there is no lock holder.
func (d *Driver) unheld(err error, read *driver.Step) *wire.Verdict {
	if hasCode(err, notInPrerequisiteState) {
		return &wire.Verdict{Kind: wire.Verdict_REFUSED, Retryable: true, Reason: fmt.Sprintf("%s/%s must stay as it was read until the workflow's writes have committed "+
			"in another database, which takes a prepared transaction, but service %s has max_prepared_transactions = 0; set max_prepared_transactions there",
			read.Records.Name, read.Key, d.service.Name)}
	}
	if errors.Is(err, errMendable) {
		return d.verdictFor(wire.Verdict_REFUSED, -1, err)
	}
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "what it read in service " + d.service.Name + " could not be kept locked: " + d.reason(err)}
}

// leaveReadsHeld follows a COMMIT whose writes may yet appear. A sweep then ends the lock holders.
func (j *joint) leaveReadsHeld() {
	for _, p := range j.parts {
		p.holdsReads = false
	}
}

// releaseReads follows a try whose writes have all appeared, or never will. A sweep ends what it cannot.
func (j *joint) releaseReads(ctx context.Context) {
	for _, p := range j.parts {
		if p.holdsReads {
			p.holdsReads = false
			_ = p.within(ctx, 1, func(ctx context.Context) error { return p.driver.endHolder(ctx, p.holdersName()) })
		}
	}
}

func (d *Driver) endHolder(ctx context.Context, name string) error {
	if err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error { return endByName(ctx, conn, "ROLLBACK", name) }); !hasCode(err, undefinedObject) {
		return err
	}
	return nil
}

// listHolders returns a query that appends those of this service.
func (d *Driver) listHolders(into *[]driver.Subordinate) query {
	return query{sql: lockHoldersSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		kind, names, _ := strings.Cut(string(c[1]), " ")
		participant, lane, _ := strings.Cut(names, " ")
		coordinator := path.Base(path.Dir(lane))
		if kind == "vote" && participant == d.service.Name || kind == "decision" && coordinator == d.service.Name {
			age := time.Duration(parseNumber(c[2])) * time.Millisecond
			*into = append(*into, driver.Subordinate{Name: string(c[0]), Coordinator: coordinator, Lane: lane, Age: age, HoldsReads: true})
		}
	}}
}

// ReleaseReads implements driver.LockHolder. As in Finish, the holder's try has committed or never will once the lane's row has been free.
// A decision with another token is of a try that never wrote there, or of a later one, which needed that subordinate's vote.
func (d *Driver) ReleaseReads(ctx context.Context, deadline time.Time, holder driver.Subordinate, databases map[string]driver.Driver) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	coordinator := databases[holder.Coordinator].(*Driver)
	var participants, decided []string
	list := query{sql: decisionsSQL, params: texts(holder.Lane), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		participants = append(participants, string(c[0]))
		if strings.HasSuffix(holder.Name, " "+string(c[1])) && !slices.Contains(decided, string(c[0])) {
			decided = append(decided, string(c[0]))
		}
	}}
	if err := coordinator.askPresent(ctx, list); err != nil {
		return coordinator.unfinished(err)
	}
	if len(participants) == 0 { // so it may be another cluster's database of that name, or await a restore
		return driver.Answer{Kind: driver.Mismatch, Reason: "it does not know the lane " + holder.Lane + `; see "A transaction stays prepared" in docs/runbooks.md`}
	}
	if err := coordinator.askPresent(ctx, query{sql: fenceSQL, params: texts(holder.Lane, decisionName(participants[0], holder.Lane))}, list); err != nil {
		return coordinator.unfinished(err)
	}
	for _, name := range decided {
		if participant, ok := databases[name].(*Driver); ok { // or else nobody will commit there
			if answer := coordinator.Finish(ctx, deadline, holder.Lane, participant); answer.Kind != driver.Done && answer.Kind != driver.Mismatch {
				answer.Reason = "service " + name + " has yet to commit: " + answer.Reason
				return answer
			}
		}
	}
	if err := d.endHolder(ctx, holder.Name); err != nil {
		return d.unfinished(err)
	}
	return driver.Answer{Kind: driver.Done}
}
