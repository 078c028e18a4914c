package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/gotune/goroutines"
)

const (
	defaultSlots = 100
	maxBranches  = 128
	// handBackFor bounds the time for which a Server that stops tries to hand its workflows back.
	handBackFor      = 2 * time.Second
	registrationPoll = 10 * time.Millisecond
)

// Handler is how a worker runs the submitted workflows of one name. [Handle] makes one of a function.
//
// An error of the function costs one try, and a retryable one costs none. [Fail] and a refusal are final.
type Handler struct {
	// Run runs one workflow, by giving w to [Run] and returning its error. It may set w.Scope, w.Timeout
	// and w.Observe first. w.Input is a json.RawMessage.
	Run func(ctx context.Context, c *Client, w Workflow) (repeat bool, err error)
	// Tries is how often the function may return an error before the workflow is parked. The default is 4.
	Tries int
	// Branches is how many copies of the function race, as in [Workflow]. The most is 128.
	Branches int
	// OnFailure names another of the server's workflows. That is submitted with the same input if this one fails, or would be parked.
	OnFailure string

	schema     uint64                   // as in api.Offer
	checkInput func(input []byte) error // nil if any will do
}

// Handle makes a Handler of a workflow's function. Each run gets its own copy of the input.
// An input that does not fit In, or has a member that In lacks, is handed back for a worker with another type.
// A member that the input lacks is zero, as in encoding/json. To require one, have In's UnmarshalJSON return an error.
func Handle[In, Out any](fn func(context.Context, *Tx, In) (Out, error)) Handler {
	run := func(ctx context.Context, c *Client, w Workflow) (bool, error) {
		result, err := Run(ctx, c, w, func(ctx context.Context, tx *Tx) (out Out, err error) {
			var input In
			if err := decode(w.assignment.input(), &input); err != nil {
				return out, fmt.Errorf("the input does not fit a %T: %w", input, err)
			}
			return fn(ctx, tx, input)
		})
		return result.Repeat, err
	}
	return Handler{Run: run, schema: digestOfType[In](), checkInput: checkInput[In]}
}

// digestOfType changes with the JSON that a type can hold.
func digestOfType[T any]() uint64 {
	var parts []string
	seen := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(t reflect.Type) {
		if parts = append(parts, t.String(), t.Kind().String()); seen[t] {
			return
		}
		seen[t] = true
		switch t.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visit(t.Elem())
		case reflect.Struct:
			for field := range t.Fields() {
				parts = append(parts, field.Name, field.Tag.Get("json"))
				visit(field.Type)
			}
		}
	}
	visit(reflect.TypeFor[T]())
	return binary.BigEndian.Uint64(digestOf(parts...))
}

func (a *assignment) input() []byte { return []byte(cmp.Or(a.InputJson, "null")) }

// Server runs the submitted workflows that the cluster gives to one worker.
type Server struct {
	client     *Client
	handlers   map[string]Handler
	ctx        context.Context // ends when it stops
	cancel     context.CancelCauseFunc
	slots      *slots
	heard      uint64 // the highest grant
	taking     sync.WaitGroup
	running    sync.WaitGroup
	goroutines goroutines.Pool
	// releasing outlasts ctx, so that what was running can be handed back.
	releasing     context.Context
	stopReleasing context.CancelFunc
}

// ErrStopping is the cause with which [Server.Stop] cancels the workflows that are running.
var ErrStopping = errors.New("its worker is stopping")

var errOutdated = api.Errorf(api.Error_UNAVAILABLE, "the cluster has refused its worker's functions")

var errUnfit = errors.New("its worker cannot parse its input")

var errRepeat = errors.New("its id had committed already")

// Serve offers workflows by name, and runs up to slots of them at once, or 100 if slots is 0. A function keeps its slot until it returns or commits.
// It returns once the names are known to the cluster, so that they can be submitted. A client has one Server at a time.
func (c *Client) Serve(ctx context.Context, handlers map[string]Handler, slots int) (*Server, error) {
	for name, h := range handlers {
		if h.Run == nil || h.Tries < 0 || h.Branches < 0 || h.Branches > maxBranches {
			return nil, api.Errorf(api.Error_INVALID, "the handler of %s needs Run, Tries of 0 or more, and Branches from 0 to %d", name, maxBranches)
		}
	}
	if slots < 0 || !c.serving.CompareAndSwap(false, true) {
		return nil, api.Errorf(api.Error_INVALID, "slots must not be negative, and a client may have one Server at a time")
	}
	s := &Server{client: c, handlers: maps.Clone(handlers), slots: newSlots(cmp.Or(slots, defaultSlots))}
	if _, err := s.take(ctx, 0); err != nil {
		c.serving.Store(false)
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(c.ctx)
	s.releasing, s.stopReleasing = context.WithCancel(c.ctx)
	s.taking.Go(s.keepTaking)
	return s, nil
}

// Stop cancels the running workflows, and hands them back for other workers. It returns when their functions have.
func (s *Server) Stop() {
	s.cancel(ErrStopping)
	s.taking.Wait()
	defer s.client.serving.Store(false)
	defer s.stopReleasing()
	defer time.AfterFunc(handBackFor, s.stopReleasing).Stop()
	unheard, _ := s.take(s.releasing, 0) // if this fails, they go to others when the lease ends
	for _, a := range unheard {
		s.running.Go(func() { s.release(&assignment{Assignment: a}, ErrStopping) })
	}
	s.running.Wait()
}

func (s *Server) keepTaking() {
	defer s.goroutines.Close()
	for s.ctx.Err() == nil {
		if s.outdated() {
			sleep(s.ctx, heartbeatInterval)
			continue
		}
		s.slots.waitIfOverdue(s.ctx)
		assignments, err := s.take(s.ctx, cap(s.slots.taken))
		if err != nil && s.ctx.Err() == nil {
			s.client.config.Logger.Warn("could not ask for submitted workflows", "worker", s.client.config.Name, "error", err)
			sleep(s.ctx, heartbeatInterval)
		}
		for _, a := range assignments {
			s.heard = a.Grant
			s.running.Add(1)
			s.goroutines.Go(func() {
				defer s.running.Done()
				s.run(a)
			})
		}
	}
}

// outdated reports whether the cluster no longer accepts this worker's functions. Its workflows would fail at their first call.
func (s *Server) outdated() bool {
	h := s.client.host.Load()
	return h != nil && h.refused() != nil
}

func (s *Server) isRegistering() bool {
	h := s.client.host.Load()
	return h != nil && h.isRegistering()
}

func (s *Server) take(ctx context.Context, slots int) ([]*api.Assignment, error) {
	for {
		resp, err := s.client.ask(ctx, func() *api.Request {
			take := &api.Take{Lease: s.client.Lease(), Names: slices.Sorted(maps.Keys(s.handlers)), Slots: uint32(min(slots, math.MaxInt32)), After: s.heard}
			for _, name := range take.Names {
				h := s.handlers[name]
				take.Offers = append(take.Offers, &api.Offer{Schema: h.schema, Tries: uint32(min(h.Tries, math.MaxInt32)), Branches: uint32(h.Branches), OnFailure: h.OnFailure})
			}
			return &api.Request{Body: &api.Request_Take{Take: take}}
		})
		if codeOf(err) != api.Error_LEASE_LOST || !sleep(ctx, firstBackoff) {
			return resp.GetAssignments().GetAssignments(), err
		}
	}
}

func (s *Server) run(given *api.Assignment) {
	handler := s.handlers[given.Name]
	a := &assignment{
		Assignment: given, attempt: given.Attempt, branches: uint32(max(handler.Branches, 1)),
	}
	for _, step := range given.Steps {
		put(&a.recorded, string(step.Key), []byte(cmp.Or(step.ResultJson, "null")))
	}
	failure := errNoReturn
	defer func() {
		if failure != nil && s.outdated() {
			failure = errOutdated
		}
		if failure != nil {
			s.release(a, failure)
		}
	}()
	if handler.Run == nil { // it was granted to this lease's earlier Server
		failure = ErrStopping
		return
	}
	free, err := s.slots.take(s.ctx)
	if err != nil {
		failure = err
		return
	}
	defer free()
	a.freeSlot = free
	// A worker may wake after a function's contract has changed, and its calls would then fail for good.
	for s.isRegistering() && !s.outdated() {
		if !sleep(s.ctx, registrationPoll) {
			failure = ErrStopping
			return
		}
	}
	if s.outdated() {
		failure = errOutdated
		return
	}
	if handler.checkInput != nil {
		if err := handler.checkInput(a.input()); err != nil {
			failure = fmt.Errorf("%w: %v", errUnfit, err)
			return
		}
	}
	repeat, err := handler.Run(s.ctx, s.client, Workflow{ID: given.Workflow, Input: json.RawMessage(given.InputJson), assignment: a})
	if failure = err; err == nil && repeat {
		failure = errRepeat
	}
}

// release sends the steps that the cluster lacks, and then ends the grant.
func (s *Server) release(a *assignment, failure error) {
	for _, step := range a.unsavedSteps() {
		if stream := s.client.link.Load().stream; stream != nil {
			_ = stream.send(a.recording(step), func(*api.Response) {})
		}
	}
	r := a.release(failure)
	if r.Kind != api.Release_PAUSE && r.Kind != api.Release_HUNG && r.Kind != api.Release_RETRY && s.isRegistering() {
		r.Kind, r.RetryAfterMs = api.Release_RETRY, 0 // the cluster may be about to refuse the functions
	}
	for {
		_, err := s.client.ask(s.releasing, func() *api.Request { return &api.Request{Body: &api.Request_Release{Release: r}} })
		if _, retryable := Retryable(err); !retryable && err != nil && r.Kind == api.Release_PAUSE {
			r = &api.Release{Workflow: r.Workflow, Grant: r.Grant, Attempt: r.Attempt, Kind: api.Release_PARK,
				Reason: "it could not pause: " + err.Error()}
		} else if err == nil || !sleep(s.releasing, heartbeatInterval) || s.releasing.Err() != nil {
			return
		}
	}
}

// interrupted reports whether a failure says nothing about the workflow.
func interrupted(failure error) bool {
	_, unknown := errors.AsType[*UnknownOutcomeError](failure)
	_, committed := errors.AsType[*CommittedError](failure)
	return unknown || committed || errors.Is(failure, ErrStopping) || errors.Is(failure, errRepeat) || errors.Is(failure, ErrClosed)
}

func codeOf(err error) api.Error_Code {
	e, _ := errors.AsType[*api.Error](err)
	return e.GetCode()
}
