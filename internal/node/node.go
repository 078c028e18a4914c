package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/apiserver"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/driver/workerdriver"
	"sluice/internal/gateway/history"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/scheduler"
	"sluice/internal/gateway/telemetry"
	"sluice/internal/gotune/heap"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/socket"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/home"
)

// RunReplica serves as a replica of the orderer until ctx ends.
func RunReplica(ctx context.Context, config replica.Config) error {
	config.Load, config.Vet = loadMachine, txn.RequireLevel
	return replica.Run(ctx, config)
}

// Found makes the first disk of a new cluster, or of a new home.
func Found(config replica.Config) error {
	config.Load = loadMachine
	if config.Home != 0 {
		config.Load = loadHome
	}
	return replica.Found(config)
}

func loadMachine(store replica.Store) replica.Machine { return txn.Load(store) }

// Restore makes a backup of the group config.Home the data of one of its replicas, in a new cluster. See docs/runbooks.md for what that means.
func Restore(config replica.Config, backup io.Reader) error {
	return replica.Restore(config, backup, func(rows replica.Store, origin replica.Origin) replica.Machine {
		if config.Home != 0 {
			machine := home.Load(rows)
			machine.Recover(origin.Taken.UnixMilli(), time.Now().UnixMilli())
			return machine
		}
		machine := txn.Load(rows)
		machine.FinishUpgrade()
		machine.Restore(origin.Taken.UnixMilli(), time.Now().UnixMilli())
		if origin.Cluster != nil {
			machine.NoteOriginal(*origin.Cluster)
		}
		return machine
	})
}

// GatewayConfig describes a gateway.
type GatewayConfig struct {
	Catalog  *catalog.Catalog // as in gateway.Config
	Replicas map[uint64]string
	Locate   func(id uint64) string // see leaderclient.Config
	Listener net.Listener           // closed when the gateway stops
	TLS      *tls.Config            // this node's, from auth.FollowNodeTLS
	// MaxConnections is how many clients' connections may be open at once. Zero means no limit.
	MaxConnections int
	// Local says that it runs on a worker's machine: see wire.LocalGateway.
	Local bool
	// DetailsByDefault is as in gateway.Config.
	DetailsByDefault bool
	// Throwaway is nil, except in a cluster for a user's test.
	Throwaway *Throwaway
	apiserver.Config
}

// RunGateway serves workers and delivers effects until stop ends and it has drained.
func RunGateway(stop context.Context, config GatewayConfig) error {
	defer config.Listener.Close()
	ctx, giveUp := context.WithCancelCause(context.WithoutCancel(stop))
	cancel := func() { giveUp(nil) }
	defer cancel()
	startServing := context.AfterFunc(stop, cancel) // until then there is nothing to drain
	if config.Catalog != nil {
		if err := checkCatalog(config.Catalog); err != nil {
			return err
		}
	}
	config.CheckCatalog = func(c *catalog.Catalog) error { return errors.Join(checkCatalog(c), config.checkApprovers(c)) }
	config.ReadID, config.CheckDatabasesDiffer = readID, checkDatabasesDiffer
	config.MemoryBytes = cmp.Or(config.MemoryBytes, heap.Limit())
	workers := workerdriver.New()
	config.Workers = workers
	services := drivers.Set{Workers: workers}
	defer services.Close()
	config.Drivers = &services
	groups := dialGroups(ctx, config)
	defer groups.close()

	slow := time.AfterFunc(explainAfter, func() {
		if err := explainWait(ctx, groups.orderer.Link); err != nil {
			giveUp(err)
		}
	})
	defer slow.Stop()
	identity := &wire.Identity{Cluster: "sluice-" + rand.Text()[:12], Secret: random(32), Throwaway: config.Throwaway != nil}
	g, err := config.join(ctx, gateway.Config{
		ID: groups.gateway, Catalog: config.Catalog, Open: config.Throwaway.wrapping(services.Open), LeaderClient: groups.router, Identity: identity,
		Offers: workers.Offers, Health: groups.orderer.Health, DetailsByDefault: config.DetailsByDefault, HasTokens: config.Tokens != nil,
		ClusterName: config.Cluster, IsOwner: config.Tokens.Owners(),
	})
	if err == nil {
		err = registerCallers(ctx, g, config.Tokens)
	}
	if !startServing() {
		return nil // stop ended while it waited for a leader
	} else if err != nil {
		return fmt.Errorf("joining the cluster: %w", cmp.Or(context.Cause(ctx), err))
	}
	slow.Stop()
	keeper := history.Start(history.Config{Catalog: g.Catalog, Groups: groups.forHistory})
	defer keeper.Close()
	watch := apiserver.Watch{
		Recorder: telemetry.New(g.Catalog()), Replicas: groups.orderer.Replicas, Homes: groups, History: keeper, ShortOfDisk: groups.shortOfDisk,
		CertificateExpiry: func() int64 { return auth.Expiry(config.TLS) },
	}
	stopExport, err := watch.Recorder.Export(ctx)
	if err != nil {
		return fmt.Errorf("the OTEL_ environment variables: %w", err)
	}
	defer stopExport()
	sched, err := scheduler.New()
	if err != nil {
		return err
	}
	defer sched.Close()
	pool := relay.NewPool(g.Relay)
	pool.Go = sched.Deliver
	pool.Delivered = func(job *wire.Job, result *wire.Result, took time.Duration) {
		watch.Recorder.Released(job, result, took)
		keeper.Delivered(job, result, took)
	}
	defer pool.Close()
	defer cancel() // first, so that no call meets a closed driver
	workers.Start(ctx, workerdriver.Cluster{
		Gateway: g.ID, Log: g.LeaderClient, Secret: g.Identity.Secret, Catalog: g.Catalog, TimeOfDay: g.Relay.TimeOfDay,
		Homes: func() uint32 { return uint32(len(groups.router.Homes())) },
	})
	pool.Forwarded = workers.Forwarded
	groups.deliverThrough(g, pool)
	slog.Info("gateway joined", "cluster", g.Identity.Cluster, "listen", config.Listener.Addr())
	listener := socket.Listener(apiserver.KeepAlive(config.Listener, g.Catalog().Runtime))
	listener = socket.Limit(listener, config.MaxConnections)
	serving, fail := context.WithCancelCause(stop)
	defer fail(nil)
	go g.SweepPrepared(ctx)
	go g.Relay.FollowStandbys(ctx)
	go g.Relay.AuditDatabases(ctx, func(database string, lost int) {
		slog.Error("a database lacks commits that it had confirmed; `sluice parked` lists those that are not resolved", "service", database, "commits", lost)
	})
	go g.Runner.FollowWrites(ctx, relay.SystemClock{})
	go g.FollowSchedules(ctx)
	go func() { fail(g.FollowConfiguration(ctx, watch.Recorder.Use)) }()
	if config.Throwaway != nil {
		config.Throwaway.Joined <- g
	}
	err = apiserver.Serve(serving, g, sched, auth.ForClients(listener, config.TLS), config.Config, watch)
	if cause := context.Cause(serving); errors.Is(cause, gateway.ErrConfiguration) {
		return cause
	}
	return err
}

// explainAfter is how long a gateway waits for a leader in silence.
const explainAfter = 5 * time.Second

// explainWait logs what each replica says, since a wrong certificate looks just like no leader.
// It fails if a majority say that the gateway is another cluster's, which no waiting will change.
func explainWait(ctx context.Context, link *leaderclient.Link) error {
	replicas, wrongCluster := link.Replicas(ctx), 0
	for _, r := range replicas {
		slog.Warn("the gateway has not joined yet", "replica", r.Id, "state", r.State, "reason", r.Reason)
		if r.State == api.Replica_WRONG_CLUSTER {
			wrongCluster++
		}
		if wrongCluster > len(replicas)/2 {
			return fmt.Errorf("check --cluster and --replicas: %s", r.Reason)
		}
	}
	return nil
}

func randomID() uint64 { return binary.BigEndian.Uint64(random(8))&^wire.LocalGateway | 1 }

// newID is random, and says whether the gateway is local.
func (c GatewayConfig) newID() uint64 {
	if c.Local {
		return randomID() | wire.LocalGateway
	}
	return randomID()
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// The waker is found by a type assertion, so a change to either side would otherwise leave every sleeper asleep.
var _ core.Shelver = (*txn.Machine)(nil)
