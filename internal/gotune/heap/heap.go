// Package heap sets up the memory of a server. The sluice command calls [Prepare] as it starts.
//
// Sluice's live heap is small and turns over fast, so by default Go would collect several times a
// second, and each collection delays requests. Go has no setting for a minimum heap size, so this
// package provides one by adjusting the GC percentage. See journal/tuning.md.
package heap

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// minHeadroom is how much the heap may always grow between two collections.
// It may double until it is largeHeap, and from twice that grows by half, or a backlog of a million would take over 4 GB.
const minHeadroom, largeHeap = 384 << 20, 1 << 30

// profileEveryBytes is how often the heap's profile samples. At Go's 512 kB, tracing the stacks took 1% of the applying thread.
const profileEveryBytes = 4 << 20

// ampleFactor times its live size, up to mostAmple, is how much a heap may grow after AllowAmpleGarbage.
const ampleFactor = 6

var mostAmple atomic.Uint64

// AllowAmpleGarbage is for a gateway. Its live heap and its garbage both grow with its load, so with a fixed
// headroom the collector's work would grow with the square. It takes at most a third of Limit. See journal/fewer-collections.md.
func AllowAmpleGarbage() { mostAmple.Store(min(largeHeap, uint64(Limit())/3)) }

// Prepare lets the heap grow by minHeadroom between collections, or in proportion to its live size if that is more.
//
// It leaves that to GOGC if GOGC is set. It reserves no memory, so GOMEMLIMIT works as in any Go program:
// near that limit, Go collects sooner. It also asks for huge pages.
func Prepare() {
	credit.pointer = new(byte) // or the linker would drop it
	runtime.MemProfileRate = profileEveryBytes
	useHugePages()
	if os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		for current := 0; ; time.Sleep(time.Second) {
			if wanted := gcPercent(liveBytes(), mostAmple.Load()); wanted != current {
				current = wanted
				debug.SetGCPercent(wanted) // briefly stops the world, so it is called only for a change
			}
		}
	}()
}

// gcPercent takes what Go applies the percentage to, of which the credit is no real data.
func gcPercent(live, ample uint64) int {
	live = max(live, creditBytes) // before the first collection, Go has counted nothing
	data := live - creditBytes
	headroom := max(minHeadroom, min(ampleFactor*data, ample), min(data, largeHeap), data/2)
	return int(math.Round(100 * float64(headroom) / float64(live)))
}

// liveBytes is what Go applies the GC percentage to: the heap, stacks and globals that the last collection found.
func liveBytes() (sum uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += sample.Value.Uint64()
	}
	return sum
}
