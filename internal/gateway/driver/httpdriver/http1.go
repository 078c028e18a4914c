package httpdriver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/access"
	"sluice/internal/transport/socket"
)

// http1 keeps HTTP/1.1 connections, with no goroutine of its own. fasthttp
// parses responses, but no library's client is used: net/http silently resends a
// request that has an Idempotency-Key, and neither says for certain that a
// failed request never left. See journal/http-client.md.
type http1 struct {
	host, address string
	tls           *tls.Config // nil for plain HTTP
	caFile        catalog.CAFile
	proxy         *url.URL // may be nil
	proxyErr      error
	maxBody       int
	maxIdle       int
	pools         *pools

	requests atomic.Int64              // in flight, or waiting for a place
	asked    atomic.Pointer[time.Time] // the first time since its last answer

	mu     sync.Mutex
	idle   []*connection // the most recently used last
	closed bool
}

func newHTTP1(service *catalog.Service, pools *pools) *http1 {
	url := service.HTTP.URL
	t := &http1{host: url.Host, maxBody: service.MaxAnswer, maxIdle: service.Concurrency, pools: pools}
	port := "80"
	if url.Scheme == "https" {
		port = "443"
		t.tls, t.caFile = access.TLS(service), service.HTTP.Access.CAFile
		t.tls.ServerName = url.Hostname()
		t.proxy, t.proxyErr = access.Proxy(url)
	}
	t.address = net.JoinHostPort(url.Hostname(), cmp.Or(url.Port(), port))
	pools.add(t)
	return t
}

func (t *http1) roundTrip(ctx context.Context, deadline time.Time, r *request) (response, error) {
	// One that left much later would time out at the service, and its connection would be lost too.
	if err := t.enter(ctx, time.Until(deadline)/8); err != nil {
		return response{}, errors.Join(errNotSent, err)
	}
	defer t.leave()
	c, err := t.connect(ctx, deadline, r.unrepeatable)
	if err != nil {
		return response{}, errors.Join(errNotSent, err)
	}
	if r.unrepeatable {
		_ = c.conn.SetReadDeadline(driver.AnswerBy(r.began, deadline)) // if it is closed, the write fails
	}
	stop := context.AfterFunc(ctx, c.close)
	r.encoded = t.encode(r)
	got, reusable, err := c.exchange(r, max(t.maxBody, r.maxBody))
	if stop() && reusable && !mayHaveMoved(got.status) {
		c.maxIdle = got.maxIdle
		t.keep(c)
	} else {
		c.close()
	}
	if err == nil {
		t.asked.Store(nil)
	}
	return got, err
}

// enter takes a place in the budget. A service that has long answered nothing gets only a share of
// them: it would keep them all, the others would get none, and admission would see an overload.
func (t *http1) enter(ctx context.Context, maxWait time.Duration) error {
	err := socket.ErrNoFiles
	if silence := t.silence(); t.requests.Add(1) <= t.pools.SilentShare() || silence < maxWait {
		err = t.pools.Enter(ctx, maxWait)
	}
	if err != nil {
		t.requests.Add(-1)
	}
	return err
}

func (t *http1) leave() {
	t.pools.Leave()
	t.requests.Add(-1)
}

// silence notes that the service is asked, and returns for how long it has owed an answer.
func (t *http1) silence() time.Duration {
	if asked := t.asked.Load(); asked != nil {
		return time.Since(*asked)
	}
	t.asked.CompareAndSwap(nil, new(time.Now()))
	return 0
}

// encode relies on the catalog and the templates to keep line breaks out of r.
func (t *http1) encode(r *request) []byte {
	out := slices.Grow(r.encoded, 256+len(r.target)+len(r.body))
	out = appendAll(out, r.method, " ", r.target, " HTTP/1.1\r\nHost: ", t.host, "\r\n")
	for i, h := range r.headers {
		if !replaced(h.name, r.headers[i+1:]) {
			out = appendAll(out, h.name, ": ", h.value, "\r\n")
		}
	}
	if r.body != nil || r.method != http.MethodGet {
		out = appendAll(out, "Content-Length: ", strconv.Itoa(len(r.body)), "\r\n")
	}
	return append(append(out, "\r\n"...), r.body...)
}

func replaced(name string, later []header) bool {
	return slices.ContainsFunc(later, func(h header) bool { return strings.EqualFold(h.name, name) })
}

func appendAll(out []byte, parts ...string) []byte {
	for _, part := range parts {
		out = append(out, part...)
	}
	return out
}

// connect returns a live connection that fails any read or write after the deadline.
func (t *http1) connect(ctx context.Context, deadline time.Time, unrepeatable bool) (*connection, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if !time.Now().Before(deadline) {
		return nil, context.DeadlineExceeded
	}
	for c := t.take(); c != nil; c = t.take() {
		if unrepeatable && time.Since(c.idleSince) > briefIdle { // and the others are older
			c.close()
			break
		}
		if c.alive(deadline) {
			return c, nil
		}
		c.close()
	}
	return t.dial(ctx, deadline)
}

func (t *http1) dial(ctx context.Context, deadline time.Time) (*connection, error) {
	if t.proxyErr != nil {
		return nil, t.proxyErr
	}
	address := t.address
	if t.proxy != nil {
		address = net.JoinHostPort(t.proxy.Hostname(), cmp.Or(t.proxy.Port(), "80"))
	}
	if t.pools.Opening() {
		t.pools.evict()
	}
	tcp, err := socket.Dial(ctx, net.Dialer{Deadline: deadline, KeepAlive: -1}, address)
	if err != nil {
		t.pools.Closed()
		return nil, err
	}
	tcp = socket.Quiet(tcp)
	c := &connection{conn: tcp, tcp: tcp, budget: t.pools.Budget, opened: time.Now()}
	err = tcp.SetDeadline(deadline)
	if err == nil && t.proxy != nil {
		err = tunnel(tcp, t.proxy, t.address)
	}
	if err == nil && t.tls != nil {
		c.records = &tlsRecords{Conn: access.UnderTLS(tcp)}
		config := t.tls
		if t.caFile != "" {
			config = config.Clone()
			config.RootCAs = t.caFile.Read()
		}
		secure := tls.Client(c.records, config)
		c.conn, err = secure, secure.HandshakeContext(ctx)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (t *http1) take() *connection {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := len(t.idle) - 1
	if last < 0 {
		return nil
	}
	c := t.idle[last]
	t.idle[last], t.idle = nil, t.idle[:last]
	return c
}

// keep makes a connection idle, and retires the oldest one if it is due.
func (t *http1) keep(c *connection) {
	c.idleSince = time.Now()
	t.mu.Lock()
	t.idle = append(t.idle, c)
	oldest := t.idle[0]
	retire := t.closed || len(t.idle) > t.maxIdle || c.idleSince.Sub(oldest.idleSince) > idleLifetime
	if retire {
		t.idle[0], t.idle = nil, t.idle[1:]
	}
	t.mu.Unlock()
	if retire {
		oldest.close()
	}
}

func (t *http1) idlers() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.idle)
}

func (t *http1) close() {
	t.pools.remove(t)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.idle {
		c.close()
	}
	t.idle, t.closed = nil, true
}

// connection waits for a response with only a small buffer, as thousands wait
// at once. The large one that headers may need is borrowed when bytes arrive.
type connection struct {
	conn      net.Conn
	tcp       net.Conn    // under conn, or the same
	records   *tlsRecords // between the two, or nil
	budget    *socket.Budget
	closed    atomic.Bool
	opened    time.Time
	idleSince time.Time
	maxIdle   time.Duration
	first     [512]byte
	unread    []byte // of first
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

func (c *connection) close() {
	_ = c.tcp.Close() // TLS has done so already, if its handshake was cancelled
	if !c.closed.Swap(true) {
		c.budget.Closed()
	}
}

// alive reports whether the service has left an idle connection open. Without
// this look, a call to a service that cannot deduplicate would end in doubt
// whenever the service had restarted or dropped its idle connections.
// It also sets the connection's deadline.
func (c *connection) alive(deadline time.Time) bool {
	now := time.Now()
	return now.Sub(c.idleSince) <= c.maxIdle && now.Sub(c.opened) <= greatestAge && !c.hasBuffered() && c.conn.SetDeadline(deadline) == nil && socket.Silent(c.tcp)
}

// hasBuffered reports whether TLS has taken more from the socket than the last answer, such as a second copy of it.
// The next request would take that for its own answer. A read whose deadline has passed returns only what is buffered.
func (c *connection) hasBuffered() bool {
	if c.conn == c.tcp {
		return false
	}
	if c.conn.SetReadDeadline(time.Unix(1, 0)) != nil {
		return true
	}
	n, err := c.conn.Read(c.first[:1])
	return n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || c.records.withinRecord()
}

func (c *connection) exchange(r *request, maxBody int) (got response, reusable bool, err error) {
	n, err := c.conn.Write(r.encoded)
	r.recycle()
	if err != nil {
		if n == 0 && c.conn == c.tcp { // TLS does not count a record that left in part
			err = errors.Join(errNotSent, err)
		}
		return response{}, false, err
	}
	n, err = c.conn.Read(c.first[:])
	if n == 0 && err != nil {
		return response{}, false, err
	}
	c.unread = c.first[:n]
	reader := readers.Get().(*bufio.Reader)
	defer readers.Put(reader)
	reader.Reset(c)
	got, reusable, err = readResponse(reader, maxBody)
	return got, reusable && reader.Buffered() == 0 && len(c.unread) == 0, err
}

// Read continues from the bytes that exchange waited for.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.conn.Read(buffer)
	}
	n := copy(buffer, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// These are fasthttp's lengths of a body that has no Content-Length.
const chunked, untilClosed = -1, -2

// readHead returns the first bytes of a body that has at least that many, given what has been read of it.
func readHead(read []byte, reader *bufio.Reader, size int) []byte {
	if len(read) >= size {
		return slices.Clone(read[:size])
	}
	more, _ := reader.Peek(size - len(read)) // fewer, if the connection fails
	return slices.Concat(read, more)
}

func readResponse(reader *bufio.Reader, maxBody int) (got response, reusable bool, err error) {
	parsed := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(parsed)
	parsed.SkipBody = true // since reading it overwrites how it was framed
	if err = parsed.ReadLimitBody(reader, maxBody); err != nil {
		return response{}, false, err
	}
	got.status = parsed.StatusCode()
	if length := parsed.Header.ContentLength(); got.status >= 200 && got.status != http.StatusNoContent && got.status != http.StatusNotModified {
		got.unframed = length == untilClosed
		if err = parsed.ReadBody(reader, maxBody); err == nil && length == chunked {
			err = parsed.Header.ReadTrailer(reader)
		}
	}
	if got.tooLong = errors.Is(err, fasthttp.ErrBodyTooLarge); err != nil && !got.tooLong {
		return response{}, false, err
	}
	got.serverTiming = string(parsed.Header.Peek("Server-Timing"))
	got.retryAfter, got.date = string(parsed.Header.Peek("Retry-After")), string(parsed.Header.Peek("Date"))
	got.age = string(bytes.Join(parsed.Header.PeekAll("Age"), []byte(",")))
	got.maxIdle = maxIdle(parsed.Header.Peek("Keep-Alive"))
	got.contentType = string(parsed.Header.ContentType())
	if got.status >= 300 {
		got.headers = http.Header{}
		for name, value := range parsed.Header.All() {
			got.headers.Add(string(name), string(value))
		}
	}
	if got.tooLong {
		got.head = readHead(parsed.Body(), reader, min(headBytes, maxBody+1))
	} else {
		got.body = slices.Clone(parsed.Body())
	}
	return got, !got.tooLong && got.status >= 200 && !parsed.ConnectionClose(), nil
}
