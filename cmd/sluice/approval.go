package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"sluice/api"
	"sluice/internal/operator"
)

func approvalsCommand() *cobra.Command {
	var after uint64
	var limit uint32
	cmd := adminCommand("approvals", "Show the workflows that wait for a yes, with all their effects, and the latest answers", 0,
		func(ctx context.Context, o *operator.Operator, _ []string) error {
			return o.Approvals(ctx, after, limit)
		})
	cmd.Flags().Uint64Var(&after, "after", 0, "start after this `position`")
	cmd.Flags().Uint32Var(&limit, "limit", 20, "the most to list of each")
	return cmd
}

func judgeCommand(verb, short string, kind api.Verdict_Kind) *cobra.Command {
	v := &api.Verdict{Kind: kind}
	cmd := adminCommand(verb+" ID DIGEST", short, 2, func(ctx context.Context, o *operator.Operator, args []string) error {
		v.Workflow, v.Digest = args[0], args[1]
		return o.Judge(ctx, v)
	})
	cmd.Long = short + ".\nThe digest is the one that `sluice approvals` or `sluice why` shows below its effects."
	cmd.Flags().StringVar(&v.Reason, "reason", "", "why, for the record; a workflow that is denied is told")
	cmd.Flags().StringVar(&v.By, "by", os.Getenv("USER"), "the `person` who is recorded, after the token's name")
	return cmd
}
