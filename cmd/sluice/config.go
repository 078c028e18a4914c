package main

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"sluice/api"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/textfile"
)

func configCommand() *cobra.Command {
	cmd := adminCommand("config", "Print the cluster's sluice.toml; or apply a new one", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Configuration(ctx) })
	history := adminCommand("history", "List who applied which version", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.ConfigurationHistory(ctx) })
	functions := adminCommand("functions", "List the functions that workers have declared", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Functions(ctx) })
	cmd.AddCommand(applyCommand(), history, functions, forgetCommand())
	return cmd
}

func forgetCommand() *cobra.Command {
	request := &api.ForgetRequest{}
	cmd := adminCommand("forget NAME", "Remove a function that no worker offers any more, such as charge-v2, or empty collections, such as 'records.old_*'", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			request.Tool = args[0]
			return o.Forget(ctx, request)
		})
	byFlag(cmd, &request.By)
	return cmd
}

func applyCommand() *cobra.Command {
	request := &api.ConfigureRequest{}
	var replaces *uint64
	cmd := adminCommand("apply FILE", "Give the running cluster new tools and settings", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			text, err := textfile.Read(args[0])
			if err != nil {
				return err
			}
			request.Text = string(text)
			return o.Configure(ctx, request, replaces)
		})
	cmd.Long = `Give the running cluster new tools and settings. No gateway restarts.

Each gateway takes every ${NAME} from its own environment, and stops serving if it lacks one.
A file from "sluice config" is refused if the version that it was copied from is no longer in force.
Any other file, such as one from version control, needs --replaces once anybody has applied a change.
A file that drops or changes a tool is refused while an effect or an undo is owed through that tool.`
	// --park-unroutable changes a tool without waiting for what is owed through it. It is off because committed effects then wait for
	// an operator. Give it if they can never go out as the tool stands. The gain was not measured. See journal/configuration.md.
	cmd.Flags().BoolVar(&request.ParkUnroutable, "park-unroutable", false, "apply it even so, and park those effects")
	// --keep-strings is the operator's word that no caller passes JSON text in a string. It is off because such text would be stored
	// as a string. Give it once, after the upgrade to level 4, if the file is refused without it. See journal/json-parameters.md.
	cmd.Flags().BoolVar(&request.KeepStrings, "keep-strings", false, "after the upgrade from 0.2.0, accept that a string stays a string in a JSON parameter")
	cmd.Flags().Func("replaces", "the `version` in force, which this file is meant to replace", func(text string) error {
		version, err := strconv.ParseUint(text, 10, 64)
		replaces = &version
		return err
	})
	byFlag(cmd, &request.By)
	return cmd
}
