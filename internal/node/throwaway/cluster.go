package throwaway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/apiserver"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

// Cluster is a running one.
type Cluster struct {
	// Gateway is the host:port that serves workers.
	Gateway string

	gateway *gateway.Gateway
	stops   []func() error
	real    Real
	fakes   sync.Map // a Fake for some tools' names

	skipping  sync.Mutex
	skippedMs int64
}

// Start starts a cluster with a configuration, which errors call name. ctx bounds only the start.
func Start(ctx context.Context, name string, configuration []byte, real Real) (*Cluster, error) {
	tools, err := catalog.Parse(name, configuration)
	if err != nil {
		return nil, err
	}
	if err := tools.CheckStated(name); err != nil {
		return nil, err
	}
	peers, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	workers, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, errors.Join(err, peers.Close())
	}
	starting, failed := context.WithCancel(ctx)
	defer failed()
	c, replicas, joined := &Cluster{Gateway: workers.Addr().String(), real: real}, map[uint64]string{1: peers.Addr().String()}, make(chan *gateway.Gateway, 1)
	c.run(failed, func(ctx context.Context) error {
		return node.RunReplica(ctx, replica.Config{
			ID: 1, Peers: replicas, Listener: peers, Found: true,
			FS: vfs.NewMem(), Dir: "replica", Logger: slog.New(slog.DiscardHandler),
		})
	})
	c.run(failed, func(ctx context.Context) error {
		hooks := &node.Throwaway{Wrap: c.wrap, Joined: joined}
		return node.RunGateway(ctx, node.GatewayConfig{Catalog: tools, Replicas: replicas, Listener: workers, Throwaway: hooks, Config: apiserver.Config{Dev: true}})
	})
	select {
	case c.gateway = <-joined:
		return c, nil
	case <-starting.Done():
		return nil, errors.Join(ctx.Err(), c.Close())
	}
}

func (c *Cluster) run(ended func(), part func(context.Context) error) {
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- part(ctx)
		ended()
	}()
	c.stops = append(c.stops, func() error {
		stop()
		return <-result
	})
}

// Close stops the cluster, whose data is then gone.
func (c *Cluster) Close() (err error) {
	for _, stop := range slices.Backward(c.stops) {
		err = errors.Join(err, stop())
	}
	return err
}

// Skip lets time pass for submissions and schedules. It stops at each moment at which one is due, until all that can run has run
// and its effects are delivered. It fails if that takes longer than patience. So a skip of 0 only waits for the present work.
func (c *Cluster) Skip(ctx context.Context, d, patience time.Duration) error {
	if d < 0 {
		return errors.New("time cannot be skipped backwards")
	}
	c.skipping.Lock()
	defer c.skipping.Unlock()
	untilMs := c.skippedMs + d.Milliseconds()
	for arrived := time.Now(); ; {
		if err := c.gateway.TickSchedules(ctx); err != nil {
			return err
		}
		reply, err := c.gateway.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_SkipUntilMs{SkipUntilMs: untilMs}})
		if err != nil {
			return err
		} else if reply.Error != nil {
			return reply.Error
		}
		skip := reply.Skip
		switch {
		case skip.SkippedMs > c.skippedMs:
			c.skippedMs, arrived = skip.SkippedMs, time.Now()
		case skip.Busy == "":
			return nil
		case time.Since(arrived) > patience:
			return fmt.Errorf("the cluster has not settled in %v: %s", patience, skip.Busy)
		default:
			time.Sleep(time.Millisecond + time.Since(arrived)/20)
		}
	}
}
