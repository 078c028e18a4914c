package httpdriver

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// idleLifetime is how long a connection is kept unused.
const idleLifetime = 30 * time.Second

// greatestAge is how long a connection takes new requests. A service whose name has moved is followed within that time.
const greatestAge = time.Minute

// mayHaveMoved reports whether an answer may come from a load balancer with nothing behind it. Its connection is then not used again.
func mayHaveMoved(status int) bool {
	return status == http.StatusBadGateway || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

// headBytes is how much of a body is searched for the marks of a web page.
const headBytes = 1024

// errNotSent is wrapped by a failure that came before any of the request left.
var errNotSent = errors.New("not sent")

// transport sends a request at most once, and not after the deadline.
type transport interface {
	roundTrip(ctx context.Context, deadline time.Time, r *request) (response, error)
	close()
}

type header struct{ name, value string }

type request struct {
	method       string
	target       string   // the escaped path and query
	headers      []header // a later one replaces an earlier one of the same name
	body         []byte   // nil for none
	maxBody      int      // of the response, if that may be longer than max_answer
	unrepeatable bool     // see briefIdle, and driver.AnswerBy, which takes
	began        time.Time

	rendered, encoded []byte // room for the body, and for all of it in HTTP/1.1
}

// requests lends the memory for a request, which is needed only until it is written.
var requests = sync.Pool{New: func() any { return new(request) }}

// recycle may be called by a transport that is sure to be done with r.
func (r *request) recycle() {
	const maxKeptBytes = 64 << 10
	if cap(r.rendered)+cap(r.encoded) <= maxKeptBytes {
		*r = request{headers: r.headers[:0], rendered: r.rendered[:0], encoded: r.encoded[:0]}
		requests.Put(r)
	}
}

type response struct {
	status   int
	body     []byte
	tooLong  bool   // the body was dropped
	head     []byte // of a body that was dropped
	unframed bool   // the body ended with its connection, so HTTP does not show whether all of it came

	contentType, serverTiming, retryAfter, date, age string
	headers                                          http.Header // may be left out if the status is 2xx

	maxIdle time.Duration // of its connection
}
