package pgdriver

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/early"
	"sluice/internal/transport/wire"
)

// The lane knows nothing of early steps. Before it takes a batch, the prepared transactions of that batch's second passes are ended:
//
//  1. An apply's writes commit, but only if every database still has its share. A release rolls all back.
//  2. The lane makes the late writes. In place of the early steps it deletes their markers, so each database has a record of the commit.
//  3. Once that has committed everywhere, the read locks end.
//
// Any relay may repeat any of this, since the log has decided.

// Decide implements driver.Decider.
func (d *Driver) Decide(ctx context.Context, deadline time.Time, batch *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	if !d.service.MeetsPromises && !slices.ContainsFunc(batch.Intents, func(in driver.Intent) bool { return in.Pass.Kind != wire.Pass_ORDINARY }) {
		return d.decideInLane(ctx, deadline, batch)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	s := d.newSettlement(batch)
	s.look(ctx)
	s.endPrepared(ctx)
	verdicts, answer := d.decideInLane(ctx, deadline, s.forLane())
	for i, v := range verdicts {
		if batch.Intents[i].Pass.Kind == wire.Pass_PROMISE && v.Retryable && strings.HasPrefix(v.Reason, errNotLate.Error()) {
			v.Kind, v.Readiness = wire.Verdict_BUSY, wire.Readiness_NEEDED
			v.Retryable = strings.HasSuffix(v.Reason, runCheck) // so a replay waits for that
		}
	}
	s.follow(verdicts)
	return verdicts, answer
}

// settlement is what one batch needs done beside its lane.
type settlement struct {
	lane      *Driver
	batch     *driver.Batch
	databases map[*Driver]*holdings
	passes    []*secondPass
	readers   map[int][]*Driver     // by their places in the batch
	instead   map[int]*wire.Verdict // likewise
}

// holdings is what one database has of the batch's promises.
type holdings struct {
	cluster   string
	promises  []uint64
	isRead    bool   // by an intent that must not see half of a promise
	server    string // that gave the states
	states    map[uint64]early.State
	hasMarker bool
	err       error
}

// secondPass is the second pass of a promise that has early steps.
type secondPass struct {
	*driver.Intent
	place     int
	databases []*Driver // that may have its prepared transactions
	verdict   *wire.Verdict
}

func isEarlyStep(step driver.Step) bool { return step.Reservation == wire.Reservation_EARLY }

func (d *Driver) newSettlement(batch *driver.Batch) *settlement {
	s := &settlement{lane: d, batch: batch, databases: map[*Driver]*holdings{}, readers: map[int][]*Driver{}, instead: map[int]*wire.Verdict{}}
	in := func(database *Driver) *holdings {
		if s.databases[database] == nil {
			s.databases[database] = &holdings{}
		}
		return s.databases[database]
	}
	for i := range batch.Intents {
		intent := &batch.Intents[i]
		switch pass := intent.Pass; {
		case pass.Kind == wire.Pass_ORDINARY && d.service.MeetsPromises && !intent.Revoked && intent.Replay == nil:
			for _, database := range s.databasesOf(intent, func(step driver.Step) bool { return maySeeHalf(intent, step) }) {
				in(database).isRead, s.readers[i] = true, append(s.readers[i], database)
			}
		case pass.Prepares && pass.Kind != wire.Pass_PROMISE:
			e := &secondPass{Intent: intent, place: i, databases: s.databasesOf(intent, isEarlyStep)}
			if pass.Kind == wire.Pass_RELEASE { // which has none of those steps
				e.databases = []*Driver{d}
				for _, name := range intent.Participants {
					e.databases = append(e.databases, batch.Participants[name].(*Driver))
				}
			}
			for _, database := range e.databases {
				l := in(database)
				l.cluster, l.promises = pass.Cluster, append(l.promises, pass.Promise)
			}
			s.passes = append(s.passes, e)
		}
	}
	return s
}

// maySeeHalf reports whether the log's locks could let a step read a promise's early writes, while its late ones are missing.
// That is so of a SQL read, a search, and a read in a database where its intent writes nothing.
func maySeeHalf(intent *driver.Intent, step driver.Step) bool {
	writesThere := func(other driver.Step) bool { return other.Service() == step.Service() && other.Writes() }
	return step.Result != nil || !step.Writes() && !slices.ContainsFunc(intent.Steps, writesThere)
}

func (s *settlement) databasesOf(intent *driver.Intent, counts func(driver.Step) bool) (databases []*Driver) {
	for _, step := range intent.Steps {
		if !counts(step) {
			continue
		}
		if database := s.lane.driverOf(s.batch, &step); !slices.Contains(databases, database) {
			databases = append(databases, database)
		}
	}
	return databases
}

// briefly makes a request of a database, and leaves the lane most of its time. No lane waits again for a participant that has not answered.
func (s *settlement) briefly(ctx context.Context, database *Driver, request func(context.Context) error) error {
	if reason := database.whyAbsent(); reason != "" && database != s.lane {
		return errors.New(reason)
	}
	ctx, cancel := context.WithTimeout(ctx, min(database.longLimit(), s.lane.longLimit()))
	defer cancel()
	err := request(ctx)
	if ctx.Err() != nil && err != nil && database != s.lane {
		database.noteAbsence(database.reason(err))
	}
	return err
}

func unreachable(database *Driver, err error) *wire.Verdict {
	return &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "the prepared transactions of service " + database.service.Name + " are out of reach: " + database.reason(err)}
}

// look asks all the databases at once. A reader has made its reads before now, so it has seen no half of a promise unless that still has its marker.
func (s *settlement) look(ctx context.Context) {
	var looking sync.WaitGroup
	for database, l := range s.databases {
		looking.Go(func() {
			l.err = s.briefly(ctx, database, func(ctx context.Context) (err error) {
				if err = database.prepare(ctx); err == nil && l.isRead {
					l.hasMarker, err = database.books.HasMarker(ctx)
				}
				if err == nil && len(l.promises) > 0 {
					l.server = database.Server()
					l.states, err = database.books.States(ctx, l.cluster, l.promises...)
				}
				return err
			})
		})
	}
	looking.Wait()
	for place, databases := range s.readers {
		for _, database := range databases {
			if l := s.databases[database]; l.err != nil {
				s.instead[place] = unreachable(database, l.err)
			} else if l.hasMarker {
				s.instead[place] = &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "service " + database.service.Name + " " + errHalfApplied.Error()}
			}
		}
	}
}

var errHalfApplied = errors.New("shows the early writes of a booked workflow whose late ones are yet to be made")

func (s *settlement) stateOf(e *secondPass, database *Driver) early.State {
	return s.databases[database].states[e.Pass.Promise]
}

// endPrepared ends those of all the promises at once, since the log lets only promises that commute be open together.
func (s *settlement) endPrepared(ctx context.Context) {
	var working sync.WaitGroup
	for _, e := range s.passes {
		failed := slices.IndexFunc(e.databases, func(database *Driver) bool { return s.databases[database].err != nil })
		switch {
		case failed >= 0:
			e.verdict = unreachable(e.databases[failed], s.databases[e.databases[failed]].err)
		case e.Pass.Kind == wire.Pass_RELEASE:
			working.Go(func() { e.verdict = s.rollBack(ctx, e) })
		case !e.Revoked:
			working.Go(func() { e.verdict = s.commit(ctx, e) })
		}
	}
	working.Wait()
	for _, e := range s.passes {
		if e.verdict != nil {
			s.instead[e.place] = e.verdict
		}
	}
}

// inEachDatabase returns a verdict if a request fails.
func (s *settlement) inEachDatabase(ctx context.Context, databases []*Driver, request func(context.Context, *Driver) error) *wire.Verdict {
	failures := make([]error, len(databases))
	var working sync.WaitGroup
	for i, database := range databases {
		working.Go(func() {
			failures[i] = s.briefly(ctx, database, func(ctx context.Context) error { return request(ctx, database) })
		})
	}
	working.Wait()
	for i, err := range failures {
		if err != nil {
			return unreachable(databases[i], err)
		}
	}
	return nil
}

func (s *settlement) rollBack(ctx context.Context, e *secondPass) *wire.Verdict {
	return s.inEachDatabase(ctx, e.databases, func(ctx context.Context, database *Driver) error {
		state := s.stateOf(e, database)
		if err := database.books.RollBack(ctx, state.Writes, state.Reads); err != nil || !state.Committed {
			return err
		}
		return database.books.DropMarkers(ctx, e.Pass.Cluster, e.Pass.Promise) // an operator has given up its late writes, or has made them
	})
}

// earlySteps returns those of one database, as Prepare takes them.
func (e *secondPass) earlySteps(database *Driver) (steps []driver.Step) {
	for _, step := range e.Steps {
		if isEarlyStep(step) && step.Service().Name == database.service.Name {
			step.Reservation = wire.Reservation_UNRESERVED
			steps = append(steps, step)
		}
	}
	return steps
}

// commit returns nil once an apply's early writes have all committed.
func (s *settlement) commit(ctx context.Context, e *secondPass) *wire.Verdict {
	begun := slices.ContainsFunc(e.databases, func(database *Driver) bool { return s.stateOf(e, database).Committed })
	var first, last []*Driver
	for _, database := range e.databases {
		state, steps := s.stateOf(e, database), e.earlySteps(database)
		switch hasWrites := slices.ContainsFunc(steps, writes); {
		case state.Committed, !hasWrites && (state.Reads != "" || begun || e.Replay != nil):
		case state.Writes != "" && slices.ContainsFunc(steps, locksTables): // its lock on a table that it has written ends with it
			last = append(last, database)
		case state.Writes != "":
			first = append(first, database)
		case e.Replay != nil:
			return s.remakeLost(ctx, e, database)
		default: // the lane's verdict shows that the database has lost no commit, and the log then has this made again
			// Its read locks keep nothing now, and a migration that waited for them would be in the way of that.
			_ = s.briefly(ctx, database, func(ctx context.Context) error { return database.books.RollBack(ctx, state.Reads) }) // or else the next try does
			return &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: goneReason}
		}
	}
	commit := func(ctx context.Context, database *Driver) error {
		return database.books.Commit(ctx, s.stateOf(e, database).Writes)
	}
	if v := s.inEachDatabase(ctx, first, commit); v != nil {
		return v
	}
	return s.inEachDatabase(ctx, last, commit)
}

const goneReason = "its prepared transaction has been released or lost"

// remakeLost makes the early writes of a lost commit, whose replay has only this database. No verdict has said what they overwrote.
func (s *settlement) remakeLost(ctx context.Context, e *secondPass, database *Driver) *wire.Verdict {
	deadline, _ := ctx.Deadline()
	intent := &driver.Intent{Pass: e.Pass, Steps: e.earlySteps(database), Replay: &driver.Replay{Inexact: e.Replay.Inexact}}
	if v := database.Prepare(ctx, deadline, intent, false); v.Kind != wire.Verdict_ACCEPTED {
		v.Step, v.Rows = 0, nil
		return v
	}
	states, err := database.books.States(ctx, e.Pass.Cluster, e.Pass.Promise)
	if state := states[e.Pass.Promise]; err == nil && !state.Committed {
		err = database.books.Commit(ctx, state.Writes)
	}
	if err != nil {
		return unreachable(database, err)
	}
	return nil
}

// newMarkers describes the markers as a collection, so that any of the lane's ways can delete one.
func newMarkers(service *catalog.Service) *catalog.Records {
	table := &catalog.SQLTable{Name: []string{"sluice_verdicts"}, Key: []string{"lane", "number"}, Columns: []string{"kind"}}
	return &catalog.Records{Name: markersName, Service: service, Table: table}
}

const markersName = "(markers)"

// forLane returns the batch as the lane must take it.
func (s *settlement) forLane() *driver.Batch {
	if len(s.passes)+len(s.instead) == 0 {
		return s.batch
	}
	batch := *s.batch
	batch.Intents, batch.Permit = slices.Clone(batch.Intents), s.permit
	for _, e := range s.passes {
		steps := slices.DeleteFunc(slices.Clone(e.Steps), isEarlyStep)
		for _, database := range s.databasesOf(e.Intent, isEarlyStep) {
			steps = append(steps, driver.Step{Records: database.markers, Key: early.MarkerLane + "/" + number(e.Pass.Promise), Op: &wire.Op{Kind: wire.Op_DELETE}})
		}
		batch.Intents[e.place].Steps = steps
	}
	for place, verdict := range s.instead {
		batch.Intents[place].Revoked, batch.Intents[place].Instead = true, verdict
	}
	return &batch
}

// permit keeps the lane to the servers on which the prepared transactions were ended. Otherwise:
//
//	the early writes commit on a primary, and its standby is promoted without that     the lane accepts the apply there, and a sweep rolls them back
func (s *settlement) permit(ctx context.Context, name, server string) driver.Answer {
	for database, l := range s.databases {
		if database.service.Name == name && l.err == nil && len(l.promises) > 0 && l.server != server {
			return driver.Answer{Kind: driver.Retry, Reason: "service " + name + ": " + errOldServer.Error()}
		}
	}
	return s.batch.Permits(ctx, name, server)
}

// follow takes the lane's verdicts. The lane does not wait for what it starts. If that fails, a sweep ends the read locks.
func (s *settlement) follow(verdicts []*wire.Verdict) {
	for _, e := range s.passes {
		if e.place >= len(verdicts) || e.Pass.Kind != wire.Pass_APPLY {
			continue
		}
		v := verdicts[e.place]
		v.Rows = slices.DeleteFunc(v.Rows, func(row *wire.Row) bool { return strings.HasPrefix(row.Resource, markersName) })
		if v.Kind == wire.Verdict_BUSY && v.Reason == goneReason { // which is all that a stored verdict has
			v.Readiness = wire.Readiness_GONE
		}
		for _, database := range e.databases {
			switch reads := s.stateOf(e, database).Reads; {
			case reads == "":
			case v.Kind == wire.Verdict_ACCEPTED && len(v.Awaited) == 0:
				go database.inBackground(func(ctx context.Context) error { return database.books.RollBack(ctx, reads) })
			case v.Kind == wire.Verdict_BUSY && e.verdict == nil:
				database.breakDeadlock(reads, e.Steps)
			}
		}
	}
}

func (d *Driver) inBackground(request func(context.Context) error) {
	ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
	defer cancel()
	_ = request(ctx)
}

// breakDeadlock takes the name of a promise's read locks, and the steps of its apply, which has been busy.
func (d *Driver) breakDeadlock(reads string, steps []driver.Step) {
	var tables []string
	for _, step := range steps {
		if step.ReservesRow() && step.Service().Name == d.service.Name {
			tables = append(tables, pgx.Identifier(step.Records.Table.Name).Sanitize())
		}
	}
	if len(tables) == 0 {
		return
	}
	d.breaking.DoChan(reads, func() (any, error) {
		d.inBackground(func(ctx context.Context) error {
			err := d.books.BreakDeadlock(ctx, reads, tables)
			if hasCode(err, insufficientPrivilege) {
				slog.Warn("another program and a booked workflow wait for each other, and the role may not cancel that program's statement; "+
					"cancel it, or grant pg_signal_backend", "service", d.service.Name, "prepared", reads)
			}
			pause(ctx, deadlockPause)
			return err
		})
		return nil, nil
	})
}

// deadlockPause lies between two looks for one promise's deadlock.
const deadlockPause = 500 * time.Millisecond
