package apiserver

import (
	"context"
	"log/slog"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func (a admin) Upgrade(ctx context.Context, _ *api.UpgradeRequest) (*api.UpgradeResponse, error) {
	status := a.statusWithMembers(ctx, &api.GetStatusRequest{Members: true})
	if status.Level == 0 {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "this gateway reaches no leader")
	}
	if status.Level >= wire.Level {
		return &api.UpgradeResponse{Level: status.Level}, nil
	}
	if unready := status.UnreadyFor(wire.Level); len(unready) > 0 {
		return nil, api.Errorf(api.Error_INVALID, "level %d is not known to %s", wire.Level, strings.Join(unready, ", "))
	}
	if err := checkWorkers(status); err != nil {
		return nil, err
	}
	for level := status.Level + 1; level <= wire.Level; level++ { // the log goes through every level
		raise := &wire.Command{Body: &wire.Command_RaiseLevel{RaiseLevel: level}}
		if _, err := wire.UnlessRefused(a.gateway.LeaderClient.Do(ctx, raise)); err != nil {
			return typed(&api.UpgradeResponse{}, err)
		}
		slog.Info("raised the protocol level", "level", level, "by", callerOf(ctx).Name)
	}
	return &api.UpgradeResponse{Level: wire.Level}, nil
}
