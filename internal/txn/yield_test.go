package txn

import (
	"fmt"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// manyPaused returns a machine in which attempts have paused with a call each.
func manyPaused(t *testing.T, count int, call func(i int) *wire.PendingCall) (m *Machine, apply func(*wire.Command)) {
	m = Load(table.Memory{})
	var last *wire.Reply
	var commands uint64
	apply = func(c *wire.Command) {
		commands++
		c.Id = commands
		m.Apply(&wire.Entry{Batches: []*wire.Batch{{Gateway: 1, Commands: []*wire.Command{c}}}}, func(_ uint64, r *wire.Reply) { last = wire.Copy(r) })
	}
	settings := &wire.Settings{LeaseUs: 60e6, RelayLeaseUs: 60e6, IdleUs: 1, BudgetUs: 60e6, RecordMemoryUs: 60e6, OutcomeMemoryUs: 60e6, MaxOpen: 1 << 20}
	apply(&wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Level: wire.Level, Settings: settings, Identity: &wire.Identity{}}}})
	apply(&wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: "w"}}})
	take := &api.Take{Lease: last.Lease, Names: []string{"job"}, Offers: []*api.Offer{{}}, Slots: 1}
	for i := range count {
		id := fmt.Sprint("w", i)
		apply(&wire.Command{Body: &wire.Command_Take{Take: &wire.Take{Request: take, TimeoutUs: 60e6}}})
		apply(&wire.Command{Body: &wire.Command_Submit{Submit: &wire.Submit{Request: &api.SubmitRequest{Workflow: id, Name: "job"}}}})
		take.After = last.Assignments[0].Grant
		attempt := &wire.Attempt{Workflow: id, Attempt: 1, Lease: take.Lease, Grant: take.After, DeadlineUs: 60e6}
		apply(&wire.Command{Attempt: attempt, Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: call(i)}}})
		job := last.Jobs[0]
		report := &wire.Report{Effect: job.Effects[0].Id, Grant: job.Grant, Result: &wire.Result{Kind: wire.Result_DONE}}
		apply(&wire.Command{Body: &wire.Command_Report{Report: report}})
		apply(&wire.Command{Body: &wire.Command_Release{Release: &api.Release{Workflow: id, Grant: take.After, Kind: api.Release_PAUSE, Question: &api.Question{}}}})
	}
	if m.submissions.CountDetached() != count {
		t.Fatalf("%d have paused", m.submissions.CountDetached())
	}
	return m, apply
}

func standingCalls(m *Machine) (count int) {
	for range m.attempts.Calls() {
		count++
	}
	return count
}

var holdersOfOneKind = map[string]struct {
	call   func(i int) *wire.PendingCall
	waiter func() *wire.Command
}{
	"a read": {
		func(i int) *wire.PendingCall {
			return &wire.PendingCall{Name: []byte("sit"), Service: "hall", Tool: "sit", Resources: []string{fmt.Sprint("seat/", i)}}
		},
		func() *wire.Command {
			return &wire.Command{Body: &wire.Command_OpaqueRead{OpaqueRead: &wire.OpaqueRead{Resources: []string{"seat"}}}}
		},
	},
	"an exclusive entry": {
		func(int) *wire.PendingCall { return entryOnBank(-1) },
		func() *wire.Command {
			p := entryOnBank(-1)
			p.Exclusive = true
			return &wire.Command{Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: p}}}
		},
	},
	"a credit under a ceiling": {
		func(int) *wire.PendingCall { return entryOnBank(-1) },
		func() *wire.Command {
			p := entryOnBank(1)
			p.Ceiling = new(int64(100))
			return &wire.Command{Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: p}}}
		},
	},
}

func entryOnBank(delta int64) *wire.PendingCall {
	return &wire.PendingCall{Name: []byte("entry"), Service: "bank", Account: true, Delta: delta, Resources: []string{"bank/1"}}
}

func TestOneEntryMakesOnlySoManyPausedWorkflowsYield(t *testing.T) {
	const more = 10
	for name, kind := range holdersOfOneKind {
		t.Run(name, func(t *testing.T) {
			m, apply := manyPaused(t, maxYields+more, kind.call)
			command := kind.waiter()
			command.Attempt = &wire.Attempt{Workflow: "other", Attempt: 1, DeadlineUs: 60e6}
			apply(command)
			if left := standingCalls(m); left != more {
				t.Fatalf("after one entry %d calls stand, want %d", left, more)
			}
			m.Apply(&wire.Entry{ElapsedUs: sweepEveryUs}, nil)
			if left, paused := standingCalls(m), m.submissions.CountDetached(); left != 0 || paused != maxYields+more {
				t.Fatalf("after a sweep %d calls stand, and %d attempts are open", left, paused)
			}
		})
	}
}

// Were each found by a search of its own, the work would be quadratic.
func TestPausedWorkflowsYieldAfterOneSearch(t *testing.T) {
	m, _ := manyPaused(t, 100, holdersOfOneKind["a read"].call)
	m.log.StartEntry(0)
	m.resources.Watch("seat")
	if m.makeWay(m.holder(nil, "seat", nil)); standingCalls(m) != 0 {
		t.Fatalf("%d calls stand", standingCalls(m))
	}
}
