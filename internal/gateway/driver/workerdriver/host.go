package workerdriver

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/unset"
)

const (
	defaultSlots = 16
	maxSlots     = 1 << 14
	// avoidFor is how long reads avoid a worker in which one has hung, unless that worker answers one meanwhile.
	avoidFor = time.Minute
)

// These mean that no worker was given the call.
var (
	errNotOffered = errors.New("no live worker offers it")
	errNoSlot     = errors.New("every worker that offers it is busy")

	errNotOfferedAsCalled = errors.New("no live worker offers it with the optional arguments that the call has")
	errNobodyChecks       = errors.New("no live worker offers it, and one must check its arguments before the commit: start one")
)

var streamEnded = &api.Return{Message: "its worker's stream ended while it ran"}

// Stream is a worker's connection.
type Stream struct {
	Invoke func(*api.Invocation) (sent bool)
	HangUp func()        // does not block
	Lease  func() uint64 // the worker's, or 0
}

// Host is one stream's offers and invocations. Its fields are guarded by its Workers' lock.
type Host struct {
	workers *Workers
	stream  Stream
	slots   map[function]*slots
	running map[uint64]*running
	lastID  uint64
	silent  int // ticks

	completes  bool        // its worker answers Invocation.complete
	readsUnset atomic.Bool // its worker is given the list of unset fields
}

// slots counts one worker's invocations of one function. Jobs and calls are counted apart, so that
// however many workflows are calling a function, its undos still run.
type slots struct {
	host        *Host
	limit       int
	optional    []catalog.Argument // that its worker has
	jobs, calls int
	avoidUntil  time.Time // for reads, which have no key to be known by
}

// request is an invocation that needs a worker.
type request struct {
	function   function
	invocation *api.Invocation
	added      []catalog.Argument // that it gives
	awaited    bool               // a workflow waits for it, so it is a call and not a job
	caller     uint64             // the lease of that workflow's worker, or 0
	unkeyed    bool               // it changes something, and must not be run twice
	again      bool               // some worker may have been given it before
}

// running is an invocation that a worker has been given. It keeps its slot until the worker answers, however late.
type running struct {
	*request
	slots     *slots
	returned  chan *api.Return // has room for the answer
	abandoned bool             // nobody waits for it any more
	replaced  bool             // a later run under the same key has its slot
}

func (r *request) isRead() bool { return r.invocation.Key == "" && len(r.invocation.Ticket) == 0 }

func (s *slots) avoided() bool { return !s.avoidUntil.IsZero() && time.Now().Before(s.avoidUntil) }

func (s *slots) used(r *request) *int {
	if r.awaited {
		return &s.calls
	}
	return &s.jobs
}

// inherit gives a request the slot of an earlier run of the same call that has hung, and reports whether there was one.
// Otherwise the retries of one call would take all of a worker's slots, and its other calls would never run.
func (s *slots) inherit(r *request) bool {
	for _, old := range s.host.running {
		if old.abandoned && !old.replaced && old.slots == s && old.awaited == r.awaited && r.invocation.Key != "" &&
			old.invocation.Key == r.invocation.Key {
			old.replaced = true
			return true
		}
	}
	return false
}

// hung counts the runs of a request's call that have outlasted their timeout in this worker, and still have not returned.
func (s *slots) hung(r *request) (runs int) {
	for _, old := range s.host.running {
		if old.abandoned && old.slots == s && old.invocation.Key == r.invocation.Key {
			runs++
		}
	}
	return runs
}

// Connect adds a stream, which offers nothing yet.
func (w *Workers) Connect(stream Stream) *Host {
	h := &Host{workers: w, stream: stream, running: map[uint64]*running{}}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hosts[h] = true
	return h
}

// Offer replaces the stream's offers with those of the declarations that workers run.
func (h *Host) Offer(declared []catalog.Declared, limit uint32) {
	if limit == 0 {
		limit = defaultSlots
	}
	functions := map[function][]catalog.Argument{}
	for _, d := range declared {
		if d.Service() != "" {
			functions[function{d.Service(), d.Contract()}] = d.OptionalArguments()
		}
	}
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	before := h.slots
	h.slots = map[function]*slots{}
	for f, optional := range functions {
		if h.slots[f] = before[f]; before[f] == nil {
			h.slots[f] = &slots{host: h}
		}
		h.slots[f].limit, h.slots[f].optional = int(min(limit, maxSlots)), optional
	}
	h.workers.index()
}

// Completes says whether the worker can fill in a call's defaults. One that cannot would run the function instead.
func (h *Host) Completes(can bool) {
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	h.completes = can
}

// ReadsUnset says whether the worker is given the list of unset fields that a call may have.
func (h *Host) ReadsUnset(does bool) { h.readsUnset.Store(does) }

// skipsCompletion gives back the slot of a completion that its worker cannot answer.
func (h *Host) skipsCompletion(r *request) bool {
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	if !h.completes {
		h.release(r.invocation.Id)
	}
	return !h.completes
}

// understood returns an invocation as the worker takes it, with its list of unset fields apart.
func (h *Host) understood(stored *api.Invocation) *api.Invocation {
	arguments, list := unset.Split(stored.ArgumentsJson)
	if arguments == stored.ArgumentsJson {
		return stored
	}
	invocation := proto.CloneOf(stored)
	invocation.ArgumentsJson = arguments
	if h.readsUnset.Load() {
		invocation.UnsetJson = list
	}
	return invocation
}

// IsOutdated reports whether a contract that the worker offers has been replaced. The next tick then ends its stream.
func (h *Host) IsOutdated() bool {
	tools := h.workers.cluster.Catalog()
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	return h.isOutdated(tools)
}

func (h *Host) isOutdated(tools *catalog.Catalog) bool {
	for f := range h.slots {
		if service := tools.Services[f.service]; service == nil || service.Contract != f.contract {
			return true
		}
	}
	return false
}

// Heard notes a heartbeat or a call, either of which shows that the worker is running.
func (h *Host) Heard() {
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	wasSilent := h.silent > maxSilentTicks
	h.silent = 0
	if wasSilent {
		h.workers.index()
	}
}

// RunsUnkeyed reports whether a call would be in doubt if the stream ended now.
func (h *Host) RunsUnkeyed() bool {
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	for _, r := range h.running {
		if r.unkeyed && !r.abandoned {
			return true
		}
	}
	return false
}

// End says that the stream has ended.
func (h *Host) End() {
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	for _, r := range h.running {
		r.returned <- streamEnded
	}
	h.running = nil
	delete(h.workers.hosts, h)
	h.workers.index()
}

// Return takes an invocation's answer, and reports whether the worker may forget it. If not, call Settle.
//
// The relay logs the answer too, but may die first. A function with a key is then run again, which is harmless.
// One without a key would be left in doubt, so its worker must keep the answer until Settle has logged it.
func (h *Host) Return(returned *api.Return) (finished bool) {
	h.workers.mu.Lock()
	defer h.workers.mu.Unlock()
	r := h.running[returned.Invocation]
	if r == nil {
		return false
	}
	h.release(returned.Invocation)
	r.slots.avoidUntil = time.Time{}
	if r.invocation.Complete && unset.Valid(returned.ValueJson, returned.UnsetJson) {
		returned.ValueJson, returned.UnsetJson = unset.Join(returned.ValueJson, returned.UnsetJson), ""
	}
	r.returned <- returned
	return !r.unkeyed && !r.abandoned
}

func (h *Host) release(id uint64) {
	if r := h.running[id]; r != nil {
		delete(h.running, id)
		if !r.replaced {
			*r.slots.used(r.request)--
		}
		h.workers.offered[r.function].wake()
	}
}

// run has a worker of this gateway run an invocation. An error means that none was given it.
func (w *Workers) run(ctx context.Context, r *request) (*api.Return, error) {
	started, err := w.awaitSlot(ctx, r)
	if err != nil {
		return nil, err
	}
	host := started.slots.host
	if r.invocation.Complete && host.skipsCompletion(r) {
		return &api.Return{Invocation: r.invocation.Id, Kind: api.Return_DONE, ValueJson: "null"}, nil
	}
	if !host.stream.Invoke(host.understood(r.invocation)) {
		w.mu.Lock()
		defer w.mu.Unlock()
		host.release(r.invocation.Id)
		return nil, errNotOffered
	}
	select {
	case returned := <-started.returned:
		return returned, nil
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(started.returned) > 0 {
		return <-started.returned, nil
	}
	started.abandoned = true
	if r.isRead() && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		started.slots.avoidUntil = time.Now().Add(avoidFor)
	}
	return &api.Return{Message: "it did not return within its timeout"}, nil
}

func (w *Workers) awaitSlot(ctx context.Context, r *request) (*running, error) {
	var giveUp <-chan time.Time
	for ctx.Err() == nil {
		started, freed := w.takeSlot(r)
		switch {
		case started != nil:
			return started, nil
		case freed == nil:
			return nil, errNotOffered
		case giveUp == nil:
			deadline, _ := ctx.Deadline()
			giveUp = time.After(min(slotWait, time.Until(deadline)/4)) // the rest is the function's
		}
		select {
		case <-freed:
		case <-ctx.Done():
		case <-giveUp:
			return nil, errNoSlot
		}
	}
	return nil, errNoSlot
}

// takeSlot returns neither result if nobody offers the function.
func (w *Workers) takeSlot(r *request) (started *running, freed <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	o := w.offered[r.function]
	able := o.ableToRun(r)
	if able == nil {
		return nil, nil
	}
	s := able.choose(r)
	if s == nil {
		if o.freed == nil {
			o.freed = make(chan struct{})
		}
		return nil, o.freed
	}
	if !s.inherit(r) {
		*s.used(r)++
	}
	s.host.lastID++
	r.invocation.Id = s.host.lastID
	started = &running{request: r, slots: s, returned: make(chan *api.Return, 1)}
	s.host.running[r.invocation.Id] = started
	return started, nil
}

// ableToRun leaves out the workers that lack one of a request's added arguments (F8). It is nil if none is left.
func (o *offered) ableToRun(r *request) *offered {
	if o == nil || len(r.added) == 0 {
		return o
	}
	able := slices.DeleteFunc(slices.Clone(o.slots), func(s *slots) bool {
		return slices.ContainsFunc(r.added, func(argument catalog.Argument) bool { return !slices.Contains(s.optional, argument) })
	})
	if len(able) == 0 {
		return nil
	}
	return &offered{slots: able}
}

// choose returns the calling worker, for which this is an ordinary call of its own function, or else the least busy.
// A call that is run again goes first to a worker in which it has hung less often, and a read to one in which none has hung of late.
func (o *offered) choose(r *request) *slots {
	chosen := o.prefer(r)
	if chosen != nil && r.isRead() {
		for _, s := range o.slots {
			if chosen.avoided() && *s.used(r) < s.limit && s.avoidUntil.Before(chosen.avoidUntil) {
				chosen = s
			}
		}
		return chosen
	}
	if chosen == nil || !r.again {
		return chosen
	}
	fewest := chosen.hung(r)
	for _, s := range o.slots {
		if fewest > 0 && *s.used(r) < s.limit && s.hung(r) < fewest {
			chosen, fewest = s, s.hung(r)
		}
	}
	return chosen
}

func (o *offered) prefer(r *request) (freest *slots) {
	most := 0
	for _, s := range o.slots {
		if r.caller != 0 && s.host.stream.Lease() == r.caller {
			return s
		}
		if free := s.limit - *s.used(r); free > most {
			freest, most = s, free
		}
	}
	return freest
}
