package scheduler

import (
	"io"
	"sync"
	"time"

	"sluice/internal/gotune/goroutines"
	"sluice/internal/transport/socket"
)

const (
	// perRound is how many tasks of a class may start while one byte goes through the poller and the scheduler.
	perRound = 128

	// A process is starved for starvedFor after a check, or a round, has taken over stall.
	checkEvery, stall, starvedFor = 50 * time.Millisecond, 100 * time.Millisecond, time.Second
)

// Class is a kind of work. Each has its own places in a round, so a flood of one does not shut out the others.
type Class int

const (
	tasks Class = iota // of Go and Pass
	// Connections are yet to be accepted.
	Connections
	// Requests are unary ones, on connections that are known to be in use.
	Requests
	// FirstRequests get the places that Requests leave, and at least one. With more, all would wait until
	// their callers gave up and connected again, which costs more than a request does.
	FirstRequests
	// Refreshes are of open attempts.
	Refreshes
	// Deliveries are of effects.
	Deliveries
	classes
)

// perStarvedRound takes the place of perRound in a starved process. All together are about a millisecond of work.
var perStarvedRound = [classes]int{tasks: 2, Connections: 1, Requests: 8, FirstRequests: 8, Refreshes: 1, Deliveries: 1}

// Scheduler is safe for concurrent use. Its callers bound how many tasks wait in it.
type Scheduler struct {
	goroutines goroutines.Pool
	in         io.WriteCloser // a pipe, with out
	out        io.ReadCloser

	mu         sync.Mutex
	waiting    [classes][]func()
	started    int       // tasks, since the last round ended
	roundEnded time.Time // when the present round began, if there is one
	looked     time.Time
	stalled    time.Time
	closed     bool
}

// New returns a Scheduler that must be closed.
func New() (*Scheduler, error) {
	out, in, err := socket.Pipe()
	if err != nil {
		return nil, err
	}
	t := &Scheduler{in: in, out: out, looked: time.Now()}
	go t.run()
	go t.watch()
	return t, nil
}

// Go runs task on a goroutine of its own, after those that came before it have started. It does not block.
func (t *Scheduler) Go(task func()) {
	if !t.enter(task) {
		return
	}
	t.goroutines.Go(task)
}

// Pass returns when it is the caller's turn.
func (t *Scheduler) Pass() {
	turn := make(chan struct{})
	if !t.enter(func() { close(turn) }) {
		<-turn
	}
}

// Yield is Pass for work that takes turns only in a starved process. It reports
// whether it waited for so long that whoever asked for the work may have given up.
func (t *Scheduler) Yield(class Class) (late bool) {
	t.mu.Lock()
	if t.closed || len(t.waiting[class]) == 0 && !t.starved() {
		t.mu.Unlock()
		return false
	}
	turn, began := make(chan struct{}), time.Now()
	t.waiting[class] = append(t.waiting[class], func() { close(turn) })
	t.round()
	t.mu.Unlock()
	<-turn
	return time.Since(began) > stall
}

// Deliver starts a delivery on a goroutine of its own, which yields first. It does not block.
func (t *Scheduler) Deliver(delivery func()) {
	t.goroutines.Go(func() {
		t.Yield(Deliveries)
		delivery()
	})
}

// Crowded reports whether more tasks are waiting than a full round will start.
func (t *Scheduler) Crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting[tasks]) > perRound
}

// Starved reports whether the process has lately been kept from running.
func (t *Scheduler) Starved() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.starved()
}

// Close starts all that waits, and from then on holds nothing back.
func (t *Scheduler) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.goroutines.Close()
	for class := range classes {
		t.start(class, len(t.waiting[class]))
	}
	t.in.Close()
	t.out.Close()
}

// starved does not rely on watch to be the first that runs after a stall.
func (t *Scheduler) starved() bool {
	return time.Since(t.looked) > stall || time.Since(t.stalled) < starvedFor
}

// places is how many of a class may start in a round.
func (t *Scheduler) places(class Class) int {
	switch {
	case !t.starved():
		return perRound
	case class == FirstRequests:
		return max(1, perStarvedRound[class]-len(t.waiting[Requests]))
	}
	return perStarvedRound[class]
}

func (t *Scheduler) watch() {
	for open := true; open; {
		time.Sleep(checkEvery)
		t.mu.Lock()
		t.ended(t.looked)
		t.looked, open = time.Now(), !t.closed
		t.mu.Unlock()
	}
}

// ended takes the start of a check or a round that is over.
func (t *Scheduler) ended(began time.Time) {
	if time.Since(began) > stall {
		t.stalled = time.Now()
	}
}

// enter reports whether it is a task's turn at once. If not, it is started later.
func (t *Scheduler) enter(task func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	places := t.places(tasks)
	if (t.started >= places || len(t.waiting[tasks]) > 0) && !t.closed {
		t.waiting[tasks] = append(t.waiting[tasks], task)
		t.round()
		return false
	}
	// A round begins while half of the tasks may still start, so that in an idle process none waits.
	if t.started++; t.started >= places/2 {
		t.round()
	}
	return true
}

// round begins one, unless one is under way.
func (t *Scheduler) round() {
	if !t.roundEnded.IsZero() || t.closed {
		return
	}
	t.roundEnded = time.Now()
	// Not from here: run would find the byte without asking the poller for it.
	go func() { _, _ = t.in.Write([]byte{0}) }() // fails only once it is closed
}

func (t *Scheduler) run() {
	for scrap := make([]byte, 1); ; {
		if _, err := t.out.Read(scrap); err != nil {
			return
		}
		t.mu.Lock()
		t.endRound()
		t.mu.Unlock()
	}
}

func (t *Scheduler) endRound() {
	t.ended(t.roundEnded)
	var due [classes]int
	for class := range classes {
		due[class] = min(len(t.waiting[class]), t.places(class))
	}
	t.started, t.roundEnded = due[tasks], time.Time{}
	again := t.started >= t.places(tasks)/2
	for class, n := range due {
		t.start(Class(class), n)
		again = again || len(t.waiting[class]) > 0
	}
	if again {
		t.round()
	}
}

func (t *Scheduler) start(class Class, n int) {
	for _, task := range t.waiting[class][:n] {
		t.goroutines.Go(task)
	}
	clear(t.waiting[class][:n])
	t.waiting[class] = t.waiting[class][n:]
}
