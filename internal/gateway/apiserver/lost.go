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

// listLost names the commits that a parked effect stands for, since they are beyond the tail.
func (a admin) listLost(ctx context.Context, r *api.ListHistoryRequest) (*api.ListHistoryResponse, error) {
	e, err := a.gateway.Relay.LostEffect(ctx, r.LostEffect)
	if err != nil {
		return nil, err
	}
	search := e.GetLinks().GetLost().GetOlder()
	if search == nil {
		return nil, api.Errorf(api.Error_NOT_FOUND, "effect %d is not parked for a loss that reaches back further than Sluice can replay", r.LostEffect)
	}
	marks, cursor, err := a.History.Marks(ctx, search, r.Limit, r.Cursor)
	if err == nil {
		marks, err = a.gateway.Relay.OnlyLacked(ctx, e.Service, marks)
	}
	list := &api.ListHistoryResponse{Cursor: cursor}
	for _, mark := range marks {
		list.Finished = append(list.Finished, &api.Finished{Workflow: mark.Workflow, LostOrder: mark.Number})
	}
	return list, err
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
		case owner != database && slices.Contains(slices.Concat(lost.Databases, lost.Others), owner), lost.Pass.LeavesToOtherApply(step.Reservation):
		case step.Op != nil && record.Writes(step.Op):
			writes = append(writes, describeWrite(step.Resource, step.Op))
		case step.Op == nil && step.Result == nil && payload.UnmarshalVT(step.Payload) == nil:
			writes = append(writes, describedStatement{payload.Arguments, payload.Tool, catalog.DrawnID(payload.Hold)})
		}
	}
	label := "writes"
	if !lost.Pass.Writes() { // and nobody must make them, or look for them
		label = "reservation_for"
	}
	text, _ := json.Marshal(map[string]any{label: writes}) // the values were checked at their calls
	return text
}

// describedStatement is a call of a bufferable statement, as an operator is shown it.
type describedStatement struct {
	Arguments json.RawMessage `json:"arguments"`
	Tool      string          `json:"tool"`
	Drew      json.RawMessage `json:"drew,omitempty"`
}

// describedWrite is an operation on a record, as an operator is shown it.
type describedWrite struct {
	Resource string          `json:"resource"`
	Op       string          `json:"op"`
	Field    string          `json:"field,omitempty"`
	Amount   json.Number     `json:"amount,omitempty"`
	Value    json.RawMessage `json:"value,omitempty"`
}

func describeWrite(resource string, op *wire.Op) describedWrite {
	write := describedWrite{Resource: resource, Op: strings.ToLower(op.Kind.String()), Field: op.Field, Value: op.Value}
	if op.Delta != 0 {
		write.Amount = json.Number(record.FormatUnits(op.Delta, op.Scale))
	}
	return write
}
