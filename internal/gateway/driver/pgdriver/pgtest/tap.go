package pgtest

import (
	"bytes"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Tap returns a URL that reaches the database through a proxy. That shows pass all that
// it reads before it passes that on. pass may wait, and breaks the connection by returning false.
func (d *Database) Tap(t testing.TB, pass func(data []byte, toServer bool) bool) (url string) {
	t.Helper()
	return d.TapTo(t, func() *Database { return d }, pass)
}

// TapTo is Tap for an address that comes to lead elsewhere. It asks server at each new connection.
func (d *Database) TapTo(t testing.TB, server func() *Database, pass func(data []byte, toServer bool) bool) (url string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatalf("pgtest: %v", err)
	}
	t.Cleanup(func() { listener.Close() })
	forward := func(from, to net.Conn, toServer bool) {
		defer from.Close()
		defer to.Close()
		buffer := make([]byte, 1<<16)
		for n, err := from.Read(buffer); err == nil && pass(buffer[:n], toServer); n, err = from.Read(buffer) {
			_, _ = to.Write(buffer[:n]) // if that fails, the other direction closes both
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			upstream, err := net.Dial("tcp", server().Address)
			if err != nil {
				client.Close()
				continue
			}
			go forward(client, upstream, true)
			go forward(upstream, client, false)
		}
	}()
	return strings.Replace(d.URL, d.Address, listener.Addr().String(), 1)
}

// Gate keeps some requests from a database. Unlike a lock or a slow trigger, that meets none of the server's time limits.
type Gate struct {
	URL    string
	closed atomic.Pointer[closing]
}

type closing struct {
	arrive func()
	opened chan struct{}
}

// Gate returns an open gate for the requests that have some text.
func (d *Database) Gate(t testing.TB, text string) *Gate {
	g := &Gate{}
	g.URL = d.Tap(t, func(data []byte, toServer bool) bool {
		if c := g.closed.Load(); c != nil && toServer && bytes.Contains(data, []byte(text)) {
			c.arrive()
			<-c.opened
		}
		return true
	})
	t.Cleanup(g.Open)
	return g
}

// Close calls arrived when the first such request waits.
func (g *Gate) Close(arrived func()) {
	g.closed.Store(&closing{sync.OnceFunc(arrived), make(chan struct{})})
}

// Open lets all requests pass.
func (g *Gate) Open() {
	if c := g.closed.Swap(nil); c != nil {
		close(c.opened)
	}
}
