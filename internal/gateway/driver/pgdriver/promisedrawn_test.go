//go:build integration

package pgdriver_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
)

// The table s has shared rows, and x exclusive ones. Workflows write n and m, and never see h. The rows called odd refer to no parent.
const drawnSchema = `CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
	CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 4);
	CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b)); INSERT INTO pairs SELECT a, b FROM generate_series(1, 9) a, generate_series(1, 9) b;
	CREATE TABLE limits AS SELECT generate_series(1, 4) AS n; CREATE VIEW total AS SELECT sum(n) FROM limits;
	CREATE TABLE log (k text); CREATE TABLE prices AS SELECT 1 AS m;
	CREATE TABLE s (k text PRIMARY KEY, n bigint NOT NULL, m int, h int); INSERT INTO s VALUES ('a', 9, 1, 2), ('b', 9, 3, 4), ('odd', 9, 9, 9);
	CREATE TABLE x (LIKE s INCLUDING ALL); INSERT INTO x TABLE s;`

// drawnFeatures are for the table @. None has a trigger that refuses.
var drawnFeatures = []string{
	"ALTER TABLE @ ADD CHECK (n >= 2)", "ALTER TABLE @ ADD CHECK (n <= 12)", "ALTER TABLE @ ADD CHECK (n = 9 OR h IS NOT NULL)",
	"ALTER TABLE @ ADD CHECK (h < 9) NOT VALID", "ALTER TABLE @ ADD FOREIGN KEY (m) REFERENCES parent NOT VALID",
	"ALTER TABLE @ ADD FOREIGN KEY (h) REFERENCES parent ON DELETE SET NULL NOT VALID", "ALTER TABLE @ ADD FOREIGN KEY (n, m) REFERENCES pairs MATCH FULL",
	"DELETE FROM @ WHERE k = 'odd'; ALTER TABLE @ ADD FOREIGN KEY (m) REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE",
	"DELETE FROM @ WHERE k = 'odd'; ALTER TABLE @ ADD FOREIGN KEY (m) REFERENCES parent DEFERRABLE INITIALLY DEFERRED",
	"CREATE UNIQUE INDEX ON @ (k COLLATE any_case)", "ALTER TABLE @ ADD UNIQUE (k, m)", "ALTER TABLE @ ADD EXCLUDE (m WITH =)",
	"CREATE INDEX ON @ (k) WHERE n > 0", "CREATE INDEX ON @ (k) WHERE 1 / (n - 4) = 0", "ALTER TABLE @ ADD twice int GENERATED ALWAYS AS (12 / (m - 2)) STORED",
	"ALTER TABLE @ ADD id bigserial UNIQUE", "ALTER TABLE @ ADD made timestamptz NOT NULL DEFAULT now()", "ALTER TABLE @ ALTER m SET DEFAULT 3",
	trigger("audit_@", "AFTER INSERT OR UPDATE ON @", "INSERT INTO log VALUES (new.k)"),
	"CREATE TABLE @_copy (LIKE @);" + trigger("copy_@", "AFTER INSERT ON @", "INSERT INTO @_copy SELECT new.*"),
	trigger("skip_@", "BEFORE UPDATE ON @", "IF (new.n, new.m, new.h) = (old.n, old.m, old.h) THEN RETURN NULL; END IF"),
	"ALTER TABLE @ ADD touched timestamptz;" + trigger("touch_@", "BEFORE INSERT OR UPDATE ON @", "new.touched := now()"),
	trigger("price_@", "BEFORE INSERT ON @", "new.m := (TABLE prices)"),
}

// drawnRivals are what other programs try. # is a number.
var drawnRivals = []string{
	"DELETE FROM parent WHERE id = #", "UPDATE parent SET id = id + 10 WHERE id = #", "DELETE FROM pairs WHERE a = #", "DELETE FROM s WHERE k = 'b'",
	"UPDATE s SET n = n - # WHERE k = 'a'", "UPDATE s SET n = n + # WHERE k <> 'odd'", "UPDATE prices SET m = #",
	"ALTER TABLE x ADD CHECK (n <> #) NOT VALID", "ALTER TABLE s ADD CHECK (n > # + 2) NOT VALID",
	"ALTER TABLE x ADD note# text", "CREATE UNIQUE INDEX ON x (n)", "TRUNCATE parent CASCADE", "UPDATE limits SET n = n + #", "DELETE FROM limits WHERE n = #",
}

// Whatever is promised can be applied, be it late, early or both, and what it has read stays true, whatever other programs do meanwhile, and a fold gives the stepper's verdicts.
func TestPromisesOnDrawnSchemas(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	seeds.Run(t, 1, 24, func(t *testing.T, seed uint64) {
		var stories [2][]string
		for i := range stories {
			l := newLab(t, server.Another(t))
			l.unfolded, l.unrationed = i == 1, true
			stories[i] = l.playDrawn(rand.New(rand.NewPCG(seed, 0)))
		}
		if !slices.Equal(stories[0], stories[1]) {
			t.Fatalf("folded: %q\nstepwise: %q", stories[0], stories[1])
		}
	})
}

func drawFeatures(dice *rand.Rand) (schema string) {
	for _, table := range []string{"s", "x"} {
		var features string
		for _, feature := range drawnFeatures {
			// A trigger that fills in a column which a constraint tests could refuse a write, against its collection's word.
			refuses := strings.Contains(feature, "price_") && (strings.Contains(features, "FOREIGN") || strings.Contains(features, "twice"))
			if dice.IntN(6) == 0 && !refuses {
				features += strings.ReplaceAll(feature, "@", table) + ";\n"
			}
		}
		schema += features
	}
	return schema
}

// playDrawn returns the verdicts on each round's promises.
func (l *lab) playDrawn(dice *rand.Rand) (story []string) {
	features := drawFeatures(dice)
	l.Log(features)
	l.startPromising(drawnSchema+features, adding("s")+collection("s", "n", "m")+heldUnits+vouched+collection("x", "n", "m")+soleWriter+vouched+promisableRead("TABLE total"))
	for round := range 5 {
		var promises, seconds []driver.Intent
		for i, key := range []string{fmt.Sprint("new", round), "a", "b", "odd", fmt.Sprint("NEW", round)} { // the log gives each to one promise
			promises = append(promises, pass(wire.Pass_PROMISE, uint64(10*round+i+1), l.drawSteps(dice, key)...))
		}
		reader, read := dice.IntN(3*len(promises)), l.read("look")
		prepared, ready := make([]steps, len(promises)), make([]bool, len(promises))
		if reader < len(promises) {
			prepared[reader] = steps{read}
		}
		for i := range promises {
			if dice.IntN(4) == 0 {
				makePutsEarly(&promises[i], &prepared[i])
			}
		}
		verdicts := l.passes(promises...)
		for i, v := range verdicts {
			movedEarly := v.Readiness == wire.Readiness_NEEDED
			if movedEarly && makePutsEarly(&promises[i], &prepared[i]) { // as its gateway would
				v = l.passes(promises[i])[0]
			}
			if v.Kind == wire.Verdict_ACCEPTED && prepared[i] != nil {
				v = l.tryToPrepare(promises[i].Pass.Promise, prepared[i]...)
			}
			if v.Kind == wire.Verdict_BUSY {
				l.Logf("promise %d: %v", promises[i].Pass.Promise, v)
			}
			// A fold may find that out before a refusal that the stepper finds first, and the preparation may then wait for a rival before it is refused.
			if v.Readiness == wire.Readiness_NEEDED || movedEarly && v.Kind == wire.Verdict_BUSY {
				v.Kind = wire.Verdict_REFUSED
			}
			if story = append(story, v.Kind.String()); v.Kind == wire.Verdict_ACCEPTED {
				story = append(story, fmt.Sprintf("with %d late and %d early steps", len(promises[i].Steps), len(prepared[i])))
			}
			if ready[i] = v.Kind == wire.Verdict_ACCEPTED; !ready[i] && prepared[i] != nil {
				l.end("accepted", wire.Pass_RELEASE, promises[i].Pass.Promise, promises[i].Steps, prepared[i])
			}
		}
		for range 3 {
			rival := strings.ReplaceAll(drawnRivals[dice.IntN(len(drawnRivals))], "#", fmt.Sprint(1+dice.IntN(4)))
			_, err := l.db.Exec(l.Context(), "SET LOCAL lock_timeout = 5;"+rival)
			l.Logf("after %s: %s: %v", kinds(verdicts), rival, err)
		}
		if reader < len(promises) && ready[reader] {
			l.wantIn(string(l.read("look").Result.Value), string(read.Result.Value))
		}
		for i, promise := range promises {
			if kind := wire.Pass_APPLY + wire.Pass_Kind(dice.IntN(4)/3); ready[i] {
				seconds = append(seconds, secondPass(kind, promise.Pass.Promise, promise.Steps, prepared[i]))
			}
		}
		l.wantVerdicts(l.passes(seconds...), strings.TrimSpace(strings.Repeat("accepted ", len(seconds))))
		l.awaitNothingPrepared()
		l.want("SELECT (SELECT count(*) FROM s WHERE held <> 0) + (SELECT count(*) FROM sluice_pins_s)", "0")
	}
	return story
}

// makePutsEarly reports whether a promise had any that were late.
func makePutsEarly(promise *driver.Intent, prepared *steps) bool {
	had := len(*prepared)
	promise.Steps = slices.DeleteFunc(promise.Steps, func(step driver.Step) bool {
		isPut := step.Reservation == wire.Reservation_EXCLUSIVE
		if step.Reservation = wire.Reservation_UNRESERVED; isPut {
			*prepared = append(*prepared, step)
		}
		return isPut
	})
	return len(*prepared) > had
}

func (l *lab) drawSteps(dice *rand.Rand, key string) steps {
	add := shared(l.add("s/"+[]string{"a", "a", "b", "odd"}[dice.IntN(4)], []int64{-3, -2, -1, 2}[dice.IntN(4)]))
	put := exclusive(l.put("x/"+key, fmt.Sprintf(`{"n":%d,"m":%s}`, 1+dice.IntN(8), []string{"1", "2", "3", "4", "null"}[dice.IntN(5)])))
	return []steps{{add}, {add, put}, {add, put}, {put}}[dice.IntN(4)]
}
