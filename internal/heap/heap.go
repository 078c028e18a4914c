// Package heap shapes Go's heap for a server whose tail latency matters. See journal/latency.md.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"
)

const (
	ballastBytes = 256 << 20
	hugeBytes    = 1 << 30
	// Go clears, and so touches, the whole of a block if any page of it was used before.
	blockBytes = 16 << 20

	pageBytes  = 2 << 20
	aheadBytes = 32 << 20
	lookEvery  = 100 * time.Millisecond

	// Together these leave as much room for garbage as the defaults do on an ordinary day.
	replicaBallastBytes = 1536 << 20
	replicaGCPercent    = 25
)

// Prepare is called once, first thing. The caller keeps the result alive.
//
// Sluice's heap is small and turns over fast, so by default Go would collect
// several times a second, and each collection delays requests. The ballast counts
// as live but is never touched, and spaces collections out at the cost of its size.
//
// The state is also visited at random, which in a virtual machine misses the TLB
// at great cost. Go does not ask for huge pages, so this asks for them on blocks
// that it then frees, and that the heap grows into.
func Prepare() (ballast [][]byte) { return prepare(ballastBytes) }

// PrepareReplica is Prepare for a process whose live heap doubles while a backlog
// drains. Each further live byte then costs it 1.25 bytes of memory, and not 2.
// GOGC, if it is set, has the last word. See journal/outage.md.
func PrepareReplica() (ballast [][]byte) {
	if os.Getenv("GOGC") != "" {
		return Prepare()
	}
	debug.SetGCPercent(replicaGCPercent)
	return prepare(replicaBallastBytes)
}

func prepare(bytes int) (ballast [][]byte) {
	ballast = allocate(bytes)
	var pages []uintptr
	for _, block := range allocate(hugeBytes) {
		adviseHugePages(block)
		for offset := 0; offset < len(block); offset += pageBytes {
			pages = append(pages, uintptr(unsafe.Pointer(&block[offset])))
		}
	}
	runtime.GC()
	go touchAhead(pages, bytes)
	return ballast
}

// touchAhead has the kernel provide huge pages a little before the heap grows into them,
// which it does from the lowest up. The first touch of one takes milliseconds in a virtual
// machine, and would otherwise fall to whoever was serving a request.
func touchAhead(pages []uintptr, ballast int) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
	for touched := 0; touched < len(pages); time.Sleep(lookEvery) {
		metrics.Read(samples)
		used := int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - ballast
		wanted := used + min(used, aheadBytes) + used/8 // and the gaps between spans
		for ; touched < min(wanted/pageBytes, len(pages)); touched++ {
			if !populate(pages[touched]) {
				return
			}
		}
	}
}

func allocate(bytes int) (blocks [][]byte) {
	for range bytes / blockBytes {
		blocks = append(blocks, make([]byte, blockBytes))
	}
	return blocks
}
