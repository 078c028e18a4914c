package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/transport/socket"
	"sluice/internal/transport/workstream"
)

// HandshakeError is the HTTP answer with which a gateway, or a proxy before it, refused the connection.
// [Dial] returns one at once if every gateway answers 401 or 403, since the token will not get better.
type HandshakeError = workstream.HandshakeError

const (
	// A batch is kept small so that a heartbeat never waits long behind one.
	maxBatchBytes = 64 << 10
	// A request that the gateway's transport rejected would break every stream that
	// it was resent on, and the worker's other workflows with it.
	maxRequestBytes = workstream.MaxMessageBytes - 2*maxBatchBytes
	// A stream is busy if it has carried a request other than a heartbeat so recently.
	busyWithin = 50 * time.Millisecond
)

// A stream is one connection to a gateway. It is never repaired: what is
// unanswered when it ends gets no answer, and its attempts resume on the next.
//
// A sender writes for itself, which spares waking a thread, but only as much as the socket takes at once.
// It holds its attempt's lock, and if it blocked on a stalled gateway, the attempt could never be moved
// to another. The rest is left to a goroutine, the writer.
type stream struct {
	ctx        context.Context
	fail       context.CancelCauseFunc
	beats      chan beat
	ready      chan struct{} // wakes the writer
	backlogged atomic.Bool   // as the last heartbeat was told

	onInvocation atomic.Pointer[func(*api.Invocation)] // set before any function is offered; does not block

	// Set before the first write or response.
	welcome   api.Welcome
	shortcuts map[string]*fastcheck.Shortcut
	conn      *workstream.Conn

	writing sync.Mutex          // only the writer waits for it
	buffer  *socket.WriteBuffer // of conn; nil until that is open
	batch   api.WorkRequest

	mu        sync.Mutex
	lastID    uint64
	lastBatch time.Time    // when it was taken
	hurried   bool         // an empty batch is to follow the queue
	heartbeat *api.Request // goes ahead of the queue
	queue     []queued     // at most one for each caller that is waiting, and each call that was noted
	handlers  handlers
	offers    map[string]*fastcheck.Shortcut // by tool
}

type queued struct {
	request *api.Request
	bytes   int
}

// openStream does not wait for the connection. Requests are queued until it is made.
func openStream(ctx context.Context, address string, config Config) *stream {
	s := &stream{ready: make(chan struct{}, 1), beats: make(chan beat, maxSilentBeats), offers: map[string]*fastcheck.Shortcut{}}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	go func() {
		err := s.connect(address, config)
		if err == nil {
			go s.write()
			err = s.read()
		}
		s.fail(err)
	}()
	return s
}

func (s *stream) alive() bool { return s != nil && s.ctx.Err() == nil }

func (s *stream) connect(address string, config Config) error {
	dialer := workstream.Dialer{TLS: config.TLS, Token: config.Token, Connect: config.Dialer}
	conn, err := dialer.Dial(s.ctx, address)
	if err != nil {
		return err
	}
	if err := conn.Read(&s.welcome); err != nil {
		return err
	}
	s.conn, s.shortcuts = conn, fastcheck.Shortcuts(&s.welcome)
	s.writing.Lock()
	defer s.writing.Unlock()
	s.buffer = conn.StopBlocking()
	return nil
}

// send does not block. Requests are written in the order of the calls to send.
// Recorded steps, and on a busy stream a patient Begin, go with the next request, which is a heartbeat at the latest.
// The reader calls handle with the response, so handle must not block.
func (s *stream) send(request *api.Request, handle func(*api.Response)) *api.Error {
	bytes := request.SizeVT()
	if bytes > maxRequestBytes {
		return api.Errorf(api.Error_TOO_LARGE, "a request of %d bytes is over the limit of %d", bytes, maxRequestBytes)
	}
	s.mu.Lock()
	s.queue = append(s.queue, queued{request, bytes})
	s.expect(request, handle)
	mayWait := request.GetRecordSteps() != nil || request.GetBegin().GetAnswerMayWait()
	s.mu.Unlock()
	if !mayWait {
		s.flush()
	}
	return nil
}

func (s *stream) busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.lastBatch) < busyWithin
}

// hurry has the queue written, and then an empty batch, on which the gateway holds back no answer to any of that.
func (s *stream) hurry() {
	defer s.flush()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = true
}

// note queues a request that has no response. It goes with the next that has, which is a heartbeat at the latest.
func (s *stream) note(note *api.Note) {
	request := &api.Request{Body: &api.Request_Note{Note: note}}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, queued{request, request.SizeVT()})
}

// sendHeartbeat replaces any heartbeat that is still unsent. The answer goes to s.beats.
func (s *stream) sendHeartbeat(heartbeat *api.Heartbeat) {
	defer s.flush()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handlers.take(s.heartbeat.GetId())
	s.heartbeat = &api.Request{Body: &api.Request_Heartbeat{Heartbeat: heartbeat}}
	s.expect(s.heartbeat, func(resp *api.Response) {
		select {
		case s.beats <- beat{heartbeat.Lease, resp}:
		case <-s.ctx.Done():
		}
	})
}

// expect numbers a queued request.
func (s *stream) expect(request *api.Request, handle func(*api.Response)) {
	s.lastID++
	request.Id = s.lastID
	s.handlers.add(request.Id, handle)
}

// flush has the queued requests written, without blocking.
func (s *stream) flush() {
	if s.writeAtOnce() {
		return
	}
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

// writeAtOnce reports whether it has left nothing for the writer.
func (s *stream) writeAtOnce() bool {
	if !s.writing.TryLock() {
		return false
	}
	defer s.writing.Unlock()
	if s.buffer == nil || !s.buffer.Drained() {
		return false
	}
	more := s.writeBatch()
	return !more && s.buffer.Drained()
}

// write is the writer.
func (s *stream) write() {
	for {
		select {
		case <-s.ready:
			s.catchUp()
		case <-s.ctx.Done():
			return
		}
	}
}

// catchUp picks each batch only when the last has gone, so that a heartbeat can overtake the queue.
func (s *stream) catchUp() {
	s.writing.Lock()
	defer s.writing.Unlock()
	for more := true; s.ctx.Err() == nil; more = s.writeBatch() {
		if err := s.buffer.Drain(); err != nil {
			s.fail(err)
			return
		}
		if !more {
			return
		}
	}
}

// writeBatch does not block. It reports whether some requests did not fit.
func (s *stream) writeBatch() (more bool) {
	taken, more := s.takeBatch(&s.batch)
	if !taken {
		return false
	}
	if err := s.conn.Write(&s.batch); err != nil {
		s.fail(err)
	}
	s.batch.Requests = slices.Delete(s.batch.Requests, 0, len(s.batch.Requests))
	return more
}

// takeBatch moves what is ready into an empty batch, and reports whether that is to be written, and whether another is.
func (s *stream) takeBatch(batch *api.WorkRequest) (taken, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heartbeat != nil {
		batch.Requests, s.heartbeat = append(batch.Requests, s.heartbeat), nil
	}
	n := 0
	for bytes := 0; n < len(s.queue) && bytes < maxBatchBytes; n++ {
		batch.Requests = append(batch.Requests, s.queue[n].request)
		bytes += s.queue[n].bytes
	}
	if n > 0 {
		s.queue, s.lastBatch = slices.Delete(s.queue, 0, n), time.Now()
	}
	if len(batch.Requests) == 0 {
		taken, s.hurried = s.hurried, false
		return taken, false
	}
	return true, len(s.queue) > 0 || s.hurried
}

// read hands responses over until the stream is of no more use.
func (s *stream) read() error {
	for batch := new(api.WorkResponse); s.ctx.Err() == nil; batch.Responses = slices.Delete(batch.Responses, 0, len(batch.Responses)) {
		if err := s.conn.Read(batch); err != nil {
			return err
		}
		for _, resp := range batch.Responses {
			if e := resp.GetError(); e.GetCode() == api.Error_UNAVAILABLE {
				return e
			}
			if handle := s.takeHandler(resp.Id); handle != nil {
				handle(resp)
			} else if invoke := s.onInvocation.Load(); invoke != nil && resp.GetInvoke() != nil {
				(*invoke)(resp.GetInvoke())
			}
		}
	}
	return nil
}

func (s *stream) takeHandler(id uint64) func(*api.Response) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handlers.take(id)
}
