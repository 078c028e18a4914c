package tape

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// Result is what the measured part of a tape cost.
type Result struct {
	first, last mark
	kinds       map[string]*kindCount
}

type counts struct {
	entries, queries, logBytes, replyBytes, checkpointBytes int
	sum                                                     uint32 // of all replies
}

type mark struct {
	counts
	at, thread, process time.Duration
	memory              runtime.MemStats
	status              *api.Status
}

type kindCount struct{ count, bytes int }

func (p *player) mark(at time.Duration) mark {
	m := mark{counts: p.counts, at: at}
	m.status = proto.CloneOf(p.applier.Query(&wire.Query{Body: &wire.Query_Status{Status: &api.GetStatusRequest{}}}).Status)
	runtime.ReadMemStats(&m.memory)
	m.thread, m.process = cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	return m
}

func cpuTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // it fails only for an unknown clock
	return time.Duration(now.Nano())
}

func (r *Result) countKinds(f frame) {
	note := func(body any, bytes int) {
		name := strings.TrimPrefix(fmt.Sprintf("%T", body), "*wire.")
		if r.kinds[name] == nil {
			r.kinds[name] = new(kindCount)
		}
		r.kinds[name].count++
		r.kinds[name].bytes += bytes
	}
	var entry wire.Entry
	var query wire.Query
	switch {
	case f.kind == queryFrame && query.UnmarshalVT(f.data) == nil:
		note(query.Body, len(f.data))
	case f.kind == entryFrame && entry.UnmarshalVT(f.data) == nil:
		for _, batch := range entry.Batches {
			for _, c := range batch.Commands {
				note(c.Body, c.SizeVT())
			}
		}
	}
}

// Commits is how many workflows committed.
func (r *Result) Commits() uint64 { return r.last.status.Committed - r.first.status.Committed }

// Sum is a checksum of the replies, from the tape's start. Two builds that decide alike have the same.
func (r *Result) Sum() uint32 { return r.last.sum }

func (r *Result) String() string {
	a, b, commits := &r.first, &r.last, float64(r.Commits())
	seconds := (b.at - a.at).Seconds()
	each := func(n int) float64 { return float64(n) / commits }
	var out strings.Builder
	fmt.Fprintf(&out, "%.0f s, with %.0f commits and %.0f aborts a second. Submissions went from %d to %d, and seals that wait from %d to %d\n",
		seconds, commits/seconds, float64(b.status.Aborted-a.status.Aborted)/seconds, a.status.Submissions, b.status.Submissions, a.status.Waiting, b.status.Waiting)
	fmt.Fprintf(&out, "each commit: %.1f commands, %.1f queries, %.2f entries, %.0f allocations of %.1f kB; %.0f bytes of log, %.0f of replies, %.0f of checkpoints\n",
		each(int(b.status.Commands-a.status.Commands)), each(b.queries-a.queries), each(b.entries-a.entries),
		each(int(b.memory.Mallocs-a.memory.Mallocs)), each(int(b.memory.TotalAlloc-a.memory.TotalAlloc))/1000,
		each(b.logBytes-a.logBytes), each(b.replyBytes-a.replyBytes), each(b.checkpointBytes-a.checkpointBytes))
	for _, name := range slices.Sorted(maps.Keys(r.kinds)) {
		kind := r.kinds[name]
		fmt.Fprintf(&out, "  %-28s %7.3f a commit, of %d bytes\n", name, each(kind.count), kind.bytes/kind.count)
	}
	fmt.Fprintf(&out, "thread %.1f µs a commit, process %.1f µs; replies' sum %08x\n", each(int(b.thread-a.thread))/1000, each(int(b.process-a.process))/1000, r.Sum())
	return out.String()
}
