//go:build integration

package pgdriver_test

import (
	"math/rand/v2"
	"testing"

	"sluice/internal/transport/wire"
)

func TestLoggersSeeTheSameInAFold(t *testing.T) {
	compareFolds(t, 100, 6, func(random *rand.Rand) (triggers string) {
		for _, table := range []string{"parent", "child", "other"} {
			if events := []string{"INSERT OR UPDATE OR DELETE", "INSERT OR UPDATE OR DELETE", "UPDATE", ""}[random.IntN(4)]; events != "" {
				triggers += trigger("log_"+table, "AFTER "+events+" ON "+table,
					"INSERT INTO log (line) VALUES (concat(tg_table_name, tg_op, to_jsonb(old) - 'hidden', to_jsonb(new) - 'hidden'))")
			}
		}
		return triggers
	})
}

const logSchema = stockSchema + "CREATE TABLE log (k text PRIMARY KEY DEFAULT gen_random_uuid(), n numeric, at timestamptz DEFAULT now());" +
	"CREATE FUNCTION total() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT sum(n) FROM stock';"

func logging(body string) string { return trigger("log", "AFTER UPDATE ON stock", body) }

var (
	logger = logging("INSERT INTO log (n) VALUES (new.n)")
	touch  = trigger("touch", "BEFORE UPDATE ON stock", "new.at := now()")
)

func TestOnlyLoggersFold(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, schema := range map[string]string{
		"a query":             logging("INSERT INTO log (n) VALUES ((SELECT sum(n) FROM stock))"),
		"a function":          logging("INSERT INTO log (n) VALUES (total())"),
		"an overload":         logging("INSERT INTO log (n) VALUES (now(1))") + "CREATE FUNCTION now(int) RETURNS int RETURN total()",
		"an update":           logging("UPDATE log SET n = new.n"),
		"a schema called old": logging("INSERT INTO log (n) VALUES (old.total())") + "CREATE SCHEMA old; ALTER FUNCTION total SET SCHEMA old",
		"a handler":           logging("BEGIN INSERT INTO log (n) VALUES (1); EXCEPTION WHEN others THEN END"),
		"a collection":        logging("INSERT INTO public.\"stock\" VALUES (new.n, 1)"),
		"a trigger before":    trigger("log", "BEFORE UPDATE ON stock", "new.n = 1"),
		"the time in a column that a check tests": "ALTER TABLE stock ADD at timestamptz CHECK (at IS NOT NULL OR n < 101);" + touch,
		"the time, and more":                      "ALTER TABLE stock ADD at timestamptz;" + trigger("log", "BEFORE UPDATE ON stock", "new.at := now(); new.n = 1"),
		"a trigger of one column":                 trigger("log", "AFTER UPDATE OF n ON stock", "NULL"),
		"a statement's trigger":                   logger + "CREATE TRIGGER once AFTER UPDATE ON stock EXECUTE FUNCTION log()",
		"a condition":                             logger + "CREATE TRIGGER maybe AFTER UPDATE ON stock FOR EACH ROW WHEN (total() > 0) EXECUTE FUNCTION log()",
		"a log's default":                         logger + "ALTER TABLE log ADD total int DEFAULT total()",
		"a log's check":                           logger + "ALTER TABLE log ADD CHECK (total() > 0)",
		"a log's domain":                          logger + "CREATE DOMAIN amount int CHECK (total() > 0); ALTER TABLE log ALTER n TYPE amount",
		"a log's trigger":                         logger + trigger("more", "AFTER INSERT ON log", "NULL"),
	} {
		checks["not with "+name] = func(l *lab) {
			l.start(logSchema+schema, stockConfig)
			l.wantVerdicts(l.fold(steps{l.add("stock/a", 1)}), "")
		}
	}
	folding := func(schema string, check func(*lab, []steps)) func(*lab) {
		return func(l *lab) {
			l.start(logSchema+schema, stockConfig)
			l.wantVerdicts(l.fold(steps{l.add("stock/a", 1)}), "accepted")
			check(l, []steps{{l.add("stock/a", 1)}, {l.add("stock/b", 5)}})
		}
	}
	checks["nor once its function has changed"] = folding(logger, func(l *lab, both []steps) {
		l.db.Run(l, "CREATE OR REPLACE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log (n) SELECT sum(n) FROM stock; RETURN NULL; END'")
		l.decide("accepted accepted", both...)
		l.want("SELECT n FROM log ORDER BY n", "101;202;207")
	})
	checks["nor once its log has"] = folding(logger, func(l *lab, both []steps) {
		l.db.Run(l, trigger("more", "BEFORE INSERT ON log", "new.n = (SELECT sum(n) FROM stock)"))
		l.decide("accepted accepted", both...)
		l.want("SELECT n FROM log ORDER BY n", "101;202;207")
	})
	checks["a column that is widened is logged whole"] = folding(logger, func(l *lab, both []steps) {
		l.db.Run(l, "ALTER TABLE stock ALTER n TYPE numeric")
		l.driver.ForgetTables()
		l.one("accepted", l.put("stock/a", `{"n":1.25}`))
		l.wantVerdicts(l.fold(both[1]), "accepted")
		l.want("SELECT n FROM log ORDER BY n", "1.25;101;105")
	})
	checks["a log that is keyed by the time refuses nobody"] = folding(logger+"ALTER TABLE log ADD UNIQUE (at)", func(l *lab, both []steps) {
		l.decide("accepted accepted", both...)
	})
	checks["a log's check refuses only its own intent"] = folding(logger+"ALTER TABLE log ADD CHECK (n <> 102)", func(l *lab, both []steps) {
		l.decide("refused accepted", both...)
	})
	checks["a put of what is there is not logged"] = folding(logger, func(l *lab, _ []steps) {
		for range 3 {
			l.one("accepted", l.put("stock/b", `{"n":100}`))
		}
		l.want("SELECT n FROM log", "101")
	})
	checks["and so does a trigger that sets the time"] = folding("ALTER TABLE stock ADD at timestamptz;"+touch, func(l *lab, _ []steps) {
		l.want("SELECT k FROM stock WHERE at IS NOT NULL", "a")
	})
	checks["but not in a configured column"] = func(l *lab) {
		l.start(logSchema+"ALTER TABLE stock ADD at timestamptz;"+touch, collection("stock", "n", "at"))
		l.wantVerdicts(l.fold(steps{l.add("stock/a", 1)}), "")
	}
	checks["a later delete hides no duplicate"] = func(l *lab) {
		l.start(logSchema+"UPDATE stock SET n = 7 WHERE k = 'b'; ALTER TABLE stock ADD UNIQUE (n) INITIALLY DEFERRED;"+logger, stockConfig)
		l.decide("refused accepted", steps{l.put("stock/c", `{"n":7}`)}, steps{l.delete("stock/b")})
	}
	checks["a rehearsal leaves out other records' writes, until the trigger does more"] = folding(logger, func(l *lab, _ []steps) {
		rehearse := func() string {
			return string(l.driver.Rehearse(l.Context(), soon(), steps{l.add("stock/a", 1), l.step("stock/b", &wire.Op{Kind: wire.Op_GET})}).Value)
		}
		other := l.outsider("SELECT FROM stock FOR UPDATE")
		l.wantIn(rehearse(), `{"n":100}`)
		l.must(other.Rollback(l.Context()))
		l.db.Run(l, `CREATE OR REPLACE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN UPDATE stock SET n = 7 WHERE k = 'b' AND new.k = 'a'; RETURN NULL; END $$`)
		l.wantIn(rehearse(), `{"n":7}`)
	})
	runFolded(t, checks)
}

func TestPassesFoldBesideLoggers(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct{ rule, want string }{
		"both do": {"true", "accepted accepted"},
		"a log that would refuse the take refuses its promise": {"n <> 97", "refused accepted"},
		"and so does one that would refuse the end of a hold":  {"change >= 0", "refused refused"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising(logSchema+"ALTER TABLE stock ADD at timestamptz, ADD held int NOT NULL DEFAULT 0; ALTER TABLE log ADD change int, ADD CHECK ("+c.rule+");"+
				touch+logging("INSERT INTO log (n, change) VALUES (new.n, new.held - old.held)"), collection("stock", "n")+heldUnits+vouched+adding("stock"))
			both := func(kind wire.Pass_Kind) []*wire.Verdict {
				return l.passes(pass(kind, 1, shared(l.add("stock/a", -3))), pass(kind, 2, shared(l.add("stock/a", -4))))
			}
			if l.wantVerdicts(both(wire.Pass_PROMISE), c.want); c.rule == "true" {
				l.wantVerdicts(both(wire.Pass_APPLY), c.want)
				l.want("SELECT n || '/' || change FROM log ORDER BY n DESC, change DESC", "100/7;100/-7;97/0;93/0") // one by one, each hold would be logged
			}
		}
	}
	runFolded(t, checks)
}
