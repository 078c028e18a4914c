package apiserver

import (
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"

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
	if c.caller.Anyone() {
		return nil
	}
	c.bytes += int64(bytes)
	others, limit := c.caller.inFlight.Add(int64(bytes))-c.bytes, leastInFlight+inFlightPerAttempt*int64(c.caller.Latest().MaxOpen)
	if others < limit {
		return nil
	}
	c.release()
	return api.Errorf(api.Error_OVERLOADED, "token %s has %d MiB of requests in flight on this gateway already", c.caller.Name, limit>>20)
}

func (c *charge) release() {
	if c.bytes != 0 {
		c.caller.inFlight.Add(-c.bytes)
		c.bytes = 0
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
			if err := g.decode(request.(codec.Message), decode, charged); err != nil || c.Valid().Err() == nil {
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

func (g guarded) decode(request codec.Message, decode func(any) error, charged *charge) error {
	if err := charged.add(callBytes); err != nil {
		return err
	}
	if !g.protobuf {
		return decode(request)
	}
	screened := &refusable{Screened: codec.Screened{Message: request, Admit: charged.add}}
	if err := decode(screened); err != nil {
		return err
	}
	return screened.refusal
}

// refusable keeps the refusal of a message from gRPC, which would report it as an internal error.
type refusable struct {
	codec.Screened
	refusal error
}

func (r *refusable) UnmarshalVT(encoded []byte) error {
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
