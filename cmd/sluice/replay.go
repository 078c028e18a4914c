package main

import (
	"context"

	"github.com/spf13/cobra"

	"sluice/internal/tools/admin"
)

func replayCommand() *cobra.Command {
	var by string
	cmd := adminCommand("replay SERVICE", "Apply again the commits that a database has lost, and reopen its lane", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error { return o.Replay(ctx, args[0], by) })
	cmd.Long = cmd.Short + `.
A database loses commits when a standby that was behind is promoted, or a backup is restored. Nothing then commits there,
and "sluice parked" lists the workflows whose writes are lost. First make sure that the url names the right database.

This applies those workflows' writes in the order of their commits, each only if what it read still holds. The others
stay parked, with their writes, for you to make or give up. If you have made a workflow's writes yourself,
resolve it as done first. If this command is interrupted, run it again: nothing is applied twice.`
	timeout := cmd.Flags().Lookup("timeout")
	timeout.DefValue = "1h"
	_ = timeout.Value.Set(timeout.DefValue) // it is a duration
	byFlag(cmd, &by)
	return cmd
}
