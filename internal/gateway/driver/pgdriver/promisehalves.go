package pgdriver

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/early"
	"sluice/internal/transport/wire"
)

// This file keeps a batch's readers from seeing half of a promise, and from starving. early/halves.go has the rules.

var errHalfApplied = errors.New("shows some writes of a booked workflow whose others are yet to be made")

// newMarkers describes the markers as a collection, so that any of the lane's ways can write one.
func newMarkers(service *catalog.Service) *catalog.Records {
	table := &catalog.SQLTable{Name: []string{"sluice_verdicts"}, Key: []string{"lane", "number"}, Columns: []string{"kind", "reason", "step", "found"}}
	return &catalog.Records{Name: markersName + service.Name, Service: service, Table: table}
}

// markersName starts that collection's name. A fold knows a row by its collection and its key, whatever its database.
const markersName = "(markers)"

// putOwnRow returns a step that writes a row of sluice_verdicts.
func (d *Driver) putOwnRow(lane, number, kind, reason, found string) driver.Step {
	value, _ := json.Marshal(map[string]any{"kind": kind, "reason": reason, "step": 0, "found": found}) // strings always can be
	return driver.Step{Records: d.markers, Key: lane + "/" + number, Op: &wire.Op{Kind: wire.Op_PUT, Value: value}}
}

// markerSteps returns those by which an apply begins a half, or ends one.
func (s *settlement) markerSteps(e *secondPass) (steps []driver.Step) {
	promise, lane := number(e.Pass.Promise), number(uint64(crc32.ChecksumIEEE([]byte(e.Pass.Cluster+" "+s.lane.service.Name))))
	end := func(database *Driver, marker string) {
		steps = append(steps, driver.Step{Records: database.markers, Key: early.MarkerLane + "/" + marker, Op: &wire.Op{Kind: wire.Op_DELETE}},
			database.putOwnRow(early.EndedLane, lane, "ENDED", promise, ""))
	}
	for _, database := range e.marked {
		if e.Pass.LateMade {
			end(database, "-"+promise)
		} else {
			steps = append(steps, database.putOwnRow(early.MarkerLane, "-"+promise, "MARKER", e.Pass.Cluster, e.lateList(database)))
		}
	}
	for _, database := range e.databases {
		if !e.Pass.LeavesEarlySteps() {
			end(database, promise)
		}
	}
	return steps
}

// lateList returns the list for the marker of late writes that go first. Nothing has seen which tables their triggers write.
func (e *secondPass) lateList(database *Driver) string {
	mayRunCode := func(step driver.Step) bool {
		if !step.ReservesRow() || step.Service().Name != database.service.Name {
			return false
		}
		described, known := database.tables.Load(step.Records)
		return !known || runsUserCode(&step, &usage{row: row{table: described.(*table)}})
	}
	if slices.Contains(e.unmade, database) || slices.ContainsFunc(e.Steps, mayRunCode) {
		return early.AllTables
	}
	return early.NoTables
}

// exposures has the halves that one intent could see, by its databases.
type exposures map[*Driver]early.Exposure

// expose adds a step that the log's locks keep from the rows which promises name. SQL names no row.
// An add that has no bound gets no answer from its row.
func expose(e early.Exposure, step *driver.Step) early.Exposure {
	switch op := step.Op; {
	case op == nil:
		e.Any = true
	case op.Kind != wire.Op_ADD || step.Exact || op.Refused || op.Min != nil || op.Max != nil:
		if name := step.Records.Table.Name; !slices.Contains(e.Tables, name[len(name)-1]) {
			e.Tables = append(e.Tables, name[len(name)-1])
		}
	}
	return e
}

// exposuresOf takes a read in a database where its intent writes nothing for a snapshot's, which has passed the log's locks.
func (s *settlement) exposuresOf(intent *driver.Intent) exposures {
	exposed := exposures{}
	for i := range intent.Steps {
		step := &intent.Steps[i]
		database := s.lane.driverOf(s.batch, step)
		e := expose(exposed[database], step)
		if intent.Pass.Kind == wire.Pass_ORDINARY && !e.Any && !step.Writes() && !step.Op.GetOfDecline() {
			e.Any = !slices.ContainsFunc(intent.Steps, func(other driver.Step) bool { return other.Service() == step.Service() && other.Writes() })
		}
		if e.Any || len(e.Tables) > 0 {
			exposed[database] = e
		}
	}
	return exposed
}

func (e *secondPass) uses(database *Driver) bool {
	return slices.Contains(e.databases, database) || slices.Contains(e.marked, database)
}

func (l *holdings) isQuiet() bool { return l.sight != nil && l.sight.IsQuiet }

// mustKeepQuiet reports whether an apply would begin a half while a reader has its turn.
func (s *settlement) mustKeepQuiet(e *secondPass) (quiet bool) {
	for database, l := range s.databases {
		if s.stateOf(e, database).Committed {
			return false
		}
		quiet = quiet || l.isQuiet() && e.uses(database)
	}
	return quiet && !e.Pass.LateMade && e.Replay == nil
}

// admitReaders follows the commits of the batch's own prepared transactions. The lane deletes their markers before its last look, so it needs this one.
// Otherwise the last look is enough for a reader of named rows, and this one only spares it a transaction that must fail.
func (s *settlement) admitReaders(ctx context.Context) {
	s.lookForHalves(ctx, func(database *Driver, e early.Exposure) bool {
		if slices.ContainsFunc(s.passes, func(e *secondPass) bool { return slices.Contains(e.committed, database) }) {
			return true
		}
		return s.databases[database].sight == nil && (e.Any || database.showedHalf.Load())
	})
}

// readmitReaders follows a transaction that has met a half. No report can have passed that, but a reader of other tables may.
func (s *settlement) readmitReaders(ctx context.Context) {
	for place, exposed := range s.readers {
		for database, e := range exposed {
			if e.Any {
				s.turnAway(place, database)
				delete(s.readers, place)
			}
		}
	}
	s.lookForHalves(ctx, func(*Driver, early.Exposure) bool { return true })
}

// lookForHalves renews the sights that are due for some reader, and turns away each reader that could see a half.
func (s *settlement) lookForHalves(ctx context.Context, isDue func(*Driver, early.Exposure) bool) {
	var looking sync.WaitGroup
	due := map[*Driver]*holdings{}
	for _, exposed := range s.readers {
		for database, e := range exposed {
			if l := s.databases[database]; l.err == nil && isDue(database, e) {
				due[database] = l
			}
		}
	}
	for database, l := range due {
		looking.Go(func() {
			l.sight = &early.Sight{}
			l.err = s.briefly(ctx, database, func(ctx context.Context) error {
				if err := database.prepare(ctx); err != nil {
					return err
				}
				return database.books.Look(ctx, l.sight)
			})
			database.showedHalf.Store(len(l.sight.Markers) > 0)
		})
	}
	looking.Wait()
	for place, exposed := range s.readers {
		for database, e := range exposed {
			if l := s.databases[database]; l.err != nil {
				s.instead[place] = unreachable(database, l.err)
			} else if l.sight != nil && l.sight.Shows(e) || s.marksInLane(database, e) {
				s.turnAway(place, database)
			}
		}
		if s.instead[place] != nil {
			delete(s.readers, place)
		}
	}
}

// marksInLane reports whether the lane's own transaction will change the markers in a way that fails a reader's last look.
func (s *settlement) marksInLane(database *Driver, exposure early.Exposure) bool {
	return slices.ContainsFunc(s.passes, func(e *secondPass) bool {
		if e.Pass.Kind != wire.Pass_APPLY || e.verdict != nil || !e.uses(database) {
			return false
		}
		return exposure.Any || e.Pass.LeavesEarlySteps() && exposure.Sees(e.lateList(database))
	})
}

func (s *settlement) turnAway(place int, database *Driver) {
	s.instead[place] = &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "service " + database.service.Name + " " + errHalfApplied.Error()}
	if !s.databases[database].isQuiet() {
		database.askForQuiet()
	}
}

// turnReadersAway follows a second transaction that has met a half.
func (s *settlement) turnReadersAway(context.Context) {
	for place, exposed := range s.readers {
		for database := range exposed {
			s.turnAway(place, database)
		}
	}
	clear(s.readers)
}

// askQuietEvery is how often a snapshot that waits asks again.
const askQuietEvery = 20 * time.Millisecond

func (d *Driver) askForQuiet() {
	d.breaking.DoChan("quiet", func() (any, error) {
		d.inBackground(d.books.AskForQuiet)
		return nil, nil
	})
}

// followReaders ends the quiet that they have had. One that is stale has read during a half, and needs the quiet for its repair.
// One that heeds only some markers leaves the quiet to a report that still waits for the others.
func (s *settlement) followReaders(verdicts []*wire.Verdict) {
	for place, exposed := range s.readers {
		for database, e := range exposed {
			l := s.databases[database]
			if l.isQuiet() && place < len(verdicts) && verdicts[place].Kind == wire.Verdict_ACCEPTED && (e.Any || len(l.sight.Markers) == 0) {
				l.sight.IsQuiet = false
				go database.inBackground(database.books.EndQuiet)
			}
		}
	}
}

// sawNoHalf returns queries that follow a batch's steps in this database. They fail, and the batch gets no more permits, if a reader may have seen a half.
func (d *Driver) sawNoHalf(batch *driver.Batch) []query {
	s, ok := batch.Private.(*settlement)
	if !ok {
		return nil
	}
	var all early.Exposure
	for _, exposed := range s.readers {
		all.Any, all.Tables = all.Any || exposed[d].Any, append(all.Tables, exposed[d].Tables...)
	}
	slices.Sort(all.Tables)
	sawHalf, param := early.ListsTableSQL, strings.Join(slices.Compact(all.Tables), "/")
	if all.Any {
		sawHalf, param = "("+early.LastHalvesSQL+") IS DISTINCT FROM $1", *s.databases[d].sight.LastHalves
	} else if len(all.Tables) == 0 {
		return nil
	}
	note := func(_ []pgconn.FieldDescription, c [][]byte) { s.metHalf.CompareAndSwap(false, string(c[0]) == "true") }
	return []query{
		{sql: `SELECT set_config('sluice.half', (` + sawHalf + `)::text, true)`, params: texts(param), onRow: note},
		{sql: `SELECT sluice_unexpected() WHERE current_setting('sluice.half')::bool`},
	}
}
