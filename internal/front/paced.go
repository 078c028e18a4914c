package front

import (
	"io"
	"net"
	"sync/atomic"

	"github.com/soheilhy/cmux"

	"sluice/internal/socket"
	"sluice/internal/turnstile"
)

// acceptsPerTurn is generous, since a worker's new connection can be told from a flood's only once it is accepted.
const acceptsPerTurn = 8

// pacedAccepts leaves in the kernel the connections that a starved process has no time for yet.
type pacedAccepts struct {
	net.Listener
	turns    *turnstile.Turnstile
	accepted int
}

func (l *pacedAccepts) Accept() (net.Conn, error) {
	if l.accepted++; l.accepted%acceptsPerTurn == 0 {
		l.turns.Yield(turnstile.Connections)
	}
	return l.Listener.Accept()
}

// pacedRequests has a starved process parse HTTP requests in turns. Parsing is most of their cost.
type pacedRequests struct {
	net.Listener // of cmux
	turns        *turnstile.Turnstile
}

func (l pacedRequests) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConn{MuxConn: conn.(*cmux.MuxConn), turns: l.turns}, nil
}

type pacedConn struct {
	*cmux.MuxConn
	turns    *turnstile.Turnstile
	answered atomic.Bool // ever
	asking   atomic.Bool // a request has had its turn, and no answer has been written since
}

// Read drops a request whose caller gave up while it waited, and has probably sent it again.
func (c *pacedConn) Read(p []byte) (int, error) {
	n, err := c.MuxConn.Read(p)
	if n > 0 && !c.asking.Swap(true) && c.turns.Yield(c.line()) && socket.HungUp(c.Conn) {
		c.Close()
		return 0, io.EOF
	}
	return n, err
}

func (c *pacedConn) line() turnstile.Line {
	if c.answered.Load() {
		return turnstile.Requests
	}
	return turnstile.FirstRequests
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.answered.Store(true)
	c.asking.Store(false)
	return c.MuxConn.Write(p)
}
