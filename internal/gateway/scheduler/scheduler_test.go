package scheduler

import (
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func open(t *testing.T) *Scheduler {
	turns, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(turns.Close)
	return turns
}

func connect(t *testing.T) (class, worker *os.File) {
	class, worker, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { class.Close(); worker.Close() })
	return class, worker
}

// With one processor the order is the scheduler's alone, however busy the machine is.
func TestAHeartbeatDoesNotWaitForTheBacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const backlog = 100 * perRound
	turns := open(t)
	class, worker := connect(t)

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
	if _, err := class.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if n := done.Load(); n > 8*perRound {
		t.Errorf("it waited for %d tasks", n)
	}
	all.Wait()
}

func TestEveryTaskRunsThoughOthersBlockOrItIsClosed(t *testing.T) {
	turns := open(t)
	var started, ended sync.WaitGroup
	release := make(chan struct{})
	for range 10 * perRound {
		started.Add(1)
		turns.Go(func() { started.Done(); <-release })
	}
	started.Wait()
	close(release)
	for i := range 10 * perRound {
		ended.Add(1)
		turns.Go(ended.Done)
		if ended.Go(turns.Pass); i == 5*perRound {
			turns.Close()
		}
	}
	ended.Wait()
}

// starve has a scheduler take its process for starved until the test ends.
func starve(turns *Scheduler) {
	turns.mu.Lock()
	defer turns.mu.Unlock()
	turns.stalled = time.Now().Add(time.Hour)
}

// queue fills classes, and returns how many of each start in each round until they are empty.
func queue(turns *Scheduler, each int, filled ...Class) (rounds [][classes]int) {
	turns.mu.Lock()
	defer turns.mu.Unlock()
	for _, class := range filled {
		for range each {
			turns.waiting[class] = append(turns.waiting[class], func() {})
		}
	}
	for left := each * len(filled); left > 0; {
		before, round := turns.waiting, [classes]int{}
		turns.roundEnded = time.Now()
		turns.endRound()
		for class := range classes {
			round[class] = len(before[class]) - len(turns.waiting[class])
			left -= round[class]
		}
		rounds = append(rounds, round)
	}
	return rounds
}

func TestInAStarvedProcessAHeartbeatWaitsForLittleOfAnyKind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 10 { // even with full rounds, a heartbeat is often lucky
		floodAroundAHeartbeat(t)
	}
}

func floodAroundAHeartbeat(t *testing.T) {
	turns := open(t)
	starve(turns)
	class, worker := connect(t)

	var all sync.WaitGroup
	var done, before atomic.Int64
	work := func() {
		if done.Add(1) == 100 {
			before.Store(math.MaxInt64) // in case this is preempted
			_, _ = worker.Write([]byte{0})
			before.Store(done.Load())
		}
	}
	all.Go(func() {
		for range 1000 {
			all.Go(func() { turns.Pass(); work() })
			for kind := Connections; kind < classes; kind++ {
				all.Go(func() { turns.Yield(kind); work() })
			}
		}
	})
	if _, err := class.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if n := done.Load() - before.Load(); n > perRound/2 {
		t.Errorf("it waited for %d tasks", n)
	}
	all.Wait()
}

func TestAStarvedProcessServesKeptConnectionsFirstAndShutsOutNothingElse(t *testing.T) {
	turns := open(t)
	starve(turns)
	rounds := queue(turns, 12, tasks, Connections, Requests, FirstRequests, Refreshes, Deliveries)
	for i, firsts := range []int{1, 4, 7} {
		if rounds[i][FirstRequests] != firsts || min(rounds[i][tasks], rounds[i][Connections], rounds[i][Refreshes], rounds[i][Deliveries]) == 0 {
			t.Errorf("round %d started %v", i, rounds[i])
		}
	}
}

func TestAStarvedProcessServesANewConnectionInEveryRound(t *testing.T) {
	turns := open(t)
	starve(turns)
	for i, round := range queue(turns, 100, Requests, FirstRequests)[:10] {
		if round[FirstRequests] != 1 || round[Requests] != perStarvedRound[Requests] {
			t.Errorf("round %d started %v", i, round)
		}
	}
}

func TestOnlyALongWaitIsLate(t *testing.T) {
	turns := open(t)
	starve(turns)
	for range 10 {
		if began := time.Now(); turns.Yield(Requests) && time.Since(began) <= stall {
			t.Fatal("a short wait was late")
		}
	}

	stuck := &Scheduler{roundEnded: time.Now()} // in a round that nothing ends
	late := make(chan bool)
	go func() { late <- stuck.Yield(Requests) }()
	for waiting := 0; waiting == 0; time.Sleep(stall + time.Millisecond) {
		stuck.mu.Lock()
		waiting = len(stuck.waiting[Requests])
		stuck.mu.Unlock()
	}
	if stuck.start(Requests, 1); !<-late {
		t.Error("a long wait was not late")
	}
}

func TestAStallIsNoticedAtOnceAndThenForgotten(t *testing.T) {
	turns := &Scheduler{looked: time.Now().Add(-2 * stall)}
	if !turns.Starved() {
		t.Error("not starved before the late look")
	}
	turns.ended(turns.looked)
	if turns.stalled.IsZero() {
		t.Error("the late look was not noted")
	}
	turns.looked, turns.stalled = time.Now().Add(time.Hour), time.Now().Add(-starvedFor)
	if turns.Starved() || turns.Yield(Requests) {
		t.Error("still starved")
	}
}
