package drivers_test

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// fault is what a link does to the bytes that would make a request take effect.
type fault int

const (
	none        fault = iota
	lostRequest       // they are dropped, and the connection breaks
	lostReply         // they arrive, and the connection breaks as the reply comes
	late              // the client's connection breaks, and they arrive at release
	silence           // they are dropped, and nothing more is heard
	down              // every connection is closed before a byte has passed
)

// link is a TCP proxy between a driver and a real server. Its faults are set off
// by what passes through, and never by a timer.
type link struct {
	address string

	mu      sync.Mutex
	mark    []byte // the fault strikes the first bytes that have it
	fault   fault
	slow    time.Duration // how long the next connection waits before its first byte passes
	release func()        // lets the late bytes go, and waits for the server to react
}

func newLink(t *testing.T, server string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	l := &link{address: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go l.serve(client, server)
		}
	}()
	return l
}

func (l *link) arm(f fault, mark string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fault, l.mark = f, []byte(mark)
}

// slowNext delays the next connection, and returns the delay that was set before.
func (l *link) slowNext(by time.Duration) (before time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, l.slow = l.slow, by
	return before
}

func (l *link) armed() fault {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fault
}

// strike returns the fault that these bytes set off, which is then spent, unless it is silence.
func (l *link) strike(data []byte, release func()) fault {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.fault
	if f == none || f == down || !bytes.Contains(data, l.mark) {
		return none
	}
	if l.release = release; f != silence {
		l.fault = none
	}
	return f
}

func (l *link) struck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.release != nil
}

func (l *link) land() {
	l.mu.Lock()
	release := l.release
	l.mu.Unlock()
	release()
}

func (l *link) serve(client net.Conn, address string) {
	defer client.Close()
	if l.armed() == down {
		return
	}
	time.Sleep(l.slowNext(0))
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	replied := make(chan struct{}) // once the client is gone, or the server is
	go func() {
		_, _ = io.Copy(client, server)
		client.Close()
		server.Close()
		close(replied)
	}()
	for buffer := make([]byte, 1<<20); ; {
		n, err := client.Read(buffer)
		if err != nil {
			server.Close()
			return
		}
		deliver := func() {
			_, _ = server.Write(buffer[:n])
			<-replied
		}
		switch l.strike(buffer[:n], deliver) {
		case none:
			_, _ = server.Write(buffer[:n])
		case lostRequest:
			server.Close()
			return
		case lostReply:
			_ = client.SetWriteDeadline(longAgo) // so the reply cannot be passed on
			deliver()
			return
		case late:
			return
		}
	}
}
