//go:build !linux

package cluster

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A poller says which of many sockets can be read.
type poller struct{ watched []unix.PollFd }

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) close() {}

func (p *poller) watch(socket int, wanted bool) {
	p.watched = slices.DeleteFunc(p.watched, func(w unix.PollFd) bool { return int(w.Fd) == socket })
	if wanted {
		p.watched = append(p.watched, unix.PollFd{Fd: int32(socket), Events: unix.POLLIN})
	}
}

// readable waits up to so many whole milliseconds for a socket.
func (p *poller) readable(patience time.Duration) (ready []int) {
	_, _ = unix.Poll(p.watched, int(patience.Milliseconds())) // A signal only ends the wait early.
	for _, w := range p.watched {
		if w.Revents != 0 {
			ready = append(ready, int(w.Fd))
		}
	}
	return ready
}

func bePunctual() {}
