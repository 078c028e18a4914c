package client

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"sluice/api"
	"sluice/internal/transport/codec"
)

// Approver answers the requests of workflows that wait for a yes. It needs an approver's or an operator's token.
type Approver struct {
	conn  *grpc.ClientConn
	admin api.AdminClient
}

// NewApprover uses the config's first gateway, its TLS and its token. It connects when it is first used.
func NewApprover(config Config) (*Approver, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	conn, err := codec.Dial(config.Gateways[0], config.TLS, config.Token)
	if err != nil {
		return nil, fmt.Errorf("sluice: %w", err)
	}
	return &Approver{conn, api.NewAdminClient(conn)}, nil
}

// Pending returns the oldest hundred requests.
func (a *Approver) Pending(ctx context.Context) ([]*api.Approval, error) {
	list, err := a.admin.ListApprovals(naming(ctx), &api.ListApprovalsRequest{})
	return list.GetPending(), err
}

// Approve says yes to the very effects of a request. It fails if the workflow now asks for others.
func (a *Approver) Approve(ctx context.Context, request *api.Approval) error {
	return a.judge(ctx, request, api.ApprovalDecision_APPROVE, "")
}

// Deny ends the workflow for good, and tells it the reason.
func (a *Approver) Deny(ctx context.Context, request *api.Approval, reason string) error {
	return a.judge(ctx, request, api.ApprovalDecision_DENY, reason)
}

func (a *Approver) judge(ctx context.Context, request *api.Approval, kind api.ApprovalDecision_Kind, reason string) error {
	_, err := a.admin.Judge(naming(ctx), &api.ApprovalDecision{Workflow: request.GetWorkflow(), Digest: request.GetDigest(), Kind: kind, Reason: reason})
	return err
}

// naming has only the cluster that $SLUICE_CLUSTER names take a request.
func naming(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "sluice-cluster", os.Getenv("SLUICE_CLUSTER"))
}

func thresholds(amounts map[string]string) (list []*api.ToolDeclaration_Threshold) {
	for _, argument := range slices.Sorted(maps.Keys(amounts)) {
		list = append(list, &api.ToolDeclaration_Threshold{Argument: argument, Amount: amounts[argument]})
	}
	return list
}

// Close drops its connection.
func (a *Approver) Close() error { return a.conn.Close() }
