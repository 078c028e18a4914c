package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"sluice/internal/lab/workload"
	"sluice/internal/transport/wire"
)

const entryPrefix = "race."

// flow is a workflow from its seal to its last verdict.
type flow struct {
	workload.Plan
	overwrites []string // the keys
	waitsFor   int      // how many of those other flows have, or wait for ahead of it
	watched    bool     // see watch.go
	released   bool     // it has left the queues of those rows

	sent   time.Time // its last intent
	totals           // if that is accepted
}

func overwrites(step workload.Step) bool {
	return step.Verb == workload.Put || step.Verb == workload.Rewrite
}
func adds(step workload.Step) bool {
	return step.Verb == workload.Reserve || step.Verb == workload.Restock
}

// usedBy returns the keyspaces that some steps of a workload's shapes use.
func usedBy(shapes []*workload.Shape, counts func(workload.Step) bool) (names []string) {
	for _, shape := range shapes {
		for _, step := range shape.Steps {
			if counts(step) && !slices.Contains(names, shape.Slots[step.Slot].Keyspace.Name) {
				names = append(names, shape.Slots[step.Slot].Keyspace.Name)
			}
		}
	}
	return names
}

// recounts reports whether a shape overwrites a row that others add to. The race leaves those out, since it has no escrow.
func recounts(shape *workload.Shape, added []string) bool {
	return slices.ContainsFunc(usedBy([]*workload.Shape{shape}, overwrites), func(name string) bool { return slices.Contains(added, name) })
}

// overwrittenKeyspaces leaves out those of recounts.
func overwrittenKeyspaces(w *workload.Workload) map[string]*workload.Keyspace {
	spaces, added := maps.Clone(w.Keys), usedBy(w.Shapes, adds)
	maps.DeleteFunc(spaces, func(name string, _ *workload.Keyspace) bool {
		return slices.Contains(added, name) || !slices.Contains(usedBy(w.Shapes, overwrites), name)
	})
	return spaces
}

func newFlow(plan workload.Plan) *flow {
	f := &flow{Plan: plan}
	for _, step := range plan.Shape.Steps {
		if overwrites(step) && !slices.Contains(f.overwrites, plan.Key(step)) {
			f.overwrites = append(f.overwrites, plan.Key(step))
		}
	}
	return f
}

// intentOf runs a flow on the values that the log knows.
func (l *fakeLog) intentOf(f *flow) *wire.Intent {
	var steps []*wire.Step
	f.totals = totals{}
	for _, step := range f.Shape.Steps {
		key, amount := f.Key(step), f.Qty
		if step.Verb == workload.Reserve || step.Verb == workload.Charge {
			amount = -amount
		}
		resource := step.Verb.Service() + "/" + key
		switch {
		case step.Verb == workload.Get && slices.Contains(f.overwrites, key):
			steps = append(steps, &wire.Step{Resource: resource, Op: &wire.Op{Kind: wire.Op_GET}, Exact: true, Before: recordOf(l.valueOf(key))})
		case overwrites(step):
			steps = append(steps, &wire.Step{Resource: resource, Op: &wire.Op{Kind: wire.Op_PUT, Value: recordOf(l.valueOf(key) + 1)}})
		case step.Verb == workload.Check:
			steps = append(steps, &wire.Step{Resource: resource, Op: &wire.Op{Kind: wire.Op_CHECK, Field: "n", Min: &f.Qty}})
		case adds(step):
			steps = append(steps, &wire.Step{Resource: resource, Op: &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: amount, Min: new(int64(0))}})
			if slices.Contains(l.summed, f.Shape.Slots[step.Slot].Keyspace.Name) {
				f.added += amount
			}
		case (step.Verb == workload.Charge || step.Verb == workload.Credit) && l.workload.InPostgres(workload.Ledger):
			entry := fmt.Appendf(nil, `{"account":%q,"amount":%d}`, key, amount)
			steps = append(steps, &wire.Step{Resource: resource, Op: &wire.Op{Kind: wire.Op_ADD, Field: "balance", Delta: amount}},
				&wire.Step{Resource: "entries/" + entryPrefix + strconv.FormatUint(rand.Uint64(), 36), Op: &wire.Op{Kind: wire.Op_PUT, Value: entry}})
			f.entries++
		}
	}
	intent := &wire.Intent{}
	intent.Steps, _ = (&wire.Steps{Steps: steps}).MarshalVT() // it has no field that could fail
	if f.entries > 0 {
		intent.Databases = l.workload.Databases()
	}
	for _, key := range f.overwrites {
		if behind := uint32(len(l.queues[key]) - 1); behind > intent.SealsBehind {
			intent.CrowdedRow, intent.SealsBehind = key, behind
		}
	}
	return intent
}

func (l *fakeLog) valueOf(key string) int64 {
	if n, ok := l.values[key]; ok {
		return n
	}
	return l.workload.KeyspaceOf(key).Initial
}

func recordOf(n int64) []byte { return append(strconv.AppendInt([]byte(`{"n":`), n, 10), '}') }
