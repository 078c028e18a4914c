package main

import (
	"fmt"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

func stubCommand() *cobra.Command {
	var file, listen, out string
	var seed uint64
	cmd := &cobra.Command{
		Use:   "stub " + strings.Join(workload.ServiceNames, "|"),
		Short: "Run one stub service, as a workload file describes it",
		Long: "Run one stub service, as a workload file describes it. It logs what it applies\n" +
			"to the run directory, and adds its final state when it is told to stop.",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: workload.ServiceNames,
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(file)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			defer listener.Close()
			server, err := stub.NewServer(args[0], w, seed, out)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s stub on http://%s\n", args[0], listener.Addr())
			return server.Serve(cmd.Context(), listener)
		},
	}
	cmd.Flags().StringVar(&file, "workload", "", "the workload `file`")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "the run's seed")
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the `address` to serve on")
	cmd.Flags().StringVar(&out, "out", "", "the run `directory`")
	cobra.CheckErr(cmd.MarkFlagRequired("workload"))
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func stubDoorCommand() *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "stub-door ADDRESS",
		Short: "Hold HTTP/1.1 connections for the stub at an address",
		Long: "Hold HTTP/1.1 connections for the stub at an address, which could not open enough files\n" +
			"for all of them. See docs/bench.md.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			defer listener.Close()
			fmt.Fprintf(cmd.OutOrStdout(), "door to %s on http://%s\n", args[0], listener.Addr())
			return stub.ServeDoor(cmd.Context(), listener, args[0])
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the `address` to serve on")
	return cmd
}
