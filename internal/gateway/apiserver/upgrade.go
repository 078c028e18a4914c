package apiserver

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// Upgrade may be repeated. It succeeds only once the level is in force, and nothing is left of the levels before.
func (a admin) Upgrade(ctx context.Context, _ *api.UpgradeRequest) (*api.UpgradeResponse, error) {
	status := a.statusWithMembers(ctx, &api.GetStatusRequest{Members: true})
	if status.Level == 0 {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "this gateway reaches no leader")
	}
	if status.Level < wire.Level {
		if err := a.raiseLevel(ctx, status); err != nil {
			return typed(&api.UpgradeResponse{}, err)
		}
	}
	if status.LacksMarkers && a.gateway.Inert() == nil {
		if err := a.gateway.Relay.LeaveMarkers(ctx); err != nil {
			return nil, api.Errorf(api.Error_UNAVAILABLE, "level %d is in force, but each database has yet to get its marker: %v", wire.Level, err)
		}
	}
	return typed(&api.UpgradeResponse{Level: max(status.Level, wire.Level)}, a.checkStored(ctx, wire.Level))
}

func (a admin) raiseLevel(ctx context.Context, status *api.Status) error {
	if unready := status.UnreadyFor(wire.Level); len(unready) > 0 {
		return api.Errorf(api.Error_INVALID, "level %d is not known to %s", wire.Level, strings.Join(unready, ", "))
	}
	if len(status.Unsettled) > 0 {
		return api.Errorf(api.Error_INVALID, "first settle these with `sluice replay` or `sluice resolve`:\n%s", strings.Join(status.Unsettled, "\n"))
	}
	if err := a.checkStored(ctx, status.Level); err != nil {
		return err
	}
	raise := &wire.Command{Body: &wire.Command_RaiseLevel{RaiseLevel: wire.Level}}
	if _, err := wire.UnlessRefused(a.gateway.LeaderClient.Do(ctx, raise)); err != nil {
		return err
	}
	slog.Info("raised the protocol level", "level", wire.Level, "by", callerOf(ctx).Name)
	return nil
}

// checkStored asks of the stored file and functions all that would be asked of new ones. They go on loading either way.
func (a admin) checkStored(ctx context.Context, level uint32) error {
	present, err := a.gateway.Configuration(ctx)
	if err != nil {
		return err
	}
	tools, err := catalog.ParseWith("the configuration", []byte(present.GetText()), present.GetDeclarations())
	if err != nil {
		return err
	}
	unstated := errors.Join(tools.CheckStated("the configuration"), catalog.CheckStatedFunctions(tools.Declarations))
	if unstated == nil {
		unstated = a.checkDatabasesDiffer(ctx, tools)
	}
	if unstated == nil {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "the cluster is at level %d, and its upgrade waits for what follows. Mend the file with `sluice config apply`. "+
		"Mend a function in its worker and restart that, or remove it with `sluice config forget`.\n%s", level, validText(unstated.Error()))
}
