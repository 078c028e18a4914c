//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const markers = "SELECT count(*) FROM sluice_verdicts WHERE lane = 'unapplied'"

// lateFirst is a promise that reads and renames a customer, and takes stock late.
type lateFirst struct {
	*lab
	late, early steps
}

func (l *lab) promiseLateFirst() lateFirst {
	l.startInvoicing(promisableRead("SELECT sum(n) FROM stock"))
	l.catalog.Services["s"].MeetsPromises = true
	p := lateFirst{l, steps{shared(l.add("stock/a", -1))}, steps{l.get("customers/ann"), l.put("customers/ann", `{"name":"x"}`)}}
	l.pass("accepted", wire.Pass_PROMISE, 1, p.late...)
	l.Cleanup(l.rollBackPrepared)
	intent := pass(wire.Pass_PROMISE, 1, p.early...)
	intent.Pass.LateFirst = true
	l.wantVerdicts([]*wire.Verdict{l.driver.Prepare(l.Context(), soon(), &intent, driver.Floor{}, driver.LateWrites)}, "accepted")
	return p
}

func (p lateFirst) try(kind wire.Pass_Kind, lateMade bool) []*wire.Verdict {
	intent := secondPass(kind, 1, p.late, p.early)
	intent.Pass.LateFirst, intent.Pass.LateMade = true, lateMade
	return p.passes(intent)
}

func TestLateWritesMayGoFirst(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"what was read stays locked until they are made, and no report sees them alone": func(l *lab) {
			p := l.promiseLateFirst()
			l.wantVerdicts(p.try(wire.Pass_APPLY, false), "accepted")
			l.want(shopState, "9/0 0 0 0 0")
			l.wantBlocked("UPDATE customers SET name = 'y' WHERE k = 'ann'")
			l.one("busy", l.read("look"))
			check := l.atLeast("stock/a", 1)
			l.one("busy", check)
			check.Op.OfDecline = true
			l.one("accepted", check)
			if released, _, err := l.driver.ReleasePromises(l.Context(), 0); len(released) > 0 || err != nil {
				l.Fatalf("%v were released: %v", released, err)
			}
			l.wantVerdicts(p.try(wire.Pass_APPLY, true), "accepted")
			l.want(shopState, "9/0 0 0 0 0")
			l.want("SELECT name FROM customers WHERE k = 'ann'", "x")
			l.one("accepted", l.read("look"))
		},
		"if the early ones are gone, the first apply makes all or nothing": func(l *lab) {
			p := l.promiseLateFirst()
			l.rollBackPrepared()
			l.db.Run(l, "UPDATE customers SET name = 'y'")
			l.wantIn(l.wantVerdicts(p.try(wire.Pass_APPLY, false), "stale")[0].Reason, "These writes are missing: stock/a, customers/ann")
			l.want(shopState, "10/1 0 0 0 1")
			l.db.Run(l, "UPDATE customers SET name = NULL")
			for _, lateMade := range []bool{false, true} {
				l.wantVerdicts(p.try(wire.Pass_APPLY, lateMade), "accepted")
				l.want(shopState, "9/0 0 0 0 0")
				l.want("SELECT name FROM customers WHERE k = 'ann'", "x")
			}
			l.want(markers, "0")
		},
		"if the early ones go between the two applies, the second makes only those": func(l *lab) {
			p := l.promiseLateFirst()
			l.wantVerdicts(p.try(wire.Pass_APPLY, false), "accepted")
			l.rollBackPrepared()
			l.wantVerdicts(p.try(wire.Pass_APPLY, true), "accepted")
			l.want(shopState, "9/0 0 0 0 0")
			l.want("SELECT name FROM customers WHERE k = 'ann'", "x")
		},
		"a command that waits for the early ones, and has the lane wait, gives way": func(l *lab) {
			p := l.promiseLateFirst()
			result := l.meanwhile("LOCK sluice_verdicts")
			intent := secondPass(wire.Pass_APPLY, 1, p.late, p.early)
			intent.Pass.LateFirst = true
			l.await(func() bool {
				l.tryInLane(intent)
				return l.db.Text(l, "SELECT count(*) FROM pg_locks WHERE relation = 'sluice_verdicts'::regclass AND mode = 'AccessExclusiveLock'") == "0"
			})
			l.wantIn(result(), "57014")
		},
		"but not at level 6, whose gateways would not know the transaction's name": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			l.Cleanup(l.rollBackPrepared)
			intent := pass(wire.Pass_PROMISE, 1, l.get("customers/ann"), l.put("customers/ann", `{"name":"x"}`))
			intent.Pass.AtLevel6 = true
			l.wantVerdicts([]*wire.Verdict{l.driver.Prepare(l.Context(), soon(), &intent, driver.Floor{}, driver.LateWrites)}, "accepted")
			l.want(preparedKinds, "writes")
		},
		"a program that has a late row, and waits for an early one, gives way": func(l *lab) {
			p := l.promiseLateFirst()
			result := l.meanwhile("UPDATE stock SET n = n + 1; UPDATE customers SET name = 'y'")
			l.await(func() bool { return p.try(wire.Pass_APPLY, false)[0].Kind == wire.Verdict_ACCEPTED })
			l.wantIn(result(), "57014")
		},
		"an operator who gives the rest up leaves no marker": func(l *lab) {
			p := l.promiseLateFirst()
			l.wantVerdicts(p.try(wire.Pass_APPLY, false), "accepted")
			l.wantVerdicts(p.try(wire.Pass_RELEASE, true), "accepted")
			l.want(markers, "0")
		},
	})
}

func TestReportsBesideHalves(t *testing.T) {
	const isQuiet = "SELECT count(*) FROM sluice_verdicts WHERE kind = 'QUIET'"
	start := func(l *lab, read string) (writes steps) {
		writes = l.startInvoicing(promisableRead(read))
		l.catalog.Services["s"].MeetsPromises = true
		l.prepare("accepted", 1, writes...)
		return writes
	}
	checks := map[string]func(*lab){
		"one that meets a half has a turn, in which no other begins": func(l *lab) {
			writes := start(l, "SELECT 1")
			l.prepare("accepted", 2, l.put("customers/cy", `{}`))
			l.wantVerdicts(l.passes(driver.Intent{Steps: steps{l.read("look")}}, secondPass(wire.Pass_APPLY, 1, nil, writes)), "busy accepted")
			l.await(func() bool { return l.db.Text(l, isQuiet) == "1" })
			l.db.Run(l, "UPDATE sluice_verdicts SET reason = (extract(epoch FROM clock_timestamp()) * 1000)::int8 WHERE kind = 'QUIET'") // a slow host has used it up
			second := secondPass(wire.Pass_APPLY, 2, nil, steps{l.put("customers/cy", `{}`)})
			l.wantVerdicts(l.passes(second, driver.Intent{Steps: steps{l.read("look")}}), "busy accepted")
			l.await(func() bool { return l.db.Text(l, isQuiet) == "0" })
			l.wantVerdicts(l.passes(second), "accepted")
		},
	}
	for name, otherLane := range map[string]string{
		"begins":         "INSERT INTO sluice_verdicts VALUES ('unapplied', 7, 'MARKER', 'c', 0, '')",
		"comes and goes": "INSERT INTO sluice_verdicts VALUES ('ended', 0, 'ENDED', '7', 0, '')",
	} {
		checks["none is accepted if a half "+name+" while it is repeated"] = func(l *lab) {
			start(l, "SELECT pg_advisory_xact_lock_shared(7) IS NULL")
			look, other, verdicts := l.read("look"), l.outsider("SELECT pg_advisory_xact_lock(7); "+otherLane), make(chan []*wire.Verdict, 1)
			go func() { verdicts <- l.passes(driver.Intent{Steps: steps{look}}) }()
			l.await(func() bool {
				return len(verdicts) > 0 || l.db.Text(l, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted") != "0"
			})
			l.must(other.Commit(l.Context()))
			l.wantVerdicts(<-verdicts, "busy")
		}
	}
	runAll(t, checks)
}

// totalsSchema has a trigger keep a total, in a partition of a table that no step of a booking names.
const totalsSchema = shopSchema + `CREATE TABLE totals (k text PRIMARY KEY, n int) PARTITION BY LIST (k); CREATE TABLE all_totals PARTITION OF totals DEFAULT;
	INSERT INTO totals VALUES ('all', 0); CREATE TABLE notes (k text PRIMARY KEY, text text);
	CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE all_totals SET n = n + 1; RETURN NULL; END $$;
	CREATE TRIGGER tally AFTER INSERT ON customers FOR EACH ROW EXECUTE FUNCTION tally();`

func TestNoIntentSeesWhatAHalfsCodeHasWritten(t *testing.T) {
	// promise returns a booking's late steps and its early ones.
	promise := func(l *lab, resource string) (take, writes steps) {
		l.startPromising(totalsSchema, shopConfig+collection("totals", "n")+collection("notes", "text"))
		l.catalog.Services["s"].MeetsPromises = true
		take, writes = steps{shared(l.add("stock/a", -1))}, steps{l.put(resource, `{}`)}
		l.pass("accepted", wire.Pass_PROMISE, 1, take...)
		l.prepare("accepted", 1, writes...)
		return take, writes
	}
	showHalf := func(l *lab, resource string) (finish func()) {
		take, writes := promise(l, resource)
		other := l.outsider("SELECT FROM stock WHERE k = 'a' FOR UPDATE")
		l.end("busy", wire.Pass_APPLY, 1, take, writes)
		return func() {
			l.must(other.Rollback(l.Context()))
			l.awaitApply(1, take, writes)
		}
	}
	note := func(l *lab) driver.Step { return l.put("notes/audit", `{}`) }
	runAll(t, map[string]func(*lab){
		"though it writes there, or declines, but others pass": func(l *lab) {
			finish := showHalf(l, "customers/cy")
			declines := l.get("totals/all")
			declines.Op.OfDecline = true
			for range 2 { // the first batch meets the half in its transaction, and the second before that
				l.decide("busy busy busy busy accepted", steps{l.get("totals/all"), note(l)}, steps{declines}, steps{l.add("totals/all", -1)},
					steps{l.call("nothing", `{}`)}, steps{l.get("revenue/all"), note(l)})
			}
			finish()
			l.one("accepted", l.get("totals/all"), note(l))
		},
		"nor before the apply in its own batch": func(l *lab) {
			take, writes := promise(l, "customers/cy")
			audit := driver.Intent{Steps: steps{l.saw("totals/all", `{"n":1}`), note(l)}}
			l.wantVerdicts(l.passes(audit, secondPass(wire.Pass_APPLY, 1, take, writes)), "busy accepted")
		},
		"a half that has run no code stops no reader of named rows": func(l *lab) {
			showHalf(l, "notes/booked")
			l.one("accepted", l.get("notes/audit"), note(l))
		},
		"a marker of level 6 stands for all tables": func(l *lab) {
			showHalf(l, "notes/booked")
			l.db.Run(l, "UPDATE sluice_verdicts SET found = '' WHERE kind = 'MARKER'")
			l.one("busy", l.get("totals/all"), note(l))
		},
		"no call rests on it": func(l *lab) {
			finish := showHalf(l, "customers/cy")
			l.prepare("accepted", 2, l.get("revenue/all"))
			l.wantIn(l.prepare("busy", 3, l.get("totals/all")).Reason, "others are yet to be made")
			finish()
			l.prepare("accepted", 4, l.get("totals/all"))
		},
	})
}
