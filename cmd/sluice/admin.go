package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/codec"
)

// adminCommands builds the commands that show and steer a running cluster.
func adminCommands() []*cobra.Command {
	return []*cobra.Command{
		adminCommand("status", "Show the replicas, the gateways, the counters and each service's backlog", 0,
			func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Status(ctx) }),
		adminCommand("outcome ID", "Show what became of a workflow", 1,
			func(ctx context.Context, o *admin.Operator, args []string) error { return o.Outcome(ctx, args[0]) }),
		adminCommand("why ID", "Show what a workflow waits for, and follow that to its root", 1,
			func(ctx context.Context, o *admin.Operator, args []string) error { return o.Why(ctx, args[0]) }),
		toolsCommand(), configCommand(), hotCommand(), workflowsCommand(), abortCommand(), parkedCommand(), resolveCommand(), resolvedCommand(),
		resendCommand(), openCommand(), replayCommand(), lostCommand(), approvalsCommand(), homesCommand(), historyCommand(), upgradeCommand(), submissionsCommand(), schedulesCommand(),
		judgeCommand("approve", "Let a workflow commit the effects that you were shown", api.ApprovalDecision_APPROVE),
		judgeCommand("deny", "End a workflow that waits for approval, for good, and undo what it did", api.ApprovalDecision_DENY),
	}
}

func workflowsCommand() *cobra.Command {
	var limit uint32
	var waiting bool
	cmd := adminCommand("workflows", "List open workflows, the oldest first", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error {
			return o.Workflows(ctx, waiting, limit)
		})
	// It is off so that the list is complete. Turn it on to find what is stuck. No gain was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&waiting, "waiting", false, "only those that wait for something")
	cmd.Flags().Uint32Var(&limit, "limit", 100, "the most to list")
	return cmd
}

func hotCommand() *cobra.Command {
	var window time.Duration
	var limit uint32
	cmd := adminCommand("hot", "List the resources with the most waits, repairs and calls", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Hot(ctx, window, limit) })
	cmd.Flags().DurationVar(&window, "window", time.Minute, "how far back to count repairs and calls")
	cmd.Flags().Uint32Var(&limit, "limit", 10, "the most to list")
	return cmd
}

func abortCommand() *cobra.Command {
	var reason string
	cmd := adminCommand("abort ID", "End a workflow for good, with all of its attempts", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			return o.Abort(ctx, args[0], reason)
		})
	cmd.Flags().StringVar(&reason, "reason", "aborted by an operator", "what its worker is told")
	return cmd
}

func parkedCommand() *cobra.Command {
	var after uint64
	var limit uint32
	var filter admin.Filter
	cmd := adminCommand("parked", "List the effects that are in doubt or were refused for good", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error {
			if filter != (admin.Filter{}) {
				return o.ParkedMatching(ctx, filter, after, limit)
			}
			return o.Parked(ctx, after, limit)
		})
	filterFlags(cmd, &filter)
	cmd.Flags().Uint64Var(&after, "after", 0, "start after this `effect`")
	cmd.Flags().Uint32Var(&limit, "limit", 100, "the most to list")
	return cmd
}

func filterFlags(cmd *cobra.Command, f *admin.Filter) {
	// An empty value is refused, so that an unset variable in a script does not widen the filter.
	flag := func(value *string, name, usage string) {
		cmd.Flags().Func(name, usage, func(text string) error {
			if text == "" {
				return errors.New("it is empty")
			}
			*value = text
			return nil
		})
	}
	flag(&f.Service, "service", "only the effects of this `service`")
	flag(&f.Tool, "tool", "only the calls and undos of this `tool`")
	flag(&f.Workflow, "workflow", "only the effects of workflows whose ids have this `prefix`")
	flag(&f.Reason, "reason", "only the effects whose reason has this `text`")
	flag(&f.State, "state", "only the effects that are `refused|in-doubt`")
}

func resolveCommand() *cobra.Command {
	var result, by, listed string
	var filter admin.Filter
	var send, drop, withoutHold bool
	cmd := adminCommand("resolve EFFECT.ROUND|FILTER retry|done|give-up", "Settle a parked effect, or all that match a filter", 2,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			action := args[len(args)-1]
			if (send || drop) && action != "give-up" {
				return fmt.Errorf("--send-followers and --drop-followers go with give-up, not with %s", action)
			} else if withoutHold && action != "retry" {
				return fmt.Errorf("--without-hold goes with retry, not with %s", action)
			} else if withoutHold {
				action += " --without-hold"
			} else if send {
				action += " --send-followers"
			} else if drop {
				action += " --drop-followers"
			}
			if len(args) == 1 {
				return o.ResolveMatching(ctx, filter, action, listed, by)
			}
			return o.Resolve(ctx, args[0], action, result, by)
		})
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch filtered := filter != (admin.Filter{}); {
		case filtered && result != "":
			return errors.New("--result goes with one effect, and not with a filter")
		case filtered && len(args) == 1, !filtered && len(args) == 2 && listed == "":
			return nil
		}
		return fmt.Errorf("usage: %s", cmd.UseLine())
	}
	filterFlags(cmd, &filter)
	// --without-hold gets a purchase past a service that grants no hold. It is off because the goods may be another's by now.
	// Give it once the service has said that it will honour the purchase. See journal/bugs/retry-buys-without-a-hold.md.
	cmd.Flags().BoolVar(&withoutHold, "without-hold", false, "with retry: send a purchase whose hold has expired, even if no other can be had")
	cmd.Flags().StringVar(&listed, "listed", "", "with a filter: the `digest` that sluice parked gave for it")
	cmd.Long = `Settle a parked effect, once you have found out from its service what happened.
Name it as "sluice parked" listed it before you looked. If it has been retried since, this fails.

  retry    it did not take effect: send it again, under a new key
  done     it took effect
  give-up  send it no more

A filter is any of --service, --tool, --workflow, --reason and --state, which "sluice parked" takes too.
If it matches an effect that is in doubt, it needs --listed.

If later effects of its workflow wait for it, as a mail does for a booking, give-up needs --send-followers or --drop-followers.
If it is a reversible call or an undo, the call may stand. After a give-up its workflow makes no more
calls to that service until you run "sluice submissions retry ID".`
	cmd.Flags().BoolVar(&send, "send-followers", false, "with give-up: send the later effects of its workflow all the same")
	cmd.Flags().BoolVar(&drop, "drop-followers", false, "with give-up: never send those effects, and undo their holds")
	cmd.MarkFlagsMutuallyExclusive("send-followers", "drop-followers")
	cmd.Flags().StringVar(&result, "result", "", "with done: its result as `JSON`, if later effects quote it")
	byFlag(cmd, &by)
	return cmd
}

func resolvedCommand() *cobra.Command {
	var limit uint32
	cmd := adminCommand("resolved", "List who settled which parked effects, the newest first", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Resolutions(ctx, limit) })
	cmd.Flags().Uint32Var(&limit, "limit", 100, "the most to list")
	return cmd
}

func approvalsCommand() *cobra.Command {
	var after uint64
	var limit uint32
	cmd := adminCommand("approvals", "Show the workflows that wait for a yes, with all their effects, and the latest answers", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error {
			return o.Approvals(ctx, after, limit)
		})
	cmd.Flags().Uint64Var(&after, "after", 0, "start after this `position`")
	cmd.Flags().Uint32Var(&limit, "limit", 20, "the most to list of each")
	return cmd
}

func judgeCommand(verb, short string, kind api.ApprovalDecision_Kind) *cobra.Command {
	v := &api.ApprovalDecision{Kind: kind}
	cmd := adminCommand(verb+" ID DIGEST", short, 2, func(ctx context.Context, o *admin.Operator, args []string) error {
		v.Workflow, v.Digest = args[0], args[1]
		return o.Judge(ctx, v)
	})
	cmd.Long = short + ".\nThe digest is the one that `sluice approvals` or `sluice why` shows below its effects."
	cmd.Flags().StringVar(&v.Reason, "reason", "", "why, for the record; a workflow that is denied is told")
	byFlag(cmd, &v.By)
	return cmd
}

func byFlag(cmd *cobra.Command, by *string) {
	cmd.Flags().StringVar(by, "by", os.Getenv("USER"), "the `person` who is recorded, after the token's name")
}

func adminCommand(use, short string, args int, run func(context.Context, *admin.Operator, []string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: func(cmd *cobra.Command, given []string) error {
		if len(given) != args {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}}
	gateway := cmd.Flags().String("gateway", gatewaysFromEnvironment()[0], "a gateway's `address`, or else the first in SLUICE_GATEWAY")
	// It is off because people read the output. Turn it on in scripts, which can rely on its form. No gain was measured, and it has no
	// journal entry.
	asJSON := cmd.Flags().Bool("json", false, "print JSON, as the HTTP API would")
	timeout := cmd.Flags().Duration("timeout", 10*time.Second, "how long to wait for the cluster")
	reach := addReachFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		secure, token, err := reach.load()
		if err != nil {
			return err
		}
		conn, err := codec.Dial(*gateway, secure, token)
		if err != nil {
			return err
		}
		defer conn.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		if name := os.Getenv("SLUICE_CLUSTER"); name != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "sluice-cluster", name)
		}
		return explain(*gateway, run(ctx, admin.New(conn, cmd.OutOrStdout(), *asJSON), args))
	}
	return cmd
}

// explain names the gateway in an error that came from it.
func explain(gateway string, err error) error {
	switch s, ok := status.FromError(err); {
	case !ok || err == nil:
		return err
	case s.Code() == codes.Unavailable && len(s.Details()) == 0: // a gateway's own errors have details
		return fmt.Errorf("gateway %s: %s\n--gateway takes HOST:PORT, and `sluice dev` starts a cluster to try", gateway, s.Message())
	default:
		return fmt.Errorf("gateway %s: %s", gateway, s.Message())
	}
}
