package replica_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

// stall holds up one replica's disk or machine.
type stall struct {
	id      atomic.Uint64
	reached chan struct{}
	over    chan struct{}
	reach   func()
}

// newStall must come after prepare, so that it is over before the replicas are stopped.
func newStall(t *testing.T) *stall {
	s := &stall{reached: make(chan struct{}), over: make(chan struct{})}
	s.reach = sync.OnceFunc(func() { close(s.reached) })
	t.Cleanup(func() { close(s.over) })
	return s
}

func (s *stall) pass(id uint64) {
	if s.id.Load() == id {
		s.reach()
		<-s.over
	}
}

type stallingMachine struct {
	core.Machine
	pass func()
}

func (m stallingMachine) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(uint64, *wire.Reply)) {
	m.pass()
	m.Machine.ApplyInParts(e, parts, reply)
}

// A follower's log is written by the goroutine that reads from the leader.
func TestFollowerWithAStuckDiskStillHearsItsLeader(t *testing.T) {
	f := prepare(t, 3)
	stuck := newStall(t)
	for id, cfg := range f.Configs {
		cfg.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				stuck.pass(id)
			}
			return nil
		}))
	}
	leader := f.start().Leader(1, 2, 3)
	follower, other := leader%3+1, (leader+1)%3+1
	// The leader sends only a window beyond what was acknowledged, and a stuck disk
	// acknowledges nothing. A commit that needs the follower leaves its window empty.
	f.Stop(other)
	f.write(100)
	f.Start(other)
	f.CaughtUp(other)
	stuck.id.Store(follower)
	<-stuck.reached
	f.write(100)
	reached := f.Await(func(s replica.Status) bool { return s.Leading }, 1, 2, 3).Applied
	f.Await(func(s replica.Status) bool { return s.Applied > reached+5 }, follower)
}

func TestLeaderWithAStuckMachineStillHearsItsFollower(t *testing.T) {
	f := prepare(t, 3)
	stuck := newStall(t)
	for id, cfg := range f.Configs {
		cfg.Load = func(store core.Store) core.Machine {
			return stallingMachine{replicatest.Load(store), func() { stuck.pass(id) }}
		}
	}
	f.start().Stop(f.follower())
	f.write(100)
	stuck.id.Store(f.Leader(1, 2, 3))
	<-stuck.reached
	f.write(100)
}
