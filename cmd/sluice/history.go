package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice/api"
	"sluice/internal/tools/admin"
)

func historyCommand() *cobra.Command {
	r := &api.ListHistoryRequest{}
	var state, since, until string
	cmd := adminCommand("history", "List finished workflows, the newest first; or show what one did", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) (err error) {
			number, known := api.ListHistoryRequest_State_value[strings.ToUpper(cmp.Or(state, "any"))]
			if !known {
				return fmt.Errorf("--state must be committed, aborted, declined or failed, not %q", state)
			}
			r.State = api.ListHistoryRequest_State(number)
			if r.SinceMs, err = parseMoment("since", since); err != nil {
				return err
			}
			if r.UntilMs, err = parseMoment("until", until); err != nil {
				return err
			}
			return o.History(ctx, r)
		})
	cmd.Args = func(_ *cobra.Command, given []string) error {
		if len(given) > 0 {
			return fmt.Errorf("history takes only flags: to see one workflow, run `sluice history show %s`", given[0])
		}
		return nil
	}
	cmd.Example = "  sluice history --prefix order- --state aborted --since 15m\n  sluice history show order-1"
	flags := cmd.Flags()
	flags.StringVar(&r.Prefix, "prefix", "", "only ids that start with this `text`")
	flags.StringVar(&state, "state", "", "only those that ended in this `state`: committed, aborted, declined or failed")
	flags.StringVar(&r.Tool, "tool", "", "only those that called the tool of this `name`")
	flags.StringVar(&since, "since", "", "only from this `time` on, such as 2027-01-05T12:00:00Z, or 15m for 15 minutes ago")
	flags.StringVar(&until, "until", "", "only before this `time`")
	flags.Uint32Var(&r.Limit, "limit", 20, "the most to list")
	flags.StringVar(&r.Cursor, "cursor", "", "go on from this `place`, where an earlier list ended")

	var full bool
	show := adminCommand("show ID", "Show a workflow's calls, model steps, repairs and deliveries", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			return o.ShowHistory(ctx, args[0], full)
		})
	// It is off because one long value would fill the screen. Turn it on to see a value whole. No gain was measured, and it has no
	// journal entry.
	show.Flags().BoolVar(&full, "full", false, "do not shorten long values")
	cmd.AddCommand(show)
	return cmd
}

// parseMoment returns a Unix time in milliseconds, or 0 for no text.
func parseMoment(flag, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	if ago, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(-ago.Abs()).UnixMilli(), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("--%s must be a time such as 2027-01-05T12:00:00Z, or a duration such as 15m, not %q", flag, text)
	}
	return at.UnixMilli(), nil
}
