package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"sluice/client"
	"sluice/internal/tools/rename"
)

func recordsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "records", Short: "Change the records of a collection"}
	cmd.AddCommand(renameCommand())
	return cmd
}

func renameCommand() *cobra.Command {
	var config client.Config
	cmd := &cobra.Command{
		Use:   "rename COLLECTION MEMBER NAME",
		Short: "Give a member another name, in every record that has it",
		Long: "Give a member another name, in every record that has it. MEMBER may be nested, as in stops.City.\n" +
			"A * stands for each member of an object, as in lines.*.crate_count.\n" +
			"It is safe to run again. It acts as a worker, so its token needs the tools COLLECTION.*.",
		Args: cobra.ExactArgs(3),
	}
	cmd.Flags().StringSliceVar(&config.Gateways, "gateway", gatewaysFromEnvironment(), "the gateways' `addresses`, also read from SLUICE_GATEWAY")
	reach := addReachFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if config.TLS, config.Token, err = reach.load(); err != nil {
			return err
		}
		c, err := client.Dial(cmd.Context(), config)
		if err != nil {
			return err
		}
		defer c.Close()
		report, err := rename.Member(cmd.Context(), c, args[0], args[1], args[2])
		fmt.Fprintln(cmd.OutOrStdout(), "Records renamed:", report.Renamed)
		for _, key := range report.Conflicts {
			fmt.Fprintf(cmd.OutOrStdout(), "%q has both names, with different values\n", key)
		}
		for _, key := range report.TooLarge {
			fmt.Fprintf(cmd.OutOrStdout(), "%q is too large to be written back\n", key)
		}
		if err == nil && len(report.TooLarge) > 0 {
			return fmt.Errorf("the records above were left alone: raise runtime.max_arguments, and run this again")
		}
		if err == nil && len(report.Conflicts) > 0 {
			return fmt.Errorf("the records above were left alone: give both members the right value, and run this again")
		}
		return err
	}
	return cmd
}
