package httpdriver

import (
	"errors"
	"io"
	"net"
	"net/url"
	"testing"
	"time"

	"sluice/internal/catalog"
)

func TestOnlyARequestThatAnHTTP2ServerDidNotProcessCountsAsUnsent(t *testing.T) {
	const headers, reset, settings, goAway = 1, 3, 4, 7
	frame := func(kind, stream byte, payload ...byte) []byte {
		return append([]byte{0, 0, byte(len(payload)), kind, 0, 0, 0, 0, stream}, payload...)
	}
	for name, c := range map[string]struct {
		answer []byte
		unsent bool
	}{
		"a GOAWAY before its stream": {frame(goAway, 0, 0, 0, 0, 0, 0, 0, 0, 0), true},
		"a GOAWAY after its stream":  {frame(goAway, 0, 0, 0, 0, 1, 0, 0, 0, 0), false},
		"REFUSED_STREAM":             {frame(reset, 1, 0, 0, 0, 7), true},
		"PROTOCOL_ERROR":             {frame(reset, 1, 0, 0, 0, 1), false},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			const preface = 24
			_, _ = io.CopyN(io.Discard, conn, preface)
			_, _ = conn.Write(frame(settings, 0))
			for head := make([]byte, 9); head[3] != headers; {
				if _, err := io.ReadFull(conn, head); err != nil {
					return
				}
				_, _ = io.CopyN(io.Discard, conn, int64(head[1])<<8|int64(head[2]))
			}
			_, _ = conn.Write(c.answer)
			if !c.unsent {
				_ = conn.(*net.TCPConn).CloseWrite()
			}
			_, _ = io.Copy(io.Discard, conn)
		}()
		client := newHTTP2(&catalog.Service{Timeout: time.Minute, HTTP: catalog.HTTP{URL: &url.URL{Scheme: "http", Host: listener.Addr().String()}}})
		_, err = client.roundTrip(t.Context(), time.Now().Add(time.Minute), &request{method: "POST", target: "/", body: []byte("{}")})
		if err == nil || errors.Is(err, errNotSent) != c.unsent {
			t.Errorf("%s: got %v", name, err)
		}
		client.close()
	}
}
