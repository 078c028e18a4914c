package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

// heapGoal is the size at which Go will next collect, in MiB.
func heapGoal() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() >> 20
}

func awaitGoal(t *testing.T, least, most uint64) {
	t.Helper()
	for end := time.Now().Add(time.Minute); heapGoal() < least || heapGoal() > most; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the next collection is at %d MiB, want %d to %d", heapGoal(), least, most)
		}
	}
}

func TestHeadroomFollowsTheLiveHeapAndTakesNothingFromAMemoryLimit(t *testing.T) {
	t.Setenv("GOGC", "")
	Prepare()
	awaitGoal(t, 380, 400)

	live := make([]byte, 100<<20)
	defer runtime.KeepAlive(live)
	runtime.GC()
	awaitGoal(t, 480, 500)

	// If anything else counted as live, the goal could not fall below the limit, and Go would collect without pause.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(200 << 20))
	awaitGoal(t, 150, 200)
}

func TestAHeapMayDoubleUntilItIsLarge(t *testing.T) {
	for credits, want := range map[uint64]int{1: 50, 4: 40} {
		if got := gcPercent(credits*creditBytes+creditBytes, 0); got != want {
			t.Errorf("a heap of %d credits grows by %d%% of it and the credit together", credits, got)
		}
	}
}

func TestAmpleGarbageIsBounded(t *testing.T) {
	for _, c := range []struct{ liveMiB, ampleMiB, wantMiB uint64 }{{32, 1024, 384}, {128, 1024, 768}, {192, 576, 576}, {192, 192, 384}, {512, 1024, 1024}} {
		counted := c.liveMiB<<20 + creditBytes
		if got := counted * uint64(gcPercent(counted, c.ampleMiB<<20)) / 100 >> 20; got+10 < c.wantMiB || got > c.wantMiB+10 { // Go takes a whole percentage
			t.Errorf("%+v: it grows by %d MiB", c, got)
		}
	}
}

// The credit leans on how Go links globals and counts its work, so each new Go must be asked again.
func TestTheCreditCountsAsMarking(t *testing.T) {
	credit.pointer = new(byte)
	runtime.GC()
	marked := []metrics.Sample{{Name: "/gc/scan/globals:bytes"}}
	metrics.Read(marked)
	if got := marked[0].Value.Uint64(); got < creditBytes {
		t.Errorf("a collection counted %d bytes of globals", got)
	}
}
