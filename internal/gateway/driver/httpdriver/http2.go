package httpdriver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/access"
)

// http2Connections is how many connections requests are dealt to. On one, net/http
// collapses under thousands of streams: each window update wakes every writer.
const http2Connections = 64

// http2 multiplexes requests over a few connections, with or without TLS.
type http2 struct {
	origin     string
	maxBody    int
	transports [http2Connections]*http.Transport
	sent       atomic.Uint64
}

func newHTTP2(service *catalog.Service) *http2 {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	t := &http2{origin: service.HTTP.URL.Scheme + "://" + service.HTTP.URL.Host, maxBody: service.MaxAnswer}
	for i := range t.transports {
		next := access.Transport(service)
		next.Protocols, next.IdleConnTimeout, next.DisableCompression = &protocols, idleLifetime, true
		// A dead connection would otherwise swallow every retry.
		next.HTTP2 = &http.HTTP2Config{SendPingTimeout: service.Timeout, PingTimeout: service.Timeout}
		t.transports[i] = next
	}
	return t
}

// next changes connection only every so often, so that a light load opens few.
func (t *http2) next() *http.Transport {
	return t.transports[t.sent.Add(1)/16%http2Connections]
}

func (t *http2) roundTrip(ctx context.Context, deadline time.Time, r *request) (response, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	outgoing, err := t.build(ctx, r)
	if err != nil {
		return response{}, errors.Join(errNotSent, err)
	}
	incoming, err := t.next().RoundTrip(outgoing)
	if err != nil {
		if !connected.Load() || wasNotProcessed(err) {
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
	for _, transport := range t.transports {
		transport.CloseIdleConnections()
	}
}
