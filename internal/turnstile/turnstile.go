// Package turnstile starts goroutines no faster than the process gets round to them.
//
// Go's scheduler and its network poller are queues with no bound and no priority. If a
// saturated gateway starts every request as it comes, its backlog stands there, and each of a
// heartbeat's half a dozen hops waits for all of it. So does a service's answer, which then
// times out. Behind a turnstile the backlog stands here instead, and whatever does
// not go through the turnstile is served promptly. See journal/overload.md.
package turnstile

import (
	"os"
	"sync"
)

// perLap is how many tasks may start while one byte goes through the poller and the scheduler.
const perLap = 128

// Turnstile is safe for concurrent use. Its callers bound how many tasks wait in it.
type Turnstile struct {
	in, out *os.File // a pipe

	mu      sync.Mutex
	waiting []func()
	started int // since the last lap ended
	lapping bool
	closed  bool
}

// New returns a Turnstile that must be closed.
func New() (*Turnstile, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	t := &Turnstile{in: in, out: out}
	go t.run()
	return t, nil
}

// Go runs task on a goroutine of its own, after those that came before it have started. It does not block.
func (t *Turnstile) Go(task func()) {
	if !t.enter(task) {
		return
	}
	go task()
}

// Pass returns when it is the caller's turn.
func (t *Turnstile) Pass() {
	turn := make(chan struct{})
	if !t.enter(func() { close(turn) }) {
		<-turn
	}
}

// Crowded reports whether more is waiting than the next lap will start.
func (t *Turnstile) Crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting) > perLap
}

// Close starts all that waits, and from then on holds nothing back.
func (t *Turnstile) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.start(len(t.waiting))
	t.in.Close()
	t.out.Close()
}

// enter reports whether it is a task's turn at once. If not, it is started later.
func (t *Turnstile) enter(task func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.started >= perLap && !t.closed {
		t.waiting = append(t.waiting, task)
		return false
	}
	t.started++
	t.lap()
	return true
}

// lap begins one while half of the tasks may still start, so that in an idle process none waits.
func (t *Turnstile) lap() {
	if t.lapping || t.closed || t.started < perLap/2 {
		return
	}
	t.lapping = true
	// Not from here: run would find the byte without asking the poller for it.
	go func() { _, _ = t.in.Write([]byte{0}) }() // fails only once it is closed
}

func (t *Turnstile) run() {
	for scrap := make([]byte, 1); ; {
		if _, err := t.out.Read(scrap); err != nil {
			return
		}
		t.mu.Lock()
		t.started, t.lapping = min(len(t.waiting), perLap), false
		t.start(t.started)
		t.lap()
		t.mu.Unlock()
	}
}

func (t *Turnstile) start(n int) {
	for _, task := range t.waiting[:n] {
		go task()
	}
	clear(t.waiting[:n])
	t.waiting = t.waiting[n:]
}
