package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"sluice/internal/tools/admin"
)

func resendCommand() *cobra.Command {
	var noneResolved bool
	var by string
	cmd := adminCommand("resend SERVICE", "After a restore or a recovery, send what a service was owed under the old keys", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			if !noneResolved {
				return errors.New("nothing was sent: an effect that was retried or done by hand after the backup would appear twice, and one " +
					"that was given up would be sent. Resolve any such effect first, and then give --none-resolved")
			}
			return o.Resend(ctx, args[0], by)
		})
	cmd.Long = cmd.Short + `.
A restored cluster parks every effect that it inherited. This lets go all of one service's, including those
that wait behind a parked one. Each is resent under its old key, looked up, or parked in doubt, as after a crash.

A retry has a new key, so the old key does not protect an effect that an operator retried in the history that
was lost. The old gateways logged each such decision as "resolved a parked effect". Settle those effects first,
with "sluice resolve". On a copy for testing, do not run this while the configuration names the original's services.`
	// --none-resolved lets a whole backlog go, which an operator would otherwise settle one effect at a time. It is off because an
	// effect that was retried in the lost history would appear twice. Give it once those are settled. The gain was not measured. See
	// journal/restore.md.
	cmd.Flags().BoolVar(&noneResolved, "none-resolved", false,
		"your word that nothing still owed to the service was retried, done by hand or given up in the history that was lost")
	byFlag(cmd, &by)
	return cmd
}
