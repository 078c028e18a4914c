package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
)

const (
	maxResultBytes = 256 << 10
	// maxHeldResultBytes is for an irreversible function, of whose result a gateway may keep only the parts that are quoted.
	maxHeldResultBytes = 4 << 20
	// refusedPause is when a refused registration is tried again, since the other worker may have gone.
	refusedPause = 5 * time.Second
	drainPoll    = 20 * time.Millisecond
)

// A handler runs a function, and returns its result as JSON.
type handler func(ctx context.Context, invocation *api.Invocation) ([]byte, error)

// resultLost says that a function has returned, so it has taken effect, but that its result cannot be sent.
// The workflow would take forTheUndo for another value, but the call can be undone with it.
type resultLost struct {
	error
	forTheUndo []byte
}

// A host offers a worker's functions on its stream, and runs them when a gateway asks. It keeps each
// result until a gateway has acknowledged it, so a call whose gateway dies is not left in doubt.
type host struct {
	client       *Client
	declarations []*api.Declaration
	handlers     map[string]handler
	slots        uint32
	stopOffering context.CancelFunc
	offering     sync.WaitGroup

	mu       sync.Mutex
	refusal  error           // of the last registration
	answered *stream         // on which that was answered, while the functions are offered
	busy     map[*stream]int // invocations that are running, or whose results are unacknowledged
	lastBusy time.Time
}

// start returns once the cluster has agreed to the declarations, and keeps them offered from then on.
func (h *host) start(ctx context.Context) (*api.Welcome, error) {
	for s := (*stream)(nil); ; {
		var err error
		if s, err = h.client.awaitStream(ctx, s); err != nil {
			return nil, err
		}
		resp := h.register(ctx, s, &api.Register{Declarations: h.declarations, Slots: h.slots, First: true, Completes: true})
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if resp == nil {
			continue
		}
		if err := resp.GetError(); err != nil {
			return nil, err
		}
		h.mu.Lock()
		h.answered = s
		h.mu.Unlock()
		var life context.Context
		life, h.stopOffering = context.WithCancel(h.client.ctx)
		h.offering.Go(func() { h.keepOffering(life, s) })
		return resp.GetRegistered(), nil
	}
}

// keepOffering moves the offers from stream to stream, and withdraws them at the end.
func (h *host) keepOffering(life context.Context, s *stream) {
	for {
		next, err := h.client.awaitStream(life, s)
		if err != nil {
			h.mu.Lock()
			h.answered = nil
			h.mu.Unlock()
			h.register(h.client.ctx, s, &api.Register{})
			return
		}
		go h.register(life, s, &api.Register{}) // if it is still open, it would never be left idle
		for s = next; h.registerAgain(life, s) && sleep(life, refusedPause); {
		}
	}
}

func (h *host) registerAgain(life context.Context, s *stream) (refused bool) {
	resp := h.register(life, s, &api.Register{Declarations: h.declarations, Slots: h.slots, Completes: true})
	if resp == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refusal, h.answered = nil, s
	if err := resp.GetError(); err != nil {
		h.refusal = err
		h.client.config.Logger.Error("the worker no longer offers its functions", "worker", h.client.config.Name, "reason", err)
	}
	return h.refusal != nil
}

func (h *host) refused() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.refusal
}

// isRegistering reports whether the cluster has yet to say, on the present stream, if it still accepts the functions.
func (h *host) isRegistering() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.answered
	return s != nil && (s != h.client.link.Load().stream || s.ctx.Err() != nil)
}

func (h *host) register(ctx context.Context, s *stream, r *api.Register) *api.Response {
	s.onInvocation.Store(new(func(invocation *api.Invocation) {
		h.count(s, +1)
		go h.serve(s, invocation)
	}))
	return s.ask(ctx, &api.Request{Body: &api.Request_Register{Register: r}})
}

// ask returns nil if the stream or ctx ends first.
func (s *stream) ask(ctx context.Context, request *api.Request) *api.Response {
	answered := make(chan *api.Response, 1)
	if err := s.send(request, func(resp *api.Response) { answered <- resp }); err != nil {
		return &api.Response{Body: &api.Response_Error{Error: err}}
	}
	select {
	case resp := <-answered:
		return resp
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}

func (h *host) count(s *stream, n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.busy[s] += n; h.busy[s] == 0 {
		delete(h.busy, s)
	}
	h.lastBusy = time.Now()
}

// uses reports whether the host has work on a stream. A nil host has none.
func (h *host) uses(s *stream) bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.busy[s] > 0
}

func (h *host) idleFor(quiet time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.busy) == 0 && time.Since(h.lastBusy) >= quiet
}

func (h *host) serve(s *stream, invocation *api.Invocation) {
	defer h.count(s, -1)
	value, err := h.run(invocation)
	result := h.returnOf(invocation, value, err)
	result.Invocation, result.Ticket = invocation.Id, invocation.Ticket
	for {
		if s.ask(h.client.ctx, &api.Request{Body: &api.Request_Return{Return: result}}) != nil || len(result.Ticket) == 0 {
			return
		}
		var closed error
		if s, closed = h.client.awaitStream(h.client.ctx, s); closed != nil {
			return
		}
		result = proto.CloneOf(result) // the stream that has ended may still be encoding it
		result.Invocation = 0
	}
}

func (h *host) run(invocation *api.Invocation) (value []byte, err error) {
	defer func() {
		if panicked := recover(); panicked != nil {
			err = fmt.Errorf("panic: %v", panicked)
		}
	}()
	return h.handlers[invocation.Name](context.WithValue(h.client.ctx, invocationKey{}, invocation), invocation)
}

func withinLimit(result []byte, limit int) ([]byte, error) {
	if len(result) > limit {
		return nil, resultLost{error: fmt.Errorf("its result has %d bytes, and the limit is %d", len(result), limit)}
	}
	return result, nil
}

// returnOf says that nothing happened only for the errors of Refuse and Retry.
func (h *host) returnOf(invocation *api.Invocation, value []byte, err error) *api.Return {
	if err == nil {
		return &api.Return{Kind: api.Return_DONE, ValueJson: string(value)}
	}
	result := &api.Return{Message: strings.ToValidUTF8(fmt.Sprintf("%.1000s", err), "?")}
	if no, ok := errors.AsType[refusal](err); ok {
		if data, err := encode(no.data); err == nil && len(data) <= maxResultBytes {
			result.ValueJson = string(data)
		}
		result.Kind, result.Unrun = api.Return_REFUSED, no.unrun
		return result
	}
	if again, ok := errors.AsType[retry](err); ok {
		result.Kind, result.RetryAfterMs = api.Return_RETRY, uint32(min(max(again.after, 0), time.Hour).Milliseconds())
		return result
	}
	if lost, ok := errors.AsType[resultLost](err); ok {
		result.Kind = api.Return_DONE
		if len(lost.forTheUndo) <= maxResultBytes {
			result.ValueJson = string(lost.forTheUndo)
		}
	} else {
		result.Message = invocation.Name + " failed: " + result.Message
	}
	h.client.config.Logger.Error("a function failed", "function", invocation.Name, "undo", invocation.Undo, "error", err)
	return result
}

// drain stops taking calls, and waits for those that are running. First it goes on until it has been idle for
// quiet, or for linger at most. A program that ends with a commit would otherwise leave its held calls to the next worker.
func (h *host) drain(ctx context.Context, linger, quiet time.Duration) {
	h.count(nil, 0)
	for end := time.Now().Add(linger); !h.idleFor(quiet) && time.Now().Before(end) && sleep(ctx, drainPoll); {
	}
	h.stopOffering()
	defer context.AfterFunc(ctx, h.client.Close)()
	h.offering.Wait()
	for !h.idleFor(0) && sleep(ctx, drainPoll) {
	}
}
