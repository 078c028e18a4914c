package mcpserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"sync"
)

const (
	sessionHeader = "Mcp-Session-Id"
	maxBodyBytes  = 4 << 20
)

// cancellations lets a client of a revision before 2026-07-28 cancel a request over HTTP.
//
// Such a client keeps the request open and sends notifications/cancelled in another, which the stateless
// handler of the MCP library cannot connect with the first. Every client numbers its requests from 0, so
// each is given a session id to tell them apart. Nothing is stored for a session, and any id is accepted.
type cancellations struct {
	mu       sync.Mutex
	inFlight map[*message]context.CancelFunc
}

// message is the part of a JSON-RPC message that cancellation needs.
type message struct {
	ID     any
	Method string
	Params struct{ RequestID any }

	session string
}

// callerKey is the key of a context that ends when the caller cancels its request or hangs up.
// The MCP library passes a request's values to the tool, but not always its cancellation.
type callerKey struct{}

// serve passes a request to next, and cancels the requests that it names.
func (c *cancellations) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err != nil {
		http.Error(w, "reading the request: "+err.Error(), http.StatusBadRequest)
		return
	}
	caller, cancel := context.WithCancel(r.Context())
	defer cancel()
	for _, m := range parseMessages(body) {
		m.session = r.Header.Get(sessionHeader)
		switch m.Method {
		case "initialize":
			w.Header().Set(sessionHeader, rand.Text())
		case "notifications/cancelled":
			c.cancel(m.session, m.Params.RequestID)
		case "tools/call":
			defer c.track(&m, cancel)()
		}
	}
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, caller))
	r.Body = io.NopCloser(bytes.NewReader(body))
	next.ServeHTTP(w, r)
}

// parseMessages reads one message or a batch. The MCP library reports what is malformed.
func parseMessages(body []byte) []message {
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) {
		var batch []message
		_ = json.Unmarshal(body, &batch)
		return batch
	}
	var single message
	_ = json.Unmarshal(body, &single)
	return []message{single}
}

func (c *cancellations) track(request *message, cancel context.CancelFunc) (forget func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inFlight == nil {
		c.inFlight = map[*message]context.CancelFunc{}
	}
	c.inFlight[request] = cancel
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.inFlight, request)
	}
}

func (c *cancellations) cancel(session string, id any) {
	if session == "" {
		return // any client may have a request with that id. One of 2026-07-28 has no session, and cancels by hanging up
	}
	switch id.(type) {
	case string, float64: // other values are not ids, and comparing them can panic
	default:
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for request, cancel := range c.inFlight {
		if request.session == session && request.ID == id {
			cancel()
		}
	}
}

// untilCallerGivesUp returns a context that also ends when the HTTP caller, if there is one, gives up.
func untilCallerGivesUp(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if caller, ok := ctx.Value(callerKey{}).(context.Context); ok {
		context.AfterFunc(caller, cancel)
	}
	return ctx, cancel
}
