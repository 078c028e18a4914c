package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/router"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
)

// Orderer says where the orderer's replicas are.
type Orderer struct {
	Replicas map[uint64]string
	Locate   func(id uint64) string // see leaderclient.Config
}

// RunHome serves as a replica of the home config.Home until ctx ends, and copies between that home and the orderer.
// config.Peers must have this replica's own address too.
func RunHome(ctx context.Context, config replica.Config, orderer Orderer) error {
	toOrderer := leaderclient.Config{
		Cluster: config.Cluster, Gateway: randomID(), TLS: config.TLS, Replicas: orderer.Replicas, Locate: orderer.Locate,
	}
	toHome := toOrderer
	toHome.Home, toHome.Replicas, toHome.Locate = config.Home, maps.Clone(config.Peers), config.Locate
	own := leaderclient.Dial(toHome)
	copier := router.Copier{
		Number: config.Home, Orderer: leaderclient.Dial(toOrderer), Home: own, Clock: relay.SystemClock{},
		Leads:  func() bool { return own.Leader() == config.ID },
		Logger: cmp.Or(config.Logger, slog.Default()),
	}
	// The orderer stops reading a connection while a command on it waits for room in the log, and pulls need none.
	puller := copier
	toOrderer.Gateway = randomID()
	puller.Orderer = leaderclient.Dial(toOrderer)
	defer puller.Orderer.Close()
	copying, stop := context.WithCancel(ctx)
	var streams sync.WaitGroup
	streams.Go(func() { puller.CopyFeed(copying) })
	streams.Go(func() { copier.CopyReturns(copying) })

	config.Load, config.Vet = loadHome, home.RequireLevel
	config.MayFound = func(ctx context.Context) error { return checkNewHome(ctx, copier.Orderer, config.Home) }
	err := replica.Run(ctx, config)
	stop()
	streams.Wait()
	copier.Orderer.Close()
	copier.Home.Close()
	return err
}

// checkNewHome refuses to found a home that the orderer has used. Its empty replicas have then lost their data.
func checkNewHome(ctx context.Context, orderer router.Group, number uint32) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	// Through the log, since a deposed leader may not know of the home.
	reply, err := orderer.Do(ctx, &wire.Command{Body: &wire.Command_Query{Query: statusQuery()}})
	switch {
	case err != nil:
		return fmt.Errorf("the orderer cannot be asked whether it has had this home: %w", err)
	case reply.Error != nil:
		return reply.Error
	case int(number) <= len(reply.Placement.GetHomes()) && reply.Placement.Homes[number-1].Answered:
		return errors.New("the orderer has that home already, so its data is lost: start its old disks, or restore a backup")
	}
	return nil
}

func loadHome(store replica.Store) replica.Machine { return home.Load(store) }

func statusQuery() *wire.Query {
	return &wire.Query{Body: &wire.Query_Status{Status: &api.GetStatusRequest{}}}
}

// Delay implements apiserver.Homes.
func (g *groups) Delay() time.Duration { return g.router.HomeDelay() }

// describeTimeout keeps a home without a leader from holding up the status of the rest for long.
const describeTimeout = 2 * time.Second

// Describe implements apiserver.Homes.
func (g *groups) Describe(ctx context.Context) (homes []*api.Home) {
	clients := g.router.Homes() // before the placement, which may gain homes and never loses one
	if len(clients) == 0 {
		return nil
	}
	placement := g.router.Placement()
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i, client := range clients {
		known := placement.Homes[i]
		h := &api.Home{Number: known.Number, InUse: known.Number <= placement.InUse, FeedBacklog: known.FeedBacklog, Trouble: known.Trouble}
		homes = append(homes, h)
		asking.Go(func() { h.Replicas = client.(*groupClient).Replicas(ctx) })
		asking.Go(func() {
			wait := client.StartQuery(ctx, statusQuery(), nil)
			now, _ := g.orderer.Ask(ctx, &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{}}})
			if reply, err := wait(); err == nil {
				describeHome(h, known.Group, reply, now.GetClockUs())
			}
		})
	}
	asking.Wait()
	return homes
}

func describeHome(h *api.Home, group uint64, reply *wire.Reply, ordererClockUs int64) {
	switch {
	case reply.Lookup.GetGroup() != group:
		h.Trouble = "another group, which lacks this home's data, has its addresses"
	default:
		h.Trouble = cmp.Or(reply.Error.GetMessage(), h.Trouble)
		h.Answers, h.Services, h.LagMs = true, reply.Status.GetServices(), max(0, ordererClockUs-reply.ClockUs)/1000
	}
}

// identifyTimeout is how long a gateway looks for the leader of a home that an operator adds.
const identifyTimeout = 5 * time.Second

// Add implements apiserver.Homes.
func (g *groups) Add(ctx context.Context, number uint32, replicas map[uint64]string) error {
	config := g.common
	// Under the gateway's own id, this connection would take the place of the one that has its jobs.
	config.Gateway, config.Name, config.Home, config.Replicas = randomID(), "", number, replicas
	client := leaderclient.Dial(config)
	defer client.Close()
	for {
		asking, cancel := context.WithTimeout(ctx, identifyTimeout)
		identity, err := router.Identify(asking, client, relay.SystemClock{})
		cancel()
		if err == nil {
			return g.router.AddHome(ctx, number, replicas, identity)
		}
		// If a replica leads, the addresses are right, and the home is only slow.
		found := client.Replicas(ctx)
		if ctx.Err() != nil || !slices.ContainsFunc(found, func(r *api.Replica) bool { return r.State == api.Replica_LEADER }) {
			return api.Errorf(api.Error_INVALID, "this gateway finds no leader of home %d at those addresses: replica %d is %s: %s",
				number, found[0].Id, found[0].State, found[0].Reason)
		}
	}
}
