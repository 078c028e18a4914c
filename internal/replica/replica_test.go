package replica_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

// fixture is three replicas with limits so small that a few thousand names take
// them through checkpoints, log truncation and snapshots.
type fixture struct {
	*replicatest.Cluster
	t     *testing.T
	link  *leaderclient.Link
	names uint64
}

func prepare(t *testing.T, size uint64) *fixture {
	f := &fixture{Cluster: replicatest.NewCluster(t, size), t: t}
	for _, cfg := range f.Configs {
		cfg.Limits = core.DefaultLimits()
		cfg.Limits.Hot, cfg.Limits.Tail, cfg.Limits.CheckpointBytes, cfg.Limits.Message = 16<<10, 64<<10, 64<<10, 16<<10
	}
	return f
}

func (f *fixture) start() *fixture {
	for id := range f.Configs {
		f.Start(id)
	}
	f.link = leaderclient.Dial(leaderclient.Config{Gateway: 7, Replicas: f.Addrs, TLS: f.Configs[1].TLS})
	f.t.Cleanup(f.link.Close)
	f.write(1000)
	for id := range f.Configs {
		f.CaughtUp(id)
	}
	return f
}

func name(n uint64) string { return fmt.Sprintf("%0200d", n) }

func (f *fixture) expect(n uint64, reply *wire.Reply, err error) {
	f.t.Helper()
	if err != nil || reply.Position != n {
		f.t.Fatalf("name %d has number %d, error %v", n, reply.GetPosition(), err)
	}
}

// write numbers more names. The last of each hundred gets the right number only
// if nothing before it is lost.
func (f *fixture) write(count int) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), replicatest.MaxWait)
	defer cancel()
	for range count {
		if f.names++; f.names%100 != 0 {
			f.link.Send(replicatest.Number(name(f.names)))
			continue
		}
		reply, err := f.link.Do(ctx, replicatest.Number(name(f.names)))
		f.expect(f.names, reply, err)
	}
}

// audit makes a replica the leader, and reads back from it what was written.
func (f *fixture) audit(id uint64) {
	f.t.Helper()
	f.CaughtUp(1, 2, 3)
	for leader := f.Leader(1, 2, 3); leader != id; leader = f.Leader(1, 2, 3) {
		other := 6 - id - leader
		f.Stop(other)
		f.write(100) // which leaves id as the only successor
		f.Stop(leader)
		f.Start(other, leader)
		f.CaughtUp(1, 2, 3)
	}
	f.write(100)
	ctx, cancel := context.WithTimeout(f.t.Context(), replicatest.MaxWait)
	defer cancel()
	for n := uint64(1); n <= f.names; n += 13 {
		reply, err := f.link.Ask(ctx, replicatest.Peek(name(n)))
		f.expect(n, reply, err)
	}
}

func (f *fixture) follower() uint64 { return f.Leader(1, 2, 3)%3 + 1 }

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) files(id uint64, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Configs[id].Dir, pattern))
	f.must(err)
	return paths
}

func (f *fixture) awaitWaiting(id uint64, reason string) {
	f.t.Helper()
	f.Await(func(s replica.Status) bool { return strings.Contains(s.Waiting, reason) }, id)
}

func TestOneReplicaSurvivesARestart(t *testing.T) {
	f := prepare(t, 1).start()
	f.Stop(1)
	f.Start(1)
	f.write(100)
}

func TestAllRestartAtOnce(t *testing.T) {
	f := prepare(t, 3).start()
	f.Stop(1, 2, 3)
	f.Start(1, 2, 3)
	f.audit(2)
}

func TestStoppedLeaderIsReplaced(t *testing.T) {
	f := prepare(t, 3).start()
	for range 3 {
		leader := f.Leader(1, 2, 3)
		f.Stop(leader)
		f.write(300)
		f.Start(leader)
		f.CaughtUp(leader)
	}
}

func TestFarBehindReplicaGetsASnapshot(t *testing.T) {
	f := prepare(t, 3).start()
	id := f.follower()
	f.Stop(id)
	before := f.files(id, "data/checkpoint/*")
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; { // until the leader stops keeping log for it
		f.write(100)
		time.Sleep(30 * time.Millisecond)
	}
	f.write(3000)
	f.Start(id)
	f.write(1000)
	f.audit(id)
	if after := f.files(id, "data/checkpoint/0*"); len(after) != 1 || after[0] == before[0] {
		t.Errorf("checkpoints were %v and are %v, so no snapshot replaced the old one", before, after)
	}
}

func TestWipedReplicaCatchesUpAndFoundsNothing(t *testing.T) {
	f := prepare(t, 3).start()
	f.Stop(1)
	f.must(os.RemoveAll(f.Configs[1].Dir))
	f.write(500)
	f.Start(1) // still told to found
	f.audit(1)
}

// Writes never pause, and many times the log's tail is written while the snapshot is on its way.
func TestASnapshotIsPacedAndTheLogWaitsForIt(t *testing.T) {
	const rate = 256 << 10
	f := prepare(t, 3)
	for _, cfg := range f.Configs {
		cfg.CopyRate = rate
	}
	f.start().write(1500)
	id, least := f.follower(), 2000*time.Duration(len(name(0)))*time.Second/rate // the last names may be in no checkpoint
	f.Stop(id)
	f.must(os.RemoveAll(f.Configs[id].Dir))
	start := time.Now()
	f.Start(id)
	for status := (replica.Status{}); !status.CaughtUp; time.Sleep(50 * time.Millisecond) {
		if f.write(100); time.Since(start) > replicatest.MaxWait {
			t.Fatal("it never caught up: it waits", status.Waiting)
		}
		status, _ = replica.Ask(t.Context(), f.Addrs[id], nil)
	}
	if took := time.Since(start); took < least {
		t.Errorf("it caught up in %v, though its snapshot takes %v", took, least)
	}
	f.audit(id)
}

// The leader's last writes are on one follower only, whose disk then goes back in time.
func TestRolledBackReplicaWaitsForWhatItForgot(t *testing.T) {
	f := prepare(t, 3).start()
	id := f.follower()
	dir, backup := f.Configs[id].Dir, t.TempDir()
	f.Stop(id)
	f.must(os.CopyFS(backup, os.DirFS(dir)))
	f.Start(id)
	f.CaughtUp(id)
	others := []uint64{id%3 + 1, (id+1)%3 + 1}
	f.Stop(others[0])
	f.write(1000)
	f.Stop(id, others[1])
	f.must(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))))

	f.Start(id, others[0]) // a majority, which has none of those writes
	f.awaitWaiting(id, fmt.Sprint("to hear from replica ", others[1]))
	f.Start(others[1])
	f.audit(id)
}

func TestTrustDiskStartsWithoutADeadReplica(t *testing.T) {
	f := prepare(t, 3).start()
	f.Stop(2, 3)
	f.Start(2)
	f.awaitWaiting(2, "to hear from replica 3")
	f.Stop(2)
	f.Configs[2].TrustDisk = true
	f.Start(2)
	f.write(100)
}

func TestADiskThatWasStillBeingFilledCountsAsEmptyAfterARestart(t *testing.T) {
	f := prepare(t, 3)
	for _, cfg := range f.Configs {
		cfg.CopyRate = 1 << 10 // so that no snapshot ends
	}
	f.start().write(1500)
	id := f.follower()
	other := id%3 + 1
	f.Stop(id)
	f.must(os.RemoveAll(f.Configs[id].Dir))
	f.Start(id)
	f.awaitWaiting(id, "to catch up")
	f.Stop(id, other)
	f.must(os.RemoveAll(f.Configs[other].Dir))
	f.Start(id, other)
	f.awaitWaiting(other, "sluice recover")
}

func TestDamageIsSetAsideAndRebuilt(t *testing.T) {
	for name, pattern := range map[string]string{
		"log":      "data/log/*",
		"tables":   "data/checkpoint/*/*.sst",
		"manifest": "data/checkpoint/*/MANIFEST*",
		"format":   "data/FORMAT",
	} {
		t.Run(name, func(t *testing.T) {
			f := prepare(t, 3).start()
			for len(f.files(2, "data/checkpoint/*/*.sst")) < 2 {
				f.write(500)
			}
			f.Stop(2)
			for _, path := range f.files(2, pattern) {
				data, err := os.ReadFile(path)
				f.must(err)
				for i := 10; i < len(data)/2; i += 500 {
					data[i] ^= 0x40
				}
				f.must(os.WriteFile(path, data, 0o600))
			}
			f.Start(2)
			f.Await(func(replica.Status) bool { f.write(100); return len(f.files(2, "damaged")) == 1 }, 2)
			f.audit(2)
		})
	}
}

func TestADamagedMembersFileCostsTheDataOnlyIfItsSumIsDamagedToo(t *testing.T) {
	for setAside, pattern := range []string{"MEMBERS", "MEMBERS*"} {
		t.Run(fmt.Sprint(setAside), func(t *testing.T) {
			f := prepare(t, 3).start()
			for len(f.files(2, "data/checkpoint/*/*.sst")) < 2 {
				f.write(500)
			}
			f.Stop(2)
			for _, path := range f.files(2, "data/"+pattern) {
				data, err := os.ReadFile(path)
				f.must(err)
				data[2] ^= 0x40
				f.must(os.WriteFile(path, data, 0o600))
			}
			f.Start(2)
			f.Await(func(replica.Status) bool { f.write(100); return len(f.files(2, "damaged")) >= setAside }, 2)
			f.audit(2)
			if got := f.files(2, "damaged"); len(got) != setAside {
				t.Fatalf("set aside: %v", got)
			}
		})
	}
}

func TestFullDiskStopsOneReplicaCleanly(t *testing.T) {
	for _, part := range []string{".log", ".sst", "MANIFEST"} {
		t.Run(part, func(t *testing.T) {
			f := prepare(t, 3)
			var full atomic.Bool
			memory := vfs.NewCrashableMem()
			f.Configs[1].FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				grows := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
				if full.Load() && grows && strings.Contains(op.Path, part) {
					return syscall.ENOSPC
				}
				return nil
			}))
			f.start()
			full.Store(true)
			f.write(2000)
			if err := f.Exit(1); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "is full") {
				t.Fatalf("Run returned %v", err)
			}
			f.Configs[1].FS = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			f.Start(1)
			f.audit(1)
		})
	}
}

func TestReplicaOfAnotherClusterIsRefused(t *testing.T) {
	f, other := prepare(t, 3).start(), prepare(t, 3).start()
	other.Stop(1, 2, 3)
	f.Stop(3)
	f.Configs[3].Dir = other.Configs[3].Dir
	f.Start(3)
	f.awaitWaiting(3, "another cluster")
	f.write(100)
}

func TestAnotherReplicasDirectoryIsRefused(t *testing.T) {
	f := prepare(t, 3).start()
	f.Stop(2, 3)
	f.Configs[3].Dir = f.Configs[2].Dir
	f.Start(3)
	if err := f.Exit(3); err == nil || !strings.Contains(err.Error(), "belongs to replica 2") {
		t.Fatalf("Run returned %v", err)
	}
}

func TestEmptyDisksFoundNothingUnlessTold(t *testing.T) {
	f := prepare(t, 3)
	for id, cfg := range f.Configs {
		cfg.Found = false
		f.Start(id)
	}
	for id := range f.Configs {
		f.awaitWaiting(id, "founded")
	}
	f.Stop(3)
	f.Configs[3].Found = true
	f.Start(3)
	f.CaughtUp(1, 2, 3)
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its loopback certificate
	defer issuer.Close()
	secure := issuer.Client().Transport.(*http.Transport).TLSClientConfig
	secure.Certificates = issuer.TLS.Certificates
	f := prepare(t, 3)
	for _, cfg := range f.Configs {
		cfg.TLS = secure
	}
	f.start()
	if _, err := replica.Ask(t.Context(), f.Addrs[1], nil); err == nil {
		t.Error("a replica with TLS answered in the clear")
	}
}
