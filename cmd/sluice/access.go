package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"sluice/internal/transport/auth"
)

func certsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "certs DIR HOST[,OTHER-NAME...]...",
		Short: "Make a certificate for each machine, and the cluster's authority if DIR has none",
		Long: "Make a certificate for each machine, and the cluster's authority if DIR has none.\n" +
			"Copy DIR/HOST to its machine for `serve --certs`, give DIR/ca.pem to clients, and keep DIR/ca-key.pem away from both.",
		Example: "  sluice certs certs a.example b.example c.example,10.0.0.3",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, names := range args[1:] {
				dir, err := auth.Issue(args[0], strings.Split(names, ",")...)
				if err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout(), dir)
			}
			return nil
		},
	}
}

func tokenCommand() *cobra.Command {
	var caller auth.Caller
	cmd := &cobra.Command{
		Use:     "token FILE NAME worker|signaller|monitor|approver|viewer|operator",
		Short:   "Print a new bearer token, and add its hash to the file for `serve --tokens`",
		Example: "  sluice token tokens.toml billing worker --cluster prod --tools 'charge,email_*'",
		Args:    cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			caller.Name, caller.Role = args[1], auth.Role(args[2])
			token, err := auth.AddToken(args[0], caller)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), token)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&caller.Cluster, "cluster", "", "the cluster's `name`. No other then takes the token, and its holder need not set SLUICE_CLUSTER")
	cmd.Flags().StringSliceVar(&caller.Tools, "tools", nil, "the tools that a worker may call; * stands for any text")
	cmd.Flags().StringSliceVar(&caller.Offers, "offers", nil, "the functions that a worker may declare and run, likewise")
	cmd.Flags().Func("owner", "the former `name` whose workflow ids the token keeps, or '' for the ids from before tokens", func(owner string) error {
		caller.StatedOwner = &owner
		return nil
	})
	cmd.Flags().BoolVar(&caller.HighPriority, "high-priority", false, "let a worker submit workflows with the priority high")
	cmd.Flags().StringSliceVar(&caller.Resources, "resources", nil, "the first segments of the resources that those functions may name; none by default, unless --tools or --offers is *")
	cmd.Flags().StringSliceVar(&caller.Signals, "signals", nil, "the ids that a signaller may signal, among those of the workers with its NAME")
	cmd.Flags().IntVar(&caller.MaxOpen, "max-open", 50_000, "how many workflows a worker may have open on each gateway")
	cmd.Flags().IntVar(&caller.MaxStreams, "max-streams", 5000, "how many SDK clients may use the token on each gateway")
	return cmd
}
