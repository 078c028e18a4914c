package load

import (
	"container/heap"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// punctually returns a channel that is ready once d has passed, and never before.
//
// An idle Go process waits for its timers in whole milliseconds, and a pause that
// ends late counts as added wait. A timer of the kernel's wakes it on time.
func punctually(d time.Duration) <-chan time.Time {
	c := processClock()
	if c == nil {
		return time.After(d)
	}
	a := alarm{at: time.Since(c.start) + d, ring: make(chan time.Time)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if heap.Push(&c.alarms, a); c.alarms[0] == a {
		c.arm()
	}
	return a.ring
}

// clock rings alarms for as long as the process lives. One that nobody waits for any more stays until it is due.
type clock struct {
	start time.Time
	timer uintptr // a timerfd

	mu     sync.Mutex
	alarms alarms
}

var processClock = sync.OnceValue(func() *clock {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	raw, err := os.NewFile(uintptr(fd), "timer").SyscallConn()
	if err != nil {
		return nil
	}
	c := &clock{start: time.Now(), timer: uintptr(fd)}
	// Go's poller reports each expiry, and arming clears the last, so nothing need be read.
	go func() { panic(raw.Read(func(uintptr) bool { c.ring(); return false })) }()
	return c
})

func (c *clock) ring() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for now := time.Since(c.start); len(c.alarms) > 0 && c.alarms[0].at <= now; {
		close(heap.Pop(&c.alarms).(alarm).ring)
	}
	if len(c.alarms) > 0 {
		c.arm()
	}
}

func (c *clock) arm() {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(c.alarms[0].at-time.Since(c.start)), 1))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, c.timer, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		panic(errno)
	}
}

type alarm struct {
	at   time.Duration
	ring chan time.Time
}

// alarms is a heap, with the earliest first.
type alarms []alarm

func (h alarms) Len() int           { return len(h) }
func (h alarms) Less(i, j int) bool { return h[i].at < h[j].at }
func (h alarms) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *alarms) Push(a any)        { *h = append(*h, a.(alarm)) }

func (h *alarms) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
