//go:build integration

package pgdriver_test

import (
	"math"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

const (
	keptSchema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2);
		CREATE TABLE t (k text PRIMARY KEY, n int NOT NULL, m int); INSERT INTO t VALUES ('a', 5, 1);`
	soleWriter, heldUnits = "sole_writer = true\n", "held = { n = 'held' }\n"
)

var keptConfig = adding("t") + collection("t", "n", "m")

func TestAnInsertThatWouldFailIsNotPromised(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct{ schema, declared, grants, want string }{
		"a generated column overflows": {schema: "ALTER TABLE t ADD total int GENERATED ALWAYS AS (n * m) STORED", want: "22003"},
		"a sequence has run out":       {schema: "ALTER TABLE t ADD id smallserial; SELECT setval('t_id_seq', 32767)", want: "2200H"},
		"a sequence is not granted":    {schema: "ALTER TABLE t ADD id serial", grants: "GRANT ALL ON t, sluice_guard.kept TO who", want: "42501"},
		"the pins are not granted":     {declared: "pinned = true\n", grants: "GRANT ALL ON t TO who", want: "SELECT, INSERT and DELETE"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising(keptSchema+c.schema, keptConfig+soleWriter+c.declared)
			if c.grants != "" {
				l.asRole(c.grants)
			}
			small, large := exclusive(l.put("t/b", `{"n":1,"m":1}`)), exclusive(l.put("t/c", `{"n":100000,"m":100000}`))
			verdicts := l.passes(pass(wire.Pass_PROMISE, 1, small), pass(wire.Pass_PROMISE, 2, large))
			if l.wantIn(verdicts[1].Reason, c.want); verdicts[1].Readiness != wire.Readiness_NEEDED {
				l.wantVerdicts(verdicts[1:], "refused")
			}
		}
	}
	runAll(t, checks)
}

func TestAPromiseIsKept(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"no foreign key changes an exclusive row": func(l *lab) {
			l.startPromising(keptSchema+"ALTER TABLE t ADD FOREIGN KEY (m) REFERENCES parent ON DELETE SET NULL ON UPDATE CASCADE", keptConfig+soleWriter)
			for _, write := range (steps{l.add("t/a", -1), l.put("t/a", `{"n":5,"m":2}`)}) {
				l.wantEarly("refers to a row of public.parent", 1, exclusive(l.get("t/a")), exclusive(write))
			}
		},
		"a take needs the right to update its field, and not only the held column": func(l *lab) {
			l.startPromising(keptSchema+"INSERT INTO t VALUES ('b', 5, 1)", keptConfig+heldUnits)
			l.asRole("GRANT SELECT, UPDATE (held) ON t TO who; GRANT ALL ON sluice_pins_t, sluice_guard.kept TO who")
			for _, v := range l.passes(pass(wire.Pass_PROMISE, 1, shared(l.add("t/a", -1))), pass(wire.Pass_PROMISE, 2, shared(l.add("t/b", -1)))) {
				l.wantIn(v.Reason, "42501")
			}
		},
		"one statement cannot replace a pinned row": func(l *lab) {
			l.startPromising(keptSchema, keptConfig+heldUnits)
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -5)))
			l.wantFailure("WITH old AS (DELETE FROM t RETURNING k) INSERT INTO t SELECT k, 0 FROM old", "has pinned a row")
		},
		"a migration of the held column leaves no units held": func(l *lab) {
			l.startPromising(keptSchema, keptConfig+heldUnits)
			take := shared(l.add("t/a", -2))
			l.pass("accepted", wire.Pass_PROMISE, 1, take)
			l.db.Run(l, forced+"ALTER TABLE t ALTER held DROP DEFAULT; ALTER TABLE t RENAME held TO kept")
			l.pass("refused", wire.Pass_RELEASE, 1, take)
			l.db.Run(l, forced+"ALTER TABLE t RENAME kept TO held")
			l.pass("accepted", wire.Pass_RELEASE, 1, take)
			l.want("SELECT held FROM t", "0")
		},
		"a release needs the declaration of the units that it holds": func(l *lab) {
			l.startPromising(keptSchema, keptConfig+heldUnits)
			l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -2)))
			l.start("SELECT", keptConfig)
			l.wantIn(l.pass("refused", wire.Pass_RELEASE, 1, shared(l.add("t/a", -2))).Reason, "no longer declares held")
			l.start("SELECT", keptConfig+heldUnits)
			l.pass("accepted", wire.Pass_RELEASE, 1, shared(l.add("t/a", -2)))
			l.want("SELECT held FROM t", "0")
		},
		"an apply whose pin has gone does not wait for its own units": func(l *lab) {
			l.startPromising(keptSchema, keptConfig+heldUnits)
			take := shared(l.add("t/a", -5))
			l.pass("accepted", wire.Pass_PROMISE, 1, take)
			l.db.Run(l, "TRUNCATE sluice_pins_t")
			l.pass("refused", wire.Pass_APPLY, 1, take)
		},
		"a check names what no promise could get past": func(l *lab) {
			l.startPromising(keptSchema+"ALTER TABLE t ALTER n TYPE smallint", keptConfig+"own_keys = true\npinned = true\n")
			l.wantIn(l.unmet(), "make it a bigint")
		},
	})
}

func TestAPromiseGoesByTheConstraintsOfItsOwnMoment(t *testing.T) {
	const partitioned = `CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL, m int) PARTITION BY LIST (k);
		CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES ('a', 5, 1);`
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct{ schema, declared, migration, want string }{
		"a partitioned table's check": {partitioned, "pinned = true\n", "ALTER TABLE t ADD CHECK (n <= 100)", "an upper bound"},
		"a partition's check":         {partitioned, "pinned = true\n", "ALTER TABLE part ADD CHECK (n <= 100)", "an upper bound"},
		"a partition's unique index":  {partitioned, soleWriter, "CREATE UNIQUE INDEX ON part (n)", "rule out a put"},
		"unlogged pins":               {keptSchema, "pinned = true\n", "ALTER TABLE sluice_pins_t SET UNLOGGED", "must be a logged table"},
		"a rule on the pins":          {keptSchema, heldUnits, "CREATE RULE keep AS ON DELETE TO sluice_pins_t DO INSTEAD NOTHING", "no trigger, rule or policy"},
		"a trigger on the pins": {keptSchema, heldUnits, "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;" +
			"CREATE TRIGGER keep BEFORE DELETE ON sluice_pins_t EXECUTE FUNCTION keep()", "no trigger, rule or policy"},
		"a key to a parent": {keptSchema, soleWriter, "ALTER TABLE t ADD FOREIGN KEY (m) REFERENCES parent ON DELETE CASCADE", "refers to a row"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising(c.schema, keptConfig+c.declared)
			credit := steps{l.credit("t/a", 1)}
			if c.declared == soleWriter {
				credit = steps{exclusive(l.get("t/a")), exclusive(l.add("t/a", 1))}
			}
			l.pass("accepted", wire.Pass_PROMISE, 1, credit...)
			l.pass("accepted", wire.Pass_RELEASE, 1, credit...)
			l.db.Run(l, c.migration)
			l.wantEarly(c.want, 2, credit...)
		}
	}
	checks["a revoked DELETE on the pins"] = func(l *lab) {
		l.startPromising(keptSchema, keptConfig+heldUnits)
		l.asRole("GRANT ALL ON t, sluice_pins_t, sluice_guard.kept TO PUBLIC")
		l.pass("accepted", wire.Pass_PROMISE, 1, shared(l.add("t/a", -1)))
		l.db.Run(l, forced+"REVOKE DELETE ON sluice_pins_t FROM PUBLIC")
		l.wantEarly("SELECT, INSERT and DELETE", 2, shared(l.add("t/a", -1)))
	}
	runAll(t, checks)
}

func TestAPromisedCreditKeepsItsRoom(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, declared := range map[string]string{"pinned": "pinned = true\n", "held": heldUnits} {
		start := func(l *lab) driver.Step {
			l.startPromising(keptSchema, keptConfig+declared)
			return l.credit("t/a", 9)
		}
		checks[name+", from another program"] = func(l *lab) {
			credit := start(l)
			l.pass("accepted", wire.Pass_PROMISE, 1, credit)
			l.pass("accepted", wire.Pass_PROMISE, 2, credit)
			l.wantFailure("UPDATE t SET n = 2147483647", "no room")
			l.db.Run(l, "UPDATE t SET n = 2147483647 - 2 * 16383")
			l.pass("accepted", wire.Pass_APPLY, 1, credit)
			l.pass("accepted", wire.Pass_APPLY, 2, credit)
			l.db.Run(l, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 2147483647")
		}
		checks[name+", from a program with an older snapshot"] = func(l *lab) {
			credit := start(l)
			older := l.olderSnapshot()
			l.pass("accepted", wire.Pass_PROMISE, 1, credit)
			l.wantIn(older("UPDATE t SET n = 2147483647"), "no room")
		}
		checks[name+", from a role that cannot read the pins"] = func(l *lab) {
			credit := start(l)
			role := l.db.Text(l, "SELECT current_database()")
			l.db.Run(l, "CREATE ROLE "+role+"; GRANT SELECT, UPDATE ON t TO "+role)
			fill := "SET LOCAL ROLE " + role + "; UPDATE t SET n = 2147483647"
			l.pass("accepted", wire.Pass_PROMISE, 1, credit)
			l.wantFailure(fill, "no room")
			l.pass("accepted", wire.Pass_APPLY, 1, credit)
			l.db.Run(l, fill)
		}
		checks[name+", from a workflow in the same batch"] = func(l *lab) {
			credit := start(l)
			fill := l.add("t/a", math.MaxInt32-5)
			l.wantVerdicts(l.passes(pass(wire.Pass_PROMISE, 1, credit), pass(wire.Pass_ORDINARY, 0, fill)), "accepted busy")
			l.one("busy", fill)
			l.pass("accepted", wire.Pass_APPLY, 1, credit)
		}
		checks[name+", or is early"] = func(l *lab) {
			credit := start(l)
			l.pass("accepted", wire.Pass_PROMISE, 1, credit)
			l.db.Run(l, forced+"ALTER TABLE t DISABLE TRIGGER USER")
			l.wantEarly("nothing keeps room", 2, credit)
		}
	}
	runAll(t, checks)
}

func TestAParentInAnotherDatabaseKeepsNoRow(t *testing.T) {
	foldedAndNot(t, func(t *testing.T) {
		server := pgtest.Start(t)
		all := newDatabases(t, server, server)
		var config []string
		for name, db := range all {
			db.Run(t, `CREATE TABLE parent (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO parent VALUES ('a', 0);
				CREATE TABLE child (k text PRIMARY KEY, of text REFERENCES parent)`)
			text := collection("parent", "n") + "pinned = true\n" + adding("parent") + collection("child", "of") + soleWriter
			config = append(config, strings.NewReplacer("'s'", "'"+name+"'", "records.", "records."+name, "tools.", "tools."+name, "records = '", "records = '"+name).Replace(text))
		}
		r := all.relay(t, 1, nil, config...)
		for name, database := range r.drivers {
			for _, mistake := range database.Check(r.Context(), r.catalog) {
				if _, ddl, found := strings.Cut(mistake, "run: "); found {
					all[name].Run(t, ddl)
				}
			}
		}
		child := func(parent, key string) steps {
			return steps{r.credit(parent+"/a", 1), exclusive(r.put("schild/"+key, `{"of":"a"}`))}
		}
		r.decide("accepted accepted", child("sparent", "d"), child("pparent", "e")) // a lane's first joint batch is never folded
		batch := r.batch(child("sparent", "b"), child("pparent", "c"))
		batch.Intents[0].Pass, batch.Intents[1].Pass = pass(wire.Pass_PROMISE, 1).Pass, pass(wire.Pass_PROMISE, 2).Pass
		r.wantIn(r.wantVerdicts(r.finish(batch), "accepted busy")[1].Reason, "refers to a row of public.parent")
	})
}
