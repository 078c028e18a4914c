//go:build integration

package pgdriver_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/seeds"
	"sluice/internal/txn/record"
)

// Every write leaves a line in the log, with what its session has been left by earlier workflows.
var scriptSchema = `CREATE TABLE t (k int PRIMARY KEY, n int NOT NULL DEFAULT 0 CHECK (n < 12), rev int NOT NULL DEFAULT 0);
	INSERT INTO t SELECT k, 5 FROM generate_series(0, 199) k WHERE k % 7 <> 6;
	CREATE TABLE log (id serial, line text);` +
	trigger("a_log", "AFTER INSERT OR UPDATE OR DELETE ON t", "INSERT INTO log (line) VALUES (concat(old, new, current_setting('work_mem')))")

const atTop = "pg_trigger_depth() = 1"

// quirks are what a table's code may do. None depends on the clock or on a sequence, so two databases must agree.
var quirks = []string{
	trigger("counts", "BEFORE UPDATE ON t", "new.rev = old.rev + 1"),
	trigger("caps", "BEFORE INSERT OR UPDATE ON t", "new.n = least(new.n, 9)"),
	trigger("skips", "BEFORE INSERT OR UPDATE OR DELETE ON t", "IF coalesce(new.n, old.n) = 3 THEN RETURN NULL; END IF"),
	trigger("moves", "BEFORE UPDATE ON t", "IF new.n = 1 THEN new.k = new.k + 1000; END IF"),
	trigger("raises", "AFTER INSERT OR UPDATE ON t", "IF new.n = 8 THEN RAISE 'not 8'; END IF"),
	trigger("rolls_up", "AFTER UPDATE ON t", "UPDATE t SET n = (n + 1) % 10 WHERE k = new.k + 1 AND "+atTop),
	trigger("undoes", "AFTER UPDATE ON t", "UPDATE t SET n = old.n WHERE k = new.k AND new.n = 7 AND "+atTop),
	trigger("removes", "AFTER INSERT OR UPDATE ON t", "DELETE FROM t WHERE k = new.k + new.n % 2 AND new.n IN (2, 9)"),
	trigger("creates", "AFTER UPDATE ON t", "INSERT INTO t SELECT new.k + 1, 4 WHERE "+atTop+" ON CONFLICT DO NOTHING"),
	trigger("sets", "AFTER UPDATE ON t", "IF new.n = 4 THEN SET LOCAL work_mem = '5MB'; END IF"),
	trigger("handles", "AFTER UPDATE ON t", "BEGIN INSERT INTO log (line) VALUES (6 / (new.n - 6)); EXCEPTION WHEN division_by_zero THEN END"),
	`CREATE FUNCTION at_last() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF EXISTS (SELECT FROM t WHERE k = new.k AND n = 10) THEN RAISE 'not 10 in the end'; END IF; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER at_last AFTER INSERT OR UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION at_last();`,
}

// Two databases are given the same batches, one in scripts and one stepwise. All verdicts, rows and triggers' writes must be the same.
func TestAScriptDoesWhatTheStepperDoes(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	seeds.Run(t, 0, uint64(2*len(quirks)), func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		schema := scriptSchema
		for i, quirk := range quirks {
			if uint64(i) == seed%uint64(len(quirks)) || random.IntN(8) == 0 {
				schema += quirk
			}
		}
		scripted, stepwise := newLab(t, server.Another(t)), newLab(t, server.Another(t))
		for _, l := range []*lab{scripted, stepwise} {
			l.unrationed, l.unfolded = true, true
			l.start(schema, collection("t", "n", "rev"), statement("bump", "bufferable", "UPDATE t SET n = n + 1 WHERE k = 2", ""))
		}
		stepwise.driver.Unscript()
		for _, size := range []int{3, 5, 5, 8, 8, 8, 12, 12, 30, 120} {
			scripted.driver.ForgetTables() // or the first surprise would leave the table restless for the rest of the test
			intents, keys := random.Uint64(), []int{4, 8, 200}[random.IntN(3)]
			batches := []*driver.Batch{scripted.batch(scripted.randomIntents(intents, size, keys)...), stepwise.batch(stepwise.randomIntents(intents, size, keys)...)}
			got, want := scripted.finish(batches[0]), stepwise.finish(batches[1])
			for i := range want {
				if !proto.Equal(got[i], want[i]) {
					t.Fatalf("got %v, want %v, for %v in\n%s", got[i], want[i], batches[0].Intents[i].Steps, schema)
				}
			}
			for _, all := range []string{"SELECT * FROM t ORDER BY k", "SELECT line FROM log ORDER BY id"} {
				scripted.want(all, stepwise.db.Text(t, all))
			}
		}
		fewer, _ := scripted.driver.LaneTraffic()
		if more, _ := stepwise.driver.LaneTraffic(); fewer >= more {
			t.Fatalf("scripts took %d round trips, and the stepper %d", fewer, more)
		}
	})
}

// randomIntents returns intents that have seen what their predecessors have written, but not what any trigger has made of that.
func (l *lab) randomIntents(seed uint64, size, keys int) (intents []steps) {
	random, believed := rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
	for range size {
		var intent steps
		near := random.IntN(keys)
		for range 1 + random.IntN(4) {
			resource := fmt.Sprint("t/", near+random.IntN(2))
			if _, ok := believed[resource]; !ok {
				believed[resource] = l.load(resource).Value
			}
			value := fmt.Sprintf(`{"n":%d,"rev":%d}`, random.IntN(13), gjson.GetBytes(believed[resource], "rev").Int())
			var step driver.Step
			switch n := random.IntN(40); {
			case n < 10:
				step = l.saw(resource, string(believed[resource]))
			case n < 11:
				step = l.saw(resource, value)
			case n < 16:
				step = l.atLeast(resource, random.Int64N(8))
			case n < 27:
				step = l.add(resource, random.Int64N(7)-3)
			case n < 35:
				step = l.put(resource, value)
			case n < 37:
				step = l.put(resource, `{"n":5}`)
			case n < 39:
				step = l.delete(resource)
			default:
				intent = append(intent, l.call("bump", "{}"))
				continue
			}
			believed[resource], step.Op.Refused = record.Apply(believed[resource], step.Op)
			intent = append(intent, step)
		}
		intents = append(intents, intent)
	}
	return intents
}

var auditedSchema = stockSchema + "CREATE TABLE audit (k text, n int, by text DEFAULT current_setting('app.user', true));" +
	trigger("audit", "AFTER INSERT OR UPDATE ON stock", "INSERT INTO audit VALUES (new.k, new.n)")

func TestAScriptMeetsAnotherProgram(t *testing.T) {
	// The other program acts after the forecast, while the script's first intent is at the gate.
	meanwhile := func(l *lab, sql, want string, intents ...steps) {
		l.one("accepted", l.get("stock/a"))
		batch := l.batch(append([]steps{{l.call("wait", "{}")}}, intents...)...)
		done := make(chan string)
		go func() { done <- kinds(l.finish(batch)) }()
		l.awaitGate()
		l.db.Run(l, sql+"; INSERT INTO gate DEFAULT VALUES")
		l.wantIn(<-done, "accepted "+want)
	}
	start := func(check func(*lab)) func(*lab) {
		return func(l *lab) {
			l.unrationed = true
			l.start(auditedSchema+gateSchema+"CREATE FUNCTION no_sevens() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT new.n <> 107; RETURN new; END $$",
				stockConfig, gateConfig)
			check(l)
		}
	}
	runAll(t, map[string]func(*lab){
		"that changes a row which is then overwritten": start(func(l *lab) {
			meanwhile(l, "UPDATE stock SET n = 7", "stale", steps{l.get("stock/a"), l.put("stock/a", `{"n":1}`)})
			l.want("SELECT n FROM audit", "7;7")
		}),
		"that changes a row which is then added to": start(func(l *lab) {
			meanwhile(l, "UPDATE stock SET n = 7 WHERE k = 'a'", "accepted stale accepted", steps{l.add("stock/a", -5)}, steps{l.add("stock/a", -5)}, steps{l.add("stock/a", -1)})
			l.want("SELECT n FROM audit", "7;2;1")
		}),
		"that changes what a refused write rests on": start(func(l *lab) {
			meanwhile(l, "UPDATE stock SET n = 7 WHERE k = 'a'", "stale", steps{l.get("stock/a"), l.add("stock/b", 100), l.put("stock/a", `{"n":0}`)})
		}),
		"that inserts an absent row": start(func(l *lab) {
			meanwhile(l, "INSERT INTO stock VALUES ('c', 7), ('d', 7)", "stale accepted", steps{l.get("stock/c"), l.add("stock/a", 1)}, steps{l.put("stock/d", `{"n":1}`)})
			l.want("SELECT n FROM stock ORDER BY k", "100;100;7;1")
		}),
		"that adds a deferred constraint": start(func(l *lab) {
			meanwhile(l, `CREATE CONSTRAINT TRIGGER no_sevens AFTER INSERT ON audit INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION no_sevens();
				ALTER TABLE audit ADD CHECK (set_config('app.user', k, false) <> '')`,
				"accepted refused accepted", steps{l.add("stock/b", 1)}, steps{l.add("stock/a", 7)}, steps{l.add("stock/a", 1)})
			l.want("SELECT k, by IS NULL FROM audit", "b,t;a,t")
		}),
	})
}

// The second intent may fail, so the script proves the first one's reads before it. Then it turns out that no script can hold the second.
func TestAnIntentThatLeavesAScriptTakesNoProofWithIt(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.unrationed = true
	l.start(stockSchema+trigger("tax", "AFTER UPDATE ON stock", "UPDATE stock SET n = 7 WHERE n = 101"), stockConfig)
	l.one("refused", l.add("stock/b", 100))
	verdicts := l.decide("accepted accepted", steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 2), l.call("nothing", "{}")})
	l.wantRows(verdicts[0], `stock/a={"n":7}`)
}

func TestAnAuditedBatchCostsAStatementForEachWrite(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.unrationed = true
	l.start(auditedSchema+"INSERT INTO stock SELECT k, 0 FROM generate_series(0, 49) k", stockConfig)
	cost := func(intents int) (further, trips, statements int) {
		var batch []steps
		for k := range intents {
			batch = append(batch, steps{l.saw(fmt.Sprint("stock/", k), `{"n":0}`), l.put(fmt.Sprint("stock/new", k), `{"n":1}`), l.put(fmt.Sprint("stock/", k), `{"n":1}`)})
		}
		began := time.Now()
		l.requests.Store(0)
		tripsBefore, statementsBefore := l.driver.LaneTraffic()
		l.decide(strings.TrimSpace(strings.Repeat("accepted ", intents)), batch...)
		trips, statements = l.driver.LaneTraffic()
		return int(time.Since(began) / pgdriver.QuickLimit), trips - tripsBefore, statements - statementsBefore
	}
	l.decide("accepted accepted", steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 1)})
	further, trips, statements := cost(50)
	// On a busy machine the lane may read ahead itself and look for an old snapshot, and it starts another script after each QuickLimit.
	if trips > 5+12*further || statements > 50*4+60+60*further {
		t.Errorf("50 intents took %d round trips and %d statements", trips, statements)
	}
}
