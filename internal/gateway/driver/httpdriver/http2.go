package httpdriver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/access"
)

// http2Connections is how many connections requests are dealt to. On one, net/http
// collapses under thousands of streams: each window update wakes every writer.
const http2Connections = 64

// http2 multiplexes requests over a few connections, with or without TLS.
type http2 struct {
	service *catalog.Service
	origin  string
	maxBody int
	links   [http2Connections]atomic.Pointer[link]
	sent    atomic.Uint64
}

// link is one connection. Once it has been replaced, it closes when it has been idle for idleLifetime.
type link struct {
	*http.Transport
	opened time.Time
}

func newHTTP2(service *catalog.Service) *http2 {
	return &http2{service: service, origin: service.HTTP.URL.Scheme + "://" + service.HTTP.URL.Host, maxBody: service.MaxAnswer}
}

// next changes connection only every so often, so that a light load opens few.
func (t *http2) next() *link {
	place := &t.links[t.sent.Add(1)/16%http2Connections]
	old := place.Load()
	if old != nil && time.Since(old.opened) <= greatestAge {
		return old
	}
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	fresh := &link{access.Transport(t.service), time.Now()}
	fresh.Protocols, fresh.IdleConnTimeout, fresh.DisableCompression = &protocols, idleLifetime, true
	// A dead connection would otherwise swallow every retry.
	fresh.HTTP2 = &http.HTTP2Config{SendPingTimeout: t.service.Timeout, PingTimeout: t.service.Timeout}
	place.CompareAndSwap(old, fresh)
	return place.Load()
}

func (t *http2) roundTrip(ctx context.Context, deadline time.Time, r *request) (response, error) {
	if !time.Now().Before(deadline) {
		return response{}, errors.Join(errNotSent, context.DeadlineExceeded)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(time.Until(deadline), func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	var conn atomic.Pointer[net.Conn]
	var begun atomic.Bool
	trace := &httptrace.ClientTrace{
		GotConn:          func(got httptrace.GotConnInfo) { conn.Store(&got.Conn) },
		WroteHeaderField: func(string, []string) { begun.Store(true) }, // which is called before any of them leaves
	}
	if r.unrepeatable {
		trace.WroteRequest = func(httptrace.WroteRequestInfo) { timeout.Reset(time.Until(driver.AnswerBy(r.began, deadline))) }
	}
	ctx = httptrace.WithClientTrace(ctx, trace)
	outgoing, err := t.build(ctx, r)
	if err != nil {
		return response{}, errors.Join(errNotSent, err)
	}
	incoming, err := t.next().RoundTrip(outgoing)
	if err != nil {
		err = causeOf(ctx, err, conn.Load())
		// Unless ctx has ended, RoundTrip has waited for the goroutine that writes the request.
		if conn.Load() == nil || !begun.Load() && ctx.Err() == nil || wasNotProcessed(err) {
			err = errors.Join(errNotSent, err)
		}
		return response{}, err
	}
	defer incoming.Body.Close()
	got := response{
		status:       incoming.StatusCode,
		headers:      incoming.Header,
		contentType:  incoming.Header.Get("Content-Type"),
		serverTiming: incoming.Header.Get("Server-Timing"),
		retryAfter:   incoming.Header.Get("Retry-After"),
		date:         incoming.Header.Get("Date"),
		age:          strings.Join(incoming.Header.Values("Age"), ","),
	}
	maxBody := max(t.maxBody, r.maxBody)
	if got.body, err = io.ReadAll(io.LimitReader(incoming.Body, int64(maxBody)+1)); len(got.body) > maxBody {
		got.body, got.head, got.tooLong = nil, got.body, true
	}
	return got, err
}

// causeOf returns what is behind an error that says only that a request was stopped. conn may be nil.
func causeOf(ctx context.Context, err error, conn *net.Conn) error {
	switch {
	case errors.Is(err, context.Canceled):
		return cmp.Or(context.Cause(ctx), err)
	case conn != nil && err.Error() == "http2: client conn is closed":
		_, cause := (*conn).Read(make([]byte, 1)) // TLS repeats the alert that has ended a connection
		return cmp.Or(cause, err)
	}
	return err
}

// wasNotProcessed reports whether the server has said that it did nothing with a request (RFC 9113, section 8.7): by a GOAWAY
// that names an earlier stream as its last, or by REFUSED_STREAM. net/http tells of both only in its error's text.
func wasNotProcessed(err error) bool {
	cause, wouldResend := strings.CutPrefix(err.Error(), "http2: Transport: cannot retry err [")
	return wouldResend && (strings.HasPrefix(cause, "http2: Transport received Server's graceful shutdown GOAWAY]") ||
		strings.Contains(cause, "; REFUSED_STREAM"))
}

// build gives every request a body that cannot be rewound, even an empty one,
// which is what keeps net/http from sending it again.
func (t *http2) build(ctx context.Context, r *request) (*http.Request, error) {
	outgoing, err := http.NewRequestWithContext(ctx, r.method, t.origin+r.target, io.NopCloser(bytes.NewReader(r.body)))
	if err != nil {
		return nil, err
	}
	outgoing.ContentLength = int64(len(r.body))
	for _, h := range r.headers {
		outgoing.Header.Set(h.name, h.value)
	}
	return outgoing, nil
}

func (t *http2) close() {
	for i := range t.links {
		if l := t.links[i].Load(); l != nil {
			l.CloseIdleConnections()
		}
	}
}
