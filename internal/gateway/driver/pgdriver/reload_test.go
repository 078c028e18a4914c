//go:build integration

package pgdriver_test

import (
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

const takingLane = "cluster/s/1"

func (l *lab) taking() *driver.Batch {
	batch := l.batch(steps{l.add("stock/a", -1)})
	batch.Lane = takingLane
	return batch
}

func (l *lab) take() { l.wantVerdicts(l.finish(l.taking()), "accepted") }

// restore returns once the server has ended that session.
func (l *lab) restore(dump string) {
	l.must(l.db.Psql(l, strings.NewReader(dump)))
	l.await(func() bool {
		return l.db.Text(l, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'psql'") == "0"
	})
}

// awaitProof does what a gateway does every second, until it has the answer for all of the lane's commits.
func (l *lab) awaitProof(want driver.Kind) {
	l.Helper()
	floor := driver.Floor{Lanes: map[string]uint64{takingLane: l.after}}
	var answer driver.Answer
	l.await(func() bool {
		answer = l.driver.Prove(l.Context(), soon(), floor)
		return answer.Kind != driver.Retry
	})
	if answer.Kind != want {
		l.Fatalf("the proof gets %v, want %v", answer, want)
	}
}

// Each case empties every table of public, and loads a dump of its data.
func TestAReloadOfDataIsNoticed(t *testing.T) {
	dumpData := func(l *lab) string { return l.db.DumpSQL(l, "--schema=public", "--data-only") }
	empty := func(l *lab) string {
		return l.db.Text(l, "SELECT 'TRUNCATE ' || string_agg(tablename, ', ') || ';' FROM pg_tables WHERE schemaname = 'public'")
	}
	// Every commit takes one unit of a hundred.
	wantNoFalseRecord := func(l *lab) {
		l.driver.Prove(l.Context(), soon(), driver.Floor{})
		if l.db.Text(l, "SELECT count(*) FROM sluice_progress, stock WHERE lane = $1 AND k = 'a' AND decided <> 100 - n", takingLane) != "0" {
			l.Fatal("the reload goes unnoticed")
		}
	}
	runAll(t, map[string]func(*lab){
		"that is still running": func(l *lab) {
			l.start(stockSchema, stockConfig)
			l.take()
			l.db.Run(l, empty(l))
			if verdicts, _ := l.driver.Decide(l.Context(), soon(), l.taking()); len(verdicts) > 0 {
				l.Fatal("the reload goes unnoticed")
			}
		},
		"of an older dump": func(l *lab) {
			l.start(stockSchema, stockConfig)
			l.take()
			dump := dumpData(l)
			l.take()
			l.restore(empty(l) + dump)
			wantNoFalseRecord(l)
		},
		"right after an older, whole restore": func(l *lab) {
			l.start(stockSchema, stockConfig)
			l.take()
			older := l.db.DumpSQL(l, "--clean")
			l.take()
			l.awaitProof(driver.Done)
			l.restore(older + "RESET search_path;" + empty(l) + dumpData(l))
			wantNoFalseRecord(l)
		},
	})
}

func TestALaneIsClosedAlthoughItsTablesHaveJustBeenDropped(t *testing.T) {
	runAll(t, map[string]func(*lab){"at once": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.take()
		l.driver.CloseLane(l.Context(), soon(), "cluster/s/0", &wire.StoppedIntent{}) // so the driver has seen its tables
		l.db.Run(l, "DROP TABLE sluice_calls, sluice_progress, sluice_verdicts; DROP FUNCTION sluice_unexpected")
		if applied, answer := l.driver.CloseLane(l.Context(), soon(), takingLane, &wire.StoppedIntent{}); applied || answer.Kind != driver.Done {
			l.Fatal(applied, answer.Reason)
		}
	}})
}

func TestAReplayWritesToNoTableThatItsRestoreHasLeft(t *testing.T) {
	replay := func(l *lab, want string) *wire.Verdict {
		batch := l.taking()
		batch.Intents[0].Replay = &driver.Replay{Inexact: true}
		verdicts := l.finish(batch)
		l.wantVerdicts(verdicts, want)
		return verdicts[0]
	}
	loseOne := func(l *lab, more string, options ...string) {
		l.start(stockSchema+";"+more, stockConfig)
		l.take()
		dump := l.db.DumpSQL(l, append(options, "--clean")...)
		l.take()
		l.restore(dump)
		l.after--
		l.open()
	}
	replaced := func(more string) func(*lab) {
		return func(l *lab) {
			loseOne(l, more)
			replay(l, "accepted")
			l.want("SELECT n FROM stock WHERE k = 'a'", "98")
		}
	}
	const function = "CREATE FUNCTION low() RETURNS SETOF stock LANGUAGE sql AS 'TABLE stock'"
	runAll(t, map[string]func(*lab){
		"and to all others":                  replaced(""),
		"such as one that a function needs":  replaced(function),
		"or needs through an array of views": replaced("CREATE VIEW shelf AS TABLE stock; CREATE FUNCTION count_of(shelf[]) RETURNS int RETURN 1"),
		"although a function needs it": func(l *lab) {
			loseOne(l, function, "--exclude-table=stock")
			l.wantIn(replay(l, "refused").Reason, "did not replace")
		},
		"although its key is new": func(l *lab) {
			loseOne(l, "", "--exclude-table=stock")
			l.db.Run(l, "ALTER TABLE stock DROP CONSTRAINT stock_pkey, ADD PRIMARY KEY (k)")
			l.wantIn(replay(l, "refused").Reason, "did not replace")
		},
		"until the operator says so": func(l *lab) {
			loseOne(l, "", "--exclude-table=stock")
			l.wantIn(replay(l, "refused").Reason, "did not replace")
			l.want("SELECT n FROM stock WHERE k = 'a'", "98")
			l.db.Run(l, "DROP FUNCTION sluice_unexpected")
			l.runPrintedSQL()
			replay(l, "accepted")
		},
	})
}

func TestARestoreOfOneOfTwoSchemasIsNoticed(t *testing.T) {
	if knownbug.Open(t, "one-of-two-schemas-is-restored", "the loss goes unnoticed") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema+"; CREATE SCHEMA billing; CREATE TABLE billing.bills (n int)", stockConfig,
		statement("bill", "bufferable", "INSERT INTO billing.bills VALUES (1)", ""))
	l.take()
	dump := l.db.DumpSQL(l, "--clean", "--schema=billing")
	batch := l.batch(steps{l.add("stock/a", -1), l.call("bill", "{}")})
	batch.Lane = takingLane
	l.wantVerdicts(l.finish(batch), "accepted")
	l.restore(dump)
	if answer := l.driver.Prove(l.Context(), soon(), driver.Floor{Lanes: map[string]uint64{takingLane: l.after}}); answer.Kind == driver.Done {
		t.Fatal("the loss goes unnoticed")
	}
}
