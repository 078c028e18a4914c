//go:build integration

package pgdriver_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const shopSchema = `
	CREATE TABLE customers (k text PRIMARY KEY, name text); INSERT INTO customers VALUES ('ann'), ('bob');
	CREATE TABLE stock (k text PRIMARY KEY, n int NOT NULL CHECK (n >= 0)); INSERT INTO stock VALUES ('a', 10), ('b', 10);
	CREATE TABLE revenue (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO revenue VALUES ('all', 0);
	CREATE TABLE orders (k text PRIMARY KEY, customer text REFERENCES customers, n int CHECK (n < 100), id serial UNIQUE);
	CREATE TABLE lines (k text PRIMARY KEY, of text NOT NULL REFERENCES orders);`

var shopConfig = collection("customers", "name") + collection("stock", "n") + "held = { n = 'held' }\n" + collection("revenue", "n") + "pinned = true\n" +
	collection("orders", "customer", "n") + "sole_writer = true\n" + collection("lines", "of") + "own_keys = true\n" + adding("stock") + adding("revenue")

// adding declares a tool that adds to a collection's n, so that Check prints what its credits need.
func adding(records string) string {
	return "[tools.add_" + records + "]\nrecords = '" + records + "'\nkey = '{k}'\nop = 'add'\nfield = 'n'\namount = 'n'\n"
}

// startPromising runs the statements that Check prints, as an operator would.
func (l *lab) startPromising(schema, config string) {
	l.Helper()
	l.start(schema, config)
	l.mend()
}

// mend runs the SQL that `sluice tools check` would print.
func (l *lab) mend() {
	l.Helper()
	for _, mistake := range l.driver.Check(l.Context(), l.catalog) {
		if _, ddl, found := strings.Cut(mistake, "run: "); found {
			l.db.Run(l, ddl)
		}
	}
	l.open()
}

func (l *lab) unmet() string { return strings.Join(l.driver.Check(l.Context(), l.catalog), "\n") }

func shared(step driver.Step) driver.Step {
	step.Reservation = wire.Reservation_SHARED
	return step
}

func exclusive(step driver.Step) driver.Step {
	step.Reservation = wire.Reservation_EXCLUSIVE
	return step
}

func (l *lab) credit(resource string, n int64) driver.Step {
	return shared(l.step(resource, &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: n}))
}

func pass(kind wire.Pass_Kind, promise uint64, all ...driver.Step) driver.Intent {
	all = slices.Clone(all)
	for i, step := range all {
		if kind == wire.Pass_RELEASE {
			all[i] = driver.Step{Records: step.Records, Key: step.Key, Op: &wire.Op{}, Reservation: step.Reservation}
		}
	}
	return driver.Intent{Pass: driver.Pass{Kind: kind, Cluster: "c", Promise: promise, Guarded: true}, Steps: all}
}

func (l *lab) passes(intents ...driver.Intent) []*wire.Verdict {
	l.Helper()
	batch := l.batch(make([]steps, len(intents))...)
	for i, intent := range intents {
		batch.Intents[i].Pass, batch.Intents[i].Steps = intent.Pass, intent.Steps
	}
	return l.finish(batch)
}

func (l *lab) pass(want string, kind wire.Pass_Kind, promise uint64, all ...driver.Step) *wire.Verdict {
	l.Helper()
	return l.wantVerdicts(l.passes(pass(kind, promise, all...)), want)[0]
}

// wantEarly makes a first pass whose gateway must be told to prepare a write instead.
func (l *lab) wantEarly(reason string, promise uint64, all ...driver.Step) {
	l.Helper()
	v := l.pass("busy", wire.Pass_PROMISE, promise, all...)
	if l.wantIn(v.Reason, reason); v.Readiness != wire.Readiness_NEEDED {
		l.Fatalf("got %v, which would be tried again as it is", v)
	}
}

func (l *lab) wantFailure(sql, code string) {
	l.Helper()
	_, err := l.db.Exec(l.Context(), sql)
	if !strings.Contains(fmt.Sprint(err), code) {
		l.Fatalf("%.200s: got %v, want %s", sql, err, code)
	}
}

const shopState = `SELECT concat_ws(' ', (SELECT n || '/' || held FROM stock WHERE k = 'a'), (SELECT n FROM revenue), (SELECT count(*) FROM orders),
	(SELECT count(*) FROM lines), (SELECT count(*) FROM (SELECT promise FROM sluice_pins_stock UNION SELECT promise FROM sluice_pins_revenue
	UNION SELECT promise FROM sluice_guard.kept) promises))`

func (l *lab) shipment(order string, n int64) steps {
	return steps{
		exclusive(l.saw("orders/"+order, "")), shared(l.atLeast("stock/a", n)), shared(l.add("stock/a", -n)), l.credit("revenue/all", n),
		exclusive(l.put("orders/"+order, `{"n":1}`)), exclusive(l.put("lines/"+order, `{"of":"`+order+`"}`)),
	}
}

func TestPromises(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"other programs can neither see nor spoil one": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			if got := l.unmet(); got != "" {
				l.Fatal(got)
			}
			l.wantRows(l.pass("accepted", wire.Pass_PROMISE, 1, l.shipment("o1", 4)...), "")
			l.want(shopState, "10/4 0 0 0 1")
			l.wantFailure("UPDATE stock SET n = n - 7", "23514")
			for _, sql := range []string{"DELETE FROM stock", "UPDATE stock SET k = k || 'x'", "DELETE FROM revenue", "UPDATE revenue SET k = 'x'", "TRUNCATE stock"} {
				l.wantFailure(sql, "has pinned a row")
			}
			l.db.Run(l, "UPDATE stock SET n = n - 6; UPDATE revenue SET n = n + 100")
			l.pass("accepted", wire.Pass_APPLY, 1, l.shipment("o1", 4)...)
			l.want(shopState, "0/0 104 1 1 0")
		},
		"a release leaves nothing, and may be repeated": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.wantVerdicts(l.passes(pass(wire.Pass_PROMISE, 1, l.shipment("o1", 4)...), pass(wire.Pass_PROMISE, 2, l.shipment("o2", 3)...)), "accepted accepted")
			for range 2 {
				l.pass("accepted", wire.Pass_RELEASE, 1, l.shipment("o1", 4)...)
				l.want(shopState, "10/3 0 0 0 1")
			}
		},
		"all three passes fold": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.passes(pass(wire.Pass_PROMISE, 1, l.shipment("o1", 2)...), pass(wire.Pass_PROMISE, 2, l.shipment("o2", 2)...))
			batch := l.batch(nil, nil, nil, steps{l.add("stock/a", -1)}, steps{l.add("stock/a", -3)})
			for i, kind := range []wire.Pass_Kind{wire.Pass_APPLY, wire.Pass_RELEASE, wire.Pass_PROMISE} {
				intent := pass(kind, uint64(i+1), l.shipment(fmt.Sprint("o", i+1), 2)...)
				batch.Intents[i].Pass, batch.Intents[i].Steps = intent.Pass, intent.Steps
			}
			if verdicts, _ := l.driver.Fold(l.Context(), batch); !l.unfolded {
				l.wantVerdicts(verdicts, "accepted accepted accepted accepted busy") // released units are free only in the next fold
				l.want(shopState, "7/2 2 1 1 1")
			}
		},
		"what depends on its end is busy, and never refused": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.wantVerdicts(l.passes(pass(wire.Pass_PROMISE, 1, l.shipment("o1", 6)...), pass(wire.Pass_PROMISE, 2, l.shipment("o2", 6)...)), "accepted busy")
			l.decide("busy busy stale accepted busy", steps{l.add("stock/a", -5)}, steps{l.atLeast("stock/a", 5)}, steps{l.add("stock/a", -11)},
				steps{l.add("stock/a", -4)}, steps{l.add("stock/a", -1)})
			l.one("busy", l.delete("revenue/all"))
			answer := l.driver.Rehearse(l.Context(), soon(), steps{l.add("stock/a", -5), l.step("stock/a", &wire.Op{})})
			l.wantIn(string(answer.Value)+answer.Reason, `{"n":1}`)
			l.want(shopState, "6/6 0 0 0 1")
		},
		"a check holds its minimum, above the table's floor": func(l *lab) {
			l.startPromising("CREATE TABLE stock (k text PRIMARY KEY, n bigint NOT NULL CHECK (n >= -100)); INSERT INTO stock VALUES ('a', 10)",
				stockConfig+"held = { n = 'held' }\n")
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.atLeast("stock/a", 7)))
			l.wantFailure("UPDATE stock SET n = 6", "23514")
			l.db.Run(l, "UPDATE stock SET n = 7")
			l.pass("accepted", wire.Pass_APPLY, 1, shared(l.atLeast("stock/a", 7)))
			l.db.Run(l, "UPDATE stock SET n = -100")
		},
		"what the database would refuse is refused before the call": func(l *lab) {
			l.startPromising(shopSchema+"INSERT INTO orders VALUES ('old', 'bob'); INSERT INTO lines VALUES ('old', 'old')", shopConfig)
			take := shared(l.add("stock/a", -1))
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, take, exclusive(l.put("orders/o", `{"n":100}`))).Reason, "23514")
			l.wantIn(l.prepare("refused", 1, l.put("orders/o", `{"customer":"nobody","n":1}`)).Reason, "23503")
			for reason, step := range map[string]driver.Step{
				"must declare sole_writer": exclusive(l.put("lines/old", `{"of":"old"}`)), "must declare own_keys": exclusive(l.add("revenue/new", 1)),
				"make it a bigint": l.credit("stock/b", 1<<20), "refers to a row of public.customers": exclusive(l.put("orders/o", `{"customer":"ann","n":1}`)),
			} {
				l.wantEarly(reason, 1, take, step)
			}
			l.pass("stale", wire.Pass_PROMISE, 1, take, l.credit("revenue/deleted", 1))
			l.want(shopState, "10/0 0 1 1 0")
		},
		"a row may keep its parent, but not change it": func(l *lab) {
			l.startPromising(shopSchema+"INSERT INTO orders VALUES ('o', 'bob', 1)", shopConfig)
			put := func(value string) steps {
				return steps{exclusive(l.get("orders/o")), exclusive(l.put("orders/o", value))}
			}
			l.wantEarly("refers to a row of public.customers", 1, put(`{"customer":"ann","n":1}`)...)
			l.wantEarly("refers to a row of public.customers", 1, append(put(`{"customer":null}`), exclusive(l.put("orders/o", `{"customer":"bob"}`)))...)
			count := put(`{"customer":"bob","n":3}`)
			l.pass("accepted", wire.Pass_PROMISE, 1, count...)
			l.wantFailure("DELETE FROM customers WHERE k = 'bob'", "23503")
			l.db.Run(l, "UPDATE orders SET n = 2") // against sole_writer
			l.pass("stale", wire.Pass_APPLY, 1, count...)
			l.want(shopState, "10/0 0 1 0 1")
		},
		"only a cluster's own orphans are released": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.passes(pass(wire.Pass_PROMISE, 1, l.shipment("o1", 4)...), pass(wire.Pass_PROMISE, 2, l.shipment("o2", 3)...))
			l.one("busy", l.put("stock/a", `{"n":50}`))
			l.driver.ReleaseOrphans(l.Context(), soon(), "another", 9)
			l.want(shopState, "10/7 0 0 0 2")
			l.driver.ReleaseOrphans(l.Context(), soon(), "c", 2)
			l.want(shopState, "10/3 0 0 0 1")
		},
		"every promise that is accepted can be applied": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			dice, open, left := rand.New(rand.NewPCG(1, 2)), []driver.Intent{}, int64(10)
			for round := range uint64(40) {
				var batch []driver.Intent
				for i := range uint64(6) {
					if n := 1 + dice.Int64N(4); dice.IntN(3) == 0 && len(open) > 0 {
						batch, open = append(batch, pass(wire.Pass_APPLY+wire.Pass_Kind(dice.IntN(2)), open[0].Pass.Promise, open[0].Steps...)), open[1:]
					} else if dice.IntN(2) == 0 {
						batch = append(batch, pass(wire.Pass_PROMISE, 10*round+i+1, shared(l.add("stock/a", -n))))
					} else {
						batch = append(batch, driver.Intent{Steps: steps{l.add("stock/a", 3*n-7)}})
					}
				}
				for i, v := range l.passes(batch...) {
					switch kind := batch[i].Pass.Kind; {
					case v.Kind == wire.Verdict_REFUSED, v.Kind != wire.Verdict_ACCEPTED && kind > wire.Pass_PROMISE:
						l.Fatalf("%v got %v", kind, v)
					case v.Kind == wire.Verdict_ACCEPTED && kind == wire.Pass_PROMISE:
						open = append(open, batch[i])
					case v.Kind == wire.Verdict_ACCEPTED:
						left += batch[i].Steps[0].Op.Delta
					}
				}
				var held int64
				for _, promise := range open {
					held -= promise.Steps[0].Op.Delta
				}
				l.want(shopState, fmt.Sprintf("%d/%d 0 0 0 %d", left, held, len(open)))
			}
		},
	})
}

func TestTheConditionsOfAPromise(t *testing.T) {
	checks := map[string]func(*lab){}
	for schema, c := range map[string]struct{ declared, want string }{
		"ALTER TABLE t ADD CHECK (n <= 150)":                                {"pinned = true", "an upper bound"},
		"ALTER TABLE t ADD CHECK (n >= 0 OR m > 0)":                         {"pinned = true", "more than a plain bound"},
		"ALTER TABLE t ADD CHECK (abs(n) > 3)":                              {"pinned = true", "more than a plain bound"},
		"ALTER TABLE t ADD CHECK (n >= m)":                                  {"held = { n = 'held' }", "more than a plain bound"},
		"CREATE UNIQUE INDEX ON t (n)":                                      {"pinned = true", "depends on the column"},
		"ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * n) STORED":    {"pinned = true", "depends on the column"},
		"CREATE UNIQUE INDEX rival ON t (m)":                                {"sole_writer = true", "through rival"},
		"ALTER TABLE t ADD CHECK (m < extract(year FROM now()))":            {"sole_writer = true", "never_refuses"},
		trigger("audit", "AFTER UPDATE ON t", "NULL"):                       {"held = { n = 'held' }", "never_refuses"},
		trigger("vouched", "AFTER UPDATE ON t", "NULL"):                     {"held = { n = 'held' }\nnever_refuses = true", ""},
		"CREATE UNIQUE INDEX ON t (m, k); CREATE INDEX ON t (n)":            {"sole_writer = true\npinned = true", ""},
		"ALTER TABLE t ALTER n DROP NOT NULL, ADD CHECK (n > 2 AND m <= 9)": {"held = { n = 'held' }", ""},
		"ALTER TABLE t ADD UNIQUE (k, m); CREATE TABLE c (k text, m int, CONSTRAINT child FOREIGN KEY (k, m) REFERENCES t (k, m))": {"sole_writer = true", "through child"},
		"CREATE TABLE whole (LIKE t) PARTITION BY RANGE (n); ALTER TABLE whole ATTACH PARTITION t FOR VALUES FROM (0) TO (9)":      {"pinned = true", "depends on the column"},
	} {
		checks[schema] = func(l *lab) {
			const tool = "\n[tools.add]\nrecords = 't'\nkey = '{k}'\nop = 'add'\nfield = 'n'\namount = 'n'\n"
			l.startPromising("CREATE TABLE t (k text PRIMARY KEY, n int NOT NULL, m int); INSERT INTO t VALUES ('a', 5, 1);"+schema, collection("t", "n", "m")+c.declared+tool)
			write := l.credit("t/a", 1)
			if strings.Contains(c.declared, "sole_writer") {
				write = exclusive(l.put("t/a", `{"n":6,"m":2}`))
			}
			if got := l.unmet(); c.want != "" {
				l.wantIn(got, c.want)
				l.wantEarly(c.want, 1, write)
				return
			} else if got != "" {
				l.Fatal(got)
			}
			l.pass("accepted", wire.Pass_PROMISE, 1, write)
			l.want("SELECT n FROM t", "5")
			l.pass("accepted", wire.Pass_APPLY, 1, write)
			l.want("SELECT n FROM t", "6")
		}
	}
	runAll(t, checks)
}
