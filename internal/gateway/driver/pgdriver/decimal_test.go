//go:build integration

package pgdriver_test

import (
	"slices"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const moneySchema = "CREATE TABLE money (k text PRIMARY KEY, n numeric(14,2) NOT NULL CHECK (n > -0.50)); INSERT INTO money VALUES ('a', 100.10);"

var moneyConfig = collection("money", "n") + "scale.n = 2\n"

func (l *lab) cents(delta, least int64) driver.Step {
	return l.step("money/a", &wire.Op{Kind: wire.Op_ADD, Field: "n", Scale: 2, Delta: delta, Min: &least})
}

func TestDecimals(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"adds and bounds are exact": func(l *lab) {
			l.start(moneySchema, moneyConfig)
			l.decide("accepted accepted accepted", steps{l.cents(-1106, 0)}, steps{l.cents(-1106, 0)}, steps{l.cents(-1106, 0)})
			l.wantRecord("money/a", `{"n":66.92}`)
			l.decide("stale accepted accepted", steps{l.cents(-6693, 0)}, steps{refused(l.cents(-6692, 1))}, steps{l.cents(-6692, 0)})
			l.decide("refused accepted", steps{l.cents(-50, -100)}, steps{l.cents(-49, -100)})
			l.wantRecord("money/a", `{"n":-0.49}`)
		},
		"a column of another scale is never added to": func(l *lab) {
			l.start(moneySchema, moneyConfig, adding("money"))
			l.one("accepted", l.cents(10, 0))
			l.one("stale", l.add("money/a", 1))
			for _, kind := range []string{"numeric(14,1)", "numeric(14,4)", "bigint"} {
				l.db.Run(l, "ALTER TABLE money ALTER n TYPE "+kind)
				l.wantIn(l.one("refused", l.cents(1, 0)).Reason, "says scale.n = 2")
				l.wantIn(l.unmet(), "says scale.n = 2")
			}
			l.want("SELECT n FROM money", "100")
		},
	})
}

func TestDecimalsFoldAsIntegersDo(t *testing.T) {
	runFolded(t, map[string]func(*lab){"in as many statements": func(l *lab) {
		l.start(moneySchema+stockSchema, moneyConfig, stockConfig)
		traffic := func(step driver.Step) (statements int) {
			var before int
			for range 2 { // the first describes the table
				l.wantVerdicts(l.fold(slices.Repeat([]steps{{step}}, 20)...), strings.TrimSpace(strings.Repeat("accepted ", 20)))
				_, after := l.driver.LaneTraffic()
				statements, before = after-before, after
			}
			return statements
		}
		if decimal, integer := traffic(l.cents(-7, 0)), traffic(l.add("stock/a", -1)); decimal != integer {
			l.Fatalf("%d statements, and %d for integers", decimal, integer)
		}
		l.wantRecord("money/a", `{"n":97.30}`)
	}})
}

func TestHeldDecimals(t *testing.T) {
	config := moneyConfig + "held.n = 'held'\n" + adding("money")
	runAll(t, map[string]func(*lab){
		"are kept to the last place": func(l *lab) {
			l.startPromising(moneySchema, config)
			if got := l.unmet(); got != "" {
				l.Fatal(got)
			}
			take, credit := shared(l.cents(-1106, 0)), shared(l.step("money/a", &wire.Op{Kind: wire.Op_ADD, Field: "n", Scale: 2, Delta: 5}))
			l.wantVerdicts(l.passes(pass(wire.Pass_PROMISE, 1, take), pass(wire.Pass_PROMISE, 2, shared(l.cents(-1, -49)), credit)), "accepted accepted")
			l.want("SELECT n, held FROM money", "100.10,11.56") // the first keeps the 0.49 above the floor too
			l.wantFailure("UPDATE money SET n = 11.06", "23514")
			l.one("busy", l.cents(-8855, 0))
			l.one("accepted", l.cents(-8854, 0))
			l.pass("accepted", wire.Pass_APPLY, 1, take)
			l.pass("accepted", wire.Pass_RELEASE, 2, take)
			l.want("SELECT n, held FROM money", "0.50,0.00")
		},
		"are freed by an operator to the last place": func(l *lab) {
			l.startPromising(moneySchema, config)
			l.wantVerdicts(l.passes(pass(wire.Pass_PROMISE, 1, shared(l.cents(-1106, 0))), pass(wire.Pass_PROMISE, 2, shared(l.cents(-1, 0)))), "accepted accepted")
			l.db.Run(l, "SELECT sluice_guard.release_promise(1)")
			l.want("SELECT n, held FROM money", "100.10,0.50")
		},
		"leave room for a credit": func(l *lab) {
			l.startPromising(moneySchema, config)
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.step("money/a", &wire.Op{Kind: wire.Op_ADD, Field: "n", Scale: 2, Delta: 5})))
			l.wantFailure("UPDATE money SET n = 999999999999.99", "no room")
			l.db.Run(l, "UPDATE money SET n = 999000000000")
		},
		"are not kept under a check that rounds": func(l *lab) {
			l.startPromising(moneySchema+"ALTER TABLE money ADD CHECK (n::int > 0)", config)
			l.wantEarly("more than a plain bound", 1, shared(l.cents(-1, 0)))
		},
	})
}
