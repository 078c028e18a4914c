package socket

import (
	"fmt"
	"net"
	"sync"
)

// minReplicaFiles covers a small replica's log, checkpoint and links, and the process's own files.
const minReplicaFiles = 64

// Shares divides the limit of open files in a process that is both a replica and a gateway.
//
// A replica stops when it cannot open a file. So callers, who decide how many connections
// come in and how many requests go out, must never be able to take the replica's share.
type Shares struct {
	Replica  int // with all else that the process opens
	Clients  int // connections to the gateway
	Services int // connections to services
}

// DivideFiles returns the shares of this process's limit, and reduces [Outgoing] to its share.
// Call it before anything uses Outgoing.
func DivideFiles() (Shares, error) {
	limit := FileLimit()
	if limit < 2*minReplicaFiles {
		return Shares{}, fmt.Errorf("a process that is both a replica and a gateway needs at least %d open files, "+
			"and its limit is %d: raise that with ulimit -n or LimitNOFILE", 2*minReplicaFiles, limit)
	}
	shares := Shares{Replica: max(minReplicaFiles, limit/4), Clients: limit / 4}
	shares.Services = limit - shares.Replica - shares.Clients
	Outgoing.resize(shares.Services)
	return shares, nil
}

// Limit keeps at most n of a listener's connections open. Later ones wait in the kernel's queue, where they
// take no file. Zero means no limit. Unlike netutil.LimitListener, its connections still work with [HungUp].
func Limit(l net.Listener, n int) net.Listener {
	if n == 0 {
		return l
	}
	closed := make(chan struct{})
	return &limited{Listener: l, slots: make(chan struct{}, n), closed: closed, markClosed: sync.OnceFunc(func() { close(closed) })}
}

type limited struct {
	net.Listener
	slots      chan struct{} // a token for each open connection
	closed     chan struct{}
	markClosed func()
}

func (l *limited) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		<-l.slots
		return nil, err
	}
	return &limitedConn{Conn: conn, release: sync.OnceFunc(func() { <-l.slots })}, nil
}

func (l *limited) Close() error {
	l.markClosed()
	return l.Listener.Close()
}

type limitedConn struct {
	net.Conn
	release func()
}

func (c *limitedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func (c *limitedConn) hungUp() bool { return HungUp(c.Conn) }
