package pgdriver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	transport "sluice/internal/transport/socket"
)

// socket is a connection of one of the driver's sessions, from the start of its dialling. The primary's lock guards its plain fields.
type socket struct {
	net.Conn
	primary *primary
	address string
	cut     context.CancelFunc // fails whatever waits for it

	term     uint64 // in which it was dialled, or else admitted
	admitted bool

	// reads and writes count the starts and the ends of calls, so each is odd during one. Dialling counts as a write.
	reads, writes atomic.Uint64
	lastCount     uint64 // their sum, at the last call of isStalled
}

var errPassedOver = errors.New("another of the url's addresses leads to the primary")

// dial opens the socket of every session.
func (p *primary) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if err := p.awaitFirstLooks(ctx); err != nil {
		return nil, err
	}
	life, cut := context.WithCancel(context.Background())
	s := &socket{primary: p, address: address, cut: cut}
	if !p.add(s) {
		cut()
		return nil, errPassedOver
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(life, cancel)()
	s.writes.Add(1)
	defer s.writes.Add(1)
	conn, err := p.config.DialFunc(ctx, network, address)
	if err != nil {
		p.remove(s)
		return nil, err
	}
	s.Conn = transport.Quiet(conn)
	context.AfterFunc(life, func() { _ = conn.Close() }) // it may be closed already
	return s, nil
}

// add reports whether a socket may be dialled.
func (p *primary) add(s *socket) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isPassedOver(s.address) {
		return false
	}
	s.term = p.term
	p.sockets[s] = struct{}{}
	return true
}

func (p *primary) remove(s *socket) {
	s.cut()
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, s)
}

func socketOf(conn *pgconn.PgConn) *socket {
	if secure, ok := conn.Conn().(*tls.Conn); ok {
		return secure.NetConn().(*socket)
	}
	return conn.Conn().(*socket)
}

func (s *socket) Read(b []byte) (int, error) {
	s.reads.Add(1)
	defer s.reads.Add(1)
	return s.Conn.Read(b)
}

func (s *socket) Write(b []byte) (int, error) {
	s.writes.Add(1)
	defer s.writes.Add(1)
	return s.Conn.Write(b)
}

func (s *socket) Close() error {
	defer s.primary.remove(s)
	return s.Conn.Close()
}

// isStalled reports whether the socket has been waiting for its server ever since this was last asked.
func (s *socket) isStalled() bool {
	reads, writes, last := s.reads.Load(), s.writes.Load(), s.lastCount
	s.lastCount = reads + writes
	return (reads%2 == 1 || writes%2 == 1) && s.lastCount == last
}
