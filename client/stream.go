package client

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/internal/codec"
	"sluice/internal/flat"
	"sluice/internal/socket"
)

const (
	// A batch is kept small so that a heartbeat never waits long behind one.
	maxBatchBytes = 64 << 10
	// A request that the gateway's transport rejected would break every stream that
	// it was resent on, and the worker's other workflows with it.
	maxRequestBytes = codec.MaxMessageBytes - 2*maxBatchBytes
)

// A stream is one Work stream, in plain frames. It is never repaired: what is
// unanswered when it ends gets no answer, and its tries resume on the next.
//
// Whoever sends a request writes it, if that takes no waiting. Nobody who sends
// ever blocks: a goroutine is started for what the socket cannot take at once.
type stream struct {
	ctx        context.Context
	fail       context.CancelCauseFunc
	beats      chan beat
	backlogged atomic.Bool // as the last heartbeat was told

	// Set before the first write or response.
	welcome   api.Welcome
	shortcuts map[string]*flat.Shortcut
	socket    *socket.Spool
	frames    *codec.Frames
	batch     api.WorkRequest // belongs to whoever is writing

	mu        sync.Mutex
	writing   bool // somebody will write what is queued
	lastID    uint64
	heartbeat *api.Request // goes ahead of the queue
	queue     []queued     // at most one for each caller that is waiting, and each call that was noted
	handlers  map[uint64]func(*api.Response)
}

type queued struct {
	request *api.Request
	bytes   int
}

// openStream does not wait for the connection. Requests are queued until it is made.
func openStream(ctx context.Context, address string, config Config) *stream {
	s := &stream{writing: true, beats: make(chan beat, maxSilentBeats), handlers: map[uint64]func(*api.Response){}}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	go func() {
		err := s.connect(address, config)
		if err == nil {
			go s.writeAll()
			err = s.read()
		}
		s.fail(err)
	}()
	return s
}

func (s *stream) alive() bool { return s != nil && s.ctx.Err() == nil }

func (s *stream) connect(address string, config Config) error {
	conn, err := config.Dialer(s.ctx, address)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { conn.Close() })
	s.socket = socket.NewSpool(conn)
	s.frames = codec.NewFrames(secure(s.socket, address, config.TLS))
	if err := s.frames.WriteHello(config.Token); err != nil {
		return err
	}
	if err := s.frames.Read(&s.welcome); err != nil {
		return err
	}
	s.shortcuts = flat.Shortcuts(&s.welcome)
	s.socket.StopBlocking()
	return status.Error(codes.Code(s.welcome.Status), s.welcome.Message)
}

func secure(conn net.Conn, address string, config *tls.Config) net.Conn {
	if config == nil {
		return conn
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return tls.Client(conn, config)
}

// send does not block. Requests are written in the order of the calls to send.
// The reader calls handle with the response, so handle must not block.
func (s *stream) send(request *api.Request, handle func(*api.Response)) *api.Error {
	bytes := request.SizeVT()
	if bytes > maxRequestBytes {
		return api.Errorf(api.Error_TOO_LARGE, "a request of %d bytes is over the limit of %d", bytes, maxRequestBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, queued{request, bytes})
	s.expect(request, handle)
	return nil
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
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.handlers, s.heartbeat.GetId())
	s.heartbeat = &api.Request{Body: &api.Request_Heartbeat{Heartbeat: heartbeat}}
	s.expect(s.heartbeat, func(resp *api.Response) {
		select {
		case s.beats <- beat{heartbeat.Lease, resp}:
		case <-s.ctx.Done():
		}
	})
}

// expect has a queued request written. Its caller writes one batch at most, since it has work of its own.
func (s *stream) expect(request *api.Request, handle func(*api.Response)) {
	s.lastID++
	request.Id = s.lastID
	s.handlers[request.Id] = handle
	if s.writing {
		return
	}
	s.writing = true
	if s.writeBatch(); s.writing {
		go s.writeAll()
	}
}

// writeAll waits for the socket before it picks each batch, so that a heartbeat can overtake the queue.
func (s *stream) writeAll() {
	for more := true; more; {
		if err := s.socket.Drain(); err != nil {
			s.fail(err)
			return
		}
		s.mu.Lock()
		s.writeBatch()
		more = s.writing
		s.mu.Unlock()
	}
}

// writeBatch sends whatever is ready as one message, and never waits for more. It lets go of s.mu meanwhile.
func (s *stream) writeBatch() {
	if s.takeBatch(); len(s.batch.Requests) > 0 {
		s.mu.Unlock()
		if err := s.frames.Write(&s.batch); err != nil {
			s.fail(err)
		}
		s.batch.Requests = slices.Delete(s.batch.Requests, 0, len(s.batch.Requests))
		s.mu.Lock()
	}
	s.writing = s.heartbeat != nil || len(s.queue) > 0 || !s.socket.Drained()
}

func (s *stream) takeBatch() {
	if s.heartbeat != nil {
		s.batch.Requests, s.heartbeat = append(s.batch.Requests, s.heartbeat), nil
	}
	n := 0
	for bytes := 0; n < len(s.queue) && bytes < maxBatchBytes; n++ {
		s.batch.Requests = append(s.batch.Requests, s.queue[n].request)
		bytes += s.queue[n].bytes
	}
	s.queue = slices.Delete(s.queue, 0, n)
}

// read hands responses over until the stream is of no more use.
func (s *stream) read() error {
	for batch := new(api.WorkResponse); s.ctx.Err() == nil; batch.Responses = slices.Delete(batch.Responses, 0, len(batch.Responses)) {
		if err := s.frames.Read(batch); err != nil {
			return err
		}
		for _, resp := range batch.Responses {
			if e := resp.GetError(); e.GetCode() == api.Error_UNAVAILABLE {
				return e
			}
			if handle := s.takeHandler(resp.Id); handle != nil {
				handle(resp)
			}
		}
	}
	return nil
}

func (s *stream) takeHandler(id uint64) func(*api.Response) {
	s.mu.Lock()
	defer s.mu.Unlock()
	handle := s.handlers[id]
	delete(s.handlers, id)
	return handle
}
