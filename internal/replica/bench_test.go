package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

func dialBare(b *testing.B, fs vfs.FS, load func(replica.Store) replica.Machine) *leaderclient.Link {
	addrs, listeners := map[uint64]string{}, map[uint64]net.Listener{}
	for id := uint64(1); id <= 3; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		addrs[id], listeners[id] = listener.Addr().String(), listener
	}
	var replicas sync.WaitGroup
	for id, listener := range listeners {
		cfg := replica.Config{
			ID: id, Dir: b.TempDir(), FS: fs, Listener: listener, Peers: addrs, Found: true,
			Load: load, Logger: slog.New(slog.DiscardHandler),
		}
		replicas.Go(func() {
			if err := replica.Run(b.Context(), cfg); err != nil {
				b.Error(err)
			}
		})
	}
	b.Cleanup(replicas.Wait)
	link := leaderclient.Dial(leaderclient.Config{Gateway: 1, Replicas: addrs})
	b.Cleanup(link.Close)
	return link
}

// BenchmarkCommit times 200-byte commands from a gateway through three replicas and back.
// One caller is held to the pace of entryEvery.
func BenchmarkCommit(b *testing.B) {
	b.Run("memory/callers=1", func(b *testing.B) { commit(b, dialBare(b, vfs.NewMem(), replicatest.Load), 1) })
	b.Run("disk/callers=1", func(b *testing.B) { commit(b, dialBare(b, vfs.Default, replicatest.Load), 1) })
	b.Run("disk/callers=256", func(b *testing.B) { commit(b, dialBare(b, vfs.Default, replicatest.Load), 256) })
}

func commit(b *testing.B, link *leaderclient.Link, callers int) {
	name := strings.Repeat("x", 200)
	do := func() time.Duration {
		start := time.Now()
		if _, err := link.Do(context.Background(), replicatest.Number(name)); err != nil {
			b.Error(err)
		}
		return time.Since(start)
	}
	do()
	b.ResetTimer()
	waits := make([]time.Duration, b.N)
	var group sync.WaitGroup
	for first := range callers {
		group.Go(func() {
			for i := first; i < b.N; i += callers {
				waits[i] = do()
			}
		})
	}
	group.Wait()
	b.StopTimer()
	slices.Sort(waits)
	b.ReportMetric(float64(waits[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[b.N*99/100].Microseconds()), "p99-µs")
}

// sink is a machine that only answers.
type sink struct{ replica.Machine }

func (sink) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(uint64, *wire.Reply)) {
	for batch := range parts.Batches {
		for _, c := range batch.Commands {
			if reply != nil {
				reply(batch.Gateway, &wire.Reply{Id: c.Id})
			}
		}
	}
}

// BenchmarkPipe offers the log a steady stream of bytes for six seconds, whether or not it keeps up. Run it with -benchtime 1x.
// With stalls, each replica's disk takes 30 ms over one sync in every second or so.
func BenchmarkPipe(b *testing.B) {
	load := func(store replica.Store) replica.Machine { return sink{replicatest.Load(store)} }
	for _, stalls := range []bool{false, true} {
		for _, megabytes := range []int{50, 100, 130, 200, 300} {
			b.Run(fmt.Sprintf("stalls=%t/offered=%dMBps", stalls, megabytes), func(b *testing.B) {
				fs := vfs.Default
				if stalls {
					fs = errorfs.Wrap(fs, errorfs.InjectorFunc(stallSomeSyncs))
				}
				pipe(b, dialBare(b, fs, load), megabytes)
			})
		}
	}
}

func stallSomeSyncs(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileSyncData && rand.IntN(700) == 0 {
		time.Sleep(30 * time.Millisecond)
	}
	return nil
}

func pipe(b *testing.B, link *leaderclient.Link, megabytes int) {
	const commandBytes, period = 10_000, 6 * time.Second
	name := strings.Repeat("x", commandBytes)
	if _, err := link.Do(b.Context(), replicatest.Number("first")); err != nil {
		b.Fatal(err)
	}
	every := time.Second * commandBytes / time.Duration(megabytes*1e6)
	waits, start := make([]time.Duration, period/every), time.Now()
	var group sync.WaitGroup
	for i := range waits {
		due := start.Add(time.Duration(i) * every)
		time.Sleep(time.Until(due))
		group.Go(func() {
			if _, err := link.Do(b.Context(), replicatest.Number(name)); err != nil {
				b.Error(err)
			}
			waits[i] = time.Since(due)
		})
	}
	group.Wait()
	b.ReportMetric(float64(len(waits))*commandBytes/1e6/time.Since(start).Seconds(), "MB/s")
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}
