package apiserver

import (
	"context"
	"log/slog"

	"sluice/api"
	"sluice/internal/transport/wire"
)

const maxReasonBytes = 1000

// ApprovalNeedsTokens is why a gateway without tokens takes neither a yes, nor a new tool that needs one.
const ApprovalNeedsTokens = "without tokens, any caller could approve its own workflow: start the gateways with --tokens, and approve with an approver's"

// ListApprovals goes through the log, so that nobody is asked a question that has been answered.
func (a admin) ListApprovals(ctx context.Context, r *api.ListApprovalsRequest) (*api.ListApprovalsResponse, error) {
	reply, err := a.gateway.Confirm(ctx, &wire.Query{Body: &wire.Query_Approvals{Approvals: r}})
	return typed(reply.GetApprovals(), err)
}

func (a admin) Judge(ctx context.Context, v *api.ApprovalDecision) (*api.JudgeResponse, error) {
	if v.Kind != api.ApprovalDecision_APPROVE && v.Kind != api.ApprovalDecision_DENY || len(v.Reason) > maxReasonBytes {
		return nil, api.Errorf(api.Error_INVALID, "kind must be APPROVE or DENY, and reason at most %d bytes", maxReasonBytes)
	}
	if v.Kind == api.ApprovalDecision_APPROVE && callerOf(ctx).Anyone() && !a.dev {
		return nil, api.Errorf(api.Error_INVALID, "%s", ApprovalNeedsTokens)
	}
	v = &api.ApprovalDecision{Workflow: v.Workflow, Digest: v.Digest, Kind: v.Kind, Reason: validText(v.Reason), By: signed(ctx, v.By)}
	reply, err := wire.UnlessRefused(a.gateway.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_ApprovalDecision{ApprovalDecision: v}}))
	if err == nil {
		slog.Info("answered a request for approval", "workflow", v.Workflow, "digest", v.Digest, "decision", v.Kind, "by", v.By)
	}
	return typed(&api.JudgeResponse{Late: reply.GetLate()}, err)
}
