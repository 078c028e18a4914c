package stub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/soheilhy/cmux"
	"golang.org/x/time/rate"

	"sluice/internal/lab/cluster/delay"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/socket"
)

const (
	maxBodyBytes = 16 << 20
	// maxPending bounds the requests that have yet to take effect. More get a 503.
	maxPending = 1 << 20
	// maxSilence is how long an unanswered request hangs if its client never gives up.
	maxSilence = time.Minute
	// maxStreams is high because net/http makes new requests queue behind the
	// handlers of a connection, which would add latency that nobody drew.
	maxStreams = 100_000
)

// The headers that a stub reads.
const keyField, referenceField, deadlineField = "Idempotency-Key", "Reference", "Deadline"

// Server runs one service over HTTP in real time, and logs what it applies.
type Server struct {
	// RTT, if it is set before Serve, is the round trip of the network before the stub.
	// It is not part of the time that the stub reports.
	RTT time.Duration

	network  *delay.Line // the way back
	name     string
	seed     uint64
	settings workload.Service
	service  Service
	log      *history.StubLog // it keeps its first error, which Finish reports

	agenda    *agenda
	received  atomic.Uint64
	pending   atomic.Int64
	outageEnd atomic.Int64 // a history.Time
	habits    habits
	limiter   *rate.Limiter // nil if it takes any number of requests

	mu        sync.RWMutex // held for reading while the log is written
	finished  bool
	finishErr error
	done      chan struct{} // closed when it has finished
}

// NewServer returns the named service of a workload, logging to a run directory.
func NewServer(name string, w *workload.Workload, seed uint64, dir string) (*Server, error) {
	s := &Server{name: name, seed: seed, settings: w.Services[name], agenda: newAgenda(), done: make(chan struct{})}
	if perSecond := s.settings.Rate; perSecond > 0 {
		s.limiter = rate.NewLimiter(rate.Limit(perSecond), max(1, int(perSecond)))
	}
	var err error
	s.service, err = NewService(name, Env{
		Workload: w, Seed: seed, Now: history.Now,
		Log: func(e history.Effect) { _ = s.log.Effect(e) },
	})
	if err != nil {
		return nil, err
	}
	if s.log, err = history.CreateStubLog(dir, name); err != nil {
		return nil, fmt.Errorf("create the %s log: %w", name, err)
	}
	return s, nil
}

// Serve speaks HTTP/1.1 and unencrypted HTTP/2 on l, and to front ends, until ctx ends, and then finishes.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	s.network = delay.NewLine(ctx, s.RTT/2)
	port := cmux.New(socket.Listener(l))
	http2, frontends, http1 := port.Match(cmux.HTTP2()), port.Match(cmux.PrefixMatcher(frontendGreeting)), port.Match(cmux.Any())
	server := &http.Server{
		Handler:   s,
		Protocols: new(http.Protocols),
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
	}
	server.Protocols.SetUnencryptedHTTP2(true)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	// These end when l does, and so does Accept.
	go func() { _ = port.Serve() }()
	go func() { _ = server.Serve(http2) }()
	go s.serveFrontends(ctx, frontends)
	for {
		conn, err := http1.Accept()
		switch {
		case err == nil:
			go converse(ctx, conn, s.receive)
		case ctx.Err() != nil:
			return s.Finish()
		default:
			return errors.Join(err, s.Finish())
		}
	}
}

// Finish logs the final state and closes the log. Nothing takes effect afterwards,
// not even a pending request. Calling it again repeats its result.
func (s *Server) Finish() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.finished {
		s.finished, s.finishErr = true, s.log.Finish(s.service.State())
		close(s.done)
	}
	return s.finishErr
}

// ServeUntilFinished is Serve, but also returns soon after a control request has completed the log.
func (s *Server) ServeUntilFinished(ctx context.Context, l net.Listener) error {
	const timeToAnswer = time.Second // that request
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-s.done
		time.AfterFunc(timeToAnswer, stop)
	}()
	return s.Serve(ctx, l)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reached := time.Now()
	var body []byte
	if r.ContentLength != 0 {
		var err error
		if body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes)); err != nil {
			respond(w, reply{Answer: failure(http.StatusBadRequest, err.Error())})
			return
		}
	}
	due := make(chan reply, 1)
	s.receive(incoming{r.Method, r.URL, r.Header.Get, body, reached}, func(r reply) { due <- r })
	if answer := <-due; answer.Status != 0 {
		respond(w, answer)
		return
	}
	select {
	case <-r.Context().Done():
	case <-time.After(maxSilence):
	}
	panic(http.ErrAbortHandler) // net/http's way to hang up without an answer
}

// incoming is an HTTP request of either protocol. Its fields and body are valid only until its receiver returns.
type incoming struct {
	method  string
	target  *url.URL
	field   func(name string) string
	body    []byte
	reached time.Time
}

// A receiver takes in a request, and calls respond once, when the reply is due. A zero reply means silence.
type receiver func(in incoming, respond func(reply))

func (in incoming) request() (Request, error) {
	req := Request{
		Method: in.method, Path: in.target.Path, Body: in.body, Reached: history.At(in.reached),
		Key: in.field(keyField), Reference: in.field(referenceField),
	}
	if deadline := in.field(deadlineField); deadline != "" {
		ms, err := strconv.ParseInt(deadline, 10, 64)
		if err != nil {
			return req, fmt.Errorf("header Deadline: %q is not in Unix milliseconds", deadline)
		}
		req.Deadline = history.At(time.UnixMilli(ms))
	}
	return req, nil
}

// receive is the server's [receiver].
func (s *Server) receive(in incoming, respond func(reply)) {
	if strings.HasPrefix(in.target.Path, "/control/") {
		respond(reply{Answer: s.control(in.method, in.target, in.body)})
		return
	}
	in.reached = in.reached.Add(s.RTT / 2)
	req, err := in.request()
	if err != nil {
		respond(reply{Answer: failure(http.StatusBadRequest, err.Error())})
		return
	}
	reached := in.reached
	s.take(req, reached, 0, func(r result) {
		s.agenda.at(reached.Add(r.Latency), func() {
			reply := s.unlessInOutage(r).reply(reached)
			s.logServed(reply.served(r.Key, reached))
			if s.RTT == 0 {
				respond(reply)
				return
			}
			go func() {
				<-s.network.Enter()
				respond(reply)
			}()
		})
	})
}

// result is what a service has made of a request, before the answer is due.
type result struct {
	Answer  Answer        // zero for silence
	Latency time.Duration // from the request's arrival until the answer is due
	Key     string        // as in [Call]
}

func (r result) reply(reached time.Time) reply {
	switch r.Answer.Status {
	case 0:
		return reply{}
	case http.StatusTooManyRequests: // it reports next to no time, so that none is subtracted from a wait
		return reply{r.Answer, time.Microsecond}
	}
	return reply{r.Answer, time.Since(reached)}
}

func (s *Server) unlessInOutage(r result) result {
	if s.inOutage() {
		r.Answer = Answer{}
	}
	return r
}

// take gives a request its fate, whether or not its client is still there, and keeps nothing of its body. It calls
// then as soon as the result is known, which is at least lead before the answer is due if the latency allows.
func (s *Server) take(req Request, arrived time.Time, lead time.Duration, then func(result)) {
	call, fate := s.habits.distort(req, s.service.Receive(req)), s.nextFate()
	if s.limiter != nil && !s.inOutage() && !s.limiter.Allow() {
		then(result{tooManyRequests, cmp.Or(fate.Latency, s.settings.Latency.High), call.Key})
		return
	}
	s.logRequest(call.Memo, req.Reached, fate)
	if fate.TakesEffect {
		s.pending.Add(1)
	}
	switch {
	case fate.TakesEffect && fate.Answered:
		s.agenda.at(arrived.Add(min(fate.EffectAfter, max(fate.Latency-lead, 0))), func() {
			then(s.unlessInOutage(result{s.apply(call), fate.Latency, call.Key}))
		})
	case fate.TakesEffect:
		s.agenda.at(arrived.Add(fate.EffectAfter), func() { s.apply(call) })
		then(result{Key: call.Key})
	case fate.Answered:
		then(result{unavailable, fate.Latency, call.Key})
	default:
		then(result{Key: call.Key})
	}
}

func (s *Server) logServed(all ...history.Served) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := 0; i < len(all) && !s.finished; i++ {
		_ = s.log.Served(all[i])
	}
}

func (s *Server) nextFate() Fate {
	r := workload.NewRand(s.seed, s.name, s.received.Add(1))
	switch {
	case s.inOutage():
		return Fate{}
	case s.pending.Load() >= maxPending:
		return Fate{Answered: true}
	}
	return DrawFate(s.settings, &r)
}

func (s *Server) inOutage() bool {
	return history.Now() < history.Time(s.outageEnd.Load())
}

func (s *Server) logRequest(memo string, reached history.Time, fate Fate) {
	if memo == "" {
		return
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.finished {
		_ = s.log.Request(history.Request{Memo: memo, Reached: reached, Latency: fate.Latency, Silent: !fate.Answered})
	}
}

var (
	unavailable     = failure(http.StatusServiceUnavailable, "try again")
	tooManyRequests = failure(http.StatusTooManyRequests, "too many requests")
)

func (s *Server) apply(call Call) Answer {
	defer s.pending.Add(-1)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.finished {
		return unavailable
	}
	return call.Apply()
}

// reply is an Answer on its way out.
type reply struct {
	Answer
	took time.Duration // since the request arrived; zero if it met no fate
}

func (r reply) served(key string, reached time.Time) history.Served {
	failed := r.Status == 0 || r.Status == http.StatusServiceUnavailable
	return history.Served{Key: key, Reached: history.At(reached), Took: r.took, Failed: failed, Throttled: r.Status == http.StatusTooManyRequests}
}

func (r reply) eachField(set func(name, value string)) {
	now := time.Now()
	set("Content-Type", "application/json")
	if r.took != 0 {
		set("Server-Timing", "total;dur="+strconv.FormatFloat(r.took.Seconds()*1000, 'f', 3, 64))
	}
	if r.Status == http.StatusTooManyRequests {
		set("Retry-After", "1")
	}
	if r.Looked != 0 {
		// The moment of the answer may be past a deadline which was still open when the service looked.
		now = time.UnixMicro(int64(r.Looked))
	}
	set("Date", now.UTC().Format(http.TimeFormat))
}

func respond(w http.ResponseWriter, r reply) {
	r.eachField(w.Header().Set)
	w.WriteHeader(r.Status)
	_, _ = w.Write(r.Body) // a client that has left is no concern of the service
}
