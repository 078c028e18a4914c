package apiserver

import (
	"cmp"
	"context"
	"log/slog"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

func (a admin) GetConfiguration(ctx context.Context, _ *api.GetConfigurationRequest) (*api.Configuration, error) {
	c, err := a.gateway.Configuration(ctx)
	return typed(describeConfiguration(c), err)
}

// Configure parses the text here, with this gateway's environment. So at least one
// gateway can use whatever the cluster is given, and can take the next change.
func (a admin) Configure(ctx context.Context, r *api.ConfigureRequest) (*api.Configuration, error) {
	present, err := a.gateway.Configuration(ctx)
	if err != nil {
		return nil, asError(err)
	}
	// The settings that follow are right only for this version's declarations.
	if r.Replaces > present.Version {
		return nil, api.Errorf(api.Error_INVALID, "the configuration is at version %d, not %d", present.Version, r.Replaces)
	}
	if describeConfiguration(present).HasTextOf(r.Replaces) {
		r.Replaces = present.Version
	}
	level, err := a.gateway.Level(ctx)
	if err != nil {
		return nil, asError(err)
	}
	before, err := catalog.ParseWith("the present configuration", []byte(present.Text), present.Declarations)
	if err != nil {
		return nil, api.Errorf(api.Error_INVALID, "%s", validText(err.Error()))
	}
	tools, err := catalog.ParseWith("the configuration", []byte(r.Text), present.Declarations)
	if err == nil {
		err = cmp.Or(tools.CheckKnownAt(level), tools.CheckOwners(a.gateway.IsOwner), a.checkCatalog(tools))
	}
	if err == nil && tools.Text != present.Text {
		err = tools.CheckStatedAfter(before, "the configuration", level)
	}
	if err == nil {
		err = checkStringsAreMeant(ctx, r, present, tools)
	}
	if err != nil {
		return nil, api.Errorf(api.Error_INVALID, "%s", validText(err.Error()))
	}
	if len(tools.Tools)+len(tools.Schedules)+len(tools.Settings().Workflows) == 0 {
		return nil, api.Errorf(api.Error_INVALID, "the configuration has no tools: is the file empty or cut short?")
	}
	r.Text, r.By = tools.Text, signed(ctx, r.By)
	configure := &wire.Configure{Request: r, Settings: tools.Settings()}
	if !r.ParkUnroutable {
		err = before.CheckDocumentsStay(tools)
	}
	if err == nil {
		err = a.compareNewDatabases(ctx, before, tools)
	}
	if err != nil {
		return nil, api.Errorf(api.Error_INVALID, "%s", validText(err.Error()))
	}
	if err := a.gateway.Relay.CheckNonePrepared(ctx, tools); err != nil {
		return nil, err
	}
	a.showIDs(ctx, before, tools, configure.Settings)
	configure.EarlierSchemas = append(before.SchemasChangedBy(tools), before.RequestsChangedBy(tools)...)
	configure.LoweredLifetimes = before.LifetimesLoweredBy(tools)
	tools.MarkRestated(configure.Settings.Routes, before)
	tools.MarkInheritance(configure.Settings.Routes, before)
	tools.MarkDroppedResources(configure.Settings.Routes, before)
	configure.DroppedTools = before.At(present).ToolsDroppedBy(tools)
	reply, err := wire.UnlessRefused(a.gateway.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Configure{Configure: configure}}))
	if err == nil {
		slog.Info("applied a configuration", "version", reply.Configuration.Version, "by", r.By)
		err = a.gateway.AwaitEarlierCommits(ctx, reply.Configuration.Version)
	}
	return typed(describeConfiguration(reply.GetConfiguration()), err)
}

func (a admin) Forget(ctx context.Context, r *api.ForgetRequest) (*api.Configuration, error) {
	c, err := a.gateway.Forget(ctx, r.Tool, signed(ctx, r.By))
	if err != nil {
		return nil, asError(err)
	}
	return describeConfiguration(c), nil
}

func describeConfiguration(c *wire.Configuration) *api.Configuration {
	return &api.Configuration{Version: c.GetVersion(), Text: c.GetText(), History: c.GetHistory(), Declarations: c.GetDeclarations()}
}
