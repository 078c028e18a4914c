package apiserver

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

func (a admin) replay(ctx context.Context, r *api.ResolveRequest) (*api.ResolveResponse, error) {
	if r.Effect != 0 {
		return nil, api.Errorf(api.Error_INVALID, "REPLAY is for all that a database has lost: name the service and no effect")
	}
	counts, err := a.gateway.Relay.Replay(ctx, r.Service, r)
	if err == nil {
		slog.Info("replayed a database's lost commits", "service", r.Service, "replayed", counts.Replayed, "kept", counts.Kept, "by", r.By)
	}
	return typed(counts, err)
}

// describeLost shows a parked effect that stands for something which a database has lost.
func describeLost(tools *catalog.Catalog, e *wire.Effect) *api.Parked {
	lost := e.Links.Lost
	var payload wire.Payload
	_ = payload.UnmarshalVT(lost.Payload) // a relay has encoded it
	if len(lost.Steps) > 0 {
		payload.Arguments = describeLostWrites(tools, e.Service, lost)
	}
	return &api.Parked{
		Effect: e.Id, Workflow: e.Workflow, Service: e.Service, Tool: payload.Tool, ArgumentsJson: string(payload.Arguments),
		Compensation: lost.Undo, Lost: true, Reason: validText(e.Parked.Reason), Round: e.Round(), Key: lost.Key,
	}
}

// describeLostWrites leaves out the intent's reads, and its writes to other databases.
func describeLostWrites(tools *catalog.Catalog, database string, lost *wire.Confirmed) []byte {
	var steps wire.Steps
	_ = steps.UnmarshalVT(lost.Steps) // a database has accepted them
	var writes []any
	for _, step := range steps.Steps {
		var payload wire.Payload
		switch owner := tools.ServiceOf(step.Route()); {
		case owner != database && slices.Contains(slices.Concat(lost.Databases, lost.Others), owner):
		case step.Op != nil && record.Writes(step.Op):
			writes = append(writes, describeWrite(step.Resource, step.Op))
		case step.Op == nil && step.Result == nil && payload.UnmarshalVT(step.Payload) == nil:
			writes = append(writes, map[string]any{"tool": payload.Tool, "arguments": json.RawMessage(payload.Arguments)})
		}
	}
	text, _ := json.Marshal(map[string]any{"writes": writes}) // the values were checked at their calls
	return text
}

// describedWrite is an operation on a record, as an operator is shown it.
type describedWrite struct {
	Resource string          `json:"resource"`
	Op       string          `json:"op"`
	Field    string          `json:"field,omitempty"`
	Amount   int64           `json:"amount,omitempty"`
	Value    json.RawMessage `json:"value,omitempty"`
}

func describeWrite(resource string, op *wire.Op) describedWrite {
	return describedWrite{resource, strings.ToLower(op.Kind.String()), op.Field, op.Delta, op.Value}
}
