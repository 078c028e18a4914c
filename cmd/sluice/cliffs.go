package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/traffic"
)

func cliffsCommand() *cobra.Command {
	var search bench.Search
	var printOnly bool
	cmd := &cobra.Command{
		Use:   "cliffs",
		Short: "Run random workloads that are feasible on paper, and look for failures, backlogs and bystanders that wait",
		Example: "  sluice cliffs --seeds 20          fresh seeds, each on a local cluster for about a minute\n" +
			"  sluice cliffs --seed 7 --print    one seed's workload file, for sluice bench",
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&search.First, "seed", 0, "the seed to run, or the first of them (default: a fresh one)")
	flags.Uint64Var(&search.Seeds, "seeds", 1, "how many consecutive seeds to run")
	flags.Float64Var(&search.Rate, "rate", 1000, "workflows a second; a burst has three times as many")
	flags.DurationVar(&search.Turn, "turn", 3*time.Millisecond, "how long a repair by code keeps a record to itself")
	// It gives a file to edit, and is off because nothing is then run. Turn it on to study one case. The gain was not measured. See
	// journal/cliffs.md.
	flags.BoolVar(&printOnly, "print", false, "print the workload file, and run nothing")
	cmd.MarkFlagsMutuallyExclusive("print", "seeds")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("seed") {
			search.First = bench.NewSeed()
		}
		if printOnly {
			_, err = cmd.OutOrStdout().Write(traffic.Draw(search.First, search.Size))
			return err
		}
		if search.Binary, err = os.Executable(); err != nil {
			return err
		}
		return search.Run(cmd.Context(), cmd.OutOrStdout())
	}
	return cmd
}
