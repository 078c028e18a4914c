package client

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAFloodOfAttemptsDoesNotFillTheSchedulersQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const flood, steps = 20_000, 10
	var running, crowded atomic.Int64
	var all sync.WaitGroup
	arrived := make(chan struct{})
	for range flood {
		all.Go(func() {
			<-arrived
			awaitStart()
			if running.Add(1) > flood/4 {
				crowded.Add(1)
			}
			for range steps {
				runtime.Gosched()
			}
			running.Add(-1)
		})
	}
	close(arrived)
	all.Wait()
	if n := crowded.Load(); n > 0 {
		t.Errorf("%d attempts started while over %d could run", n, flood/4)
	}
}
