package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/tape"
)

func tapeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tape", Short: "Time the replicas' applying thread on a recording of a live cluster"}
	cmd.AddCommand(recordTapeCommand(), playTapeCommand())
	return cmd
}

func recordTapeCommand() *cobra.Command {
	var options bench.Options
	cmd := &cobra.Command{
		Use:   "record FILE TAPE",
		Short: "Run a workload file's load on a local cluster, and save what its leader was given",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			options.File, options.Progress, options.Results = args[0], cmd.ErrOrStderr(), cmd.OutOrStdout()
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			return bench.RecordTape(cmd.Context(), options, args[1])
		},
	}
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "the seed of every random draw")
	sizeFlags(cmd, &options.Setup)
	claimsFlag(cmd, &options.Claims)
	databaseDelayFlag(cmd, &options)
	return cmd
}

func databaseDelayFlag(cmd *cobra.Command, options *bench.Options) {
	cmd.Flags().DurationVar(&options.DatabaseDelay, "database-delay", 0, "delay every answer of PostgreSQL by this much, which fills a lane")
}

func playTapeCommand() *cobra.Command {
	var options tape.Options
	var profile string
	cmd := &cobra.Command{
		Use:   "play TAPE",
		Short: "Replay a tape into the state machine, and print what a commit cost its thread",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if profile != "" {
				file, err := os.Create(profile)
				if err != nil {
					return err
				}
				defer file.Close()
				options.Profile = file
			}
			result, err := tape.Play(args[0], options)
			if err == nil {
				fmt.Fprint(cmd.OutOrStdout(), result)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&options.Last, "last", 20*time.Second, "measure this much of the tape's end")
	flags.BoolVar(&options.Follower, "follower", false, "answer no queries, and encode no replies")
	flags.BoolVar(&options.Kinds, "kinds", false, "count the commands and queries by kind, which spoils the figures of the process")
	flags.StringVar(&profile, "profile", "", "write a CPU profile to this `file`; read it with -tagfocus thread=machine")
	return cmd
}
