package relay

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// database accepts every intent, and notes the batches.
type database struct {
	driver.Decider
	batches []*driver.Batch
	found   []byte           // is in each verdict
	reports []*wire.Verdicts // that the relay has sent to the log
}

func (d *database) Decide(_ context.Context, _ time.Time, writeSet *driver.Batch) (verdicts []*wire.Verdict, _ driver.Answer) {
	d.batches = append(d.batches, writeSet)
	for _, intent := range writeSet.Intents {
		verdicts = append(verdicts, &wire.Verdict{Kind: wire.Verdict_ACCEPTED, Number: intent.Number, Found: d.found})
	}
	return verdicts, driver.Answer{Kind: driver.Done}
}

type reportLog struct {
	Log
	db *database
}

func (l reportLog) Send(c *wire.Command) { l.db.reports = append(l.db.reports, c.GetVerdicts()) }

// newLane returns a function that pushes intents to a pool, and lets the pool do all that it can.
func newLane(version uint64) (db *database, push func(grant uint64, news *wire.Intents)) {
	db = new(database)
	tools := &catalog.Catalog{Version: version, Services: map[string]*catalog.Service{"db": {Name: "db", Decides: true, HasLane: true}}}
	var work []func()
	c := New(Config{Catalog: tools, Drivers: map[string]driver.Driver{"db": db}, Log: reportLog{db: db}})
	pool := NewPoolOn(c, func(f func()) { work = append(work, f) })
	return db, func(grant uint64, news *wire.Intents) {
		news.Service = cmp.Or(news.Service, "db")
		pool.Take([]*wire.Job{{Grant: grant, Intents: news}})
		for ; len(work) > 0; work = work[1:] {
			work[0]()
		}
	}
}

func intents(numbers ...uint64) (list []*wire.Intent) {
	for _, n := range numbers {
		list = append(list, &wire.Intent{Number: n, Id: 100 + n})
	}
	return list
}

// The last relay may have applied all three. Asked about the first alone, the database would seem to be ahead of the
// log.
func TestALaneIsNotSentWhileAnIntentIsMissing(t *testing.T) {
	db, push := newLane(0)
	push(2, &wire.Intents{Issued: 3, Intents: intents(1)})
	if len(db.batches) > 0 {
		t.Fatalf("it sent %+v", db.batches[0])
	}
	push(2, &wire.Intents{Issued: 3, Intents: intents(1, 2, 3)})
	if len(db.batches) != 1 || len(db.batches[0].Intents) != 3 {
		t.Fatalf("it sent %+v", db.batches)
	}
}

// A stored refusal that went when it was reported, and not when the log had applied it, could come back as an acceptance.
func TestARelayGoesOnAheadOfTheLogButLetsOnlyLoggedVerdictsGo(t *testing.T) {
	db, push := newLane(0)
	push(1, &wire.Intents{Issued: 2, Intents: intents(1, 2)})
	push(1, &wire.Intents{Issued: 3, Decided: 1, DecidedId: 101, Intents: intents(2, 3)})
	if b := db.batches[1]; b.After != 2 || b.AfterID != 102 || b.Logged != 1 || len(b.Intents) != 1 {
		t.Errorf("the second batch is %+v", b)
	}
}

func TestAnIntentOfAnOlderConfigurationIsWithdrawn(t *testing.T) {
	db, push := newLane(2)
	news := &wire.Intents{Issued: 2, Intents: intents(1, 2)}
	news.Intents[0].ConfigurationVersion, news.Intents[1].ConfigurationVersion = 1, 2
	push(1, news)
	if got := db.batches[0].Intents; !slices.Equal([]bool{got[0].Revoked, got[1].Revoked}, []bool{true, false}) {
		t.Errorf("the batch has %+v", got)
	}
}

func TestLargeVerdictsAreReportedInSeveralCommands(t *testing.T) {
	db, push := newLane(0)
	db.found = make([]byte, 900_000)
	news := &wire.Intents{Issued: 100}
	for n := range news.Issued {
		news.Intents = append(news.Intents, intents(n+1)...)
	}
	push(1, news)
	var last uint64
	for _, report := range db.reports {
		if size := report.SizeVT(); size > 3<<20 {
			t.Fatalf("a report has %d bytes", size)
		}
		for _, v := range report.Verdicts {
			if last++; v.Number != last {
				t.Fatalf("got verdict %d, want %d", v.Number, last)
			}
		}
	}
	if last != news.Issued {
		t.Errorf("%d verdicts were reported", last)
	}
}

func TestALaneStopsIfItsDatabaseHasLeftTheConfiguration(t *testing.T) {
	db, push := newLane(0)
	push(1, &wire.Intents{Service: "renamed", Issued: 1, Intents: intents(1)})
	if len(db.reports) != 1 || !db.reports[0].Diverged {
		t.Errorf("the reports are %v", db.reports)
	}
}
