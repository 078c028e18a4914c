//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestTables(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"a key has one spelling":                           oneSpelling,
		"a table whose rows could have two names is unfit": unfitTables,
		"a load does not depend on the server's settings":  fixedSettings,
		"a partitioned table holds records":                partitioned,
		"what a table's types rule out is refused early":   vetted,
		"a valid write is not refused after ALTER TABLE":   vettedAfterAlter,
		"a rehearsal finds what would be stored":           rehearsed,
		"a statement's parameters are vetted":              vettedCalls,
		"check names a missing privilege":                  missingPrivileges,
	})
}

func oneSpelling(l *lab) {
	l.db.Run(l, "CREATE EXTENSION citext; CREATE DOMAIN email AS citext")
	for i, c := range []struct{ typ, key, alias string }{
		{"int", "7", "007"},
		{"citext", "bob", "Bob"},
		{"email", "bob", "BOB"},
		{"numeric", "1.5", "1.50"},
		{"numeric(6,2)", "1.50", "1.5"},
		{"char(4)", "ab", "ab "},
		{"varchar(2)", "ab", "ab "},
		{"bool", "true", "yes"},
		{"date", "2020-01-02", "20200102"},
		{"timestamptz", "2020-01-01 10:00:00+00", "2020-01-01 12:00:00+02"},
		{"uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"},
	} {
		name := fmt.Sprint("t", i)
		l.start(fmt.Sprintf("CREATE TABLE %s (k %s PRIMARY KEY, n int); INSERT INTO %[1]s VALUES ('%[3]s', 1)", name, c.typ, c.alias), collection(name, "n"))
		l.wantIn(l.load(name+"/"+c.alias).Reason, fmt.Sprintf("must be spelled %q", c.key))
		l.decide("refused accepted stale", steps{l.put(name+"/"+c.alias, `{}`)}, steps{l.add(name+"/"+c.key, -1)}, steps{l.add(name+"/"+c.key, -1)})
		l.wantRecord(name+"/"+c.key, `{"n":0}`)
	}
}

func unfitTables(l *lab) {
	const columns = "(k text PRIMARY KEY, n int)"
	l.db.Run(l, "CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false); CREATE TABLE base "+columns)
	for i, c := range []struct{ schema, also, reason string }{
		{"CREATE TABLE T (k float8 PRIMARY KEY, n int)", "", "different spellings"},
		{"CREATE TABLE T (k interval PRIMARY KEY, n int)", "", "different spellings"},
		{"CREATE TABLE T (k jsonb PRIMARY KEY, n int)", "", "different spellings"},
		{"CREATE TABLE T (k text COLLATE loose PRIMARY KEY, n int)", "", "different spellings"},
		{"CREATE VIEW T AS SELECT * FROM base", "", "is a view"},
		{"CREATE TABLE T " + columns + "; CREATE TABLE heir () INHERITS (T)", "", "inherit"},
		{"CREATE UNLOGGED TABLE T " + columns, "", "SET LOGGED"},
		{"CREATE TABLE T (k text, n int, UNIQUE (k, n)); CREATE UNIQUE INDEX ON T (k) WHERE n > 0", "", "unique index"},
		{"CREATE TABLE T " + columns, strings.Replace(collection("twin", "n"), "'twin'", "'public.T'", 1), "two names"},
		{"CREATE TABLE T " + columns + " PARTITION BY LIST (k); CREATE TABLE part PARTITION OF T DEFAULT", collection("part", "n"), "two names"},
		{"SELECT", "", "there is no table"},
	} {
		name := fmt.Sprint("t", i)
		named := strings.NewReplacer(" T ", " "+name+" ", "(T)", "("+name+")", ".T'", "."+name+"'")
		l.start(named.Replace(c.schema), collection(name, "n"), named.Replace(c.also))
		l.wantIn(l.load(name+"/1").Reason, c.reason)
		l.wantIn(l.one("refused", l.add(name+"/1", 1)).Reason, c.reason)
		l.wantIn(strings.Join(l.driver.Check(l.Context(), l.catalog), "\n"), c.reason)
	}
}

func fixedSettings(l *lab) {
	l.start(oddSchema, oddConfig)
	get := l.get("odd/a")
	for _, setting := range []string{"TimeZone = 'Asia/Tokyo'", "IntervalStyle = iso_8601", "extra_float_digits = -5", "bytea_output = escape"} {
		l.db.Run(l, "ALTER DATABASE "+l.db.Text(l, "SELECT current_database()")+" SET "+setting)
	}
	l.open()
	l.wantRecord("odd/a", string(get.Before))
	l.one("accepted", get)
}

func partitioned(l *lab) {
	l.start(`CREATE TABLE stock (k text PRIMARY KEY, n int) PARTITION BY LIST (k);
		CREATE TABLE a PARTITION OF stock FOR VALUES IN ('a'); CREATE TABLE b PARTITION OF stock FOR VALUES IN ('b');`+
		trigger("skip", "BEFORE UPDATE ON b", "RETURN old"), stockConfig)
	l.decide("accepted accepted refused refused", steps{l.add("stock/a", 1), l.add("stock/b", 1)}, steps{l.add("stock/a", 1)},
		steps{l.add("stock/b", 1)}, steps{l.add("stock/c", 1)})
}

// wantVetted vets a step on the record as it is now. refusal is "" if it must pass.
func (l *lab) wantVetted(step driver.Step, refusal string) {
	l.Helper()
	if step.Call == nil {
		step.Before = l.load(step.Records.Name + "/" + step.Key).Value
	}
	answer := l.driver.Vet(l.Context(), soon(), &step)
	if (answer.Kind == driver.Done) != (refusal == "") {
		l.Fatalf("%v: got %+v, want %q", step.Op, answer, refusal)
	}
	l.wantIn(answer.Reason, refusal)
}

func vetted(l *lab) {
	l.start(`CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE colour AS ENUM ('red');
		CREATE TABLE t (k text PRIMARY KEY, n int NOT NULL, owner text NOT NULL, code varchar(2), price numeric(4,2),
			size positive, colour colour, at date, list int[]);
		INSERT INTO t VALUES ('a', 2147483647, 'x')`, collection("t", "n", "code", "price", "size", "colour", "at", "list"))
	for members, refusal := range map[string]string{
		`"n":1,"code":"éé","price":99.994,"size":1,"colour":"red","at":"2020-02-29","list":[1]`: "",

		`"n":"7"`:                 "",
		`"n":"many"`:              `"n" has the type integer`,
		`"n":1.5`:                 "22P02",
		`"n":2147483648`:          "22003",
		`"n":null`:                "cannot be null",
		`"code":"a"`:              `must have the member "n"`,
		`"n":1,"code":"abc"`:      "22001",
		`"n":1,"price":99.995`:    "22003",
		`"n":1,"size":0`:          "23514",
		`"n":1,"colour":"blue"`:   "22P02",
		`"n":1,"at":"2021-02-29"`: "22008",
		`"n":1,"list":["x"]`:      "22P02",
	} {
		put := l.put("t/a", "{"+members+"}")
		l.wantVetted(put, refusal)
		if refusal != "" {
			l.one("refused", put) // Vet must refuse only what the database would
		}
	}
	l.wantVetted(l.add("t/a", -1), "")
	l.wantVetted(l.add("t/a", 1), "22003")
	l.wantVetted(l.add("t/b", 1), `"owner" is NOT NULL`)
	l.wantVetted(l.delete("t/b"), "")

	l.db.Run(l, trigger("fill", "BEFORE INSERT ON t", "new.owner = 'x'"))
	l.wantVetted(l.add("t/b", 1), "")
}

func vettedAfterAlter(l *lab) {
	l.start(stockSchema, stockConfig)
	big, null := l.put("stock/a", `{"n":-5000000000}`), l.put("stock/a", `{"n":null}`)
	l.wantVetted(big, "22003")
	l.db.Run(l, "ALTER TABLE stock ALTER n TYPE bigint")
	l.wantVetted(big, "")
	l.wantVetted(null, "cannot be null")
	l.db.Run(l, "ALTER TABLE stock ALTER n DROP NOT NULL")
	l.wantVetted(null, "")
}

func vettedCalls(l *lab) {
	l.start(stockSchema, statement("set", "bufferable", "UPDATE stock SET n = $1", "params = ['{n}']"))
	l.wantVetted(l.call("set", `{"n":1}`), "")
	l.wantVetted(l.call("set", `{"n":"many"}`), "22P02")
	l.wantVetted(l.call("set", `{"n":-5000000000}`), "22003")
	l.wantVetted(l.call("nothing", `{}`), "")
	l.db.Run(l, "ALTER TABLE stock ALTER n TYPE bigint")
	l.wantVetted(l.call("set", `{"n":-5000000000}`), "")
	l.want("SELECT n FROM stock", "100;100")
}

func missingPrivileges(l *lab) {
	l.start(stockSchema, stockConfig, "[tools.take]\nrecords = 'stock'\nop = 'add'\nkey = 'a'\nfield = 'n'\namount = -1\n")
	l.asRole("")
	role := l.db.Text(l, "SELECT current_database()")
	for _, c := range []struct{ change, mistake string }{
		{"SELECT", "permission denied for table stock"},
		{"GRANT SELECT ON stock TO who", "neither INSERT nor UPDATE"},
		{"GRANT DELETE ON stock TO who", "grant it UPDATE"},
		{"REVOKE DELETE ON sluice_verdicts FROM who", "DELETE on sluice_verdicts"},
		{"DROP TABLE sluice_progress", "may not create them"},
	} {
		l.db.Run(l, strings.ReplaceAll(c.change, "who", role))
		l.wantIn(strings.Join(l.driver.Check(l.Context(), l.catalog), "\n"), c.mistake)
	}
}

func rehearsed(l *lab) {
	l.start(`CREATE TABLE stock (k text PRIMARY KEY, n numeric(8,-1) CHECK (n < 1000)); INSERT INTO stock VALUES ('b', 50)`, stockConfig)
	rehearse := func(writes ...driver.Step) driver.Answer {
		return l.driver.Rehearse(l.Context(), soon(), append(writes, l.step("stock/b", &wire.Op{Kind: wire.Op_GET})))
	}
	finds := func(want string, writes ...driver.Step) {
		l.Helper()
		if answer := rehearse(writes...); answer.Kind != driver.Done || string(answer.Value) != want {
			l.Fatalf("got %+v with %s, want %s", answer, answer.Value, want)
		}
	}
	takeAll := l.step("stock/b", &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: -24, Min: new(int64)})
	finds(`{"n":20}`, l.put("stock/b", `{"n":24}`), takeAll)
	l.wantIn(rehearse(l.put("stock/b", `{"n":5000}`)).Reason, "23514")

	lock := l.outsider("SELECT FROM stock FOR UPDATE")
	finds(`{"n":50}`, l.put("stock/a", `{"n":10}`))
	if answer := rehearse(takeAll); answer.Kind != driver.Retry || !answer.Particular {
		l.Fatalf("on a locked row: got %+v", answer)
	}
	l.must(lock.Rollback(l.Context()))

	l.db.Run(l, trigger("spill", "AFTER INSERT ON stock", "UPDATE stock SET n = n + 10 WHERE k = 'b'"))
	l.open()
	finds(`{"n":60}`, l.put("stock/a", `{"n":10}`))
	l.want("SELECT string_agg(k || n, ' ') FROM stock", "b50")
}

func TestCheckNamesAColumnOrARoleThatAToolCannotUse(t *testing.T) {
	const covers = "[tools.covers]\nrecords = 'stock'\nop = 'check'\nkey = 'a'\nfield = 'n'\nmin = 1\n"
	check := func(l *lab) string { return strings.Join(l.driver.Check(l.Context(), l.catalog), "\n") }
	runAll(t, map[string]func(*lab){
		"a fraction": func(l *lab) {
			l.start("CREATE TABLE stock (k text PRIMARY KEY, n numeric(14,2))", stockConfig, covers)
			l.wantIn(check(l), `the column "n" has the type numeric(14,2)`)
			for _, fit := range []string{"numeric(14,0)", "numeric(14,-1)", "numeric"} {
				l.db.Run(l, "ALTER TABLE stock ALTER n TYPE "+fit)
				if mistakes := check(l); mistakes != "" {
					l.Errorf("%s: %s", fit, mistakes)
				}
			}
		},
		"only SELECT": func(l *lab) {
			l.start(stockSchema, stockConfig, covers)
			l.asRole("GRANT SELECT ON stock TO who")
			l.wantIn(check(l), "may not lock rows")
		},
	})
}
