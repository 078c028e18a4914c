//go:build integration

package pgdriver_test

import (
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const readSchema = shopSchema + `CREATE VIEW names AS SELECT name FROM customers; CREATE MATERIALIZED VIEW copied AS TABLE customers;
	CREATE TABLE bans (k text) PARTITION BY LIST (k); CREATE TABLE other_bans PARTITION OF bans DEFAULT;
	CREATE FUNCTION banned() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM bans); END $$;
	CREATE FUNCTION hidden() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE 'TABLE ba' || 'ns'; END $$;`

// promisableRead declares the tool look.
func promisableRead(sql string) string {
	return strings.Replace(statement("look", "read", sql, ""), "tier =", "resources = ['seen']\ntier =", 1)
}

// startLooking returns the steps of a workflow that makes a SQL read and takes stock.
func (l *lab) startLooking(sql string) steps {
	l.startPromising(readSchema, shopConfig+promisableRead(sql))
	l.want("SELECT ''", l.unmet())
	return steps{l.read("look"), shared(l.add("stock/a", -1))}
}

func TestWhatAPromiseHasReadBySQLIsKept(t *testing.T) {
	const rename = "UPDATE customers SET name = 'x'"
	checks := map[string]func(*lab){
		"from a writer that began before it": func(l *lab) {
			order := l.startLooking("TABLE names")
			writer := l.outsider(rename)
			l.pass("busy", wire.Pass_PROMISE, 1, order...)
			l.must(writer.Commit(l.Context()))
			l.await(func() bool { return kinds(l.passes(pass(wire.Pass_PROMISE, 1, order...))) == "stale" })
		},
		"from an older snapshot and from a lane, but not from a rehearsal": func(l *lab) {
			order := l.startLooking("TABLE names")
			older := l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, order...)
			l.wantIn(older(rename), "awaits the answer")
			put := l.put("customers/bob", `{"name":"x"}`)
			l.one("busy", put) // as when its gateway has yet to learn of a trigger or a view
			if answer := l.driver.Rehearse(l.Context(), soon(), steps{put, l.step("customers/bob", &wire.Op{})}); answer.Kind != driver.Done {
				l.Fatal(answer)
			}
		},
		"but not from held units, nor from its own writes": func(l *lab) {
			order := l.startLooking("SELECT sum(n) FROM stock")
			l.pass("accepted", wire.Pass_PROMISE, 1, order...)
			l.pass("accepted", wire.Pass_PROMISE, 2, shared(l.atLeast("stock/b", 1)))
			l.pass("accepted", wire.Pass_RELEASE, 2, shared(l.atLeast("stock/b", 1)))
			l.pass("accepted", wire.Pass_APPLY, 1, order[1])
		},
		"and a refused writer gets a turn": func(l *lab) {
			order, last := l.startLooking("TABLE names"), uint64(2)
			l.pass("accepted", wire.Pass_PROMISE, 1, order...)
			l.pass("accepted", wire.Pass_PROMISE, 2, order...)
			l.await(func() bool {
				l.db.Run(l, "SELECT setval('sluice_guard.turn', 1)")
				l.wantFailure(rename, "40001")
				last++
				return kinds(l.passes(pass(wire.Pass_PROMISE, last, order[0], l.credit("revenue/all", 1)))) == "busy"
			})
			l.await(func() bool { return kinds(l.passes(pass(wire.Pass_PROMISE, last, order...))) == "accepted" })
		},
		"or the promise is refused with the remedy": func(l *lab) {
			order := l.startLooking("SELECT hidden()")
			_, remedy, _ := strings.Cut(l.pass("refused", wire.Pass_PROMISE, 1, order...).Reason, "run: ")
			l.db.Run(l, remedy)
			l.pass("accepted", wire.Pass_PROMISE, 1, order...)
			l.wantFailure("INSERT INTO bans VALUES ('ann')", "40001")
		},
		"which a materialized view cannot be": func(l *lab) {
			l.wantIn(l.pass("refused", wire.Pass_PROMISE, 1, l.startLooking("TABLE copied")...).Reason, "ordinary table")
		},
	}
	for read, change := range map[string]string{
		"SELECT count(*) FROM customers": "DELETE FROM customers",
		"TABLE names":                    rename,
		"SELECT banned()":                "INSERT INTO other_bans VALUES ('ann')",
		"SELECT 1 / banned()":            "INSERT INTO bans VALUES ('ann')",
		"TABLE bans":                     "TRUNCATE other_bans",
		"TABLE other_bans":               "TRUNCATE bans",
	} {
		checks["until its apply: "+read] = func(l *lab) {
			order := l.startLooking(read)
			l.pass("accepted", wire.Pass_PROMISE, 1, order...)
			l.wantFailure(change, "40001")
			l.db.Run(l, "UPDATE revenue SET n = 1")
			l.pass("accepted", wire.Pass_APPLY, 1, order[1])
			l.db.Run(l, change)
		}
	}
	runAll(t, checks)
}
