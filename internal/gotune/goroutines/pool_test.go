package goroutines

import (
	"sync"
	"testing"
	"testing/synctest"
)

// synctest fails a test that deadlocks, or that leaves a goroutine behind.
func TestNoTaskWaitsForAnotherAndNoGoroutineOutlivesClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 2 * maxIdle
		var p Pool
		for range 3 {
			var started sync.WaitGroup
			started.Add(count)
			for range count {
				p.Go(func() {
					started.Done()
					started.Wait()
				})
			}
			started.Wait()
			synctest.Wait()
			if len(p.idle) != maxIdle {
				t.Fatalf("%d goroutines were kept, want %d", len(p.idle), maxIdle)
			}
		}
		release := make(chan struct{})
		p.Go(func() { <-release })
		p.Close()
		p.Go(func() { close(release) })
		synctest.Wait()
	})
}
