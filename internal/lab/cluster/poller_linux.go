package cluster

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A poller says which of many sockets can be read.
type poller struct {
	epoll  int
	events [256]unix.EpollEvent
	ready  []int
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{epoll: epoll}, err
}

func (p *poller) close() { unix.Close(p.epoll) }

func (p *poller) watch(socket int, wanted bool) {
	operation := unix.EPOLL_CTL_DEL
	if wanted {
		operation = unix.EPOLL_CTL_ADD
	}
	if err := unix.EpollCtl(p.epoll, operation, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)}); err != nil {
		panic(err) // or the link would go silent, as if a fault had cut it
	}
}

// readable waits up to so many whole milliseconds for a socket. The result is valid until the next call.
func (p *poller) readable(patience time.Duration) []int {
	count, _ := unix.EpollWait(p.epoll, p.events[:], int(patience.Milliseconds())) // A signal only ends the wait early.
	p.ready = p.ready[:0]
	for i := range count {
		p.ready = append(p.ready, int(p.events[i].Fd))
	}
	return p.ready
}

// bePunctual gives the goroutine a thread that wakes on time, and that the receivers which it wakes do not push aside.
// The second needs a privilege. A run's report says what round trip came of it.
func bePunctual() {
	runtime.LockOSThread() // and so the thread ends with the goroutine
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(20*time.Microsecond), 0, 0, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
}
