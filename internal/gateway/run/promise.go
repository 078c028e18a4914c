package run

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/run/forms"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A run may use databases and make one deciding call too. The databases then promise its steps before the call is sent, and commit
// them after its yes (txn/intents/promise.go). The gateway says which steps are early, and how the rows of the others are reserved.

// chooseForms says that in a promise's seal and in its steps. It moves the early steps, and their calls, behind the others, which the lane numbers.
func (t *Attempt) chooseForms(ctx context.Context, seal *wire.Seal, calls []*Call, steps *wire.Steps) (prepares bool) {
	ofStep, ofRecord := make([]*forms.Use, len(calls)), map[string]*forms.Use{}
	var uses []*forms.Use
	for _, a := range seal.Records {
		if a.Decided {
			tool := t.firstUse(a.Base.Resource).Tool
			use := &forms.Use{Database: tool.Service.Name, Form: t.reservation(a), Writes: slices.ContainsFunc(a.Ops, record.Writes), OwnRows: tool.UsesOwnRows()}
			use.Reads = t.readsWhatItWrites(a)
			if t.leavesAbsent(a) {
				use.Absent = t.tablesOfRecords(ctx, tool)
			}
			uses, ofRecord[a.Base.Resource] = append(uses, use), use
		}
	}
	for i, c := range calls {
		if ofStep[i] = ofRecord[steps.Steps[i].Resource]; ofStep[i] == nil {
			ofStep[i] = &forms.Use{Database: c.Tool.Service.Name, Writes: c.writesToDecider(), OwnRows: c.Tool.UsesOwnRows()}
			if ofStep[i].Writes || c.Tool.ReadsWhatOthersWrite() {
				ofStep[i].Form = wire.Reservation_EARLY
			}
			uses = append(uses, ofStep[i])
		}
		if readsBack(steps.Steps[:i], steps.Steps[i]) {
			ofStep[i].Form = wire.Reservation_EARLY
		}
	}
	forms.KeepChecks(uses, t.verdicts.lateFirst)
	if prepares = slices.ContainsFunc(uses, func(u *forms.Use) bool { return u.Form == wire.Reservation_EARLY }); prepares {
		for i, c := range calls {
			if use := ofStep[i]; c.Op == nil && use.Form == wire.Reservation_EARLY || use.Form.IsLate() || c.writesToDecider() {
				tables, known := t.tablesOfStep(ctx, c)
				use.Tables, use.AnyTables = append(use.Tables, tables...), use.AnyTables || !known
				if !known && use.OwnRows && c.writesToDecider() {
					var named driver.Tables
					t.unlocked(func() { named, _, _ = t.runner.Relay.Tables(ctx, c.Tool) })
					use.OwnRows, use.Named = named.Known, append(use.Named, named.Used...)
				}
				for _, resource := range c.Resources { // a read also depends on the collections that it names
					collection, _, _ := strings.Cut(resource, "/")
					use.Tables = append(use.Tables, wire.RecordsRoute(collection))
				}
			}
		}
		forms.Choose(uses)
	}
	for _, a := range seal.Records {
		if a.Decided {
			a.Reservation = ofRecord[a.Base.Resource].Form
		}
	}
	for i, step := range steps.Steps {
		step.Reservation = ofStep[i].Form
	}
	if prepares {
		putEarlyLast(calls, steps.Steps)
	}
	return prepares
}

// needsLateFirst reports whether a promise's prepared writes must outlast its late ones, since nothing else can lock a row that it has read.
// Only the preparation sees a statement do that.
func (t *Attempt) needsLateFirst(seal *wire.Seal) bool {
	isLate := func(a *wire.Access) bool { return a.Decided && a.Reservation.IsLate() }
	isReadAndWritten := func(a *wire.Access) bool {
		return a.Decided && a.Reservation == wire.Reservation_EARLY && t.readsWhatItWrites(a)
	}
	return slices.ContainsFunc(seal.Records, isLate) && (t.verdicts.lateFirst || t.replicasKnowLateFirst() && slices.ContainsFunc(seal.Records, isReadAndWritten))
}

func (t *Attempt) readsWhatItWrites(a *wire.Access) bool {
	if !slices.ContainsFunc(a.Ops, record.Writes) {
		return false
	}
	first, b := t.firstUse(a.Base.Resource), t.bases[a.Base.Resource]
	isRead := a.Ops[0].Kind == wire.Op_GET && b != nil && len(t.valueBefore(first, b)) > 0 || a.Ops[0].Min != nil || a.Ops[0].Max != nil
	return isRead && first.Tool.Records.OthersMayWrite()
}

// leavesAbsent reports whether a run has found no row where another program may insert one, and inserts none. Its promise locks that table.
func (t *Attempt) leavesAbsent(a *wire.Access) bool {
	if !a.Decided || slices.ContainsFunc(a.Ops, record.Inserts) {
		return false
	}
	first, b := t.firstUse(a.Base.Resource), t.bases[a.Base.Resource]
	isRead := first.Op.Kind != wire.Op_DELETE || first.Expects()
	return isRead && first.Tool.Records.OthersMayInsert() && b != nil && len(t.valueBefore(first, b)) == 0
}

// tablesOfRecords returns the table of a tool's collection, and the one of which that is a partition.
func (t *Attempt) tablesOfRecords(ctx context.Context, tool *catalog.Tool) []string {
	var reach driver.Reach
	t.unlocked(func() { reach = t.runner.Relay.Reach(ctx, tool) })
	tables := slices.Clone(reach.Tables[:min(1, len(reach.Tables))])
	if table := tool.Records.Table; table != nil { // the simulator's databases have none
		tables = append(tables, table.Name[len(table.Name)-1])
	}
	return slices.Compact(tables)
}

// readsBack reports whether a step needs the exact value of a record that an earlier one has written. A default or a trigger could give another after the call.
func readsBack(earlier []*wire.Step, step *wire.Step) bool {
	return step.Exact && slices.ContainsFunc(earlier, func(write *wire.Step) bool { return write.Resource == step.Resource && record.Writes(write.Op) })
}

func putEarlyLast(calls []*Call, steps []*wire.Step) {
	wereCalls, wereSteps, next := slices.Clone(calls), slices.Clone(steps), 0
	for _, early := range []bool{false, true} {
		for i, step := range wereSteps {
			if (step.Reservation == wire.Reservation_EARLY) == early {
				calls[next], steps[next] = wereCalls[i], step
				next++
			}
		}
	}
}

// tablesOfStep returns those that a call's write may change, or on which its SQL read or its search may depend.
// What a statement does with its tables is never known.
func (t *Attempt) tablesOfStep(ctx context.Context, c *Call) (tables []string, known bool) {
	switch {
	case c.Search != nil:
		name := c.Tool.Searches.Table.Name
		return name[len(name)-1:], true
	case c.Op == nil && c.Tool.Tier != catalog.Read:
		return nil, false
	}
	var reach driver.Reach
	t.unlocked(func() { reach = t.runner.Relay.Reach(ctx, c.Tool) })
	return reach.Tables, reach.Known
}

// askHindrancesOfReads is askHindrance for the reads that write only because they are promised.
func (t *Attempt) askHindrancesOfReads(ctx context.Context, calls []*Call, steps *wire.Steps) {
	for i, c := range calls {
		if step := steps.Steps[i]; c.Tool.Service.Joins && step.Reservation.IsLate() && !c.writesToDecider() {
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

// reservation leaves it to the database to say that a write cannot be late after all.
// A row that the run has seen not to exist cannot be shared. A blind add learns that from a stale verdict.
func (t *Attempt) reservation(a *wire.Access) wire.Reservation {
	first, b := t.firstUse(a.Base.Resource), t.bases[a.Base.Resource]
	records := first.Tool.Records
	switch r := records.Reservation(a.Ops); {
	case r.IsLate() && (t.verdicts.neverLate[records.Name] || t.verdicts.neverLate[allTables]):
		return wire.Reservation_EARLY
	case r != wire.Reservation_SHARED, b == nil, len(t.valueBefore(first, b)) > 0:
		return r
	case slices.ContainsFunc(a.Ops, record.Writes):
		return records.WriteReservation(a.Ops)
	}
	return wire.Reservation_EARLY
}

// noteNeverLate takes a verdict that a call's write, or with nil any write, cannot be late. It reports whether that is news.
func (t *Attempt) noteNeverLate(c *Call, reason string) bool {
	collection := allTables
	if c != nil && c.Op != nil {
		collection = c.Tool.Records.Name
	}
	known := t.verdicts.neverLate[collection]
	note(&t.verdicts.neverLate, collection, true)
	t.verdicts.whyNeverLate = reason
	return !known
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
	return nil
}
