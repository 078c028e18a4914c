package main

import (
	"context"

	"github.com/spf13/cobra"

	"sluice/internal/tools/admin"
)

func upgradeCommand() *cobra.Command {
	cmd := adminCommand("upgrade", "Show how far an upgrade has come, or finish it", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Levels(ctx) })
	finish := adminCommand("finish", "Switch on the new release's behaviour, once every node runs it", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.FinishUpgrade(ctx) })
	finish.Long = finish.Short + `.
Until then the cluster behaves as the old release did, and any node can be put back. Afterwards none can.
It names what it waits for: an old node, a lost commit, a parked intent, or what the configuration must still state.
Run it until it succeeds.`
	cmd.AddCommand(finish)
	return cmd
}
