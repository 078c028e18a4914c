package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/age"
	"sluice/internal/lab/bench"
)

func benchCommand() *cobra.Command {
	var options bench.Options
	var rtts []time.Duration
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload file on a local cluster, check it and print its figures",
		Long: "Run a workload file on a local cluster, check it and print its figures.\n" +
			"It exits with 1 if a promise was broken or a process died unasked. See docs/bench.md.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			options.File, options.Progress, options.Results = args[0], cmd.ErrOrStderr(), cmd.OutOrStdout()
			if !cmd.Flags().Changed("seed") {
				options.Seed = bench.NewSeed()
			}
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			if len(rtts) > 1 {
				return bench.CountRoundTrips(cmd.Context(), options, rtts)
			}
			if len(rtts) == 1 {
				options.RTT = &rtts[0]
			}
			return bench.Run(cmd.Context(), options)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "the seed of every random draw (default: a new one)")
	sizeFlags(cmd, &options.Setup)
	inventoryFlag(cmd, &options.Inventory)
	claimsFlag(cmd, &options.Claims)
	sdkFlag(cmd, &options.SDK)
	// Each of the next two puts a feature under load. They are off because they add work to what is measured, so turn one on to test it
	// or to find its cost. They gain no speed. See journal/durable-workflows.md and journal/history.md.
	durableFlag(cmd, &options.Setup)
	chainsFlag(cmd, &options.Setup)
	flags.BoolVar(&options.Details, "details", false, "record every workflow's details in the history")
	// It is off because a rate that is named draws no 429s. Turn it on to see what learning one costs. See journal/rate-limits.md.
	flags.BoolVar(&options.LearnRates, "learn-rates", false, "leave the services' rates out of the configuration")
	flags.DurationSliceVar(&rtts, "rtt", nil,
		"add this round trip to every link (default: as the file says); with several `durations`, run once with each and count round trips")
	databaseDelayFlag(cmd, &options)
	cmd.Flags().BoolVar(&options.Jitter, "jitter", false, "with a round trip, make the links as uneven as those between crowded hosts: 25 ms at p99")
	reportFlags(cmd, &options)
	flags.StringVar(&options.Out, "out", "", "keep the run's files in this `directory`")
	flags.IntVar(&options.Gateways, "gateways", 0, "how many gateways to start (default: by the rate, and at least 2)")
	flags.IntVar(&options.Homes, "homes", 0, "how many homes to add, each of three more replicas")
	flags.StringVar((*string)(&options.FaultsOn), "faults-on", "both", "with --homes, whose replicas the file's faults hit: orderer, homes or both")
	flags.IntVar(&options.LocalGateways, "local-gateways", 0, "put the workers on this many machines, each with a gateway of its own")
	flags.IntVar(&options.Synthetic, "synthetic", 0, "add this many workflows a second from synthetic gateways, in whole thousands, and check them too")
	flags.IntVar(&options.Sleepers.Count, "asleep", 0, "first submit this many workflows that sleep for a week, and afterwards restart each replica and empty one")
	flags.Float64Var(&options.Sleepers.Rate, "asleep-rate", 10_000, "with --asleep, how many to submit a second")
	flags.IntVar(&options.Sleepers.Stampede, "stampede", 0, "with --asleep, how many of those fall due at once, halfway through the load")
	flags.StringVar(&options.Aged, "aged", "", "start the replicas on the disk that sluice age made in this `directory`, on the run's file system")
	flags.StringVar(&options.UpgradeFrom, "upgrade-from", "", "start the cluster on this older `binary`, and upgrade it node by node under the load")
	// Front ends keep the gateways on HTTP/1.1, at half the CPU a request, at rates for which one stub has too few sockets. They are
	// off because they cost the lab 0.47 ms of CPU a commit. Turn them on for such rates. See journal/lab-at-scale.md.
	flags.BoolVar(&options.Frontends, "frontends", false, "give each gateway a front end to the stubs, and so use HTTP/1.1 at any rate")
	// TLS measures a cluster as it is deployed. It is off because the recorded figures are without it, and it adds about 5% to the CPU
	// and under 1 ms to the wait. Turn it on to size a real cluster. See journal/security.md.
	flags.BoolVar(&options.TLS, "tls", false, "use mutual TLS between the nodes, and TLS from the workers")
	flags.StringToStringVar(&options.Pins, "pin", nil, "confine gateways or replicas to some cores with taskset, as in replica=0-1,gateway-1=2")
	// Profiles show where the CPU goes. They are off because taking them disturbs the run, so turn them on only to explain a figure. No
	// gain was measured, and it has no journal entry.
	flags.BoolVar(&options.Profile, "profile", false, "save CPU profiles of the processes, from the middle of the load")
	return cmd
}

func reportFlags(cmd *cobra.Command, options *bench.Options) {
	flags := cmd.Flags()
	flags.StringVar(&options.Report, "report", "", "also write the figures to this `file`, as JSON")
	flags.StringVar(&options.HTML, "html", "", "also write the figures to this `file`, as one page with plots and the faults marked")
	flags.DurationVar(&options.Ramp.P99Limit, "p99-limit", 0, "the longest p99 at which a rate of --ramp holds (default: 1.5 times the first rate's)")
}

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a short load on a local cluster, kill its leader, and check the result",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return bench.Demo(cmd.Context(), binary, cmd.OutOrStdout())
		},
	}
}

func devCommand() *cobra.Command {
	var options bench.DevOptions
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Keep a local cluster up for your own agent, until Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			options.Out = cmd.OutOrStdout()
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			return bench.Dev(cmd.Context(), options)
		},
	}
	cmd.Flags().StringVar(&options.Listen, "listen", defaultGateway, "the first gateway's `address`")
	// It is off so that a newcomer sees the console. Turn it on in scripts. No gain was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&options.NoBrowser, "no-browser", false, "do not open the console")
	cmd.Flags().StringVar(&options.Config, "config", "", "a configuration `file`, for tools that are not functions of a worker")
	// It gives tools to try at once, and is off because most users bring their own. Turn it on for the examples. No gain was measured,
	// and it has no journal entry.
	cmd.Flags().BoolVar(&options.Tidewater, "tidewater", false, "start Tidewater's tools, on stub services")
	cmd.Flags().StringVar(&options.Records, "records", "", "keep the collections in the PostgreSQL database at this `URL`, and not in the embedded store")
	cmd.Flags().StringVar(&options.Data, "data", "", "the `directory` that keeps the cluster (default: below "+bench.DefaultDevData+", or a temporary one with --config or --tidewater)")
	cmd.MarkFlagsMutuallyExclusive("config", "tidewater", "records")
	return cmd
}

func ageCommand() *cobra.Command {
	var past age.Past
	cmd := &cobra.Command{
		Use:   "age DIR",
		Short: "Make a replica's disk that is full of old outcomes, for bench --aged",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return age.Fill(cmd.Context(), args[0], past) },
	}
	cmd.Flags().IntVar(&past.Outcomes, "outcomes", 50_000_000, "how many; each takes about 70 bytes")
	cmd.Flags().Float64Var(&past.Rate, "rate", 3000, "how many of them expire each second")
	return cmd
}
