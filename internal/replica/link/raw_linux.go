package link

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes without telling Go's scheduler, which is sound because
// these calls never block. An ordinary call in an otherwise idle process wakes
// the runtime's monitor thread, which costs more than the call. See journal/replica-cost.md.
type rawSocket struct {
	conn             syscall.RawConn
	reading, writing rawCall
}

// rawCall keeps a call's arguments and results, so that making it allocates nothing.
type rawCall struct {
	bytes []byte
	count int
	errno syscall.Errno
	try   func(fd uintptr) (done bool)
}

func newRawSocket(conn net.Conn) *rawSocket {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	s := &rawSocket{conn: raw}
	s.reading.try = func(fd uintptr) bool { return s.reading.make(syscall.SYS_READ, fd) != syscall.EAGAIN }
	s.writing.try = func(fd uintptr) bool { s.writing.make(syscall.SYS_WRITE, fd); return true }
	return s
}

func (c *rawCall) make(trap, fd uintptr) syscall.Errno {
	for {
		count, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.bytes))), uintptr(len(c.bytes)))
		if errno != syscall.EINTR {
			c.count, c.errno = int(count), errno
			return errno
		}
	}
}

// read waits for something to read, as net.Conn does.
func (s *rawSocket) read(b []byte) (int, error) {
	c := &s.reading
	c.bytes = b
	err := s.conn.Read(c.try)
	switch c.bytes = nil; {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError("read", c.errno)
	case c.count == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return c.count, nil
}

// offer returns how much of b the kernel took at once. A failure counts as nothing.
func (s *rawSocket) offer(b []byte) int {
	c := &s.writing
	c.bytes = b
	err := s.conn.Write(c.try)
	if c.bytes = nil; err != nil || c.errno != 0 {
		return 0
	}
	return c.count
}
