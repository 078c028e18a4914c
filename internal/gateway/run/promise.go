package run

import (
	"cmp"
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A run may use databases and make one deciding call too. The databases then promise its steps before the call is sent, and apply
// them after its yes (txn/intents/promise.go). The gateway says how each row is to be reserved, and fails a call that no promise can cover.

// checkPromise is given a call that needs a decider, and whose run has no rival deciders.
func (t *Attempt) checkPromise(c *Call) *api.Error {
	run := append(t.calls[:c.index:c.index], c)
	counts := func(other *Call) bool { return other == c || other.counts() }
	deciding := slices.IndexFunc(run, func(other *Call) bool { return counts(other) && other.Tool.Decides })
	for i, step := range run {
		if !counts(step) || !step.Tool.DecidedInLane() || step != c && !c.Tool.Decides {
			continue
		}
		if err := promisable(step, run[:i]); err != nil {
			return api.Errorf(api.Error_INVALID, "%s decides the commit, so service %s must promise %s before that call is sent, and cannot: %v. "+
				`See "A database and a call that may refuse" in docs/services.md`, run[deciding].Tool.Name, step.Tool.Service.Name, step.Tool.Name, err)
		}
	}
	return nil
}

// promisable takes a call that has yet to be answered for one that is granted.
func promisable(c *Call, earlier []*Call) error {
	if c.Op == nil {
		return c.Tool.CheckPromisable()
	}
	var ops []*wire.Op
	for _, other := range earlier {
		if other.counts() && other.Op != nil && other.Resources[0] == c.Resources[0] {
			ops = append(ops, other.opAsTold())
		}
	}
	_, err := c.Tool.Records.Reservation(append(ops, c.Op))
	return err
}

// reserveRows says in a promise's seal, and in its steps, how each record is reserved.
func (t *Attempt) reserveRows(seal *wire.Seal, steps *wire.Steps) {
	reservations := map[string]wire.Reservation{}
	for _, a := range seal.Records {
		if a.Decided {
			a.Reservation = t.reservation(a)
			reservations[a.Base.Resource] = a.Reservation
		}
	}
	for _, step := range steps.Steps {
		step.Reservation = reservations[step.Resource]
	}
}

// keepReads gives the second pass a step in each database where a promise only reads.
// The database's guard can then keep what was read, since that pass ends its entries. Otherwise:
//
//	a promise reads in one database that an account is open, and calls     another program closes it, and deletes its orders in the other
//	the apply inserts an order
func (t *Attempt) keepReads(calls []*Call, steps *wire.Steps) {
	takesPart := map[string]bool{}
	for i, c := range calls {
		if steps.Steps[i].Reservation != wire.Reservation_UNRESERVED {
			takesPart[c.Tool.Service.Name] = true
		}
	}
	for i, c := range calls {
		if database := c.Tool.Service.Name; !takesPart[database] && c.Tool.ReadsWhatOthersWrite() {
			takesPart[database] = true
			steps.Steps[i].Reservation = wire.Reservation_KEPT
		}
	}
}

// askHindrancesOfReads is askHindrance for the reads that write only because they are promised.
func (t *Attempt) askHindrancesOfReads(ctx context.Context, calls []*Call, steps *wire.Steps) {
	for i, c := range calls {
		if step := steps.Steps[i]; c.Tool.Service.Joins && step.Reservation != wire.Reservation_UNRESERVED && !c.writesToDecider() {
			var hindrance driver.Hindrance
			t.unlocked(func() { hindrance = t.runner.Relay.Hindrance(ctx, c.Tool, step) })
			note(&t.hindrances, c.Tool.Name, hindrance)
		}
	}
}

func readCollections(calls []*Call) (names []string) {
	for _, c := range calls {
		names = append(names, c.Tool.ReadCollections...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// reservation leaves it to the database to refuse an exclusive write that its collection does not allow.
// A row that the run has seen not to exist cannot be shared. A blind add learns that from a stale verdict.
func (t *Attempt) reservation(a *wire.Access) wire.Reservation {
	first, b := t.firstUse(a.Base.Resource), t.bases[a.Base.Resource]
	switch r, _ := first.Tool.Records.Reservation(a.Ops); {
	case r == wire.Reservation_SHARED && (b == nil || len(t.valueBefore(first, b)) > 0):
		return r
	case slices.ContainsFunc(a.Ops, record.Writes):
		return wire.Reservation_EXCLUSIVE
	}
	return wire.Reservation_UNRESERVED
}

// checkPreparable fails a promise if a participant might be unable to prepare its second pass. The first would not show that:
//
//	a rehearsal notifies, and is rolled back, so the promise can be prepared     the call is accepted
//	the apply notifies, and cannot
func (t *Attempt) checkPreparable(seal *wire.Seal, calls []*Call) error {
	if seal.GetDecider().GetCallMs() == 0 {
		return nil
	}
	var first *Call
	for _, c := range calls {
		if t.needToCoordinate(seal, c) < mayNotPrepare {
			continue
		}
		first = cmp.Or(first, c)
		if c.Tool.Service.Name != first.Tool.Service.Name {
			return api.Errorf(api.Error_INVALID, "%s and %s cannot both be promised before the deciding call, since one of their databases must prepare "+
				"its transaction, but %s, and %s; set max_prepared_transactions, and notify only from irreversible statements",
				first.Tool.Name, c.Tool.Name, t.hindrances[first.Tool.Name].Reason, t.hindrances[c.Tool.Name].Reason)
		}
	}
	return t.checkOrderOfCommits(calls, first)
}

// firstToCommit returns a write whose database must coordinate a promise, and the read that needs this. A rival is a write that would have to come first too.
// A database lets go of what a promise has read when it commits the second pass, and only the coordinator is sure to commit before another. Otherwise:
//
//	one database commits, and its guard lets go of an account     another program closes it, and deletes its orders in the other
//	the other commits an order
func firstToCommit(calls []*Call) (first, read, rival *Call) {
	for _, c := range calls {
		if !isOnlyRead(c, calls) {
			continue
		}
		for _, write := range calls {
			switch database := write.Tool.Service.Name; {
			case !write.writesToDecider() || database == c.Tool.Service.Name:
			case first == nil:
				first, read = write, c
			case database != first.Tool.Service.Name:
				return first, read, write
			}
		}
	}
	return first, read, nil
}

// orderCommits leaves a promise only the coordinator that its reads allow.
func orderCommits(decider *wire.Decider, calls []*Call) {
	if first, _, _ := firstToCommit(calls); first != nil {
		decider.Service, decider.Coordinators = first.Tool.Service.Name, []string{first.Tool.Service.Name}
	}
}

// isOnlyRead reports whether c reads something that another program may write, and that its run does not.
func isOnlyRead(c *Call, calls []*Call) bool {
	records := cmp.Or(c.Tool.Records, c.Tool.Searches)
	if c.writesToDecider() || !c.Tool.ReadsWhatOthersWrite() || records != nil && records.Promising.SoleWriter {
		return false
	}
	return c.Op == nil || !slices.ContainsFunc(calls, func(write *Call) bool {
		return write.Op != nil && write.writesToDecider() && write.Resources[0] == c.Resources[0]
	})
}

// checkOrderOfCommits fails a promise for which no coordinator will do. unprepared is a call whose database may be unable to prepare, or nil.
func (t *Attempt) checkOrderOfCommits(calls []*Call, unprepared *Call) error {
	switch first, read, rival := firstToCommit(calls); {
	case rival != nil:
		return api.Errorf(api.Error_INVALID, "what the workflow has only read, as with %s, must be kept until %s and %s have committed, and only one of their "+
			"databases can commit first; make such reads in one database and write in at most one other, declare sole_writer on each collection that only "+
			"record tools write, or give the deciding tool a hold", read.Tool.Name, first.Tool.Name, rival.Tool.Name)
	case first != nil && unprepared != nil && unprepared.Tool.Service.Name != first.Tool.Service.Name:
		return api.Errorf(api.Error_INVALID, "what %s has read must be kept until %s has committed in another database, which takes a prepared transaction, "+
			"but %s; set max_prepared_transactions there and notify only from irreversible statements, or give the deciding tool a hold",
			read.Tool.Name, first.Tool.Name, t.hindrances[unprepared.Tool.Name].Reason)
	}
	return nil
}
