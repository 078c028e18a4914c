package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/load"
	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

// This file holds the parts of a bench that can be started by hand.

func collectCommand() *cobra.Command {
	var c bench.Collection
	var address string
	cmd := &cobra.Command{
		Use:   "collect DIR",
		Short: "Record a run on separate machines, check it and print its figures",
		Long: "Record a run on separate machines: set the start of its load, take in what its parts report and\n" +
			"their logs, check it and print its figures. DIR gets the run's files. See internal/lab/README.md.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			c.Out, c.Progress, c.Results = args[0], cmd.ErrOrStderr(), cmd.OutOrStdout()
			if c.Listener, err = net.Listen("tcp", address); err != nil {
				return err
			}
			defer c.Listener.Close()
			return bench.Collect(cmd.Context(), c)
		},
	}
	runFlags(cmd, &c.Setup, &c.GatewayAddrs)
	stubsFlag(cmd, &c.Stubs)
	databasesFlag(cmd, &c.Databases)
	durableFlag(cmd, &c.Setup)
	chainsFlag(cmd, &c.Setup)
	claimsFlag(cmd, &c.Claims)
	reportFlags(cmd, &c.Options)
	flags := cmd.Flags()
	flags.StringVar(&address, "listen", "", "the `address` to which the parts report; it has no authentication")
	flags.IntVar(&c.Parts, "parts", 1, "how many processes of workers there are")
	flags.DurationVar(&c.ClockError, "clock-error", 0, "allow the clocks to differ by this much, even if they were measured to be closer")
	// It keeps a slow disk or a partial partition from failing a run. It is off because it also hides effects that are truly late. Turn
	// it on only when you inject such faults. The gain was not measured. See journal/separate-machines.md.
	flags.BoolVar(&c.UnseenFaults, "unseen-faults", false, "there will be faults that silence no process, so call no effect late")
	requireFlags(cmd, "listen", "stubs")
	return cmd
}

func monitorCommand() *cobra.Command {
	var p part
	cmd := &cobra.Command{
		Use:   "monitor replica|home|gateway -- PROGRAM [ARGUMENT]...",
		Short: "Run a replica or a gateway, and report its cost and its silences to a collector",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			p.Role, p.Name = cluster.Role(args[0]), cmp.Or(p.Name, args[0])
			if !p.Role.Runtime() {
				return fmt.Errorf("the role must be replica, home or gateway, not %q", args[0])
			}
			return p.run(cmd.Context(), "", func() error { return p.RunChild(cmd.Context(), exec.Command(args[1], args[2:]...)) })
		},
	}
	p.addFlags(cmd)
	cmd.Flags().StringVar(&p.Name, "name", "", "its `name` among the processes of its machine (default: its role)")
	requireFlags(cmd, "collector")
	return cmd
}

// part holds the flags that every part of a run has.
type part struct {
	cluster.Monitor
	debugListen string
}

func (p *part) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&p.Collector, "collector", "", "report to sluice collect at this `address`")
	flags.StringVar(&p.Machine, "machine", "", "this machine's `name` in the report (default: the host's)")
	// With it the checker had to allow 2.8 ms between clocks, against 20.6 ms in a longer run whose clocks drifted. It is off because
	// it changes the machine's clock. Turn it on only on machines that exist for one run. See journal/lab-at-scale.md.
	flags.BoolVar(&p.SetClock, "set-clock", false, "set this machine's clock to the collector's, and keep it there; it needs root")
	flags.StringVar(&p.debugListen, "debug-listen", "", "where to serve Go's profiles")
}

// run does the part's work, and reports to the collector if there is one. logDir is its run directory, if it writes a log.
func (p *part) run(ctx context.Context, logDir string, work func() error) error {
	if p.debugListen != "" {
		listener, err := net.Listen("tcp", p.debugListen)
		if err != nil {
			return err
		}
		defer listener.Close()
		go func() { _ = http.Serve(listener, nil) }()
	}
	if p.Collector == "" {
		return work()
	}
	return p.Watch(ctx, logDir, work)
}

func workerCommand() *cobra.Command {
	var options load.Options
	var setup bench.Setup
	var p part
	var share, clusterName string
	var start float64
	var uplink time.Duration
	cmd := &cobra.Command{
		Use:   "worker",
		Short: "Run some of a workload's workers against a cluster",
		Long:  "Run some of a workload's workers against a cluster, and log what they send and are told.\nSee internal/lab/README.md.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var i, n int
			if _, err := fmt.Sscanf(share, "%d/%d", &i, &n); err != nil || i < 1 || i > n {
				return fmt.Errorf("--part must be i/n with i from 1 to n, not %q", share)
			}
			if options.Workload, _, err = setup.Load(); err != nil {
				return err
			}
			if options.Caller {
				options.Name, options.Workers = bench.Caller, bench.CallerConnections(options.Workload)
			}
			if options.Workers == nil {
				options.Workers = load.Part(load.AllWorkers(options.Workload), i, n)
			}
			options.Seed, options.SDK, options.Start = setup.Seed, setup.SDK, unixTime(start)
			options.Durable = options.Workload.Durable
			options.Name = cmp.Or(options.Name, fmt.Sprint("workers-", i))
			if uplink > 0 {
				options.Dialer = cluster.NewUplink(cmd.Context(), uplink).Dial
			}
			p.Role, p.Name = cluster.Worker, options.Name
			return p.run(cmd.Context(), options.Dir, func() (err error) {
				if p.Collector != "" {
					options.RunInterpreter, options.Exposed = p.RunChild, len(options.Workload.Faults) > 0
					if options.Start, err = bench.AskStart(cmd.Context(), &p.Monitor, setup, n); err != nil {
						return err
					}
					go bench.AwaitDismissal(cmd.Context(), &p.Monitor, options.Dir)
				}
				if err := os.Setenv("SLUICE_CLUSTER", clusterName); err != nil { // which every SDK reads
					return err
				}
				return load.Run(cmd.Context(), options)
			})
		},
	}
	p.addFlags(cmd)
	runFlags(cmd, &setup, &options.Gateways)
	inventoryFlag(cmd, &setup.Inventory)
	flags := cmd.Flags()
	// These two pick the roles of a run with submitted workflows, and are off because workers usually run their own. Turn them on for
	// such a run on separate machines. They gain no speed. See journal/durable-workflows.md.
	durableFlag(cmd, &setup)
	flags.BoolVar(&options.Caller, "caller", false, "with --durable, submit all the workflows and run none")
	flags.Float64Var(&start, "start", 0, "when the load starts, in Unix `seconds`, if no collector says so")
	flags.StringVar(&share, "part", "1/1", "run the i-th of n equal shares of the workers, written `i/n`")
	flags.IntSliceVar(&options.Workers, "workers", nil, "run exactly these workers, counted from 0")
	flags.StringVar(&options.Name, "name", "", "the name of its log (default: workers-i)")
	flags.DurationVar(&options.Born, "born", 0, "for a worker that a fault killed: when it is dealt arrivals again")
	flags.StringVar(&options.LocalGateway, "local-gateway", "", "the `address` of a gateway on this machine, which the workers prefer to --gateways")
	flags.StringVar(&clusterName, "cluster", cmp.Or(os.Getenv("SLUICE_CLUSTER"), "bench"), "the cluster's `name`; also read from SLUICE_CLUSTER")
	flags.StringVar(&options.CA, "ca", "", "reach the gateways over TLS, trusting the certificates in this PEM `file`")
	flags.StringVar(&options.Dir, "out", "", "the run `directory`")
	flags.DurationVar(&uplink, "uplink", 0, "add this round trip to the Go SDK's connections")
	cobra.CheckErr(flags.MarkHidden("uplink"))
	cobra.CheckErr(flags.MarkHidden("born"))
	cmd.MarkFlagsMutuallyExclusive("part", "workers")
	cmd.MarkFlagsOneRequired("start", "collector")
	for _, local := range []string{"start", "workers", "name"} {
		cmd.MarkFlagsMutuallyExclusive("collector", local)
	}
	requireFlags(cmd, "out")
	return cmd
}

func stubCommand() *cobra.Command {
	var listen, out string
	var p part
	var setup bench.Setup
	cmd := &cobra.Command{
		Use:   "stub " + strings.Join(workload.ServiceNames, "|"),
		Short: "Run one stub service, as a workload file describes it",
		Long: "Run one stub service, as a workload file describes it. It logs what it applies\n" +
			"to the run directory, and adds its final state when it is told to stop.",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: workload.ServiceNames,
		RunE: func(cmd *cobra.Command, args []string) error {
			w, _, err := setup.Load()
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			defer listener.Close()
			server, err := stub.NewServer(args[0], w, setup.Seed, out)
			if err != nil {
				return err
			}
			server.RTT, p.Role, p.Name = w.RTT, cluster.Stub, args[0]
			fmt.Fprintf(cmd.OutOrStdout(), "%s stub on http://%s\n", args[0], listener.Addr())
			return p.run(cmd.Context(), out, func() error {
				if p.Collector != "" {
					server.RTT = 0 // The network is real.
					return server.ServeUntilFinished(cmd.Context(), listener)
				}
				return server.Serve(cmd.Context(), listener)
			})
		},
	}
	p.addFlags(cmd)
	inventoryFlag(cmd, &setup.Inventory)
	cmd.Flags().StringVar(&setup.File, "workload", "", "the workload `file`")
	cmd.Flags().Uint64Var(&setup.Seed, "seed", 0, "the run's seed")
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the `address` to serve on")
	scaleFlag(cmd, &setup)
	rttFlag(cmd, &setup)
	cmd.Flags().StringVar(&out, "out", "", "the run `directory`")
	requireFlags(cmd, "workload", "out")
	return cmd
}

func stubFrontendCommand() *cobra.Command {
	var listen map[string]string
	var stubs bench.Stubs
	var p part
	cmd := &cobra.Command{
		Use:   "stub-frontend",
		Short: "Hold one gateway's HTTP/1.1 connections to the stubs",
		Long: "Hold one gateway's HTTP/1.1 connections to the stubs, which could not hold those of all the gateways.\n" +
			"See internal/lab/README.md.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p.Role, p.Name = cluster.Frontend, "frontend-"+listen[workload.Carrier]
			return p.run(cmd.Context(), "", func() error { return stubs.ServeFrontends(cmd.Context(), listen) })
		},
	}
	p.addFlags(cmd)
	stubsFlag(cmd, &stubs)
	cmd.Flags().StringToStringVar(&listen, "listen", nil, "where to serve each service, as `inventory=ADDRESS,ledger=ADDRESS,...`")
	requireFlags(cmd, "stubs", "listen")
	return cmd
}

func stubConfigCommand() *cobra.Command {
	var stubs bench.Stubs
	var setup bench.Setup
	var databases bench.Databases
	var claims string
	cmd := &cobra.Command{
		Use:   "stub-config",
		Short: "Print the gateways' configuration for the stub services",
		Long: "Print the gateways' configuration for the stub services. Without --stubs, each gateway\n" +
			"reaches them through the front end whose URLs it finds in INVENTORY_URL, LEDGER_URL and so on.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w, _, err := setup.Load()
			if err != nil {
				return err
			}
			config, err := stubs.Config(w, databases, claims)
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(config)
			return err
		},
	}
	cmd.Flags().StringVar(&setup.File, "workload", "", "the workload `file`")
	sizeFlags(cmd, &setup)
	stubsFlag(cmd, &stubs)
	databasesFlag(cmd, &databases)
	claimsFlag(cmd, &claims)
	chainsFlag(cmd, &setup)
	requireFlags(cmd, "workload")
	return cmd
}

// runFlags adds the flags that the workers and the collector share.
func runFlags(cmd *cobra.Command, setup *bench.Setup, gateways *[]string) {
	flags := cmd.Flags()
	flags.StringVar(&setup.File, "workload", "", "the workload `file`")
	flags.Uint64Var(&setup.Seed, "seed", 0, "the run's seed")
	flags.StringSliceVar(gateways, "gateways", nil, "the gateways' `addresses`, separated by commas")
	sizeFlags(cmd, setup)
	sdkFlag(cmd, &setup.SDK)
	requireFlags(cmd, "workload", "seed", "gateways")
}

func inventoryFlag(cmd *cobra.Command, store *workload.Store) {
	cmd.Flags().StringVar((*string)(store), "inventory", "", "what keeps the records: stub or postgres (default: as the file says)")
}

func sdkFlag(cmd *cobra.Command, sdk *load.SDK) {
	cmd.Flags().StringVar((*string)(sdk), "sdk", "",
		"the workers' SDK, with its default options: `go|python|typescript` (default: go)")
}

func durableFlag(cmd *cobra.Command, setup *bench.Setup) {
	const usage = "submit the workflows by name, so that they outlive their workers (default: as the file says)"
	cmd.Flags().BoolFunc("durable", usage, func(text string) error {
		durable, err := strconv.ParseBool(text)
		setup.Durable = &durable
		return err
	})
}

func chainsFlag(cmd *cobra.Command, setup *bench.Setup) {
	cmd.Flags().BoolVar(&setup.Chains, "chains", false, "set chains = true on the records, which must be in PostgreSQL")
}

func rttFlag(cmd *cobra.Command, setup *bench.Setup) {
	cmd.Flags().Func("rtt", "the round trip that is added to every link, as a `duration` (default: as the file says)", func(text string) error {
		rtt, err := time.ParseDuration(text)
		setup.RTT = &rtt
		return err
	})
}

func scaleFlag(cmd *cobra.Command, setup *bench.Setup) {
	cmd.Flags().Float64Var(&setup.Scale, "scale", 1, "multiply every rate and the number of workers by this")
}

func sizeFlags(cmd *cobra.Command, setup *bench.Setup) {
	scaleFlag(cmd, setup)
	cmd.Flags().DurationVar(&setup.For, "for", 0, "cut the load short after this long")
	cmd.Flags().Float64SliceVar(&setup.Ramp.Rates, "ramp", nil, "replace the load with these rising `rates`, and find the highest that holds")
	cmd.Flags().DurationVar(&setup.Ramp.Step, "step", 30*time.Second, "how long each rate of --ramp lasts")
}

func claimsFlag(cmd *cobra.Command, claims *string) {
	cmd.Flags().StringVar(claims, "claims", "lazy", "when workflows claim: `begin|lazy`")
}

func stubsFlag(cmd *cobra.Command, stubs *bench.Stubs) {
	cmd.Flags().StringToStringVar((*map[string]string)(stubs), "stubs", nil, "the stubs, as `inventory=URL,ledger=URL,carrier=URL,email=URL`")
}

func unixTime(seconds float64) time.Time { return time.UnixMilli(int64(math.Round(seconds * 1000))) }
