package httpdriver

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

const (
	secret        = "s3cret/token"
	configuration = `
[services.s]
url = "%s/base?v=2"
cache_buster = ""
done = "2xx"
http2 = %t
max_answer = 2000
dedupe = "key"
remembers_refusals = true
headers.Authorization = "Bearer ${TOKEN}"
retry_statuses = [503]
lookup = { path = "/lookup/{@key}", found = { contains = "made" }, not_seen = { status = [404], contains = "never" } }

[records.rows]
service = "s"
load = { path = "/rows/{@record...}", absent.status = [404] }
store = { path = "/writes" }

[records.funds]
service = "s"
account = true
load = { path = "/funds/{@record}" }

[tools.charge]
records = "funds"
op = "add"
key = "{who}"
amount = "amount"
fee = 0
max = inf
request = { path = "/entries", body = { account = "{@record}", amount = "{@amount}" } }
undo_leaves_trace = false
undo = { method = "DELETE", path = "/entries/{@result.id}" }

[tools.by_status]
service = "s"
request = { path = "/", refused = { status = [422] } }

[tools.by_body]
service = "s"
request = { path = "/", refused = { status = [422], has = ["why"] } }

[tools.act]
service = "s"
dedupe = "lookup"
request = { path = "/act/{id}", query = { q = "{q}", z = "{absent}" }, headers = { Note = "{q}" } }
`
)

// rig is a driver and the service behind it.
type rig struct {
	*Driver
	*testing.T
	catalog     *catalog.Catalog
	server      *httptest.Server
	handler     atomic.Pointer[http.HandlerFunc]
	requests    chan string
	connections atomic.Int32
	senders     sync.Map // the addresses from which requests have come
}

func overEachProtocol(t *testing.T, test func(*rig)) {
	t.Setenv("TOKEN", secret)
	for _, protocol := range []string{"http1", "https", "http2"} {
		t.Run(protocol, func(t *testing.T) { test(newRig(t, protocol)) })
	}
}

func newRig(t *testing.T, protocol string) *rig {
	r := &rig{T: t, requests: make(chan string, 100)}
	r.startServer(protocol == "https")
	var err error
	if r.catalog, err = catalog.Parse("test.toml", fmt.Appendf(nil, configuration, r.server.URL, protocol == "http2")); err != nil {
		t.Fatal(err)
	}
	r.Driver = New(r.catalog.Services["s"])
	t.Cleanup(r.Close)
	if protocol == "https" {
		roots := x509.NewCertPool()
		roots.AddCert(r.server.Certificate())
		r.transport.(*http1).tls.RootCAs = roots
	}
	return r
}

func (r *rig) startServer(secure bool) {
	r.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		line := request.Method + " " + request.RequestURI + " " + string(body)
		for _, name := range []string{"Idempotency-Key", "Reference", "Deadline", "Note"} {
			if value := request.Header.Get(name); value != "" {
				line += " " + name + "=" + value
			}
		}
		r.senders.Store(request.RemoteAddr, true)
		r.requests <- line
		(*r.handler.Load())(w, request)
	}))
	r.server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			r.connections.Add(1)
		}
	}
	r.Cleanup(r.server.Close)
	if secure {
		r.server.StartTLS()
		return
	}
	r.server.Config.Protocols = new(http.Protocols)
	r.server.Config.Protocols.SetHTTP1(true)
	r.server.Config.Protocols.SetUnencryptedHTTP2(true)
	r.server.Start()
}

func (r *rig) handle(handler http.HandlerFunc) { r.handler.Store(&handler) }

func (r *rig) reply(status int, body string, headers ...string) {
	r.handle(func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	})
}

func (r *rig) received(want string) {
	r.Helper()
	if got := <-r.requests; got != want {
		r.Errorf("the service got\n%s, want\n%s", got, want)
	}
}

func (r *rig) expect(got driver.Answer, kind driver.Kind, value string, version uint64) {
	r.Helper()
	if got.Kind != kind || string(got.Value) != value || got.Version != version {
		r.Errorf("got %+v with %s; want kind %d, %s, version %d", got, got.Value, kind, value, version)
	}
}

var never = time.UnixMilli(9e12)

func (r *rig) entry() *driver.Call {
	return &driver.Call{Tool: r.catalog.Tools["charge"], Key: "k", Account: "ann", Amount: -5}
}

func (r *rig) charge() driver.Answer { return r.Send(r.Context(), never, r.entry()) }

func TestRecords(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		load := func(status int, body string) driver.Answer {
			r.reply(status, body)
			defer r.received("GET /base/rows/a/b%20c?v=2 ")
			return r.Load(r.Context(), never, r.catalog.Records["rows"], "a/b c")
		}
		r.expect(load(200, `{"value": {"a": 1}, "version": 3}`), driver.Done, `{"a":1}`, 3)
		r.expect(load(200, `{"value":null,"version":4}`), driver.Done, ``, 4)
		r.expect(load(404, `{"version":5}`), driver.Done, ``, 5)
		r.expect(load(200, `{"version":3}`), driver.Refused, ``, 0)
		r.expect(load(200, `{"value":1}`), driver.Refused, ``, 0)

		store := func(status int, body string) driver.Answer {
			r.reply(status, body)
			defer r.received(`POST /base/writes?v=2 {"writes":[{"key":"a","value":7,"version":1},{"key":"a","value":null,"version":2}]}`)
			return r.Store(r.Context(), never, r.catalog.Records["rows"], []driver.Write{{Key: "a", Version: 1, Value: []byte("7")}, {Key: "a", Version: 2}})
		}
		r.expect(store(204, ``), driver.Done, ``, 0)
		r.expect(store(409, `{"key":"a","version":2,"value":7}`), driver.Mismatch, `7`, 2)
		r.expect(store(409, `busy`), driver.NoAnswer, ``, 0)
		// net/http may dial a second time before it has pooled its first HTTP/2 connection. It then closes the spare one unused.
		used := 0
		for range r.senders.Range {
			used++
		}
		if _, multiplexes := r.transport.(*http2); used != 1 || !multiplexes && r.connections.Load() != 1 {
			r.Errorf("used %d of %d connections", used, r.connections.Load())
		}
	})
}

func TestAnEntryAndItsUndo(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(402, `{"balance":4,"version":9}`, "Server-Timing", "db;dur=1, total;dur=12.5")
		answer := r.charge()
		r.received(`POST /base/entries?v=2 {"account":"ann","amount":-5} Idempotency-Key=k`)
		r.expect(answer, driver.Refused, `{"balance":4,"version":9}`, 9)
		if *answer.Balance != 4 || answer.ServiceTime != 12500*time.Microsecond {
			r.Errorf("got %+v", answer)
		}
		undo := r.entry()
		undo.Undo, undo.Result = true, []byte(`{"id":17}`)
		r.Send(r.Context(), never, undo)
		r.received(`DELETE /base/entries/17?v=2  Idempotency-Key=k`)
	})
}

func TestLookup(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		call := &driver.Call{Tool: r.catalog.Tools["act"], Key: "k", Arguments: []byte(`{"id":"a?b#","q":"x&y=z"}`)}
		r.reply(200, `made it`)
		r.expect(r.Send(r.Context(), never, call), driver.Done, `"made it"`, 0)
		r.received(`POST /base/act/a%3Fb%23?q=x%26y%3Dz&v=2 {"id":"a?b#","q":"x&y=z"} Reference=k Deadline=9000000000000 Note=x&y=z`)
		r.expect(r.Lookup(r.Context(), never, call), driver.Done, `"made it"`, 0)
		r.received(`GET /base/lookup/k?v=2 `)
		r.reply(404, `never seen`, "Date", "Sun, 09 Sep 2001 01:46:40 GMT")
		if answer := r.Lookup(r.Context(), never, call); answer.Kind != driver.NotSeen || answer.ServiceClock.Unix() != 1e9 {
			r.Errorf("got %+v", answer)
		}
	})
}

func TestOnlyListedStatusesMeanNoEffect(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		for status, want := range map[int]driver.Kind{
			201: driver.Done, 422: driver.Refused, 503: driver.Retry,
			302: driver.NoAnswer, 409: driver.NoAnswer, 500: driver.NoAnswer, 504: driver.NoAnswer,
		} {
			r.reply(status, ``, "Retry-After", "7", "Location", "/elsewhere", "Big", strings.Repeat("x", 20_000))
			if got := r.charge(); got.Kind != want || want == driver.Retry && got.RetryAfter != 7*time.Second {
				r.Errorf("%d: got %+v", status, got)
			}
		}
	})
}

// The relay lets a refusal settle an earlier copy of the request only if no proxy could have sent it.
func TestARefusalThatRestsOnAStatusAloneSaysSo(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(422, `{"why":"no"}`)
		for tool, want := range map[string]bool{"act": true, "by_status": true, "by_body": false} {
			call := &driver.Call{Tool: r.catalog.Tools[tool], Key: "k", Arguments: []byte(`{"id":"a","q":"x"}`)}
			if got := r.Send(r.Context(), never, call); got.Kind != driver.Refused || got.StatusOnly != want {
				r.Errorf("%s: got %+v", tool, got)
			}
		}
	})
}

func TestAnswersAreBoundedAndHoldNoSecret(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		for _, size := range []int{2001, 100_000} { // with a length, and chunked
			r.reply(422, strings.Repeat("1", size))
			r.expect(r.charge(), driver.Refused, ``, 0)
		}
		r.handle(func(w http.ResponseWriter, request *http.Request) {
			w.WriteHeader(http.StatusEarlyHints)
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"bad":"%s"}`, strings.ReplaceAll(request.Header.Get("Authorization"), "/", `\/`))
		})
		answer := r.charge()
		if r.expect(answer, driver.Refused, `{"bad":"Bearer [secret]"}`, 0); strings.Contains(answer.Reason, "s3cret") {
			r.Errorf("the reason is %s", answer.Reason)
		}
	})
}

// net/http would resend here: the connection was reused, and there is an Idempotency-Key.
func TestALostReplyIsNotResent(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(200, `1`)
		r.charge()
		r.handle(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		if r.expect(r.charge(), driver.NoAnswer, ``, 0); len(r.requests) != 2 {
			r.Errorf("the service got %d requests", len(r.requests))
		}
	})
}

func TestSilenceEndsWithTheDeadlineOrTheContext(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		ctx, cancel := context.WithCancel(r.Context())
		r.handle(func(_ http.ResponseWriter, request *http.Request) {
			cancel()
			<-request.Context().Done()
		})
		r.expect(r.Send(ctx, never, r.entry()), driver.NoAnswer, ``, 0)
		if answer := r.Send(r.Context(), time.Now().Add(50*time.Millisecond), r.entry()); !strings.Contains(answer.Reason, "timed out") {
			r.Errorf("got %+v", answer)
		}
	})
}

func TestWhatNeverLeftIsKnownToHaveHadNoEffect(t *testing.T) {
	overEachProtocol(t, func(r *rig) {
		r.reply(200, `1`)
		r.charge()
		if r.expect(r.Send(r.Context(), time.Now(), r.entry()), driver.Retry, ``, 0); len(r.requests) != 1 {
			r.Error("a request was sent after its deadline")
		}
		r.Close()
		r.server.Close()
		fresh := New(r.service)
		answer := fresh.Send(r.Context(), never, r.entry())
		if r.expect(answer, driver.Retry, ``, 0); strings.Contains(answer.Reason, "127.0.0.1") {
			r.Errorf("the reason quotes the URL: %s", answer.Reason)
		}
	})
}

func TestAConnectionThatTheServiceClosedIsNotUsed(t *testing.T) {
	t.Setenv("TOKEN", secret)
	r := newRig(t, "http1")
	r.reply(200, `1`)
	r.charge()
	r.server.CloseClientConnections()
	if _, err := r.transport.(*http1).idle[0].conn.Read(make([]byte, 1)); err == nil { // waits until the close has arrived
		t.Fatal("the connection is still open")
	}
	r.expect(r.charge(), driver.Done, `1`, 0)
}
