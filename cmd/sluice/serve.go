package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gotune/threads"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/tape"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/account"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/socket"
)

type serveFlags struct {
	replicas, homeReplicas      []string
	replica                     replica.Config
	gateway                     node.GatewayConfig
	config, listen, debugListen string
	certs, tokens               string
	cacheMiB, copyMiB           uint32
	insecure, isGateway         bool
}

func serveCommand() *cobra.Command {
	var f serveFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run a replica (--id, --data), a gateway (--config or --gateway), or both",
		Example: "  sluice serve --cluster prod --replicas 1=a:7421,2=b:7421,3=c:7421 --id 1 --data /var/lib/sluice\n" +
			"  sluice serve --cluster prod --replicas 1=a:7421,2=b:7421,3=c:7421 --config sluice.toml\n" +
			"  sluice serve --cluster prod --replicas 1=a:7421,2=b:7421,3=c:7421 --id 1 --data /var/lib/sluice \\\n" +
			"      --home 1 --home-replicas 1=d:7421,2=e:7421,3=f:7421",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.serve(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.replica.Cluster, "cluster", "", "the cluster's `name`, such as prod. Replicas refuse a node that gives another")
	flags.StringSliceVar(&f.replicas, "replicas", nil, "every replica, as ID=HOST:PORT,..., or @FILE to read that from a file, and again when it changes")
	homeFlags(cmd, &f.replica.Home, &f.homeReplicas)
	flags.Uint64Var(&f.replica.ID, "id", 0, "be the replica with this id")
	flags.StringVar(&f.replica.Dir, "data", "", "the replica's directory")
	flags.StringVar(&f.replica.Listen, "peer-listen", "", "where the replica listens (default: its entry in --replicas)")
	// --found saves a step, sluice found. It is off because replicas that kept it and lost their disks founded a second cluster, which
	// repeated effects. Turn it on only for a cluster that you will throw away. The gain was not measured. See
	// journal/bugs/found-again.md.
	flags.BoolVar(&f.replica.Found, "found", false, "for a throwaway cluster on loopback: found one whenever all the replicas are empty. Otherwise use sluice found")
	// --trust-disk ends a restarted replica's wait for a dead one. It is off because an old disk then loses what only the dead replica
	// had. Turn it on for one start, if that replica will not return and this disk is surely no old copy. The gain was not measured.
	// See journal/returning-replicas.md.
	flags.BoolVar(&f.replica.TrustDisk, "trust-disk", false, "start while another replica is dead, on your word that this disk is not an old copy")
	flags.Uint32Var(&f.cacheMiB, "cache-mib", replica.DefaultCacheBytes>>20, "memory for reading the replica's data")
	flags.Uint32Var(&f.copyMiB, "copy-mib", replica.DefaultCopyRate>>20, "how much a second the replica may send to a blank one, or to a backup")
	flags.StringVar(&f.config, "config", "", "be a gateway, and give a new cluster the tools in this file; to change them, see sluice config")
	// --gateway picks a role, and is off so that a replica serves no workers unasked. Give it to each gateway that has no --config. The
	// gain was not measured. See journal/configuration.md.
	flags.BoolVar(&f.isGateway, "gateway", false, "be a gateway, with the cluster's configuration. A new cluster starts with an empty one")
	// Details show each workflow's calls, steps and deliveries afterwards; that gain was not measured. They are off because they keep
	// arguments and results on disk, and cost 3.17 to 3.35 ms of CPU a commit against 2.97 to 3.01, at a fifth of tidewater.toml's
	// rate. Turn them on for the workflows that you must be able to explain. See journal/history.md.
	flags.BoolVar(&f.gateway.DetailsByDefault, "details", false, "record every workflow's calls, steps and deliveries, unless the configuration has history.details")
	// --local cuts a typical workflow's round trips from 17 to 11, and its median wait by 4 to 33%. It is off because it takes 1.7
	// times the CPU, puts every service's credentials on the workers' machines, and did not keep up with 200 such gateways. Turn it on
	// for a few dozen trusted machines whose round trips are slow. See journal/local-gateways.md.
	flags.BoolVar(&f.gateway.Local, "local", false, "be the gateway of the workers on this machine, and leave deliveries to the central gateways")
	flags.StringVar(&f.listen, "listen", defaultGateway, "where the gateway serves workers, gRPC and HTTP/JSON")
	// Profiles show where a node spends its CPU and memory. They are off because their port asks for no token. Turn them on, on
	// loopback, while you look into a slow node. No gain was measured, and it has no journal entry.
	flags.StringVar(&f.debugListen, "debug-listen", "", "where to serve Go's profiles")
	certsFlag(cmd, &f.certs)
	flags.StringVar(&f.tokens, "tokens", "", "serve only the callers in this `file`, which sluice token writes. It is read again when it changes")
	// --insecure saves making certificates and tokens, and TLS costs about 5% more CPU and under 1 ms of wait. It is off because anyone
	// who can connect can then do anything. Turn it on only in a closed test network. See journal/security.md.
	flags.BoolVar(&f.insecure, "insecure", false, "listen beyond loopback without --certs and --tokens, where anyone who can connect can do anything")
	flags.DurationVar(&f.gateway.Drain, "drain", 30*time.Second, "after SIGTERM, the longest that the gateway takes to hand its work on")
	requireFlags(cmd, "cluster", "replicas")
	cmd.MarkFlagsRequiredTogether("id", "data")
	cmd.MarkFlagsOneRequired("id", "config", "gateway", "local")
	cmd.MarkFlagsMutuallyExclusive("id", "local")
	return cmd
}

func (f *serveFlags) serve(ctx context.Context) error {
	if f.replica.Cluster == "" {
		return errors.New("--cluster is empty: give the cluster's name")
	}
	if f.insecure {
		account.TrustAll()
	}
	f.gateway.Cluster, f.isGateway = f.replica.Cluster, f.isGateway || f.gateway.Local || f.config != ""
	roster, err := newRoster(strings.Join(f.replicas, ","))
	if err != nil {
		return fmt.Errorf("--replicas: %w", err)
	}
	f.gateway.Replicas, f.gateway.Locate = roster.addresses, roster.locate
	if err := setPeers(&f.replica, roster, f.homeReplicas); err != nil {
		return err
	}
	if f.replica.TLS, err = auth.FollowNodeTLS(ctx, f.certs); err != nil {
		return fmt.Errorf("--certs: %w", err)
	}
	if err := errors.Join(f.divideFiles(), f.openDebug(), f.openTape(), f.openReplica(), f.openGateway()); err != nil {
		return err
	}
	if f.gateway.Tokens != nil {
		go f.gateway.Tokens.Follow(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	// A replica outlives the gateway beside it, which needs a majority while it drains.
	replicaLife, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopReplica()
		if f.isGateway {
			return f.runGateway(ctx)
		}
		<-ctx.Done()
		return nil
	})
	if f.replica.Dir != "" {
		group.Go(func() error {
			if f.replica.Home != 0 {
				return node.RunHome(replicaLife, f.replica, node.Orderer{Replicas: f.gateway.Replicas, Locate: roster.locate})
			}
			return node.RunReplica(replicaLife, f.replica)
		})
	}
	return group.Wait()
}

// divideFiles keeps a gateway's callers from taking the files that the replica beside it needs.
func (f *serveFlags) divideFiles() error {
	if !f.isGateway || f.replica.Dir == "" {
		return nil
	}
	shares, err := socket.DivideFiles()
	f.gateway.MaxConnections, f.replica.Files = shares.Clients, shares.Replica
	return err
}

// rejoinEvery is how often a gateway beside a replica looks for a configuration that it can use.
const rejoinEvery = 2 * time.Second

// runGateway keeps the process alive for its replica's sake while the gateway cannot use the cluster's
// configuration. Otherwise a variable that two machines lack would cost the cluster its majority.
func (f *serveFlags) runGateway(ctx context.Context) error {
	f.gateway.Busy = threads.Meter()
	for {
		err := node.RunGateway(ctx, f.gateway)
		if f.replica.Dir == "" || !errors.Is(err, gateway.ErrConfiguration) {
			return err
		}
		slog.Error("the gateway is not serving, and the replica goes on", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(rejoinEvery):
		}
		f.gateway.Listener, err = net.Listen("tcp", f.listen)
		if err != nil {
			return err
		}
	}
}

func (f *serveFlags) openDebug() error {
	if f.debugListen == "" {
		return nil
	}
	listener, err := listen("--debug-listen", f.debugListen, f.insecure, "profiles take no token, so keep them on loopback")
	if err == nil {
		go auth.HTTPServer(auth.OwnHostOnly(http.DefaultServeMux, "use a tunnel"), 0).Serve(listener)
	}
	return err
}

func (f *serveFlags) openTape() (err error) {
	if dir := os.Getenv(tape.Variable); dir != "" && f.replica.Dir != "" && f.replica.Home == 0 {
		f.replica.Tap, err = tape.NewRecorder(dir)
	}
	return err
}

func (f *serveFlags) openReplica() (err error) {
	if f.replica.Dir != "" {
		f.replica.CacheBytes, f.replica.CopyRate = int64(f.cacheMiB)<<20, int64(f.copyMiB)<<20
		address := cmp.Or(f.replica.Listen, f.replica.Peers[f.replica.ID])
		f.replica.Listener, err = listen("the replica's address", address, f.insecure || f.certs != "", "give --certs")
		if err == nil && f.replica.Found && (f.certs != "" || !auth.Loopback(f.replica.Listener)) {
			f.replica.Listener.Close()
			return errors.New("--found is only for throwaway clusters, on loopback and without --certs: after the loss of every disk it would " +
				"found a second cluster, in which every workflow id repeats its effects. Start the replicas without it, and run `sluice found` once")
		}
	}
	return err
}

func (f *serveFlags) openGateway() (err error) {
	if !f.isGateway {
		return nil
	}
	f.gateway.TLS = f.replica.TLS
	if f.config != "" {
		f.gateway.Catalog, err = catalog.Load(f.config)
		if err != nil {
			return err
		}
	}
	if f.gateway.Tokens, err = auth.LoadTokens(f.tokens); err != nil {
		return fmt.Errorf("--tokens: %w", err)
	}
	f.gateway.Listener, err = listen("--listen", f.listen, f.insecure || f.certs != "" && f.tokens != "", "give --certs and --tokens")
	f.gateway.Dev = err == nil && os.Getenv(cluster.DevVariable) != "" && auth.Loopback(f.gateway.Listener)
	return err
}
