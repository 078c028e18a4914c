package main

import (
	"context"

	"github.com/spf13/cobra"

	"sluice/internal/tools/admin"
)

func openCommand() *cobra.Command {
	var by string
	cmd := adminCommand("open", "After a restore or a recovery, take work again", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Open(ctx, by) })
	cmd.Long = cmd.Short + `.
The cluster has forgotten the commits of the history that was lost, and to run such an id again repeats its effects.
So it begins no workflow until you have found those ids, and have stopped their callers from trying them again.
Its configuration has gone back too: if your file is newer, give it with "sluice config apply" before you resend or open.
Read "After a restore or a recovery" in docs/runbooks.md first.`
	byFlag(cmd, &by)
	return cmd
}
