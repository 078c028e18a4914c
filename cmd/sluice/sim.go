package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"sluice/internal/lab/sim"
)

func simCommand() *cobra.Command {
	var (
		seed            uint64
		seeds, parallel int
		trace           bool
		failures        string
	)
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run a cluster under faults on a simulated clock, and check its promises",
		Example: "  sluice sim --seeds 10000     fresh seeds\n" +
			"  sluice sim --seed 7 --trace  one seed, step by step",
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 0, "the seed to run, or the first of them (default: a fresh one)")
	flags.IntVar(&seeds, "seeds", 1, "how many consecutive seeds to run")
	flags.IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many to run at once")
	// It shows why a seed failed, and is off because it prints every event. Turn it on to debug one seed. The gain was not measured.
	// See journal/simulator.md.
	flags.BoolVar(&trace, "trace", false, "print all that happens in one seed")
	flags.StringVar(&failures, "failures", "sim-failures.txt", "the file to which each failure is appended as it is found")
	cmd.MarkFlagsMutuallyExclusive("trace", "seeds")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if seeds < 1 || parallel < 1 {
			return errors.New("--seeds and --parallel must be at least 1")
		}
		if !flags.Changed("seed") {
			seed = sim.FreshSeed()
		}
		out := cmd.OutOrStdout()
		if trace {
			if sim.Run(seed, out).Failure != "" {
				return fmt.Errorf("seed %d failed", seed)
			}
			return nil
		}
		return sweep(cmd.Context(), out, failures, seed, seeds, parallel)
	}
	return cmd
}

func sweep(ctx context.Context, out io.Writer, failures string, first uint64, seeds, parallel int) error {
	sim.SpareTheCollector(parallel)
	fmt.Fprintf(out, "seeds %d to %d\n", first, first+uint64(seeds)-1)
	var unsaved error
	summary := sim.Sweep(ctx, first, seeds, parallel, func(r sim.Result) {
		unsaved = cmp.Or(r.AppendTo(failures), unsaved)
		fmt.Fprint(out, r)
	})
	if err := summary.Print(out); err != nil || summary.Failed == 0 {
		return errors.Join(err, ctx.Err())
	}
	if unsaved != nil {
		return fmt.Errorf("%d of %d seeds failed, and not all could be saved: %w", summary.Failed, summary.Seeds, unsaved)
	}
	return fmt.Errorf("%d of %d seeds failed; they are in %s", summary.Failed, summary.Seeds, failures)
}
