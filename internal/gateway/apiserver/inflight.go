package apiserver

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"sluice/api"
	"sluice/internal/transport/codec"
)

// Each request is bounded, and so is the memory of all that one token has in flight on a gateway.
const (
	// leastInFlight is what every token may have, and inFlightPerAttempt what each attempt of its max_open adds.
	leastInFlight, inFlightPerAttempt = 128 << 20, 64 << 10
	// callBytes is what a unary call takes besides its message.
	callBytes = 8 << 10
	// heavyBytes is the size from which a stream's request counts. A stream bounds the number of the others.
	heavyBytes = 16 << 10
	// jsonGrowth is how many times its size a list of "{}" takes once it is decoded. It counts beyond plainJSONBytes.
	jsonGrowth, plainJSONBytes = 40, 128 << 10
)

// charge is the memory that one request has been counted for.
type charge struct {
	caller *caller
	bytes  int64
}

// add refuses a request while the token's others take all its room. One request alone is never refused.
func (c *charge) add(bytes int) error {
	if c.count(bytes)-c.bytes < c.limit() {
		return nil
	}
	c.release()
	return api.Errorf(api.Error_OVERLOADED, "token %s has %d MiB of requests in flight on this gateway already", c.caller.Name, c.limit()>>20)
}

// overdraw counts memory that cannot be refused, and reports whether its connection must be closed instead.
func (c *charge) overdraw(bytes int) bool {
	return c.count(bytes) > 2*c.limit() && c.bytes > heavyBytes
}

// count returns all that the token has in flight. It counts nothing without tokens.
func (c *charge) count(bytes int) int64 {
	if c.caller.Anyone() {
		return 0
	}
	change := max(int64(bytes), -c.bytes)
	c.bytes += change
	return c.caller.inFlight.Add(change)
}

func (c *charge) limit() int64 {
	return leastInFlight + inFlightPerAttempt*int64(c.caller.Latest().MaxOpen)
}

func (c *charge) release() {
	if c.bytes != 0 {
		c.count(-int(c.bytes))
	}
}

// chargedListener counts the messages that gRPC has only partly received. Otherwise a caller
// could open any number of calls, and send all but the last byte of 16 MiB on each.
type chargedListener struct{ net.Listener }

func (l chargedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &chargedConn{Conn: conn}, nil
}

// chargedConn counts what it reads while any call waits for its message, against the token of the first of them.
type chargedConn struct {
	net.Conn
	mu       sync.Mutex
	awaiting int
	partial  charge
}

// connAddr is how a call finds its connection.
type connAddr struct {
	net.Addr
	conn *chargedConn
}

func (c *chargedConn) RemoteAddr() net.Addr { return connAddr{c.Conn.RemoteAddr(), c} }

func (c *chargedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaiting > 0 && c.partial.overdraw(n) {
		return 0, errors.New("too many messages are incomplete")
	}
	return n, err
}

// await must be followed by arrived, with the size of the message or 0.
func (c *chargedConn) await(by *caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaiting == 0 {
		c.partial.caller = by
	}
	c.awaiting++
}

func (c *chargedConn) arrived(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.partial.count(-bytes)
	c.awaiting--
	if c.awaiting == 0 {
		c.partial.release()
	}
}

// chargedBody counts an HTTP request's body as it arrives.
type chargedBody struct {
	io.ReadCloser
	charge
	read int
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if refusal := b.add(n + jsonGrowth*min(n, max(0, b.read-plainJSONBytes))); refusal != nil {
		return n, refusal
	}
	return n, err
}

// guarded registers unary methods so that none works for, or answers, a token that is no longer valid.
// admit sees only a request's headers, and its message may follow at any time:
//
//	an operator opens Configure, and sends no message     the token is removed
//	the message is sent                                   the configuration changes
type guarded struct {
	grpc.ServiceRegistrar
	protobuf bool // and not JSON
}

var errRevoked = api.Errorf(api.Error_UNAVAILABLE, "this token was removed or narrowed during the request")

func (g guarded) RegisterService(service *grpc.ServiceDesc, implementation any) {
	copied := *service
	copied.Methods = slices.Clone(service.Methods)
	for i, method := range copied.Methods {
		copied.Methods[i].Handler = g.guard(method.Handler)
	}
	g.ServiceRegistrar.RegisterService(&copied, implementation)
}

func (g guarded) guard(handle grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		c := callerOf(ctx)
		if !c.Anyone() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(ctx)
			defer context.AfterFunc(c.Valid(), cancel)() // otherwise it ends with the request, which a pickup may outlast
		}
		charged := &charge{caller: c}
		defer charged.release()
		response, err := handle(service, ctx, func(request any) error {
			if err := g.decode(ctx, request.(codec.Message), decode, charged); err != nil || c.Valid().Err() == nil {
				return err
			}
			return errRevoked
		}, interceptor)
		switch {
		case c.Valid().Err() != nil:
			return nil, codec.ToStatus(errRevoked)
		case err != nil:
			return nil, codec.ToStatus(err)
		case g.protobuf:
			return codec.Mended{Message: response.(codec.Message)}, nil
		}
		return response, nil
	}
}

func (g guarded) decode(ctx context.Context, request codec.Message, decode func(any) error, charged *charge) error {
	if err := charged.add(callBytes); err != nil {
		return err
	}
	if !g.protobuf {
		return decode(request)
	}
	screened := &refusable{Screened: codec.Screened{Message: request, Admit: charged.add}}
	if from, ok := peer.FromContext(ctx); ok && !charged.caller.Anyone() {
		conn := from.Addr.(connAddr).conn
		conn.await(charged.caller)
		defer func() { conn.arrived(screened.size) }()
	}
	if err := decode(screened); err != nil {
		return err
	}
	return screened.refusal
}

// refusable keeps the refusal of a message from gRPC, which would report it as an internal error.
type refusable struct {
	codec.Screened
	size    int
	refusal error
}

func (r *refusable) UnmarshalVT(encoded []byte) error {
	r.size = len(encoded)
	err := r.Screened.UnmarshalVT(encoded)
	if _, refused := errors.AsType[*api.Error](err); refused {
		r.refusal, err = err, nil
	}
	return err
}

// hold counts a stream's request that is going to wait. If it returns true, release must be called.
// Otherwise it has answered the request.
func (st *stream) hold(request *api.Request) (release func(), ok bool) {
	size := request.SizeVT()
	if size < heavyBytes {
		return func() {}, true
	}
	charged := &charge{caller: st.caller}
	if err := charged.add(size); err != nil {
		st.post(&api.Response{Id: request.Id}, err)
		return nil, false
	}
	return charged.release, true
}
