package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"sluice/internal/node/throwaway"
)

func testClusterCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "test-cluster",
		Short: "Run a cluster in memory for one test. The SDKs' fixtures start it",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			slog.SetLogLoggerLevel(slog.LevelWarn)
			return throwaway.Serve(cmd.Context(), path, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "a configuration `file`")
	return cmd
}
