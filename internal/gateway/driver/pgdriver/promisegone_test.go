//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

// booking reads a customer, inserts an invoice, and takes stock late.
type booking struct {
	*lab
	late, early steps
}

func (l *lab) promiseBooking() booking {
	writes := l.startInvoicing()
	b := booking{l, steps{shared(l.add("stock/a", -1))}, append(steps{l.get("customers/bob")}, writes...)}
	l.pass("accepted", wire.Pass_PROMISE, 1, b.late...)
	l.prepare("accepted", 1, b.early...)
	return b
}

func (b booking) apply() driver.Intent { return secondPass(wire.Pass_APPLY, 1, b.late, b.early) }

// try sends one intent with all that it says.
func (b booking) try(want string, intent driver.Intent) *wire.Verdict {
	b.Helper()
	return b.wantVerdicts(b.finish(b.batchOf(intent)), want)[0]
}

func (l *lab) batchOf(intent driver.Intent) *driver.Batch {
	batch := l.batch(nil)
	intent.Number, intent.ID = batch.Intents[0].Number, batch.Intents[0].ID
	batch.Intents[0] = intent
	return batch
}

// tryInLane makes one request, which may get no verdict.
func (l *lab) tryInLane(intent driver.Intent) {
	l.driver.Decide(l.Context(), soon(), l.batchOf(intent))
}

func (l *lab) endWrites(how string) {
	l.db.Run(l, how+" PREPARED '"+l.db.Text(l, "SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND gid ~ 'writes'")+"'")
}

func (b booking) wantMade() {
	b.Helper()
	b.want(invoiced, "1 2")
	b.want(shopState, "9/0 0 0 0 0")
	b.want(markers, "0")
}

func (b booking) wantNothingMade() {
	b.Helper()
	b.want(invoiced, "0 0")
	b.want(shopState, "10/1 0 0 0 1")
}

func TestAPromiseWhoseWritesAreGoneIsAnOrdinaryIntent(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"it is made whole, and no paused relay makes it again": func(l *lab) {
			b := l.promiseBooking()
			if released, _, err := l.driver.ReleasePromises(l.Context(), 0); len(released) != 2 || err != nil {
				l.Fatalf("%v were released: %v", released, err)
			}
			b.try("accepted", b.apply())
			l.prepare("accepted", 1, b.early...)
			l.want(preparedKinds, "")
			b.wantMade()
		},
		"its reads are checked": func(l *lab) {
			b := l.promiseBooking()
			l.rollBackPrepared()
			l.db.Run(l, "UPDATE customers SET name = 'closed' WHERE k = 'bob'")
			l.wantIn(b.try("stale", b.apply()).Reason, "customers/bob has changed. These writes are missing: stock/a, invoice")
			b.wantNothingMade()
		},
		"also in a replay, if it has only read": func(l *lab) {
			b := l.promiseBooking()
			l.rollBackPrepared()
			l.db.Run(l, "UPDATE customers SET name = 'closed' WHERE k = 'bob'")
			intent := secondPass(wire.Pass_APPLY, 1, b.late, b.early[:1])
			intent.Replay = &driver.Replay{}
			b.try("stale", intent)
			b.wantNothingMade()
		},
		"a replay that stops has made no half": func(l *lab) {
			b := l.promiseBooking()
			l.rollBackPrepared()
			b.late[0].Op.Delta = -11
			intent := b.apply()
			intent.Replay = &driver.Replay{Inexact: true}
			b.try("stale", intent)
			b.wantNothingMade()
		},
		"a replay cannot know what a prepared put overwrote": func(l *lab) {
			l.startPromising(shopSchema, shopConfig)
			b := booking{l, nil, steps{l.put("customers/bob", `{"name":"x"}`)}}
			intent := b.apply()
			intent.Replay = &driver.Replay{Overwritten: []uint64{7}} // its marker's
			l.wantIn(b.try("refused", intent).Reason, "--inexact")
			intent.Replay.Inexact = true
			b.try("accepted", intent)
		},
		"one that has its receipt names only the rest": func(l *lab) {
			b := l.promiseBooking()
			l.endWrites("COMMIT")
			b.late[0].Op.Delta = -11
			if reason := b.try("stale", b.apply()).Reason; !strings.HasSuffix(reason, "Only its late writes may be missing: stock/a") {
				l.Fatal(reason)
			}
		},
		"its read locks stay until its verdict": func(l *lab) {
			b := l.promiseBooking()
			l.endWrites("ROLLBACK")
			other := l.outsider("SELECT FROM stock FOR UPDATE")
			b.try("busy", b.apply())
			b.wantNothingMade()
			l.wantBlocked("UPDATE customers SET name = 'x' WHERE k = 'bob'")
			l.must(other.Rollback(l.Context()))
			l.awaitApply(1, b.late, b.early)
			b.wantMade()
			l.awaitNothingPrepared()
		},
		"and a migration that waits for those gives way": func(l *lab) {
			b := l.promiseBooking()
			l.endWrites("ROLLBACK")
			result := l.meanwhile("ALTER TABLE customers ADD note text")
			l.awaitApply(1, b.late, b.early)
			l.wantIn(result(), "57014")
			b.wantMade()
		},
		"unless its tools are gone too": func(l *lab) {
			b := l.promiseBooking()
			l.rollBackPrepared()
			intent := b.apply()
			intent.Unbound = "invoice has changed"
			l.wantIn(b.try("refused", intent).Reason, "is gone, and invoice has changed")
			b.wantNothingMade()
		},
	})
}

func TestEndingAPromiseNeedsOnlyItsName(t *testing.T) {
	checks := map[string]func(*lab){
		"a revoked apply commits its early writes": func(l *lab) {
			b := l.promiseBooking()
			intent := b.apply()
			intent.Revoked = true
			l.wantIn(b.try("revoked", intent).Reason, "Only its late writes may be missing: stock/a")
			l.want(invoiced, "1 2")
		},
		"a member of the role that has prepared it ends it, and any other is told what it lacks": func(l *lab) {
			l.start(shopSchema, collection("customers", "name"))
			l.asRole("GRANT ALL ON customers TO who; CREATE ROLE who_next LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO who_next")
			first, second := steps{l.put("customers/cy", `{}`)}, steps{l.put("customers/di", `{}`)}
			l.prepare("accepted", 1, first...)
			l.prepare("accepted", 2, second...)
			role := l.db.Text(l, "SELECT current_database()")
			l.url = strings.Replace(l.url, role+"@", role+"_next@", 1)
			l.open()
			_, grant, _ := strings.Cut(strings.Join(l.driver.Check(l.Context(), l.catalog), ""), "another role; run ")
			l.wantIn(l.end("busy", wire.Pass_APPLY, 1, nil, first).Reason, "grant that role")
			l.db.Run(l, grant)
			l.end("accepted", wire.Pass_APPLY, 1, nil, first)
			l.end("accepted", wire.Pass_RELEASE, 2, nil, second)
			l.want(preparedKinds, "")
			l.want("SELECT string_agg(k, ' ' ORDER BY k) FROM customers", "ann bob cy")
		},
	}
	for kind, invoices := range map[wire.Pass_Kind]string{wire.Pass_APPLY: "1 2", wire.Pass_RELEASE: "0 0"} {
		checks["a command that waits for its lock on Sluice's table is not in the way of its "+kind.String()] = func(l *lab) {
			b := l.promiseBooking()
			result := l.meanwhile("LOCK sluice_verdicts")
			l.await(func() bool {
				l.tryInLane(secondPass(kind, 1, b.late, b.early))
				return !strings.Contains(l.db.Text(l, preparedKinds), "writes")
			})
			l.wantIn(result(), "<nil>")
			l.want(invoiced, invoices)
		}
	}
	runAll(t, checks)
}

// The others stand for preparations that were admitted at the same moment.
func TestNoCallRestsOnASlotThatASecondPassNeeds(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	writes := l.startInvoicing()
	l.prepare("accepted", 1, writes...)
	const slots, spare = 64, 16
	for other := range slots - spare {
		l.prepare("accepted", 1, writes...)
		l.db.Run(l, fmt.Sprintf("BEGIN; PREPARE TRANSACTION 'other %d'", other))
	}
	l.wantIn(l.prepare("busy", 1, writes...).Reason, "as many promises")
}
