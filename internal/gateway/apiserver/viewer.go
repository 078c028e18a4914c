package apiserver

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/history"
	"sluice/internal/transport/auth"
)

// withheldConfiguration stands for the text, in any part of which a credential may be written out.
const withheldConfiguration = "# Only an operator's token is shown the text, since it may have credentials.\n"

// censored keeps secrets and redacted values out of all that a method answers to a viewer.
func censored(tools func() *catalog.Catalog, handle grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		response, err := handle(service, ctx, decode, interceptor)
		if err != nil || callerOf(ctx).Role != auth.Viewer {
			return response, err
		}
		if c, ok := response.(*api.Configuration); ok {
			c.Text = withheldConfiguration
		}
		return history.ForViewer(tools().History, response.(proto.Message)), nil
	}
}
