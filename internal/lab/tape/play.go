package tape

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/store"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
)

// Options say what to measure.
type Options struct {
	Last     time.Duration // how much of the tape's end. What comes before only builds the state
	Follower bool          // answer no queries, and encode no replies
	Kinds    bool          // also count the commands and queries by kind
	Profile  io.Writer     // if set, for a CPU profile, in which the thread's samples have the label thread=machine
}

// stepsPerTask is how many steps of a checkpoint follow each task, which is about what a live replica has time for.
const stepsPerTask = 8

// work is a task or some queries.
type work struct {
	at      time.Duration
	task    *core.Task
	queries []*wire.Query
}

type player struct {
	Options
	store   *store.Store
	applier *core.Applier
	buffer  []byte
	counts
}

// Play replays a tape into a new store.
func Play(path string, options Options) (*Result, error) {
	tape, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	tape, unmap, err := offHeap(tape)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	defer unmap()
	dir, err := os.MkdirTemp("", "sluice-tape-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	s, at, err := store.Open(store.Config{FS: vfs.Default, Dir: dir, CacheBytes: replica.DefaultCacheBytes, Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	p := &player{Options: options, store: s, applier: core.NewApplier(txn.Load(s), at, core.DefaultLimits())}
	result, err := p.play(tape)
	return result, errors.Join(err, s.Close())
}

// offHeap moves a tape out of Go's heap, where it would make collections rarer than they are in a replica.
func offHeap(tape []byte) (moved []byte, unmap func(), err error) {
	if moved, err = unix.Mmap(-1, 0, len(tape), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, nil, err
	}
	copy(moved, tape)
	return moved, func() { _ = unix.Munmap(moved) }, nil
}

func (p *player) play(tape []byte) (_ *Result, err error) {
	var end time.Duration
	for f := range frames(tape) {
		end = f.at
	}
	result, from := &Result{kinds: map[string]*kindCount{}}, end-p.Last
	works := make(chan []work, 2)
	go p.read(tape, from, result, works)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer pprof.StopCPUProfile()
	measuring := false
	for some := range works {
		for _, w := range some {
			if !measuring && w.at >= from && err == nil {
				measuring, err = true, p.startProfile()
				result.first = p.mark(w.at)
			}
			if err == nil {
				err = p.do(w)
			}
		}
	}
	result.last = p.mark(end)
	if err == nil && result.last.status.Committed == result.first.status.GetCommitted() {
		err = errors.New("no workflow committed in that part of the tape")
	}
	return result, err
}

// read decodes the queries and copies the entries, as other goroutines do in a replica.
func (p *player) read(tape []byte, measuredFrom time.Duration, result *Result, out chan<- []work) {
	defer close(out)
	var some []work
	var entries []*pb.Entry
	var queries []*wire.Query
	var index uint64
	for f := range frames(tape) {
		if p.Kinds && f.at >= measuredFrom {
			result.countKinds(f)
		}
		switch f.kind {
		case entryFrame:
			index++
			entries = append(entries, &pb.Entry{Index: new(index), Data: slices.Clone(f.data)})
		case taskFrame:
			some, entries = append(some, work{at: f.at, task: &core.Task{Leading: !p.Follower, Entries: entries}}), nil
		case queryFrame:
			if q := new(wire.Query); !p.Follower && q.UnmarshalVT(f.data) == nil {
				queries = append(queries, q)
			}
		case queriesFrame:
			some, queries = append(some, work{at: f.at, queries: queries}), nil
		}
		if len(some) == 256 {
			out <- some
			some = nil
		}
	}
	out <- some
}

func (p *player) startProfile() error {
	if p.Profile == nil {
		return nil
	}
	runtime.SetCPUProfileRate(1000)
	defer pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("thread", "machine")))
	return pprof.StartCPUProfile(p.Profile)
}

func (p *player) do(w work) error {
	if w.task == nil {
		p.applier.Expect(w.queries)
		for _, q := range w.queries {
			p.send(0, p.applier.Query(q))
		}
		p.queries += len(w.queries)
		return nil
	}
	for _, e := range w.task.Entries {
		p.entries, p.logBytes = p.entries+1, p.logBytes+len(e.Data)
	}
	p.applier.Apply(w.task, p.send)
	for step := 0; p.applier.Busy() && (step < stepsPerTask || p.applier.Overdue()); step++ {
		if checkpoint := p.applier.Step(); checkpoint != nil {
			return p.save(checkpoint)
		}
	}
	return nil
}

func (p *player) send(_ uint64, reply *wire.Reply) {
	p.buffer = reply.Append(p.buffer[:0])
	p.replyBytes += len(p.buffer)
	p.sum += crc32.ChecksumIEEE(p.buffer)
}

func (p *player) save(checkpoint *core.Checkpoint) error {
	for _, chunk := range checkpoint.Rows {
		p.checkpointBytes += len(chunk)
	}
	saved := make(chan error)
	go func() { // as in a replica, this is not the thread's work
		pprof.SetGoroutineLabels(context.Background())
		saved <- p.store.Save(checkpoint)
	}()
	defer p.applier.Saved()
	return <-saved
}
