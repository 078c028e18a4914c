package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"sluice/internal/node/throwaway"
)

func testClusterCommand() *cobra.Command {
	var path string
	var real []string
	cmd := &cobra.Command{
		Use:   "test-cluster",
		Short: "Run a cluster in memory for one test. The SDKs' fixtures start it",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			slog.SetLogLoggerLevel(slog.LevelWarn)
			return throwaway.Serve(cmd.Context(), path, real, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "a configuration `file`")
	cmd.Flags().StringArrayVar(&real, "real", nil, "the `name` of a service, tool or collection that may really be called")
	return cmd
}
