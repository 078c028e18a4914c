//go:build integration

package pgdriver_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// A popular row takes one overwrite for every two of the lane's transactions, so their length decides whether its queue grows.
// An add to a plain row needs four statements: its own, a reading of the clock, and two for its savepoint.
func TestAPlainIntentCostsFewStatements(t *testing.T) {
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema, stockConfig)
	l.wantFewStatements(l.add("stock/a", -1))
}

// wantFewStatements allows six statements for each of 50 intents in a batch. The lane ends a transaction that has taken long,
// as any may on a busy machine. So each further request may cost what one with a single intent does.
func (l *lab) wantFewStatements(step driver.Step) {
	l.Helper()
	cost := func(intents int) (further, statements int) {
		began := time.Now()
		_, before := l.driver.LaneTraffic()
		l.requests.Store(0)
		l.finish(l.batch(slices.Repeat([]steps{{step}}, intents)...))
		_, after := l.driver.LaneTraffic()
		return l.furtherRequests(began), after - before
	}
	l.one("accepted", l.add("stock/a", -1))
	further, statements := cost(50)
	_, alone := cost(1)
	if statements > 50*6+further*alone {
		l.Fatalf("50 intents took %d statements, with %d further requests allowed", statements, further)
	}
}

// Only long transactions let the lane catch up, so a refusal that cannot be due to the shared clock must not end one.
func TestRefusalsDoNotCutABacklogIntoShortTransactions(t *testing.T) {
	decidesAtOnce := func(change string, want int) func(*lab) {
		return func(l *lab) {
			l.unfolded = true
			l.start(stockSchema+change, stockConfig)
			l.one("accepted", l.add("stock/a", 1))
			batch := l.batch(steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 100)}, steps{l.add("stock/a", 1)})
			verdicts, _ := l.request(l.driver, soon(), batch)
			l.wantVerdicts(verdicts, strings.Join([]string{"accepted", "refused", "accepted"}[:want], " "))
		}
	}
	runAll(t, map[string]func(*lab){
		"a check":                          decidesAtOnce("", 3),
		"a time that nothing depends on":   decidesAtOnce("ALTER TABLE stock ADD at timestamptz DEFAULT now()", 3),
		"but a check that reads the clock": decidesAtOnce("ALTER TABLE stock ADD CHECK (CURRENT_TIMESTAMP IS NOT NULL)", 1),
		"or a unique time":                 decidesAtOnce("ALTER TABLE stock ADD at timestamptz UNIQUE", 1),
		"or a unique number made from it": decidesAtOnce(`ALTER TABLE stock ADD at float UNIQUE;
			ALTER TABLE stock ALTER at SET DEFAULT date_part('epoch', now() AT TIME ZONE 'UTC')`, 1),
	})
}

func TestPlainWorkCostsNoReset(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"after a refusal": func(l *lab) {
			l.start(stockSchema, stockConfig)
			l.wantFewStatements(l.add("stock/a", 100))
		},
		"and a load leaves nothing if its table has just been given a policy": func(l *lab) {
			l.connections = 1
			l.startAsUser(enterSchema, collection("plain", "n"),
				statement("tenant", "read", "SELECT coalesce(nullif(current_setting('app.tenant', true), ''), 'none')", ""))
			l.wantRecord("plain/old", `{"n":1}`)
			l.db.Run(l, "ALTER TABLE plain ENABLE ROW LEVEL SECURITY; CREATE POLICY entering ON plain USING ("+enterSQL+")")
			l.wantRecord("plain/old", `{"n":1}`)
			l.want("SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'advisory' AND datname = current_database()", "0")
			l.wantIn(string(l.read("tenant").Result.Value), "none")
		},
	})
}

const enterSQL = "set_config('app.tenant', 'acme', false) || pg_advisory_lock_shared(7)::text <> ''"

// Each change gives a plain table a way to run code, after the driver has described it.
func TestATableThatStopsBeingPlain(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, change := range map[string]string{
		"a default of built-in functions": "ALTER TABLE plain ADD note bool; ALTER TABLE plain ALTER note SET DEFAULT " + enterSQL,
		"a check of built-in functions":   "ALTER TABLE plain ADD CHECK (" + enterSQL + ") NOT VALID",
		"a check with a function":         "ALTER TABLE plain ADD CHECK (enters(n))",
		"a check with an operator":        "CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = enters); ALTER TABLE plain ADD CHECK (### n)",
		"an index":                        "CREATE INDEX ON plain (enters(n))",
		"a partial index":                 "CREATE INDEX ON plain (n) WHERE enters(n)",
		"an exclusion constraint":         "ALTER TABLE plain ADD EXCLUDE (n WITH =) WHERE (enters(n))",
		"a generated column":              "ALTER TABLE plain ADD note bool GENERATED ALWAYS AS (enters(n)) STORED",
		"an array of a domain":            "CREATE DOMAIN mark int CHECK (enters(VALUE)); ALTER TABLE plain ADD marks mark[]; ALTER TABLE plain ALTER marks SET DEFAULT ARRAY[1]",
		"a domain's default":              "CREATE DOMAIN mark bool DEFAULT " + enterSQL + "; ALTER TABLE plain ADD note mark",
		"an inherited check":              "CREATE TABLE parent (); ALTER TABLE plain INHERIT parent; ALTER TABLE parent ADD CHECK (" + enterSQL + ")",
		"a query in a default":            "ALTER TABLE plain ADD note text; ALTER TABLE plain ALTER note SET DEFAULT query_to_xml('SELECT enters(1)', true, true, '')",
		"an operator class": `CREATE FUNCTION order_of(int, int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT btint4cmp($1, $2) * enters($1)::int';
			CREATE OPERATOR CLASS entering FOR TYPE int USING btree AS OPERATOR 1 <, OPERATOR 3 =, FUNCTION 1 order_of(int, int);
			CREATE INDEX ON plain (n entering)`,
		"a trigger's condition": "CREATE TRIGGER t BEFORE INSERT ON plain FOR EACH ROW WHEN (NOT enters(new.n)) EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"a domain":              "CREATE DOMAIN amount int CHECK (enters(VALUE)); ALTER TABLE plain ALTER n TYPE amount",
		"a parent's partition key": `CREATE TABLE parent (k text, n int) PARTITION BY LIST (enters(n));
			ALTER TABLE parent ATTACH PARTITION plain FOR VALUES IN (true)`,
	} {
		checks[name] = func(l *lab) {
			l.start(seenSchema+`CREATE TABLE plain (k text PRIMARY KEY, n int);
				CREATE FUNCTION enters(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN `+enterSQL+`; END $$`,
				collection("plain", "n"), collection("seen", "n"))
			l.one("accepted", l.put("plain/first", `{"n":0}`))
			l.db.Run(l, change)
			for i := 1; i <= 2; i++ { // with the old description, and with the new
				key, value := fmt.Sprint("/", i), fmt.Sprintf(`{"n":%d}`, i)
				l.decide("accepted accepted", steps{l.saw("plain"+key, ""), l.put("plain"+key, value)}, steps{l.saw("seen"+key, ""), l.put("seen"+key, value)})
				l.want("SELECT string_agg(k, ' ') FROM seen WHERE tenant <> ''", "")
				l.want(`SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
					WHERE locktype = 'advisory' AND datname = current_database() AND application_name LIKE 'sluice lane%'`, "0")
			}
		}
	}
	checks["a cast"] = func(l *lab) {
		l.startOverloaded("CREATE CAST (text AS numeric) WITH FUNCTION parse(text)")
		l.decide("accepted accepted", steps{l.put("plain/a", `{"n":5}`)}, steps{l.put("seen/a", `{}`)})
		l.want("SELECT n, tenant <> '' IS TRUE FROM seen", ",f")
	}
	checks["an operator"] = func(l *lab) {
		l.startOverloaded("CREATE OPERATOR + (LEFTARG = numeric, RIGHTARG = int8, FUNCTION = plus)")
		l.decide("accepted accepted", steps{l.add("plain/a", 1)}, steps{l.put("seen/a", `{}`)})
		l.want("SELECT n, tenant <> '' IS TRUE FROM seen", ",f")
	}
	checks["a deferred constraint"] = func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.one("accepted", l.add("stock/a", 1))
		l.db.Run(l, "ALTER TABLE stock ADD UNIQUE (n) DEFERRABLE INITIALLY DEFERRED")
		l.decide("refused accepted", steps{l.add("stock/b", 1)}, steps{l.add("stock/b", 1), l.add("stock/b", 1)})
	}
	runAll(t, checks)
}

// startOverloaded makes a change that no table records, after the driver has found its table plain.
func (l *lab) startOverloaded(change string) {
	l.start(seenSchema+`CREATE TABLE plain (k text PRIMARY KEY, n numeric);
		CREATE FUNCTION parse(text) RETURNS numeric LANGUAGE sql AS $$ SELECT to_number($1, '9') WHERE `+enterSQL+` $$;
		CREATE FUNCTION plus(numeric, int8) RETURNS numeric LANGUAGE sql AS $$ SELECT $1 + $2::numeric WHERE `+enterSQL+` $$`,
		collection("plain", "n"), collection("seen", "n"))
	l.one("accepted", l.put("plain/a", `{"n":1}`))
	l.db.Run(l, change)
}

func TestAUsersOverloadDoesNotChangeARecord(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"of = or of to_json": func(l *lab) {
		l.start(`CREATE TABLE notes (k varchar PRIMARY KEY, body varchar); INSERT INTO notes VALUES ('A', 'kept');
			CREATE FUNCTION alike(varchar, varchar) RETURNS bool LANGUAGE sql AS 'SELECT lower($1) = lower($2)';
			CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = alike);
			CREATE FUNCTION to_json(varchar) RETURNS json LANGUAGE sql AS 'SELECT pg_catalog.to_json(upper($1))'`, collection("notes", "body"))
		l.wantRecord("notes/a", "")
		l.one("accepted", l.saw("notes/A", `{"body":"kept"}`), l.put("notes/a", `{"body":"new"}`))
		l.want("SELECT * FROM notes ORDER BY body::text", "A,kept;a,new")
	}})
}
