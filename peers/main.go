// Command peers runs one workload on Sluice, DBOS and Restate in turn, and prints a
// table of what each achieved and cost. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/bench"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := compareCommand()
	root.AddCommand(workerCommand())
	err := root.ExecuteContext(ctx)
	if _, reported := errors.AsType[alreadyReported](err); err != nil && !reported {
		fmt.Fprintln(os.Stderr, "peers:", err)
	}
	if err != nil {
		os.Exit(1)
	}
}

// alreadyReported is the failure of a child that has printed its own error.
type alreadyReported struct{ *exec.ExitError }

func compareCommand() *cobra.Command {
	var c comparison
	cmd := &cobra.Command{
		Use:   "peers",
		Short: "Run one workload on Sluice, DBOS and Restate, and compare them",
		Args:  cobra.NoArgs, SilenceUsage: true, SilenceErrors: true,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if os.Getenv(insideVariable) == "" {
				return rerunOffline(cmd.Context())
			}
			if !cmd.Flags().Changed("seed") {
				c.Seed = bench.NewSeed()
			}
			if c.modules, err = filepath.Abs(c.modules); err != nil {
				return err
			}
			if err := raiseLoopback(); err != nil {
				return err
			}
			return c.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.CompletionOptions.DisableDefaultCmd = true
	setupFlags(cmd, &c.Setup)
	flags := cmd.Flags()
	flags.IntVar(&c.repeats, "repeats", 1, "how often to run each system; they take turns, and each round has the next seed")
	flags.DurationVar(&c.within, "within", 0, "search, from --scale, for each system's highest rate with a p99 added wait within this")
	flags.StringSliceVar(&c.systems, "systems", systemNames[:4], "which to run")
	flags.StringVar(&c.out, "out", "", "keep each run's history, logs and report in this `directory`")
	flags.StringVar(&c.sluice, "sluice", "bin/sluice", "the sluice `executable`")
	flags.StringVar(&c.modules, "node-modules", "peers/node_modules", "the `directory` that Restate is installed in")
	return cmd
}

func setupFlags(cmd *cobra.Command, setup *bench.Setup) {
	flags := cmd.Flags()
	flags.StringVar(&setup.File, "workload", "workloads/real-day.toml", "the workload `file`")
	flags.Float64Var(&setup.Scale, "scale", 0.1, "multiplies every rate")
	flags.DurationVar(&setup.For, "for", 50*time.Second, "cuts the load short, unless it is 0")
	flags.Uint64Var(&setup.Seed, "seed", 0, "the seed of the first round (default: a new one)")
}
