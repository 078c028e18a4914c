//go:build linux

package txn

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"sluice/internal/gotune/heap"
	"sluice/internal/replica/core"
	"sluice/internal/replica/store"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
)

var paces = []pace{
	// Three machines. The warm-up outlasts the record memory.
	{name: "tidewater", scale: 1, warmUpMs: 40_000, measuredMs: 20_000},
	// 30,000 a second. The warm-up fills the open attempts and the outboxes, but only a third of the record cache.
	{name: "growth", scale: 10, homes: 3, warmUpMs: 10_000, measuredMs: 6_000},
	{name: "opaque", scale: 10, homes: 3, opaque: true, warmUpMs: 10_000, measuredMs: 6_000},
	{name: "holds", scale: 10, homes: 3, holds: true, warmUpMs: 10_000, measuredMs: 6_000},
	{name: "holds-built-in", scale: 10, holds: true, warmUpMs: 10_000, measuredMs: 6_000},
	{name: "built-in", scale: 10, warmUpMs: 10_000, measuredMs: 6_000},
	// The first of the three homes. Its figures are for each workflow of its third.
	{name: "home", scale: 10, homes: 3, measured: 1, warmUpMs: 10_000, measuredMs: 6_000},
	// growth with the record cache and the recent outcomes at their full size. It takes minutes, and some gigabytes.
	{name: "full", scale: 10, homes: 3, warmUpMs: 40_000, measuredMs: 10_000},
}

var streams = flag.String("streams", "", "a directory that keeps recorded streams, which only the same rules can replay")

// BenchmarkSteadyState is a leader's apply goroutine: it decodes and applies entries, answers queries and pulls,
// encodes replies and takes checkpoints. With -streams DIR, later runs take seconds. See journal/orderer.md.
func BenchmarkSteadyState(b *testing.B) {
	heap.Prepare()
	for _, p := range paces {
		b.Run(p.name, func(b *testing.B) { steadyState(b, p) })
	}
}

func steadyState(b *testing.B, p pace) {
	stream := keptStream(b, p)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		empty := collect()
		l := newLeader(b, p)
		l.play(stream[:p.warmUpMs])
		before := collect()
		began, saving, logged, checkpointed := time.Now(), l.saving, l.logged, l.checkpointed
		thread, process := cpuNs(unix.CLOCK_THREAD_CPUTIME_ID), cpuNs(unix.CLOCK_PROCESS_CPUTIME_ID)
		pprof.Do(b.Context(), pprof.Labels("part", "measured"), func(context.Context) { l.play(stream[p.warmUpMs:]) })
		thread, process = cpuNs(unix.CLOCK_THREAD_CPUTIME_ID)-thread, cpuNs(unix.CLOCK_PROCESS_CPUTIME_ID)-process
		wall := time.Since(began) - (l.saving - saving)
		after := collect()
		workflows := float64(p.measuredMs * startsPerMs * p.scale)
		if p.measured != 0 {
			workflows /= float64(p.homes)
		}
		b.ReportMetric(float64(l.logged-logged)/workflows, "log-B/workflow")
		b.ReportMetric(float64(l.checkpointed-checkpointed)/workflows, "checkpoint-B/workflow")
		b.ReportMetric(float64(wall)/workflows, "wall-ns/workflow")
		b.ReportMetric(float64(thread)/workflows, "apply-ns/workflow")
		b.ReportMetric(float64(process)/workflows, "cpu-ns/workflow")
		b.ReportMetric(float64(after.Mallocs-before.Mallocs)/workflows, "allocs/workflow")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/workflows, "B/workflow")
		b.ReportMetric(float64(after.HeapAlloc-empty.HeapAlloc)/1e6, "live-MB")
		b.ReportMetric(float64(after.HeapObjects-empty.HeapObjects), "live-objects")
		runtime.KeepAlive(l)
	}
}

// keptStream returns the encoded moments. They are mapped from a file, so that they are no part of the heap.
func keptStream(b *testing.B, p pace) (stream [][]byte) {
	path := filepath.Join(cmp.Or(*streams, b.TempDir()), p.name+".stream")
	if _, err := os.Stat(path); err != nil {
		var all []byte
		for _, m := range recordStream(p).moments {
			all = protowire.AppendBytes(all, encodeMoment(m))
		}
		must(b, os.WriteFile(path, all, 0o666))
	}
	file, err := os.Open(path)
	must(b, err)
	defer file.Close()
	info, err := file.Stat()
	must(b, err)
	all, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	must(b, err)
	b.Cleanup(func() { must(b, unix.Munmap(all)) })
	return fieldsOf(all)
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func encodeMoment(m moment) []byte {
	b := protowire.AppendBytes(binary.BigEndian.AppendUint32(nil, m.Checksum), m.Entry)
	for _, q := range m.Queries {
		b = protowire.AppendBytes(b, q)
	}
	return b
}

func decodeMoment(b []byte) moment {
	fields := fieldsOf(b[4:])
	return moment{Checksum: binary.BigEndian.Uint32(b), Entry: fields[0], Queries: fields[1:]}
}

func fieldsOf(b []byte) (fields [][]byte) {
	for len(b) > 0 {
		field, n := protowire.ConsumeBytes(b)
		fields, b = append(fields, field), b[n:]
	}
	return fields
}

func collect() (stats runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

func cpuNs(clock int32) int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // fails only for an unknown clock
	return now.Nano()
}

type leader struct {
	b       *testing.B
	store   *store.Store
	applier *core.Applier
	index   uint64
	saving  time.Duration // spent waiting for the store, which a replica does not do

	logged, checkpointed int // bytes

	buffer   []byte
	checksum uint32 // of the replies to commands, in any order
}

func newLeader(b *testing.B, p pace) *leader {
	s, at, err := store.Open(store.Config{FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 256 << 20, Logger: slog.Default()})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = s.Close() })
	var machine core.Machine = Load(s)
	if p.measured != 0 {
		machine = home.Load(s)
	}
	return &leader{b: b, store: s, applier: core.NewApplier(machine, at, core.DefaultLimits())}
}

func (l *leader) play(stream [][]byte) {
	arrivals := make(chan []arrival, 1)
	go func() { // As in a replica, other goroutines put each entry together, and decode the queries.
		defer close(arrivals)
		for moments := range slices.Chunk(stream, 16) {
			arrivals <- prepare(moments)
		}
	}()
	for some := range arrivals {
		for _, m := range some {
			l.take(m)
		}
	}
}

type arrival struct {
	entry    []byte
	queries  []*wire.Query
	checksum uint32
}

func prepare(moments [][]byte) (arrivals []arrival) {
	for _, encoded := range moments {
		m := decodeMoment(encoded)
		queries := make([]*wire.Query, len(m.Queries))
		for i, q := range m.Queries {
			queries[i] = decoded[wire.Query](q)
		}
		arrivals = append(arrivals, arrival{slices.Clone(m.Entry), queries, m.Checksum})
	}
	return arrivals
}

func (l *leader) take(m arrival) {
	for queries := range slices.Chunk(m.queries, core.ExpectedQueries) { // as a leader that is busy finds them
		l.applier.Expect(queries)
		for _, q := range queries {
			l.send(0, l.applier.Query(q))
		}
	}
	l.index++
	l.logged += len(m.entry)
	l.applier.Apply(&core.Task{Leading: true, Entries: []*pb.Entry{{Index: new(l.index), Data: m.entry}}}, l.send)
	if l.checksum != m.checksum {
		l.b.Fatalf("by entry %d the replies are not those that were recorded", l.index)
	}
	for range 2 { // steps of a checkpoint, which are all that a busy leader has time for
		l.save(l.applier.Step())
	}
}

// send takes a checksum of every reply, as a connection does.
func (l *leader) send(gateway uint64, reply *wire.Reply) {
	l.buffer = reply.Append(l.buffer[:0])
	if sum := crc32.Checksum(l.buffer, castagnoli); gateway != 0 {
		l.checksum += sum
	}
}

// save runs on another goroutine, as it does in a replica.
func (l *leader) save(checkpoint *core.Checkpoint) {
	if checkpoint == nil {
		return
	}
	defer func(began time.Time) { l.saving += time.Since(began) }(time.Now())
	for _, chunk := range checkpoint.Rows {
		l.checkpointed += len(chunk)
	}
	saved := make(chan error)
	go func() { saved <- l.store.Save(checkpoint) }()
	if err := <-saved; err != nil {
		l.b.Fatal(err)
	}
	l.applier.Saved()
}
