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

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// framings returns a response in each way that HTTP/1.1 can show where a body ends.
func framings(status int, body string) map[string]string {
	head := fmt.Sprintf("HTTP/1.1 %d X\r\nConnection: close\r\n", status)
	half := len(body) / 2
	return map[string]string{
		"a length": fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", head, len(body), body),
		"chunks": fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n",
			head, half, body[:half], len(body)-half, body[half:]),
		"nothing": head + "\r\n" + body,
	}
}

func TestAnAnswerThatIsCutAnywhereSaysNothingElse(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	write, read := r.write("done = '2xx'\nrefused.body.ok = false"), r.read("")
	send := func(call *driver.Call) func() driver.Answer {
		return func() driver.Answer { return r.Send(r.Context(), never, call) }
	}
	load := func() driver.Answer { return r.Load(r.Context(), never, r.catalog.Records["rows"], "a") }
	for _, c := range []struct {
		status int
		body   string
		ask    func() driver.Answer
	}{
		{200, ` {"ok":false}`, send(write)},
		{200, "\ufeff" + `{"ok":false}`, send(write)},
		{200, `[12,"é"]`, send(read)},
		{200, `-12.5e3 `, send(read)},
		{200, `{"value":1,"version":123}`, load},
		{404, `{"version":123}`, load},
	} {
		for framing, response := range framings(c.status, c.body) {
			var whole driver.Answer
			for n := len(response); n >= 0; n-- {
				r.raw(response[:n])
				got := c.ask()
				<-r.requests
				if n == len(response) {
					whole = got
				}
				// A bare 404 says that there is no record, and cannot be told from one that has lost all of its body.
				bare := c.status == 404 && framing == "nothing" && strings.HasSuffix(response[:n], "\r\n\r\n")
				same := got.Kind == whole.Kind && string(got.Value) == string(whole.Value) && got.Version == whole.Version
				if whole.Kind == driver.NoAnswer || got.Kind != driver.NoAnswer && !same && !bare {
					t.Errorf("%q gets kind %v, %s and version %d", response[:n], got.Kind, got.Value, got.Version)
				}
			}
		}
	}
}

func TestAnInterimResponseIsNotTheAnswer(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.handle(func(w http.ResponseWriter, _ *http.Request) {
			for _, status := range []int{http.StatusContinue, http.StatusProcessing, http.StatusEarlyHints, http.StatusOK} {
				w.WriteHeader(status)
			}
			_, _ = io.WriteString(w, `{"id":"e1"}`)
		})
		for range 2 {
			r.expect(r.charge(), driver.Done, `{"id":"e1"}`, 0)
		}
	})
}

// The spare answer shares a record with the true one, or has its own, and ends at each place in the driver's buffers.
func TestASpareAnswerOfAnySizeIsNotTheNextRequests(t *testing.T) {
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
			var padding, records int
			key := strings.TrimPrefix(request.URL.Path, "/base/rows/")
			_, _ = fmt.Sscanf(key, "%d-%d", &padding, &records)
			body := fmt.Sprintf(`{"value":%q,"version":1}%s`, key, strings.Repeat(" ", padding))
			answer := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			gathered.gathering, gathered.gathered = true, nil
			for range records {
				_, _ = io.WriteString(conn, strings.Repeat(answer, 2/records))
			}
			_, _ = tcp.Write(gathered.gathered)
		}
	}
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			go serve(tcp)
		}
	}()
	for _, padding := range []int{0, 200, 441, 442, 443, 444, 445, 446, 1100, 1900} {
		for _, key := range []string{fmt.Sprint(padding, "-1"), fmt.Sprint(padding, "-2")} {
			r.expect(r.Load(r.Context(), never, r.catalog.Records["rows"], key), driver.Done, `"`+key+`"`, 1)
		}
	}
}

func TestAVerdictWithARepeatedNameCounts(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	r.service.HTTP.Decide = r.catalog.Records["rows"].Store
	r.reply(200, `{"key":"k","verdict":"stale","step":1,"found":{"n":1,"n":2}}`)
	step := driver.Step{Records: r.catalog.Records["rows"], Key: "a", Op: &wire.Op{Kind: wire.Op_GET}, Exact: true}
	verdicts, answer := r.Decide(r.Context(), never, &driver.Batch{Intents: []driver.Intent{{Key: "k", Steps: []driver.Step{step}}}})
	if answer.Kind != driver.Done || verdicts[0].Kind != wire.Verdict_STALE || verdicts[0].Found != nil {
		t.Errorf("got %v and %+v", verdicts, answer)
	}
}
