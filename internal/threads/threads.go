// Package threads keeps GOMAXPROCS near what a process's load needs.
//
// While Go has a processor to spare, it wakes a second thread for every packet and
// every goroutine, which finds nothing to do and goes back to sleep. In a server whose
// tasks take tens of microseconds, that can cost more than the tasks. Few threads are bad
// only at a rise in load and during a collection, so those get more. See journal/threads.md.
package threads

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	lookEvery = 50 * time.Millisecond
	// calmLooks is how many looks in a row must find a thread too many.
	calmLooks = 20
	// Threads are added when they are busier than crowded, and taken away if the rest would be within roomy.
	crowded, roomy = 0.85, 0.7
	// longQueue is how many runnable goroutines for each thread show that it is behind,
	// even if other processes leave it too little of a core to look busy.
	longQueue = 32
	// nearCollection is a share of the heap's room for garbage. Go starts to collect by 95%.
	nearCollection = 0.92
)

// Fit runs until ctx ends. It keeps GOMAXPROCS between least and what it is now.
func Fit(ctx context.Context, least int) {
	most := runtime.GOMAXPROCS(0)
	f := fitter{least: min(least, most), most: most, needed: most}
	g := newGauge()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for current := most; ctx.Err() == nil; <-ticker.C {
		if next := f.next(g.read()); next != current {
			current = next
			runtime.GOMAXPROCS(next)
		}
	}
}

// reading is the state of the process since the last one.
type reading struct {
	cores    float64 // in use, on average
	runnable int
	// collecting is also set just before a collection: during one, GOMAXPROCS cannot change.
	collecting bool
}

// fitter decides how many threads there should be.
type fitter struct {
	least, most int
	needed      int // between collections

	queued bool    // at the last look
	calm   int     // looks since needed was last judged
	cores  float64 // their sum
}

func (f *fitter) next(r reading) int {
	if r.collecting {
		return f.most
	}
	queued := r.runnable > longQueue*f.needed
	f.calm, f.cores = f.calm+1, f.cores+r.cores
	switch {
	case r.cores > crowded*float64(f.needed), queued && f.queued:
		f.settle(f.needed + (f.needed+1)/2)
	case f.calm == calmLooks:
		f.settle(min(f.needed, int(math.Ceil(f.cores/calmLooks/roomy))))
	}
	f.queued = queued
	return f.needed
}

func (f *fitter) settle(threads int) {
	f.needed, f.calm, f.cores = min(max(threads, f.least), f.most), 0, 0
}

// gauge takes readings.
type gauge struct {
	samples []metrics.Sample
	at      time.Time
	cpu     time.Duration
	heap    float64
	cycles  float64
}

func newGauge() *gauge {
	return &gauge{at: time.Now(), cpu: cpuTime(), samples: []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}}
}

func (g *gauge) read() reading {
	metrics.Read(g.samples)
	value := func(i int) float64 { return float64(g.samples[i].Value.Uint64()) }
	runnable, heap, live, goal, cycles := value(0), value(1), value(2), value(3), value(4)
	now, cpu := time.Now(), cpuTime()
	soon := heap + 2*max(heap-g.heap, 0)
	r := reading{
		cores:      float64(cpu-g.cpu) / float64(max(now.Sub(g.at), lookEvery)),
		runnable:   int(runnable),
		collecting: soon > live+nearCollection*(goal-live) || cycles != g.cycles,
	}
	g.at, g.cpu, g.heap, g.cycles = now, cpu, heap, cycles
	return r
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
