package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// endless is a machine whose checkpoint is never whole.
type endless struct {
	core.Machine
	steps    int
	overfull bool
}

func (*endless) ApplyInParts(*wire.Entry, wire.Parts, func(uint64, *wire.Reply)) {
	time.Sleep(time.Millisecond)
}
func (m *endless) Overfull() bool                        { return m.overfull }
func (*endless) StartCheckpoint(func(key, value []byte)) {}
func (*endless) Sweep() ([]byte, func([]byte) bool)      { return nil, nil }
func (m *endless) StepCheckpoint(int) bool               { m.steps++; return false }

func TestAMachineThatIsNeverIdleStillAdvancesAnOverdueCheckpoint(t *testing.T) {
	m, index := &endless{}, uint64(0)
	r := &runner{applier: core.NewApplier(m, core.Position{}, core.Limits{CheckpointBytes: 1 << 30, CheckpointTime: 10 * time.Second})}
	apply := func(seconds int) {
		data, _ := (&wire.Entry{ElapsedUs: 1e6}).MarshalVT()
		for range seconds {
			index++
			r.apply(&core.Task{Entries: []*pb.Entry{{Index: new(index), Data: data}}})
		}
	}
	apply(10)
	r.applier.Step()
	if apply(9); m.steps != 1 {
		t.Fatalf("a checkpoint that is on time took %d steps between tasks", m.steps-1)
	}
	if apply(50); m.steps == 1 {
		t.Error("an overdue checkpoint took no step")
	}
}

func TestOnlyABusyLogPutsItsCheckpointOffAndOnlyForAWhile(t *testing.T) {
	const withABacklog = 101
	for busySeconds, want := range map[int]int{0: 4, 3: 8, 7: 12, 100: 16, withABacklog: 4} {
		applier := core.NewApplier(&endless{overfull: busySeconds == withABacklog}, core.Position{}, core.Limits{CheckpointBytes: 64 << 10, CheckpointTime: 4 * time.Second})
		seconds := 0
		for ; !applier.Busy(); seconds++ {
			entry := &wire.Entry{ElapsedUs: 1e6}
			if seconds < busySeconds {
				entry.Batches = []*wire.Batch{{Commands: []*wire.Command{{Attempt: &wire.Attempt{Workflow: string(make([]byte, 500))}}}}}
			}
			data, _ := entry.MarshalVT()
			applier.Apply(&core.Task{Entries: []*pb.Entry{{Index: new(uint64(seconds + 1)), Data: data}}}, nil)
		}
		if seconds != want {
			t.Errorf("busy for %d s, it is due after %d s, and not %d", busySeconds, seconds, want)
		}
	}
}
