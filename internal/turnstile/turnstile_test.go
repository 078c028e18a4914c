package turnstile

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func open(t *testing.T) *Turnstile {
	turns, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(turns.Close)
	return turns
}

// With one processor the order is the scheduler's alone, however busy the machine is.
func TestAHeartbeatDoesNotWaitForTheBacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const backlog = 100 * perLap
	turns := open(t)
	line, worker, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	defer worker.Close()

	var all sync.WaitGroup
	var done atomic.Int64
	all.Add(backlog)
	turns.Go(func() {
		for range backlog {
			turns.Go(func() { done.Add(1); all.Done() })
		}
		overtaken := done.Load() // if this was preempted
		done.Add(-overtaken)
		_, _ = worker.Write([]byte{0})
	})
	if _, err := line.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if n := done.Load(); n > 8*perLap {
		t.Errorf("it waited for %d tasks", n)
	}
	all.Wait()
}

func TestEveryTaskRunsThoughOthersBlockOrItIsClosed(t *testing.T) {
	turns := open(t)
	var started, ended sync.WaitGroup
	release := make(chan struct{})
	for range 10 * perLap {
		started.Add(1)
		turns.Go(func() { started.Done(); <-release })
	}
	started.Wait()
	close(release)
	for i := range 10 * perLap {
		ended.Add(1)
		turns.Go(ended.Done)
		if ended.Go(turns.Pass); i == 5*perLap {
			turns.Close()
		}
	}
	ended.Wait()
}
