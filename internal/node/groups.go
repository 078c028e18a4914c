package node

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/gateway"
	"sluice/internal/gateway/history"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/router"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

// recoveryTimeout bounds one search for a group's lost jobs, since the pool remembers every job that ends meanwhile.
const recoveryTimeout = 10 * time.Second

// groups is a gateway's connections to the orderer and to the homes.
type groups struct {
	gateway uint64 // its id
	orderer *groupClient
	router  *router.Router

	life   context.Context
	common leaderclient.Config

	short sync.Map // has the numbers of the groups that are short of disk

	pool    atomic.Pointer[relay.Pool]
	joined  *gateway.Gateway
	started chan struct{} // closed once those two are set
}

// groupClient is the leader client of one group, whose jobs go to the pool.
type groupClient struct {
	*leaderclient.Link
	stopRecovery context.CancelFunc
}

func (c *groupClient) Close() {
	c.stopRecovery()
	c.Link.Close()
}

func dialGroups(life context.Context, config GatewayConfig) *groups {
	host, _ := os.Hostname() // without one, the address must do
	g := &groups{gateway: config.newID(), life: life, started: make(chan struct{})}
	g.common = leaderclient.Config{
		Cluster: config.Cluster, Gateway: g.gateway, Name: fmt.Sprint(host, " ", config.Listener.Addr()), TLS: config.TLS,
	}
	g.orderer = g.dial(0, config.Replicas, config.Locate)
	g.router = router.New(router.Config{
		Orderer: g.orderer, Connect: g.dialHome, Clock: relay.SystemClock{}, Go: func(task func()) { go task() },
	})
	return g
}

func (g *groups) close() {
	g.router.Close()
	g.orderer.Close()
}

// forHistory implements history.Config.Groups.
func (g *groups) forHistory() (all []history.Group, inUse uint32) {
	all = append(all, g.orderer)
	for _, client := range g.router.Homes() {
		all = append(all, client.(*groupClient))
	}
	return all, g.router.Placement().GetInUse()
}

// dialHome follows the addresses that the orderer gives for a home, which an operator may change.
func (g *groups) dialHome(home *wire.Home) router.Group {
	return g.dial(home.Number, home.Addresses(), func(id uint64) string {
		latest := home
		if homes := g.router.Placement().GetHomes(); int(home.Number) <= len(homes) {
			latest = homes[home.Number-1]
		}
		return cmp.Or(latest.Addresses()[id], home.Addresses()[id])
	})
}

func (g *groups) dial(home uint32, replicas map[uint64]string, locate func(uint64) string) *groupClient {
	connected := make(chan struct{}, 1)
	config := g.common
	config.Home, config.Replicas, config.Locate, config.OnJobs = home, replicas, locate, g.take
	config.OnConnect = func() {
		select {
		case connected <- struct{}{}:
		default:
		}
	}
	config.OnDisks = func(areShort bool) {
		if areShort {
			g.short.Store(home, true)
		} else {
			g.short.Delete(home)
		}
	}
	ctx, cancel := context.WithCancel(g.life)
	go g.recoverJobs(ctx, home, connected)
	return &groupClient{leaderclient.Dial(config), cancel}
}

// shortOfDisk implements apiserver.Watch.ShortOfDisk.
func (g *groups) shortOfDisk() (name string) {
	g.short.Range(func(home, _ any) bool {
		name = replica.GroupName(home.(uint32))
		return false
	})
	return name
}

// deliverThrough gives the pool every group's jobs from now on.
func (g *groups) deliverThrough(joined *gateway.Gateway, pool *relay.Pool) {
	g.joined = joined
	g.pool.Store(pool)
	close(g.started)
}

func (g *groups) take(jobs []*wire.Job) {
	if pool := g.pool.Load(); pool != nil {
		pool.Take(jobs)
	}
}

// recoverJobs asks a group again for the jobs that it pushed before there was a pool, or that were lost with a connection.
func (g *groups) recoverJobs(ctx context.Context, home uint32, connected <-chan struct{}) {
	for awaitSignal(ctx, g.started) && awaitSignal(ctx, connected) {
		for ctx.Err() == nil && g.recoverOnce(ctx, home) != nil {
			_ = relay.SystemClock{}.Sleep(ctx, recoveryTimeout/10)
		}
	}
}

func (g *groups) recoverOnce(ctx context.Context, home uint32) error {
	if home == 0 { // while the orderer is down no workflow commits, and so few jobs end
		return g.joined.Recover(ctx, g.pool.Load(), home)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return g.joined.Recover(ctx, g.pool.Load(), home)
}

func awaitSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}
