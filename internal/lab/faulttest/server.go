package faulttest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/apiserver"
	"sluice/internal/node"
	"sluice/internal/replica"
)

const (
	drainTime = 3 * time.Second
	// stopLimit is how long a process may take to stop when it is asked to.
	stopLimit = time.Minute
)

// server is a machine that runs a replica or a gateway.
type server struct {
	name    string
	program func(context.Context, *process, net.Listener) error
	disk    *disk  // nil for a gateway
	group   *group // likewise

	claimed atomic.Bool // by the fault that has stopped or paused it. Only that fault may use the rest.
	process *process
	cancel  context.CancelFunc
	exited  chan struct{}
}

// group is the replicas of one Raft group.
type group struct {
	members []*server
	peers   map[uint64]string

	mu      sync.Mutex
	amnesic map[*server]bool // those whose disks lost something, and have not yet saved it again
}

func (r *run) newGroup(name string, serve func(context.Context, replica.Config) error) *group {
	g := &group{peers: map[uint64]string{}, amnesic: map[*server]bool{}}
	for i := range uint64(r.plan.Replicas) {
		s := &server{name: fmt.Sprint(name, i+1), group: g}
		s.disk = &disk{latency: r.plan.Sync, dice: r.plan.dice(s.name), files: vfs.NewCrashableMem()}
		s.program = func(ctx context.Context, p *process, l net.Listener) error {
			return serve(ctx, replica.Config{
				ID: i + 1, Peers: g.peers, Listener: l, Found: !r.founded.Load(), Limits: r.plan.Limits,
				FS: s.disk.mount(r.network, p), Dir: "/disk", CacheBytes: 1 << 20, Logger: slog.Default(),
			})
		}
		g.members, g.peers[i+1] = append(g.members, s), addressOf(s.name)
	}
	return g
}

func (r *run) newGateway(name string) *server {
	return &server{name: name, program: func(ctx context.Context, _ *process, l net.Listener) error {
		return node.RunGateway(ctx, node.GatewayConfig{
			Catalog: r.catalog(), Replicas: r.groups[0].peers, Listener: l, Config: apiserver.Config{Drain: drainTime, Dev: true},
		})
	}}
}

// boot starts a server's program, which may end only when it is asked to.
func (r *run) boot(s *server) {
	if s.process != nil {
		r.network.plugIn(s.process)
	}
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan struct{})
	s.cancel, s.exited = cancel, exited
	s.process = r.network.start(s.name, func(p *process) {
		defer close(exited)
		err := s.program(ctx, p, r.network.listen(p))
		if !r.network.isDead(p) && (err != nil || ctx.Err() == nil) {
			r.fail("%s exited: %v", s.name, err)
		}
	})
	time.Sleep(time.Nanosecond) // The clock advances only once the program has mounted its disk.
}

// kill ends a server's process without warning. A loss of power also loses some or all of what was not synced.
func (r *run) kill(s *server, powerLost bool, d dice) {
	r.network.kill(s.process, powerLost) // first, so that it cannot confirm anything that the image lacks
	if s.disk != nil {
		kept := 100
		if powerLost {
			kept = pick(d, 0, 0, 50)
		}
		s.disk.replace(s.disk.image(kept))
	}
	s.cancel()
}

// stop asks a server's process to end, and waits until it has.
func (r *run) stop(s *server, d dice) {
	s.cancel()
	select {
	case <-s.exited:
	case <-time.After(stopLimit):
		r.fail("%s has not exited %v after it was asked to", s.name, stopLimit)
	}
	r.kill(s, false, d)
}

// status is zero if the replica does not answer at once.
func (s *server) status() replica.Status {
	ctx, cancel := context.WithTimeout(context.Background(), 100*ms)
	defer cancel()
	status, _ := replica.Ask(ctx, addressOf(s.name), nil)
	return status
}

// awaitCaughtUp returns once a replica has caught up, and has synced all that it had by then.
func (r *run) awaitCaughtUp(s *server) {
	r.await(s.name+" catches up", func() bool { return s.status().CaughtUp })
	begun := s.disk.logWrites.Load()
	r.await(s.name+" writes its log", func() bool { return s.disk.logWrites.Load() > begun+2 })
}

// forget reports whether a replica may lose its disk, and if so notes that it has. No group survives a majority of those.
func (g *group) forget(s *server) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.amnesic[s] || len(g.amnesic) >= len(g.members)/2 {
		return false
	}
	g.amnesic[s] = true
	return true
}

func (g *group) remember(s *server) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.amnesic, s)
}
