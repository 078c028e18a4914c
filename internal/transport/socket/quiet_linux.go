package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCallBytes keeps one system call short, since nothing can preempt it.
const maxCallBytes = 128 << 10

// Quiet makes a TCP connection read and write without telling Go's scheduler. The
// socket never blocks, so there is no need; and in a process that was idle, telling
// it wakes the monitor thread, which then takes turns sleeping for 20 µs.
func Quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	q := &quiet{Conn: conn, raw: raw, in: direction{trap: syscall.SYS_READ}, out: direction{trap: syscall.SYS_WRITE}}
	q.in.attempt, q.out.attempt = q.in.try, q.out.try
	return q
}

type quiet struct {
	net.Conn
	raw     syscall.RawConn
	in, out direction
	scrap   [1]byte

	setting       sync.Mutex
	writeDeadline time.Time
}

func (q *quiet) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	q.in.Lock()
	defer q.in.Unlock()
	n, err := q.in.move(q.raw.Read, p, true)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, q.explain("read", err)
}

func (q *quiet) Write(p []byte) (written int, err error) {
	q.out.Lock()
	defer q.out.Unlock()
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = q.out.move(q.raw.Write, p[written:], true)
	}
	return written, q.explain("write", err)
}

// WriteNow returns how much of p the socket took without waiting.
func (q *quiet) WriteNow(p []byte) int {
	q.out.Lock()
	defer q.out.Unlock()
	n, _ := q.out.move(q.raw.Write, p, false)
	return n
}

// Silent reports whether a read would wait. If not, a byte may be lost.
func (q *quiet) Silent() bool {
	q.in.Lock()
	defer q.in.Unlock()
	_, err := q.in.move(q.raw.Read, q.scrap[:], false)
	return err == syscall.EAGAIN
}

// SetWriteDeadline does nothing if the deadline stays as it is. The WebSocket library calls it before every write.
func (q *quiet) SetWriteDeadline(deadline time.Time) error {
	q.setting.Lock()
	defer q.setting.Unlock()
	if deadline.Equal(q.writeDeadline) {
		return nil
	}
	q.writeDeadline = deadline
	return q.Conn.SetWriteDeadline(deadline)
}

func (q *quiet) SetDeadline(deadline time.Time) error {
	q.setting.Lock()
	defer q.setting.Unlock()
	q.writeDeadline = deadline
	return q.Conn.SetDeadline(deadline)
}

func (q *quiet) hungUp() bool {
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err := q.raw.Control(func(fd uintptr) {
		polled[0].Fd = int32(fd)
		_, _ = unix.Poll(polled, 0) // if it fails, there are no events
	})
	return err != nil || polled[0].Revents != 0
}

// explain gives a system call's error the form that package net would.
func (q *quiet) explain(op string, err error) error {
	if errno, ok := err.(syscall.Errno); ok {
		return &net.OpError{Op: op, Net: "tcp", Source: q.LocalAddr(), Addr: q.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
	}
	return err
}

// direction holds a system call's arguments and results, which a closure would allocate each time.
type direction struct {
	sync.Mutex
	trap    uintptr
	attempt func(fd uintptr) (done bool) // try

	bytes []byte
	wait  bool
	moved uintptr
	errno syscall.Errno
}

func (d *direction) try(fd uintptr) (done bool) {
	for d.errno = syscall.EINTR; d.errno == syscall.EINTR; {
		d.moved, _, d.errno = syscall.RawSyscall(d.trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(d.bytes))), uintptr(len(d.bytes)))
	}
	return d.errno != syscall.EAGAIN || !d.wait
}

func (d *direction) move(poll func(func(fd uintptr) bool) error, p []byte, wait bool) (int, error) {
	d.bytes, d.wait = p[:min(len(p), maxCallBytes)], wait
	err := poll(d.attempt)
	d.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, d.errno
	}
	return int(d.moved), nil
}
