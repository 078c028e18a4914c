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
	"sluice/internal/catalog"
	"sluice/internal/transport/codec"
)

// Each request is bounded, and so is the memory of all that one token has in flight on a gateway.
const (
	// leastInFlight is what every token may have, and inFlightPerAttempt what each attempt of its max_open adds.
	leastInFlight, inFlightPerAttempt = 128 << 20, 64 << 10
	// callBytes is what a unary call takes besides its message.
	callBytes = 8 << 10
	// heavyBytes is the size from which a stream's request counts. A stream bounds the number of the others.
	heavyBytes = 4 << 10
	// plainGrowth is how many times its size a real request may take once it is decoded.
	plainGrowth = 8
	// plainJSONBytes is the size beyond which a token's HTTP bodies are decoded one at a time. A list of "{}" grows forty times.
	plainJSONBytes = 128 << 10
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

// weigh returns what a message counts for. max_open makes room for real requests, and not for lists of empty elements.
// So memory beyond plainGrowth counts for more, such that leastInFlight of it takes all of any token's room.
func (c *charge) weigh(size, memory int) int {
	return memory + max(0, memory-plainGrowth*size)*int(c.limit()/leastInFlight-1)
}

// addMessage is add for a message.
func (c *charge) addMessage(size, memory int) error { return c.add(c.weigh(size, memory)) }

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

// limit is at most an eighth of the gateway's memory. A token may overdraw it, and a request is copied on its way to the log.
func (c *charge) limit() int64 {
	limit := leastInFlight + inFlightPerAttempt*int64(c.caller.Latest().MaxOpen)
	if c.caller.memory > 0 {
		limit = min(limit, max(leastInFlight, c.caller.memory/8))
	}
	return limit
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
	charged := &chargedConn{Conn: conn}
	charged.open, charged.closed = context.WithCancel(context.Background())
	return charged, nil
}

// chargedConn counts what it reads while any call waits for its message, against the token of the first of them.
type chargedConn struct {
	net.Conn
	open   context.Context
	closed context.CancelFunc

	mu       sync.Mutex
	awaiting int
	partial  charge
}

// connAddr is how a call finds its connection.
type connAddr struct {
	net.Addr
	conn *chargedConn
}

// connOf returns the connection of a gRPC call, or nil if nothing is counted.
func connOf(ctx context.Context) *chargedConn {
	if from, ok := peer.FromContext(ctx); ok && !callerOf(ctx).Anyone() {
		return from.Addr.(connAddr).conn
	}
	return nil
}

func (c *chargedConn) Close() error {
	c.closed()
	return c.Conn.Close()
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
	if refusal := b.add(n); refusal != nil {
		return n, refusal
	}
	return n, err
}

type bodyKey struct{}

// decode counts a request for what it takes once it is decoded, which cannot be told from its JSON.
func (b *chargedBody) decode(request codec.Message, decode func(any) error) error {
	if b.read <= plainJSONBytes || b.caller.Anyone() {
		return decode(request)
	}
	b.caller.decoding.Lock()
	defer b.caller.decoding.Unlock()
	if err := decode(request); err != nil {
		return err
	}
	return b.addMessage(request.SizeVT(), codec.Memory(request))
}

// guarded registers unary methods so that none works for, or answers, a token that is no longer valid.
// admit sees only a request's headers, and its message may follow at any time:
//
//	an operator opens Configure, and sends no message     the token is removed
//	the message is sent                                   the configuration changes
type guarded struct {
	grpc.ServiceRegistrar
	protobuf bool // and not JSON
	catalog  func() *catalog.Catalog
}

var errRevoked = api.Errorf(api.Error_UNAVAILABLE, "this token was removed or narrowed during the request")

func (g guarded) RegisterService(service *grpc.ServiceDesc, implementation any) {
	copied := *service
	copied.Methods = slices.Clone(service.Methods)
	for i, method := range copied.Methods {
		copied.Methods[i].Handler = g.guard(censored(g.catalog, contained(method)))
	}
	g.ServiceRegistrar.RegisterService(&copied, implementation)
}

// contained decides what becomes of a panic in a method: see panics.go.
func contained(method grpc.MethodDesc) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (_ any, err error) {
		defer dieOfPanic()
		if onlyReads(method.MethodName) {
			defer survive(&err)
		}
		return method.Handler(service, ctx, decode, interceptor)
	}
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
			return unsent(ctx, response.(codec.Message))
		}
		return response, nil
	}
}

// unsent counts a gRPC response until it has been written. gRPC keeps it for as long as its caller does not read it.
func unsent(ctx context.Context, response codec.Message) (any, error) {
	mended, conn, size := codec.Mended{Message: response}, connOf(ctx), response.SizeVT()
	if conn == nil || size <= callBytes {
		return mended, nil
	}
	charged := &charge{caller: callerOf(ctx)}
	if charged.count(size) > 2*charged.limit() {
		charged.release()
		return nil, codec.ToStatus(api.Errorf(api.Error_UNAVAILABLE, "token %s has too many responses that it has not read", charged.caller.Name))
	}
	stop := context.AfterFunc(conn.open, charged.release)
	return codec.Followed{Message: mended, Done: func() {
		if stop() {
			charged.release()
		}
	}}, nil
}

func (g guarded) decode(ctx context.Context, request codec.Message, decode func(any) error, charged *charge) (err error) {
	defer survive(&err)
	if err := charged.add(callBytes); err != nil {
		return err
	}
	if !g.protobuf {
		return ctx.Value(bodyKey{}).(*chargedBody).decode(request, decode)
	}
	screened := &refusable{Screened: codec.Screened{Message: request, Admit: charged.addMessage}}
	if conn := connOf(ctx); conn != nil {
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
	const leastMeasured = heavyBytes / 64 // an element of two bytes takes 128
	size, memory := request.SizeVT(), 0
	if size >= leastMeasured && !st.caller.Anyone() {
		memory = codec.Memory(request)
	}
	if memory < heavyBytes {
		return func() {}, true
	}
	charged := &charge{caller: st.caller}
	if err := charged.addMessage(size, memory); err != nil {
		st.post(&api.Response{Id: request.Id}, err)
		return nil, false
	}
	return charged.release, true
}
