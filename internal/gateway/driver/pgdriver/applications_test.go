//go:build integration

package pgdriver_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
)

const applicationSchema = `CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('glad', 'sad'); CREATE DOMAIN small AS int CHECK (VALUE < 3);
	CREATE SEQUENCE place; CREATE TABLE log (id serial, line text, place int8);`

var applicationSamples = append([]sample{
	{"citext", []string{`"a"`, `"A"`, "null", `"b"`}},
	{"small", []string{"1", "2", "null", "3"}},
	{`text COLLATE "POSIX" CHECK (# < 'b')`, []string{`"a"`, `"B"`, "null", `"c"`}},
	{"inet", []string{`"127.0.0.1"`, `"127.0.0.1/32"`, "null", `"x"`}},
	{"money", []string{"1", `"$1.00"`, "1.005", `"x"`}},
	{"int4range", []string{`"[1,2]"`, `"[1,3)"`, `"empty"`, `"[3,1]"`}},
}, samples...)

// loggedLine does not name a row that loses its parent, since a cascade takes those as they lie on the disk.
const loggedLine = `CASE WHEN to_jsonb(old) ->> 'up' IS NOT NULL AND to_jsonb(new) ->> 'up' IS NULL THEN tg_op
	ELSE concat(tg_table_name, tg_op, to_jsonb(old) - 'place', to_jsonb(new) - 'place') END`

// migrations are what applications add to their tables. # is the table, and @ makes a name unique.
var migrations = []string{
	trigger("log@", "AFTER INSERT OR UPDATE OR DELETE ON #", "INSERT INTO log (line) VALUES ("+loggedLine+")"),
	trigger("log@", "AFTER UPDATE OR DELETE ON #", "IF new.n IS DISTINCT FROM old.n THEN INSERT INTO log (line) VALUES ("+loggedLine+"); END IF"),
	"ALTER TABLE # ALTER place SET DEFAULT nextval('place');",
	"ALTER TABLE log ALTER place SET DEFAULT nextval('place');",
	"ALTER TABLE # ADD CHECK (n <> 4) NOT VALID;",
	"CREATE INDEX ON # (lower(k), n) WHERE n > 2;",
	"ALTER TABLE # ADD extra@ int NOT NULL DEFAULT 7;",
	"ALTER TABLE # ALTER n TYPE int8;",
	// These keep a table from folding.
	"CREATE UNIQUE INDEX ON # (k, n) WHERE n > 11;",
	trigger("touch@", "BEFORE UPDATE ON #", "new.touched = old.touched + 1"),
	trigger("clamp@", "BEFORE INSERT OR UPDATE ON #", "new.n = least(new.n, 10)"),
	trigger("total@", "AFTER UPDATE ON #", "INSERT INTO log (line) SELECT sum(n) FROM #"),
	trigger("count@", "AFTER INSERT OR DELETE ON child", "UPDATE parent SET n = (n + 1) % 5 WHERE k = '1'"),
	trigger("guard@", "BEFORE UPDATE ON #", "IF new.n = old.n + 2 THEN RAISE 'no'; END IF"),
	trigger("soft@", "BEFORE DELETE ON other", "UPDATE other SET touched = -1 WHERE k = old.k; RETURN NULL"),
	"CREATE TRIGGER idle@ BEFORE UPDATE ON # FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();",
}

func drawMigration(random *rand.Rand, among []string, tables []drawnTable) string {
	names := strings.NewReplacer("#", tables[random.IntN(len(tables))].name, "@", fmt.Sprint(random.Uint32()))
	return names.Replace(among[random.IntN(len(among))])
}

func drawApplication(random *rand.Rand) (schema, config string, tables []drawnTable) {
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	schema = applicationSchema + "CREATE TABLE base (place int8" + oneOf("", " DEFAULT nextval('place')") + ", touched int DEFAULT 0);"
	for _, name := range []string{"parent", "child", "other"} {
		t := drawnTable{name, []int{3, 8, 60}[random.IntN(3)], map[string][]string{"n": {"0", "3", "9", "12", "13", "null"}}}
		columns := "k text PRIMARY KEY" + oneOf("", "", " CHECK (k <> '7')") + ", n int" + oneOf("", " CHECK (n <= 12)")
		for i := range random.IntN(3) {
			s, column := applicationSamples[random.IntN(len(applicationSamples))], fmt.Sprint("c", i)
			columns, t.members[column] = columns+", "+column+" "+strings.ReplaceAll(s.declared, "#", column), s.members
		}
		if name == "child" {
			columns += ", up text REFERENCES " + oneOf("parent", "parent", "child") + oneOf("", " ON DELETE CASCADE", " ON DELETE SET NULL") + oneOf("", " INITIALLY DEFERRED")
			t.members["up"] = []string{`"0"`, `"0"`, `"1"`, `"1"`, `"2"`, "null", `"5"`}
		}
		layout := oneOf("(%s, LIKE base INCLUDING ALL);", "(%s, LIKE base INCLUDING ALL);", "(%s) INHERITS (base);")
		if name != "child" && !strings.Contains(columns, "UNIQUE") && random.IntN(8) == 0 {
			layout = "(%s, LIKE base INCLUDING ALL) PARTITION BY LIST (k); CREATE TABLE #0 PARTITION OF # FOR VALUES IN ('0', '2'); CREATE TABLE #1 PARTITION OF # DEFAULT;"
		}
		schema += strings.ReplaceAll("CREATE TABLE # "+fmt.Sprintf(layout, columns)+"INSERT INTO # (k, n) VALUES ('0', 5), ('1', 5);", "#", name)
		config, tables = config+collection(name, slices.Sorted(maps.Keys(t.members))...), append(tables, t)
	}
	return schema + "SET CONSTRAINTS ALL IMMEDIATE;", config, tables
}

// One database gets whole batches, and takes whichever way it likes. Another applies each intent stepwise, in a transaction of its own.
func TestApplicationsGetWhatEachWorkflowWouldAlone(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	seeds.Run(t, 1, 6, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		schema, config, tables := drawApplication(random)
		among := migrations[:len(migrations)>>(seed%2)]
		for range random.IntN(4) {
			schema += drawMigration(random, among, tables)
		}
		batched, alone := newLab(t, server.Another(t)), newLab(t, server.Another(t))
		batched.unrationed, alone.unrationed, alone.stepwise = true, true, true
		t.Log(schema)
		batched.start(schema, config)
		alone.start(schema, config)
		compared := []string{"SELECT line FROM log ORDER BY id", `SELECT name FROM (SELECT place, 'parent' || k FROM parent UNION ALL SELECT place, 'child' || k FROM child
			UNION ALL SELECT place, 'other' || k FROM other UNION ALL SELECT place, line FROM log) numbered (place, name) WHERE place > 0 ORDER BY place`}
		for _, table := range tables {
			compared = append(compared, "SELECT (to_jsonb(t) - 'place')::text FROM "+table.name+" t ORDER BY k")
		}
		for range 40 {
			var intents []steps
			rows := map[string][]byte{}
			for range []int{1, 2, 3, 5, 8, 30}[random.IntN(6)] {
				intents = append(intents, drawIntent(random, batched, tables, rows))
			}
			outsider := fmt.Sprintf("UPDATE %s SET n = 0 WHERE k = '%d'", tables[random.IntN(3)].name, random.IntN(12))
			if random.IntN(10) == 0 {
				outsider = drawMigration(random, among, tables)
				t.Log(outsider)
			}
			for _, l := range []*lab{batched, alone} {
				l.db.Run(t, outsider)
				if strings.Contains(outsider, "TYPE") {
					l.db.Reset() // whose sessions have compiled the triggers
				}
			}
			for i, got := range batched.finish(batched.batch(intents...)) {
				same := slices.Clone(intents[i])
				for s := range same {
					same[s].Records = alone.catalog.Records[same[s].Records.Name]
				}
				want := alone.finish(alone.batch(same))[0]
				// A fold never gets as far as to check the keys of an intent that fails later too.
				failsTwice := got.Step > want.Step && (strings.Contains(want.Reason, "23503") || strings.Contains(want.Reason, "23505"))
				if got.Kind != want.Kind && !failsTwice || got.Kind == wire.Verdict_ACCEPTED && rowsOf(got) != rowsOf(want) {
					t.Fatalf("intent %d of %d: got %v, want %v\n%s", i+1, len(intents), got, want, describe(same))
				}
			}
			for _, query := range compared {
				batched.want(query, alone.db.Text(t, query))
			}
		}
	})
}

func TestTablesThatDependOnEachOther(t *testing.T) {
	numbered := func(place string) func(*lab) {
		return func(l *lab) {
			l.start("CREATE SEQUENCE shared; CREATE TABLE debits (k text PRIMARY KEY, n int, place "+place+"); CREATE TABLE credits (LIKE debits INCLUDING ALL)",
				collection("debits", "n"), collection("credits", "n"))
			l.wantVerdicts(l.fold(steps{l.put("debits/1", `{"n":1}`)}, steps{l.put("credits/2", `{"n":5}`)}, steps{l.put("debits/3", `{"n":5}`)}), "accepted accepted accepted")
			l.want("SELECT k FROM (TABLE debits UNION TABLE credits) entries ORDER BY place", "1;2;3")
		}
	}
	renamed := func(triggers string) func(*lab) {
		return func(l *lab) {
			l.start(logSchema+"UPDATE stock SET n = 7 WHERE k = 'b'; ALTER TABLE stock ADD UNIQUE (n);"+triggers+
				"CREATE TABLE lines (k text PRIMARY KEY, n int REFERENCES stock (n) ON UPDATE CASCADE); INSERT INTO lines VALUES ('1', 7)", stockConfig, collection("lines", "n"))
			l.one("accepted", l.get("stock/a"))
			rehearsal := steps{l.put("stock/b", `{"n":8}`), l.step("lines/1", &wire.Op{Kind: wire.Op_GET})}
			l.wantIn(string(l.driver.Rehearse(l.Context(), soon(), rehearsal).Value), `{"n":8}`)
		}
	}
	runFolded(t, map[string]func(*lab){
		"one sequence numbers their rows in order":          numbered("int DEFAULT nextval('shared')"),
		"so does the clock":                                 numbered("timestamptz DEFAULT clock_timestamp()"),
		"a rehearsal sees an update cascade":                renamed(""),
		"a rehearsal sees an update cascade past a logger":  renamed(logger),
		"a policy hides a row whose version stays the same": policyHidesARow,
	})
}

func policyHidesARow(l *lab) {
	l.startAsUser(stockSchema+`CREATE TABLE rights (k text PRIMARY KEY, n int); INSERT INTO rights VALUES ('a', 1);
		ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY may ON stock USING (k IN (SELECT k FROM rights WHERE n = 1))`, stockConfig, collection("rights", "n"))
	if got := l.driver.Rehearse(l.Context(), soon(), steps{l.add("rights/b", 1), l.step("stock/b", &wire.Op{Kind: wire.Op_GET})}); len(got.Value) == 0 {
		l.Errorf("a rehearsal lacks the right that it has just granted: %+v", got)
	}
	read := steps{l.get("stock/a")}
	l.decide("accepted accepted stale accepted accepted", read, steps{l.add("rights/a", -1)}, read, steps{l.add("rights/a", 1)}, read)
}

func TestKeysOfSeveralColumnsFold(t *testing.T) {
	checks := map[string]func(*lab){}
	for declared, keys := range map[string][]string{
		"text":         {`NULL`, `a"b\c`, `{x,y}`, ` é `},
		"char(3)":      {"a", "abc"},
		"numeric(4,1)": {"1.0", "-2.5"},
		"date":         {"2030-01-01", "infinity"},
	} {
		checks[declared] = func(l *lab) {
			l.start("CREATE TABLE t (tenant int, k "+declared+", n int, PRIMARY KEY (k, tenant))", strings.Replace(collection("t", "n"), "'k'", "'tenant', 'k'", 1))
			for i, key := range keys {
				one, two := "t/1/"+key, "t/2/"+key
				l.wantVerdicts(l.fold(steps{l.add(one, 1)}, steps{l.add(two, 1)}), "accepted accepted")
				l.wantVerdicts(l.fold(steps{l.delete(one)}, steps{l.add(two, int64(i+1))}), "accepted accepted")
				l.wantRecord(one, "")
				l.wantRecord(two, fmt.Sprintf(`{"n":%d}`, i+2))
			}
		}
	}
	runFolded(t, checks)
}
