package apiserver

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/history"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
)

type admin struct {
	api.UnimplementedAdminServer
	Watch
	gateway              *gateway.Gateway
	checkCatalog         func(*catalog.Catalog) error
	checkDatabasesDiffer func(context.Context, *catalog.Catalog) error
	readID               func(context.Context, time.Time, *catalog.Service) (id uint64, answered bool)
	dev                  bool // as in Config
}

func (a admin) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	if r.Members {
		return a.statusWithMembers(ctx, r), nil
	}
	reply, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Status{Status: r}})
	return typed(reply.GetStatus(), err)
}

func (a admin) ListLeases(ctx context.Context, r *api.ListLeasesRequest) (*api.ListLeasesResponse, error) {
	reply, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Leases{Leases: r}})
	return typed(reply.GetLeases(), err)
}

func (a admin) ListWorkflows(ctx context.Context, r *api.ListWorkflowsRequest) (*api.ListWorkflowsResponse, error) {
	reply, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Workflows{Workflows: r}})
	return typed(reply.GetWorkflows(), err)
}

func (a admin) ListParked(ctx context.Context, r *api.ListParkedRequest) (*api.ListParkedResponse, error) {
	reply, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Parked{Parked: r}})
	list := &api.ListParkedResponse{}
	for _, e := range reply.GetParked() {
		if e.Links.GetLost() != nil {
			list.Parked = append(list.Parked, describeLost(a.gateway.Catalog(), e))
			continue
		}
		list.Parked = append(list.Parked, describeParked(a.gateway.Identity.Cluster, a.gateway.Catalog(), e))
	}
	return typed(list, err)
}

func (a admin) ListResolutions(ctx context.Context, r *api.ListResolutionsRequest) (*api.ListResolutionsResponse, error) {
	reply, err := a.gateway.Confirm(ctx, &wire.Query{Body: &wire.Query_Resolutions{Resolutions: r}})
	return typed(reply.GetResolutions(), err)
}

func describeParked(cluster string, tools *catalog.Catalog, e *wire.Effect) *api.Parked {
	var payload wire.Payload
	_ = payload.UnmarshalVT(e.Payload) // if it cannot be read, the reason says so
	if len(e.Writes) > 0 {
		payload.Arguments = history.DescribeWrites(e.Writes)
	}
	if e.Record != "" {
		payload.Arguments = describeDeferred(e)
	}
	var callResult []byte
	if e.Undo && len(e.References) > 0 && json.Valid(e.References[0].Result) {
		callResult = e.References[0].Result
	}
	return &api.Parked{
		Effect: e.Id, Workflow: e.Workflow, Service: e.Service, Tool: payload.Tool, ArgumentsJson: string(payload.Arguments),
		Compensation: e.Undo, InDoubt: e.Parked.Kind == wire.Result_IN_DOUBT,
		Reason: validText(e.Parked.Reason), Round: e.Round(), Key: listedKey(cluster, tools, e), CallResultJson: validText(string(callResult)),
		Followers: slices.Concat(e.Links.GetFollowers(), e.Links.GetFollowersInHome()), HasFollowersInRun: e.HasFollowersInRun(),
	}
}

// listedKey returns the key by which a service may know a parked effect. What only stands for a commit or a preparation has none of its own,
// and an operator who asked about that would wrongly conclude that nothing had been made.
func listedKey(cluster string, tools *catalog.Catalog, e *wire.Effect) string {
	service := tools.Services[e.Service]
	switch isIntent := e.Links.GetIntent() != 0; {
	case e.Links.GetNoop(), isIntent && (len(e.Payload) == 0 && len(e.Steps) == 0 || service != nil && service.HasLane):
		return ""
	case isIntent && e.KeyId != 0:
		e = wire.Copy(e)
		e.Id, e.Generation, e.Leadership, e.KeyId = e.KeyId, e.KeyGeneration, e.KeyLeadership, 0
	}
	return relay.SentKey(cluster, tools, e)
}

// describeDeferred shows writes that were never given a version, or the load that such writes wait for.
func describeDeferred(e *wire.Effect) []byte {
	var list []describedWrite
	for _, op := range e.Ops {
		list = append(list, describeWrite(e.Record, op))
	}
	described := map[string]any{"writes": list}
	if len(list) == 0 {
		described = map[string]any{"load": e.Record}
	}
	text, _ := json.Marshal(described)
	return text
}

func (a admin) Resolve(ctx context.Context, r *api.ResolveRequest) (*api.ResolveResponse, error) {
	if limit := a.gateway.Catalog().Runtime.MaxArguments; len(r.ResultJson) > limit || r.ResultJson != "" && !json.Valid([]byte(r.ResultJson)) {
		return nil, api.Errorf(api.Error_INVALID, "result must be JSON of at most %d bytes", limit)
	}
	r.By = signed(ctx, r.By)
	if r.Action == api.ResolveRequest_REPLAY {
		return a.replay(ctx, r)
	}
	if err := a.checkQuoted(ctx, r); err != nil {
		return typed(&api.ResolveResponse{}, err)
	}
	if resolved, err := a.gateway.PrepareResolution(ctx, r); resolved || err != nil {
		return typed(&api.ResolveResponse{}, err)
	}
	timeoutsMs, lifetimesMs := map[string]int64{}, map[string]int64{}
	for name, tool := range a.gateway.Catalog().Tools {
		if tool.Lifetime > 0 {
			lifetimesMs[wire.ToolRoute(name)] = tool.Lifetime.Milliseconds()
		}
	}
	for name, service := range a.gateway.Catalog().Services {
		timeoutsMs[name] = service.Timeout.Milliseconds()
	}
	_, err := wire.UnlessRefused(a.gateway.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Resolve{Resolve: r}, TimeoutsMs: timeoutsMs, LifetimesMs: lifetimesMs}))
	if err == nil {
		slog.Info("resolved a parked effect", "effect", r.Effect, "service", r.Service, "action", r.Action, "by", r.By)
	}
	return typed(&api.ResolveResponse{}, err)
}

// signed puts the token's name before an operator's own word for who they are.
func signed(ctx context.Context, by string) string {
	return fmt.Sprintf("%s:%.100s", callerOf(ctx).Name, validText(by))
}

func validText(text string) string { return strings.ToValidUTF8(text, "?") }
