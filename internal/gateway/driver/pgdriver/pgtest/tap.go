package pgtest

import (
	"net"
	"strings"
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
