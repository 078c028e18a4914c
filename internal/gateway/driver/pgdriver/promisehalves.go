package pgdriver

import (
	"errors"
	"hash/crc32"
	"slices"
	"strconv"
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

// markerSteps returns those by which an apply begins a half, or ends one.
func (s *settlement) markerSteps(e *secondPass) (steps []driver.Step) {
	put := func(database *Driver, key, kind, reason string) {
		value := `{"kind":"` + kind + `","reason":` + strconv.Quote(reason) + `,"step":0,"found":""}`
		steps = append(steps, driver.Step{Records: database.markers, Key: key, Op: &wire.Op{Kind: wire.Op_PUT, Value: []byte(value)}})
	}
	promise, ended := number(e.Pass.Promise), early.EndedLane+"/"+number(uint64(crc32.ChecksumIEEE([]byte(e.Pass.Cluster+" "+s.lane.service.Name))))
	end := func(database *Driver, key string) {
		steps = append(steps, driver.Step{Records: database.markers, Key: key, Op: &wire.Op{Kind: wire.Op_DELETE}})
		put(database, ended, "ENDED", promise)
	}
	for _, database := range e.marked {
		if key := early.MarkerLane + "/-" + promise; e.Pass.LateMade {
			end(database, key)
		} else {
			put(database, key, "MARKER", e.Pass.Cluster)
		}
	}
	for _, database := range e.databases {
		if !e.Pass.LeavesEarlySteps() {
			end(database, early.MarkerLane+"/"+promise)
		}
	}
	return steps
}

// maySeeHalf reports whether the log's locks could let a step read a promise's early writes, while its late ones are missing.
// That is so of a SQL read, a search, and a read in a database where its intent writes nothing, which may be a snapshot's.
func maySeeHalf(intent *driver.Intent, step driver.Step) bool {
	writesThere := func(other driver.Step) bool { return other.Service() == step.Service() && other.Writes() }
	return step.Result != nil || !step.Writes() && !step.Op.GetOfDecline() && !slices.ContainsFunc(intent.Steps, writesThere)
}

func (e *secondPass) uses(database *Driver) bool {
	return slices.Contains(e.databases, database) || slices.Contains(e.marked, database)
}

// mustKeepQuiet reports whether an apply would begin a half while a reader has its turn.
func (s *settlement) mustKeepQuiet(e *secondPass) (quiet bool) {
	for database, l := range s.databases {
		if s.stateOf(e, database).Committed {
			return false
		}
		quiet = quiet || l.sight.IsQuiet && e.uses(database)
	}
	return quiet && !e.Pass.LateMade && e.Replay == nil
}

// admitReaders follows the commits of the batch's own prepared transactions.
func (s *settlement) admitReaders() {
	for place, databases := range s.readers {
		for _, database := range databases {
			makesHalf := func(e *secondPass) bool {
				return e.Pass.Kind == wire.Pass_APPLY && e.verdict == nil && e.uses(database)
			}
			if l := s.databases[database]; l.err != nil {
				s.instead[place] = unreachable(database, l.err)
			} else if l.sight.LastHalves == nil || slices.ContainsFunc(s.passes, makesHalf) {
				s.turnAway(place, database)
			}
		}
		if s.instead[place] != nil {
			delete(s.readers, place)
		}
	}
}

func (s *settlement) turnAway(place int, database *Driver) {
	s.instead[place] = &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "service " + database.service.Name + " " + errHalfApplied.Error()}
	if !s.databases[database].sight.IsQuiet {
		database.askForQuiet()
	}
}

func (s *settlement) turnReadersAway() {
	for place, databases := range s.readers {
		for _, database := range databases {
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
func (s *settlement) followReaders(verdicts []*wire.Verdict) {
	for place, databases := range s.readers {
		for _, database := range databases {
			if l := s.databases[database]; l.sight.IsQuiet && place < len(verdicts) && verdicts[place].Kind == wire.Verdict_ACCEPTED {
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
	for _, databases := range s.readers {
		if !slices.Contains(databases, d) {
			continue
		}
		note := func(_ []pgconn.FieldDescription, c [][]byte) { s.metHalf.CompareAndSwap(false, string(c[0]) == "true") }
		return []query{
			{sql: `SELECT set_config('sluice.half', ((` + early.LastHalvesSQL + `) IS DISTINCT FROM $1)::text, true)`, params: texts(*s.databases[d].sight.LastHalves), onRow: note},
			{sql: `SELECT sluice_unexpected() WHERE current_setting('sluice.half')::bool`},
		}
	}
	return nil
}
