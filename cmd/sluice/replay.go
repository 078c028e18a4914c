package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"sluice/internal/tools/admin"
)

func replayCommand() *cobra.Command {
	var by, firstMissing string
	var inexact bool
	cmd := adminCommand("replay SERVICE", "Apply again the commits that a database has lost, and reopen its lane", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			return o.Replay(ctx, args[0], by, inexact, firstMissing)
		})
	cmd.Long = cmd.Short + `.
A database loses commits when a standby that was behind is promoted, or a backup is restored. Nothing then uses it,
and "sluice parked" lists the workflows whose writes are lost. First make sure that the url names the right database.

This looks for each again, and applies the missing writes in the order of their commits. It stops at the first that it
cannot store exactly as it was, or that would overwrite something newer. Make that one yourself and resolve it as done,
or give it up, and replay again. If this command is interrupted, run it again: nothing is applied twice.

Sluice knows what a database has by its own tables there. If those show no earlier commit, they may have been dropped
by a migration, or left out of a dump. Then this applies nothing until you have looked for the parked writes in your rows:

  --first-missing none     all are there, and none is made again
  --first-missing 4107     they are there up to this effect, which is the first to be applied
  --first-missing oldest   none is there, as in a backup from before Sluice's first commit

Leave out what is only a reservation. A replay restores those that are open, whatever you say.
Never restore Sluice's tables by themselves. Sluice would believe them, and apply again what your tables have.`
	cmd.Flags().StringVar(&firstMissing, "first-missing", "", "the oldest lost commit whose writes the database lacks: none, oldest or an effect's id")
	cmd.Flags().BoolVar(&inexact, "inexact", false, "also run bufferable SQL, triggers and defaults again, which may draw other ids and times, or overwrite newer values")
	timeout := cmd.Flags().Lookup("timeout")
	timeout.DefValue = "1h"
	_ = timeout.Value.Set(timeout.DefValue) // it is a duration
	byFlag(cmd, &by)
	return cmd
}

func lostCommand() *cobra.Command {
	cmd := adminCommand("lost EFFECT", "Name the lost commits that are too old to replay", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			effect, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil || effect == 0 {
				return fmt.Errorf("%q is not an effect's id, which `sluice parked` shows", args[0])
			}
			return o.Lost(ctx, effect)
		})
	cmd.Long = cmd.Short + `.
Sluice can replay about 32 MiB of commits, of up to a day ago. One parked effect stands for the older ones that a database
has lost in a lane. This lists their workflows' ids, the oldest first, as far back as id_memory. It reads every id that the
cluster remembers, so it can take long. Run it before you resolve anything.

Sluice no longer has their writes. Recover the database to a later point and replay, or make the writes from your own
records unless they are there, and resolve the effect as done.`
	timeout := cmd.Flags().Lookup("timeout")
	timeout.DefValue = "24h"
	_ = timeout.Value.Set(timeout.DefValue) // it is a duration
	return cmd
}
