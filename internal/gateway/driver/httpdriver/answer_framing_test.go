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
	"time"

	"sluice/internal/gateway/driver"
)

// "An HTML page is never taken for such a sign", whatever its length or the way that it starts.
func TestMisreadWebPageShowsNoSign(t *testing.T) {
	const page = `<!DOCTYPE html><html>Please sign in</html>`
	pages := map[string]string{
		"longer than max_answer":  page + strings.Repeat(" ", 2000),
		"with an XML declaration": `<?xml version="1.0" encoding="utf-8"?>` + "\n" + page,
		"starting with meta":      `<meta http-equiv="refresh" content="0; url=/login">`,
	}
	overEachProtocol(t, func(r *rig) {
		for name, body := range pages {
			r.reply(200, body, "Content-Type", "text/html")
			if got := r.Send(r.Context(), never, r.write("done.status = [200]")); got.Kind == driver.Done {
				r.Errorf("a page %s is taken for a write's success", name)
			}
			r.reply(404, body, "Content-Type", "text/html")
			if got := r.Load(r.Context(), never, r.catalog.Records["rows"], "a"); got.Kind == driver.Done {
				r.Errorf("a page %s is taken to say that there is no such record", name)
			}
		}
	})
}

// The service dies after its headers. Its body was to end with the connection, so HTTP shows nothing wrong.
func TestMisreadBodyThatIsCutBeforeItsFirstByte(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	r.handle(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n")
	})
	if got := r.Send(r.Context(), never, r.write("done = '2xx'\nrefused.body.ok = false")); got.Kind == driver.Done {
		t.Errorf(`an answer that was cut before its {"ok":false} is taken for a success`)
	}
	if got := r.Send(r.Context(), never, r.read("")); got.Kind == driver.Done {
		t.Errorf("an answer that was cut before its JSON gives a read the result %s", got.Value)
	}
}

// misreadGatheredConn sends several TLS records in one segment, as a busy server or a proxy may.
type misreadGatheredConn struct {
	net.Conn
	gathering bool
	gathered  []byte
}

func (c *misreadGatheredConn) Write(p []byte) (int, error) {
	if !c.gathering {
		return c.Conn.Write(p)
	}
	c.gathered = append(c.gathered, p...)
	return len(p), nil
}

// The service answers its first request twice. Without TLS the connection is then dropped.
func TestMisreadAnswerOfAnotherRequestOverTLS(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "https")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	r.transport.(*http1).address = listener.Addr().String()
	serve := func(tcp net.Conn) {
		defer tcp.Close()
		gathered := &misreadGatheredConn{Conn: tcp}
		conn := tls.Server(gathered, r.server.TLS)
		for reader := bufio.NewReader(conn); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			key := strings.TrimPrefix(request.URL.Path, "/base/rows/")
			body := fmt.Sprintf(`{"value":"of %s","version":1}`, key)
			answer := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			gathered.gathering, gathered.gathered = true, nil
			if _, _ = io.WriteString(conn, answer); key == "a" {
				_, _ = io.WriteString(conn, answer)
			}
			_, _ = tcp.Write(gathered.gathered)
		}
	}
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			go serve(tcp)
		}
	}()
	for _, key := range []string{"a", "b"} {
		got := r.Load(r.Context(), never, r.catalog.Records["rows"], key)
		if got.Kind == driver.Done && string(got.Value) != `"of `+key+`"` {
			t.Errorf("the load of %s got the value %s", key, got.Value)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// JavaScript spells half an emoji so, when it cuts a text short. The body is an object to every usual parser.
func TestMisreadObjectAsAString(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	for _, body := range []string{`{"id":"e1","memo":"thanks \ud83d"}`, `{"id":"e1","memo":"a","memo":"a"}`} {
		r.reply(200, body)
		if got := r.Send(r.Context(), never, r.read("request.done.has = ['id']")); got.Kind == driver.Done && got.Value[0] != '{' {
			t.Errorf("a read of %s returns the string %s", body, got.Value)
		}
		if got := r.charge(); got.Kind == driver.Done {
			if err := r.catalog.Tools["charge"].CheckResults(true, nil, got.Value); err != nil {
				t.Errorf("a charge that was answered %s cannot be undone: %v", body, err)
			}
		}
	}
}

// raw has the service write a response as it is given, and close the connection.
func (r *rig) raw(response string) {
	r.handle(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, response)
	})
}

func TestAPageIsKnownByItsLabelOrByItsStartHoweverItIsFramed(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	long := strings.Repeat("x", 3000)
	for _, c := range []struct {
		label, body string
		isPage      bool
	}{
		{"text/html", "Please sign in", true},
		{"text/html", "Please sign in" + long, true},
		{"text/plain", "<!DOCTYPE html>" + long, true},
		{"text/xml", `<?xml version="1.0"?><html xmlns="x">` + long, true},
		{"text/xml", `<?xml version="1.0"?><sent/>`, false},
		{"text/html", `{"sent":true}`, false},
		{"text/html", `{"label":"` + long + `"}`, false},
		{"text/html", "", false},
	} {
		for framing, rest := range map[string]string{
			"a length": fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(c.body), c.body),
			"chunks":   fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(c.body)+1, " "+c.body) + "0\r\n\r\n",
			"nothing":  "\r\n" + c.body,
		} {
			r.raw("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: " + c.label + "\r\n" + rest)
			if got := r.Send(r.Context(), never, r.write("done.status = [200]")); (got.Kind != driver.Done) != c.isPage {
				t.Errorf("%.40q as %s, framed by %s, gets kind %v", c.body, c.label, framing, got.Kind)
			}
		}
	}
}

func TestABodyThatEndsWithItsConnectionIsAResultOnlyIfItIsWholeJSON(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	for body, whole := range map[string]bool{`{"n":12}`: true, `"twelve"`: true, "12\n": true, "12": false, `"twel`: false, "twel": false, " ": false} {
		r.raw("HTTP/1.0 200 OK\r\n\r\n" + body)
		if got := r.Send(r.Context(), never, r.read("")); (got.Kind == driver.Done) != whole {
			t.Errorf("a read that is answered %q gets kind %v, and %s", body, got.Kind, got.Value)
		}
	}
	r.raw("HTTP/1.0 204 No Content\r\n\r\n")
	if got := r.Send(r.Context(), never, r.write("done = '2xx'\nrefused.body.ok = false")); got.Kind != driver.Done {
		t.Errorf("a 204 gets kind %v", got.Kind)
	}
}

func TestALongAnswerIsDoneUnlessASignWithItsStatusReadsTheBody(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(200, `{"pdf":"`+strings.Repeat("x", maxEffectAnswer)+`"}`)
		for refused, want := range map[string]driver.Kind{
			"{ status = [422] }": driver.Done, "{ status = [422], has = ['why'] }": driver.Done, "{ has = ['why'] }": driver.NoAnswer,
		} {
			if got := r.Send(r.Context(), never, r.write("done = '2xx'\nrefused = "+refused)); got.Kind != want {
				r.Errorf("with refused = %s it gets kind %v, want %v", refused, got.Kind, want)
			}
		}
	})
}

func TestSignsAndResultsAgreeOnARepeatedName(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	r.reply(200, `{"ok":true,"n":12345678901234567890,"ok":false}`)
	got := r.Send(r.Context(), never, r.write("done = '2xx'\nrefused.body.ok = false"))
	if got.Kind != driver.Refused || string(got.Value) != `{"n":12345678901234567890,"ok":false}` {
		t.Errorf("it gets kind %v, and %s", got.Kind, got.Value)
	}
}
