package gateway

import (
	"context"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// ErasingTools returns what the log needs as it leaves level 3. It goes by the latest configuration, which may have been applied a moment ago.
func (g *Gateway) ErasingTools(ctx context.Context) (*wire.ErasingTools, error) {
	reply, err := g.Confirm(ctx, &wire.Query{VersionOnly: true, Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}}})
	if err != nil {
		return nil, err
	}
	tools, err := g.catalogAt(ctx, reply.ConfigurationVersion)
	if err != nil {
		return nil, err
	}
	return tools.ErasingTools(), nil
}
