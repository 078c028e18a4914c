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
	cmd.AddCommand(recordTapeCommand(), scaleTapeCommand(), offerTapeCommand(), playTapeCommand())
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

func scaleTapeCommand() *cobra.Command {
	var load tape.Load
	cmd := &cobra.Command{
		Use:   "scale TAPE NEW",
		Short: "Make a tape of any rate from the seals in one of real-day.toml, on a simulated clock",
		Args:  cobra.ExactArgs(2),
		RunE:  func(_ *cobra.Command, args []string) error { return tape.Scale(args[0], args[1], load) },
	}
	loadFlags(cmd, &load)
	return cmd
}

func offerTapeCommand() *cobra.Command {
	var load tape.Load
	cmd := &cobra.Command{
		Use:   "offer TAPE HOST:PORT...",
		Short: "Give the load of scale to the live replicas of a new cluster, which has no gateway, and print how busy they are",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return tape.Offer(cmd.Context(), args[0], args[1:], load, cmd.OutOrStdout())
		},
	}
	loadFlags(cmd, &load)
	return cmd
}

func loadFlags(cmd *cobra.Command, load *tape.Load) {
	flags := cmd.Flags()
	flags.IntVar(&load.Rate, "rate", 12_000, "submissions a second")
	flags.DurationVar(&load.For, "for", 30*time.Second, "how long the load lasts")
	flags.IntVar(&load.LaneRate, "lane-rate", 40_000, "the verdicts a second that the databases can give")
	flags.IntVar(&load.Backlog, "backlog", 0, "submit so many more in the first second")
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
