package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
)

// lacksStages sends a signal with no id, which changes nothing. A worker's token may not ask for the level.
func (o *Operator) lacksStages(ctx context.Context) bool {
	_, err := o.sluice.Signal(ctx, &api.SignalRequest{})
	return status.Code(err) == codes.Unimplemented
}
