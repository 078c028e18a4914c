//go:build integration

package pgdriver_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestSteps(t *testing.T) {
	runBothWays(t, map[string]func(*lab){
		"a refused intent leaves nothing, and its neighbours commit": refusedAlone,
		"another writer makes an intent stale":                       staleAfterOutsider,
		"checks and adds are evaluated again":                        boundsAgain,
		"steps reach the database in call order":                     callOrder,
		"deferred constraints are checked for each intent":           deferredConstraints,
		"the stored value is what counts":                            storedValue,
		"changes that SQL equality hides are stale":                  hiddenChanges,
		"a write alters nothing that it does not change":             untouchedColumns,
		"an array that is only spelled otherwise is not written":     respelledColumns,
		"a new configured column is no change":                       newColumn,
		"a trigger or a cascade makes a remembered row stale":        cascades,
		"a write that is skipped is refused":                         skippedWrites,
		"a write that changes nothing is not a skipped one":          redundantWrites,
		"row security hides no change and skips no write":            rowSecurity,
		"an insert after a get found nothing is not overwritten":     racingInsert,
		"a row that the intent's own trigger inserts is no conflict": ownInsert,
		"statements need their min_rows":                             minRows,
		"SQL reads are run again":                                    sqlReads,
		"an altered table takes its new values":                      alteredTable,
		"a role needs only privileges on tables":                     plainRole,
		"generated and identity columns can be put back":             generatedColumns,
		"a huge row is refused alone":                                hugeRow,
	})
}

func refusedAlone(l *lab) {
	l.start(stockSchema, stockConfig)
	verdicts := l.decide("accepted refused accepted",
		steps{l.add("stock/a", -1)}, steps{l.add("stock/b", -1), l.add("stock/a", 60)}, steps{l.add("stock/a", 51), l.put("stock/c", `{"n":1}`)})
	l.wantIn(verdicts[1].Reason, "stock_n_check")
	l.wantIn(fmt.Sprint(verdicts[1].Step), "2")
	l.wantRows(verdicts[2], `stock/a={"n":150} stock/c={"n":1}`)
	l.want("SELECT * FROM stock ORDER BY k", "a,150;b,100;c,1")
	l.decide("refused refused refused accepted accepted", steps{l.put("stock/a", `{"n":"many"}`)}, steps{l.put("stock/a", `{"n":1.5}`)},
		steps{l.put("stock/a", `{}`)}, steps{l.delete("stock/c"), l.delete("stock/d")}, steps{l.add("stock/e", 2)})
	l.want("SELECT * FROM stock ORDER BY k", "a,150;b,100;e,2")
}

func staleAfterOutsider(l *lab) {
	l.start(stockSchema, stockConfig)
	a, b, c := l.get("stock/a"), l.get("stock/b"), l.get("stock/c")
	l.db.Run(l, "UPDATE stock SET n = 7 WHERE k = 'a'; DELETE FROM stock WHERE k = 'b'; INSERT INTO stock VALUES ('c', 9)")
	verdicts := l.decide("stale stale stale stale accepted",
		steps{l.put("stock/d", `{"n":1}`), a, l.put("stock/a", `{"n":1}`)}, steps{b, l.put("stock/b", `{"n":1}`)},
		steps{c, l.put("stock/c", `{"n":1}`)}, steps{c, l.delete("stock/c")}, steps{l.add("stock/a", 1)})
	l.wantRows(verdicts[0], `stock/d= stock/a={"n":7}`)
	l.wantIn(fmt.Sprintf("%d %s", verdicts[0].Step, verdicts[0].Found), `2 {"n":7}`)
	l.want("SELECT * FROM stock ORDER BY k", "a,8;c,9")
}

func boundsAgain(l *lab) {
	l.start(stockSchema+`CREATE TABLE odd (k text PRIMARY KEY, n numeric); INSERT INTO odd VALUES ('whole', 5), ('part', 5.0), ('none', NULL);
		CREATE TABLE wide (k text PRIMARY KEY, n bigint); INSERT INTO wide VALUES ('a', 9223372036854775806)`,
		stockConfig, collection("odd", "n"), collection("wide", "n"))
	l.decide("accepted stale accepted accepted stale stale accepted",
		steps{l.add("stock/a", -60)}, steps{l.add("stock/a", -41)}, steps{refused(l.add("stock/a", -41))},
		steps{l.atLeast("stock/a", 40), refused(l.atLeast("stock/a", 41))}, steps{l.atLeast("stock/a", 41)},
		steps{refused(l.add("stock/a", -40))}, steps{l.atLeast("stock/none", 0), l.add("stock/a", -40)})
	l.want("SELECT n FROM stock WHERE k = 'a'", "0")
	l.decide("accepted stale stale", steps{l.add("odd/whole", 1)}, steps{l.add("odd/part", 1)}, steps{l.add("odd/none", 1)})
	l.decide("accepted stale accepted refused", steps{l.add("wide/a", 1)}, steps{l.add("wide/a", 1)},
		steps{refused(l.add("wide/a", 1))}, steps{l.add("stock/b", math.MaxInt32)})
}

func callOrder(l *lab) {
	l.start(`CREATE TABLE parent (k text PRIMARY KEY, seat int UNIQUE); CREATE TABLE child (k text PRIMARY KEY, parent text REFERENCES parent)`,
		collection("parent", "seat"), collection("child", "parent"))
	l.one("accepted", l.get("child/c"), l.put("parent/p", `{"seat":1}`), l.put("child/c", `{"parent":"p"}`), l.put("parent/q", `{"seat":2}`))
	l.one("accepted", l.put("parent/p", `{"seat":0}`), l.put("parent/q", `{"seat":1}`), l.put("parent/p", `{"seat":2}`))
	l.want("SELECT * FROM parent ORDER BY k", "p,2;q,1")
	l.decide("refused refused", steps{l.put("child/d", `{"parent":"r"}`), l.put("parent/r", `{}`)}, steps{l.put("parent/r", `{"seat":1}`)})
}

func deferredConstraints(l *lab) {
	l.start(`CREATE TABLE parent (k text PRIMARY KEY, n int);
		CREATE TABLE child (k text PRIMARY KEY, parent text REFERENCES parent DEFERRABLE INITIALLY DEFERRED,
			strict text REFERENCES parent DEFERRABLE INITIALLY IMMEDIATE)`,
		collection("parent", "n"), collection("child", "parent", "strict"))
	childFirst := func(column, parent string) steps {
		return steps{l.put("child/"+parent, fmt.Sprintf(`{%q:%q}`, column, parent)), l.put("parent/"+parent, `{}`)}
	}
	// The second must not mend the first. The third relies on the deferral, and the fourth must not get one.
	l.decide("refused accepted accepted refused accepted",
		childFirst("parent", "p")[:1], childFirst("parent", "p")[1:], childFirst("parent", "q"), childFirst("strict", "r"), childFirst("parent", "s"))
	l.want("SELECT k FROM child ORDER BY k", "q;s")

	l.db.Run(l, "CREATE TABLE namesake (x text CONSTRAINT child_strict_fkey REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
	l.db.Run(l, "ALTER TABLE child RENAME CONSTRAINT child_parent_fkey TO x; ALTER TABLE namesake ADD CONSTRAINT x UNIQUE (x) DEFERRABLE")
	l.decide("accepted accepted refused", childFirst("parent", "t"), childFirst("parent", "u"), childFirst("strict", "v"))
}

func storedValue(l *lab) {
	l.start(`CREATE TABLE prices (k text PRIMARY KEY, price numeric(10,2), since date DEFAULT '2020-01-01')`, collection("prices", "price", "since"))
	const stored = `{"price":1.01,"since":"2020-01-01"}`
	for _, put := range []string{`{"price":1.005,"since":"2020-01-01"}`, `{"price":1.01}`} {
		v := l.one("stale", l.put("prices/a", put), l.saw("prices/a", put))
		l.wantIn(string(v.Found), stored)
		l.wantRows(v, "prices/a=")
	}
	l.wantRows(l.one("accepted", l.put("prices/a", `{"price":1.005}`), l.saw("prices/a", stored)), "prices/a="+stored)
	l.wantRecord("prices/a", stored)
}

const oddSchema = `CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE TYPE pair AS (a int, b text);
	CREATE TABLE odd (k text PRIMARY KEY, n int, name citext, doc jsonb, raw json, span interval, amount numeric, list int[],
		at timestamptz, f float8, bytes bytea, tags hstore, pair pair, pad char(4), needed jsonb NOT NULL DEFAULT 'null');
	INSERT INTO odd VALUES ('a', 1, 'bob', 'null', '{"z": 1e2,  "a": "\u00e9"}', '1 day', 1.5, '[2:3]={7,8}',
		'2020-01-01 12:00+02', 0.1::float8 + 0.2, 'x', 'a=>1', (1, 'x'), 'ab');`

var oddConfig = collection("odd", "n", "name", "doc", "raw", "span", "amount", "list", "at", "f", "bytes", "tags", "pair", "pad", "needed")

func hiddenChanges(l *lab) {
	// A json or hstore value that has spaces would always be compared stepwise.
	l.start(oddSchema+`UPDATE odd SET tags = NULL, doc = '{"x": 1.0}', raw = '{"z":1,"a":2}'`, oddConfig)
	for _, change := range []string{`name = 'Bob'`, `doc = '{"x": 1.00}'`, `span = '24 hours'`, `amount = 1.50`, `raw = '{"a":2,"z":1}'`} {
		get := l.get("odd/a")
		l.one("accepted", get)
		l.db.Run(l, "UPDATE odd SET "+change)
		l.one("stale", get)
	}
}

func untouchedColumns(l *lab) {
	l.start(oddSchema, oddConfig)
	const others = "SELECT name, doc IS NULL, doc, raw, span, amount, list, at, f, bytes, tags, pair, pad, needed FROM odd"
	before := l.db.Text(l, others)
	l.one("accepted", l.add("odd/a", 1))
	get := l.get("odd/a")
	l.wantIn(string(get.Before), `"raw":{"z":1e2,"a":"\u00e9"}`)
	version := l.db.Text(l, "SELECT ctid FROM odd")
	l.one("accepted", get, l.put("odd/a", string(get.Before)))
	l.want("SELECT ctid FROM odd", version)
	l.one("accepted", get, l.put("odd/a", strings.Replace(string(get.Before), `"n":2`, `"n":3`, 1)))
	l.want(others, before)

	const fresh = `{"n":null,"name":"é\"","doc":{"a":[1]},"raw":"x","span":"01:00:00","amount":1.50,"list":[1,null],"at":"2020-01-01T10:00:00+00:00",` +
		`"f":1e-300,"bytes":"\\x00","tags":null,"pair":{"a":2,"b":null},"pad":"a   ","needed":null}`
	l.one("accepted", l.put("odd/a", fresh), l.put("odd/b", fresh))
	l.wantRecord("odd/a", fresh)
	l.wantRecord("odd/b", fresh)

	nested := l.step("odd/a", &wire.Op{Kind: wire.Op_ADD, Field: "doc.count", Delta: 2})
	nested.Exact, nested.Before = true, []byte(fresh)
	l.decide("accepted stale", steps{nested}, steps{nested})
	l.wantRecord("odd/a", strings.Replace(fresh, `[1]}`, `[1],"count":2}`, 1))
}

// An SDK puts numbers, members and escapes back in its own spelling.
func respelledColumns(l *lab) {
	l.start(`CREATE TYPE part AS (f float8, doc jsonb);
		CREATE TABLE lists (k text PRIMARY KEY, n int, prices numeric[], docs jsonb[], part part);
		INSERT INTO lists VALUES ('a', 1, '[0:1]={1.50,2.00}', ARRAY['null', '{"b":1,"aa":"é"}']::jsonb[], (1e-5, 'null'))`,
		collection("lists", "n", "prices", "docs", "part"))
	const others = "SELECT prices, docs, part FROM lists"
	const respelled = `{"n":2,"prices":[1.5,2],"docs":[null,{"aa":"\u00e9","b":1}],"part":{"doc":null,"f":0.00001}}`
	before := l.db.Text(l, others)
	l.one("accepted", l.get("lists/a"), l.put("lists/a", respelled))
	l.want("SELECT n FROM lists", "2")
	l.want(others, before)
	l.one("accepted", l.get("lists/a"), l.put("lists/a", respelled))
	l.one("accepted", l.put("lists/a", respelled))
	l.want(others, before)

	l.one("accepted", l.get("lists/a"), l.put("lists/a", strings.Replace(respelled, "1.5", "1.50000000000000000001", 1)))
	l.want("SELECT prices FROM lists", "{1.50000000000000000001,2}")
	for _, zero := range []string{"0", "-0"} {
		l.one("accepted", l.get("lists/a"), l.put("lists/a", strings.Replace(respelled, "0.00001", zero, 1)))
		l.want("SELECT (part).f::text FROM lists", zero)
	}
}

func newColumn(l *lab) {
	l.start(stockSchema+"ALTER TABLE stock ADD note text; UPDATE stock SET note = 'kept'", stockConfig)
	before := string(l.load("stock/a").Value)
	l.config = strings.Replace(l.config, "['n']", "['note', 'n']", 1)
	l.open()
	l.one("accepted", l.saw("stock/a", before), l.put("stock/a", `{"n":1}`), l.saw("stock/a", `{"n":1}`))
	l.one("stale", l.saw("stock/a", before))
	l.wantRecord("stock/a", `{"note":"kept","n":1}`)
}

func cascades(l *lab) {
	l.start(stockSchema+`CREATE TABLE lines (k text PRIMARY KEY, item text REFERENCES stock ON DELETE CASCADE);`+
		trigger("take", "AFTER INSERT ON lines", "UPDATE stock SET n = n - 1 WHERE k = new.item"), stockConfig, collection("lines", "item"))
	a := l.get("stock/a")
	l.decide("accepted stale", steps{l.put("lines/1", `{"item":"a"}`)}, steps{a, l.put("stock/a", `{"n":5}`)})
	line := l.get("lines/1")
	l.decide("accepted stale", steps{l.delete("stock/a")}, steps{line})

	// Within one intent too. The verdict must not report a value that a trigger has changed since.
	b := l.get("stock/b")
	l.wantIn(string(l.one("stale", b, l.put("lines/2", `{"item":"b"}`), b).Found), `{"n":99}`)
	if rows := rowsOf(l.one("accepted", l.add("stock/b", 10), l.put("lines/2", `{"item":"b"}`))); strings.Contains(rows, "110") {
		l.Fatal(rows)
	}
	b = l.get("stock/b")
	l.one("accepted", b, l.put("lines/3", `{"item":"b"}`), l.put("stock/b", string(b.Before)))
	l.wantRecord("stock/b", `{"n":109}`)
}

func skippedWrites(l *lab) {
	l.start(stockSchema+"CREATE TABLE elsewhere (n int); INSERT INTO elsewhere VALUES (0)", stockConfig)
	update, add, insert, remove := l.put("stock/a", `{"n":1}`), l.add("stock/a", 1), l.put("stock/c", `{"n":1}`), l.delete("stock/a")
	const dropTrigger, dropRule = "DROP FUNCTION skip CASCADE", "DROP RULE skip ON stock"
	for _, c := range []struct {
		create, drop string
		writes       steps
	}{
		{trigger("skip", "BEFORE INSERT OR UPDATE OR DELETE ON stock", "RETURN NULL"), dropTrigger, steps{update, add, insert, remove}},
		{trigger("skip", "BEFORE UPDATE ON stock", "RETURN old"), dropTrigger, steps{update, add}},
		{trigger("skip", "BEFORE INSERT OR UPDATE ON stock", "new.k = 'moved'"), dropTrigger, steps{update, add, insert}},
		{"CREATE RULE skip AS ON UPDATE TO stock DO INSTEAD UPDATE elsewhere SET n = 1", dropRule, steps{update, add}},
		{"CREATE RULE skip AS ON INSERT TO stock DO INSTEAD NOTHING", dropRule, steps{insert}},
		{"CREATE RULE skip AS ON DELETE TO stock DO INSTEAD DELETE FROM elsewhere", dropRule, steps{remove}},
	} {
		l.db.Run(l, c.create)
		for _, write := range c.writes {
			l.wantIn(l.one("refused", write).Reason, "skipped the write")
		}
		l.db.Run(l, c.drop)
	}
	l.want("SELECT * FROM stock, elsewhere ORDER BY k", "a,100,0;b,100,0")
	l.db.Run(l, "CREATE RULE also AS ON UPDATE TO stock DO ALSO UPDATE elsewhere SET n = n + 1")
	l.one("accepted", add)
}

func redundantWrites(l *lab) {
	l.start(`CREATE TABLE prices (k text PRIMARY KEY, n int, price numeric(8,2)); INSERT INTO prices VALUES ('a', 1, 1.5);
		CREATE TRIGGER quiet BEFORE UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
		collection("prices", "n", "price"))
	l.one("accepted", l.put("prices/a", `{"n":1,"price":1.5}`), l.put("prices/a", `{"n":1,"price":1.501}`), l.add("prices/a", 0))
}

// asRole makes the driver a role that has only the given privileges, on a database where Sluice's tables exist.
func (l *lab) asRole(grants string) {
	l.one("accepted", l.call("nothing", "{}"))
	role := l.db.Text(l, "SELECT current_database()")
	l.db.Run(l, strings.ReplaceAll(`CREATE ROLE who LOGIN;
		GRANT SELECT, INSERT, UPDATE, DELETE ON sluice_progress, sluice_verdicts, sluice_calls TO who;`+grants, "who", role))
	l.url = strings.Replace(l.url, "postgres@", role+"@", 1)
	l.open()
}

func rowSecurity(l *lab) {
	l.start(stockSchema+`INSERT INTO stock VALUES ('hidden', 1); ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
		CREATE POLICY see ON stock FOR SELECT USING (k <> 'hidden'); CREATE POLICY write ON stock FOR ALL USING (k = 'a');
		CREATE POLICY add ON stock FOR INSERT WITH CHECK (true)`, stockConfig)
	l.asRole("GRANT ALL ON stock TO who")
	l.decide("accepted stale refused refused refused", steps{l.get("stock/b"), l.add("stock/a", 1)}, steps{l.saw("stock/b", "")},
		steps{l.add("stock/b", 1)}, steps{l.delete("stock/b")}, steps{l.put("stock/hidden", `{"n":2}`)})
	l.want("SELECT n FROM stock ORDER BY k", "101;100;1")
}

func plainRole(l *lab) {
	l.start(stockSchema+`CREATE TABLE prices (k text PRIMARY KEY, n int); INSERT INTO prices VALUES ('a', 1);
		CREATE TABLE journal (k text PRIMARY KEY, n int)`, stockConfig, collection("prices", "n"), collection("journal", "n"))
	l.asRole("GRANT SELECT ON stock, prices, journal TO who; GRANT UPDATE (n) ON stock TO who; GRANT INSERT ON journal TO who")
	l.wantIn(l.one("refused", l.get("prices/a"), l.add("stock/a", 1)).Reason, "may not lock rows")
	l.db.Run(l, "GRANT UPDATE (k) ON prices TO "+l.db.Text(l, "SELECT current_database()"))
	l.one("accepted", l.get("prices/a"), l.add("stock/a", 1), l.put("stock/b", `{"n":1}`), l.put("journal/1", `{"n":1}`))
	l.wantIn(l.one("refused", l.add("prices/a", 1)).Reason, "permission denied")
	if mistakes := l.driver.Check(l.Context(), l.catalog); len(mistakes) > 0 {
		l.Fatal(mistakes)
	}
}

func racingInsert(l *lab) {
	l.start(stockSchema+gateSchema, stockConfig, gateConfig)
	for key, write := range map[string]func(string) driver.Step{
		"stock/put":    func(key string) driver.Step { return l.put(key, `{"n":1}`) },
		"stock/delete": l.delete,
		"stock/add":    func(key string) driver.Step { return l.add(key, 1) },
		"stock/check":  func(key string) driver.Step { return l.atLeast(key, 0) },
	} {
		l.db.Run(l, "DELETE FROM gate")
		answer := l.inBackground(l.batch(steps{l.get(key), l.call("wait", "{}"), write(key)}))
		l.awaitGate()
		l.db.Run(l, "INSERT INTO stock VALUES ($1, 7)", strings.TrimPrefix(key, "stock/"))
		l.openGate()
		verdicts, _ := answer()
		l.wantRows(l.wantVerdicts(verdicts, "stale")[0], key+`={"n":7}`)
		l.wantRecord(key, `{"n":7}`)
		l.after++
	}

	// Here the other insert gets in after the last look at the row.
	l.db.Run(l, "DELETE FROM gate;"+trigger("slow", "BEFORE INSERT ON stock", "IF new.n = 1 THEN PERFORM wait(); END IF"))
	answer := l.inBackground(l.batch(steps{l.get("stock/late"), l.put("stock/late", `{"n":1}`)}))
	l.awaitGate()
	l.db.Run(l, "INSERT INTO stock VALUES ('late', 7)")
	l.openGate()
	verdicts, _ := answer()
	l.wantVerdicts(verdicts, "stale")
}

func ownInsert(l *lab) {
	l.start(stockSchema+"CREATE TABLE items (k text PRIMARY KEY, n int);"+
		trigger("open", "AFTER INSERT ON items", "INSERT INTO stock VALUES (new.k, 0)"), stockConfig, collection("items", "n"))
	l.one("accepted", l.get("stock/c"), l.put("items/c", `{}`), l.put("stock/c", `{"n":5}`))
	l.wantRecord("stock/c", `{"n":5}`)
}

func minRows(l *lab) {
	l.start(stockSchema, stockConfig, statement("clear", "bufferable", "UPDATE stock SET n = 0 WHERE k = $1", "params = ['{k}']\nmin_rows = 1"),
		statement("miscounted", "bufferable", "SELECT $1::int", ""))
	verdicts := l.decide("refused accepted refused", steps{l.add("stock/a", 1), l.call("clear", `{"k":"c"}`)},
		steps{l.call("clear", `{"k":"b"}`)}, steps{l.call("miscounted", "{}")})
	l.wantIn(verdicts[0].Reason, "matched 0 rows")
	l.want("SELECT n FROM stock ORDER BY k", "100;0")
}

func sqlReads(l *lab) {
	l.start(stockSchema, stockConfig, statement("any", "read", "SELECT k FROM stock", ""),
		statement("ranked", "read", "SELECT k FROM stock ORDER BY n, k", ""), statement("sneak", "read", "DELETE FROM stock", ""),
		statement("miscounted", "read", "SELECT $1::int", ""), statement("third", "read", "SELECT FROM stock WHERE k = 'c'", "min_rows = 1"))
	unordered, ranked, third := l.read("any"), l.read("ranked"), l.read("third")
	for _, mistaken := range []string{"sneak", "miscounted"} {
		if answer := l.send(mistaken, "{}"); answer.Kind != driver.Failed {
			l.Fatalf("%s gets %+v", mistaken, answer)
		}
	}
	l.one("accepted", unordered, ranked, third, l.add("stock/a", 1))
	l.want("SELECT k FROM stock", "b;a")
	l.decide("accepted stale accepted stale stale", steps{unordered}, steps{ranked}, steps{l.put("stock/c", `{"n":1}`)}, steps{unordered}, steps{third})
}

func alteredTable(l *lab) {
	l.start(`CREATE TABLE things (k int PRIMARY KEY, n int, at date); CREATE TABLE notes (at date)`, collection("things", "n", "at"),
		statement("note", "bufferable", "INSERT INTO notes VALUES ($1)", "params = ['{at}']"))
	const value = `{"n":1,"at":"2020-01-01T10:00:00"}`
	l.one("accepted", l.put("things/1", value), l.call("note", value))
	l.db.Run(l, "ALTER TABLE things ALTER at TYPE timestamp; ALTER TABLE notes ALTER at TYPE timestamp")
	l.one("accepted", l.put("things/2", value), l.call("note", value))
	l.wantRecord("things/2", value)
	l.want("SELECT max(at) FROM notes", "2020-01-01 10:00:00")
	l.db.Run(l, "ALTER TABLE things ALTER n TYPE bigint")
	l.one("accepted", l.put("things/3", `{"n":5000000000}`))
	l.db.Run(l, "ALTER TABLE things ALTER k TYPE bigint")
	l.wantRecord("things/5000000000", "")
	l.db.Run(l, "ALTER TABLE things ALTER k TYPE float8")
	l.wantIn(l.one("refused", l.add("things/1", 1)).Reason, "different spellings")
}

func generatedColumns(l *lab) {
	l.start(`CREATE TABLE things (k text PRIMARY KEY, n int, id int GENERATED ALWAYS AS IDENTITY, twice int GENERATED ALWAYS AS (2 * n) STORED)`,
		collection("things", "n", "id", "twice"))
	l.one("accepted", l.put("things/a", `{"n":1}`))
	id := l.db.Text(l, "SELECT id FROM things") // a try that ran out of time has used up a number
	l.one("accepted", l.get("things/a"), l.put("things/a", `{"n":2,"id":`+id+`,"twice":2}`), l.put("things/a", `{"n":3}`))
	l.wantRecord("things/a", `{"n":3,"id":`+id+`,"twice":6}`)
}

func hugeRow(l *lab) {
	l.start(`CREATE TABLE notes (k text PRIMARY KEY, note text); INSERT INTO notes VALUES ('a', 'short')`, collection("notes", "note"))
	get := l.get("notes/a")
	l.db.Run(l, "UPDATE notes SET note = repeat('x ', 10000000)")
	l.wantIn(l.load("notes/a").Reason, "max_answer")
	l.wantIn(l.decide("refused accepted", steps{get}, steps{l.put("notes/b", `{}`)})[0].Reason, "max_answer")
}
