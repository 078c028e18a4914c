// Package threads keeps GOMAXPROCS near what a gateway's load needs, and calms Go's
// monitor thread in a replica.
//
// While Go has a processor to spare, it wakes a second thread for every packet and
// every goroutine, which finds nothing to do and goes back to sleep. In a server whose
// tasks take tens of microseconds, that can cost more than the tasks. Few threads are bad
// only at a rise in load, during a collection and after a stall, so those get more. See journal/threads.md.
package threads

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	sampleEvery = 50 * time.Millisecond
	// calmSamples is how many samples in a row must find a thread too many.
	calmSamples = 20
	// Threads are added when they are busier than crowded, and taken away if the rest would be within roomy.
	crowded, roomy = 0.9, 0.75
	// While nobody else needs the machine, a load counts this many times, since busy threads make each task queue.
	generosity = 2.2
	// A thread that shares its core never looks busy, but is late: lateSamples of calmSamples, by over lateAfter.
	// Another thread helps if the present ones are busier than starved. It then stays for warySamples.
	lateAfter, lateSamples, starved, warySamples = 2 * time.Millisecond, 4, 0.3, 200
	// stalledAfter is how late a sample must be to show that the whole process was kept from running.
	// It then seems idle, however much is waiting, so it gets every thread for warySamples.
	stalledAfter = sampleEvery
	// collectAt is the share of the heap's room for garbage at which Fit starts a collection. Go starts
	// its own anywhere from 70% on, and counts whole spans, which is about 4% more than the gauge does.
	collectAt = 0.65
)

// Fit runs until ctx ends. It keeps GOMAXPROCS between least and what it is now.
//
// It also starts each garbage collection, a little before Go would, having first added every thread. The number cannot
// change during a collection, and one that runs on two busy threads holds up requests for tens of milliseconds.
func Fit(ctx context.Context, least int) {
	most := runtime.GOMAXPROCS(0)
	f := fitter{least: min(least, most), most: most, needed: most}
	g := newGauge()
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for current := most; ctx.Err() == nil; {
		r := g.read(<-ticker.C)
		if next := f.next(r); next != current {
			current = next
			runtime.GOMAXPROCS(next)
		}
		if r.collectionDue {
			g.collect()
		}
	}
}

// reading is the state of the process since the last one.
type reading struct {
	cores float64       // in use, on average
	late  time.Duration // the sample itself

	spare bool // its neighbours are idle

	collecting    bool // a collection is due, is under way or has just ended
	collectionDue bool
}

// fitter decides how many threads there should be.
type fitter struct {
	least, most int
	needed      int // between collections

	samples, late int     // since needed was last judged
	cores         float64 // their sum
	wary          int     // looks until a thread may go
}

func (f *fitter) next(r reading) int {
	if r.late > stalledAfter {
		f.settle(f.most)
		f.wary = warySamples
		return f.most
	}
	if r.collecting {
		return f.most
	}
	if r.spare {
		r.cores *= generosity
	}
	f.samples, f.cores, f.wary = f.samples+1, f.cores+r.cores, max(f.wary-1, 0)
	if r.late > lateAfter {
		f.late++
	}
	switch cores := f.cores / float64(f.samples); {
	case r.cores > crowded*float64(f.needed):
		f.settle(f.needed + (f.needed+1)/2)
	case f.late >= lateSamples && cores > starved*float64(f.needed):
		f.settle(f.needed + 1)
		f.wary = warySamples
	case f.samples < calmSamples:
	case f.wary > 0:
		f.settle(f.needed)
	default:
		f.settle(min(f.needed, int(math.Ceil(cores/roomy))))
	}
	return f.needed
}

func (f *fitter) settle(threads int) {
	f.needed, f.samples, f.late, f.cores = min(max(threads, f.least), f.most), 0, 0, 0
}

// gauge takes readings.
type gauge struct {
	samples []metrics.Sample
	at      time.Time
	cpu     time.Duration
	heap    float64
	cycles  float64
	others  neighbours

	collecting atomic.Bool // from collect until its garbage is swept
}

func newGauge() *gauge {
	return &gauge{at: time.Now(), cpu: cpuTime(), samples: []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}}
}

func (g *gauge) read(due time.Time) reading {
	underWay := g.collecting.Load() // first, or the heap of before a collection could make the next one due
	metrics.Read(g.samples)
	value := func(i int) float64 { return float64(g.samples[i].Value.Uint64()) }
	heap, live, goal, cycles := value(0), value(1), value(2), value(3)
	now, cpu := time.Now(), cpuTime()
	soon := heap + 2*max(heap-g.heap, 0)
	r := reading{
		cores: float64(cpu-g.cpu) / float64(max(now.Sub(g.at), sampleEvery)),
		late:  now.Sub(due),
		spare: g.others.areIdle(now, cpu),
	}
	r.collectionDue = soon > live+collectAt*(goal-live) && !underWay
	r.collecting = r.collectionDue || underWay || cycles != g.cycles
	g.at, g.cpu, g.heap, g.cycles = now, cpu, heap, cycles
	return r
}

// collect starts a collection.
func (g *gauge) collect() {
	g.collecting.Store(true)
	go func() {
		runtime.GC()
		g.collecting.Store(false)
	}()
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// cores is how many the process may use, which Fit hides.
var cores = runtime.GOMAXPROCS(0)

// Meter returns a function that gives the CPU time used since its last call, divided by the number of cores.
func Meter() func() time.Duration {
	last := cpuTime()
	return func() time.Duration {
		used := cpuTime() - last
		last += used
		return used / time.Duration(cores)
	}
}
