package link

import (
	"net"
	"sync"
	"time"
)

// deadlineSlack is how much sooner than silentAfter a read may give up, so that
// a busy connection does not move its deadline for every read.
const deadlineSlack = 10 * time.Millisecond

// socket is what lies below any TLS. Its reads give up on silence. Once it is
// eager its writes never block, and what the kernel does not take is left for drain.
type socket struct {
	net.Conn
	raw      *rawSocket // nil where there is none
	deadline time.Time

	mu    sync.Mutex
	eager bool
	left  []byte
}

func newSocket(conn net.Conn) *socket { return &socket{Conn: conn, raw: newRawSocket(conn)} }

func (s *socket) Read(b []byte) (int, error) {
	if deadline := time.Now().Add(silentAfter); deadline.Sub(s.deadline) > deadlineSlack {
		if err := s.SetReadDeadline(deadline); err != nil {
			return 0, err
		}
		s.deadline = deadline
	}
	if s.raw == nil {
		return s.Conn.Read(b)
	}
	return s.raw.read(b)
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if !s.eager {
		s.mu.Unlock()
		return s.Conn.Write(b)
	}
	defer s.mu.Unlock()
	taken := 0
	if len(s.left) == 0 {
		taken = s.raw.offer(b)
	}
	s.left = append(s.left, b[taken:]...)
	return len(b), nil
}

func (s *socket) becomeEager() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.eager = s.raw != nil
}

// isClear reports whether the socket is eager, and the kernel has taken all that was written.
func (s *socket) isClear() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.eager && len(s.left) == 0
}

// drain waits until the kernel has taken what was left, and reports any failure to write.
func (s *socket) drain() error {
	s.mu.Lock()
	left := s.left
	s.left = nil
	s.mu.Unlock()
	if len(left) == 0 {
		return nil
	}
	_, err := s.Conn.Write(left)
	return err
}
