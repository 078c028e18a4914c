package apiserver

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"sluice/api"
	"sluice/internal/transport/auth"
)

func TestAPanicIsSurvivedOnlyWhereNothingIsHalfChanged(t *testing.T) {
	defer func(end func(string)) { endProcess = end }(endProcess)
	ctx := context.WithValue(t.Context(), callerKey{}, &caller{Caller: &auth.Caller{}})
	for _, c := range []struct {
		method         string
		inDecode, ends bool
	}{{"ListParked", false, false}, {"GetStatus", false, false}, {"Commit", true, false}, {"Commit", false, true}, {"Resolve", false, true}} {
		ended := false
		endProcess = func(string) { ended = true }
		handle := guarded{protobuf: true}.guard(contained(grpc.MethodDesc{
			MethodName: c.method,
			Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				if err := decode(&api.CommitRequest{}); err != nil {
					return nil, err
				}
				panic("in the method")
			},
		}))
		var err error
		func() {
			defer func() { _ = recover() }() // a real endProcess does not return
			_, err = handle(nil, ctx, func(any) error {
				if c.inDecode {
					panic("in the decoder")
				}
				return nil
			}, nil)
		}()
		if ended != c.ends || (err == nil) != c.ends {
			t.Errorf("%+v: the process ended: %t, and the error is %v", c, ended, err)
		}
	}
}
