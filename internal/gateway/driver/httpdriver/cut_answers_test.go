package httpdriver

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// The spare answer's first bytes come with the real one, and the rest only after the next request. TLS shows none of a
// record until it has all of it.
func TestAPartOfASpareAnswerOverTLSEndsItsConnection(t *testing.T) {
	t.Setenv("TOKEN", secret)
	for _, early := range []int{0, 1, 4, 5, 6, 40} {
		r := newRig(t, "https")
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		r.transport.(*http1).address = listener.Addr().String()
		serve := func(tcp net.Conn) {
			defer tcp.Close()
			r.connections.Add(1)
			gathered := &misreadGatheredConn{Conn: tcp}
			conn := tls.Server(gathered, r.server.TLS)
			for reader := bufio.NewReader(conn); ; {
				request, err := http.ReadRequest(reader)
				if err != nil {
					return
				}
				body := fmt.Sprintf(`{"value":%q,"version":1}`, strings.TrimPrefix(request.URL.Path, "/base/rows/"))
				answer := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
				gathered.gathering = true
				_, _ = io.WriteString(conn, answer)
				now := len(gathered.gathered) + early
				if early > 0 {
					_, _ = io.WriteString(conn, answer)
				}
				_, _ = tcp.Write(gathered.gathered[:now])
				gathered.gathered = gathered.gathered[now:]
			}
		}
		go func() {
			for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
				go serve(tcp)
			}
		}()
		for _, key := range []string{"a", "b", "c"} {
			if got := r.Load(r.Context(), never, r.catalog.Records["rows"], key); string(got.Value) != `"`+key+`"` {
				t.Errorf("with %d spare bytes, the load of %s got the value %s", early, key, got.Value)
			}
		}
		if n := r.connections.Load(); early == 0 && n != 1 {
			t.Errorf("a sound service had %d connections", n)
		}
	}
}

// Each answer is cut after each of its bytes. What is left must be no answer, or must mean what the whole means.
func TestAnAnswerThatIsCutAnywhereIsNotMisread(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	calls := map[string]*driver.Call{
		"a read": r.read(""), "a read with a refusal": r.read("request.refused.body.ok = false"),
		"a write": r.write("done = '2xx'\nrefused.body.ok = false"), "a write with a text": r.write("done = '2xx'\nrefused.contains = 'sold out'"),
	}
	for _, body := range []string{`{"n":12,"ok":false}`, `[1,2]`, "-1.5e10\n", `"sold out"`, "it is sold out", "<!DOCTYPE html><p>Sign in"} {
		for _, rest := range []string{
			fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body), "\r\n" + body,
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n2\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n", body[:2], len(body)-2, body[2:]),
		} {
			whole := "HTTP/1.1 200 OK\r\nConnection: close\r\n" + rest
			for name, call := range calls {
				send := func(response string) driver.Answer {
					r.raw(response)
					defer func() { <-r.requests }()
					return r.Send(r.Context(), never, call)
				}
				want := send(whole)
				for end := len(whole) - len(rest); end < len(whole); end++ {
					if got := send(whole[:end]); got.Kind != driver.NoAnswer && (got.Kind != want.Kind || got.Kind == driver.Done && got.Value != nil && string(got.Value) != string(want.Value)) {
						t.Errorf("%s that is answered %q gets kind %v and %s, and the whole %v and %s", name, whole[:end], got.Kind, got.Value, want.Kind, want.Value)
					}
				}
			}
		}
	}
}

func TestAFormIsNoLargerThanItWasReckoned(t *testing.T) {
	for _, object := range []string{
		`{"a":[` + strings.Repeat("1,", 2000) + `1]}`, `{"% é":{"[]":[[{"":"& ="}],true,1e400,1.50]}}`, `{"a":"\u0000\ud83d\ude00"}`, `{"a":1e21,"b":-0}`,
	} {
		if size := len(asForm([]byte(object))); catalog.FitsForm(gjson.Parse(object), size-1) {
			t.Errorf("%.50s takes %d bytes, and was reckoned to take fewer", object, size)
		}
	}
}
