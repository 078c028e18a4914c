package node_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"

	"sluice/internal/node"
	"sluice/internal/replica"
)

// group is three replicas, of the orderer or of a home, each of which can lose its power and come back.
type group struct {
	*cluster
	home      uint32
	addresses map[uint64]string
	members   map[uint64]*member
}

// member is one machine. All its connections to its group, and all that it accepts, go through its cables.
type member struct {
	disk   *crashDisk
	stop   func()
	routes map[uint64]string // to its peers
	apart  bool              // it cannot reach the orderer

	mu      sync.Mutex
	address string // where its replica listens; empty while it has no power
	cables  []net.Conn
}

func (c *cluster) newGroup(home uint32) *group {
	g := &group{cluster: c, home: home, addresses: map[uint64]string{}, members: map[uint64]*member{}}
	for id := uint64(1); id <= 3; id++ {
		m := &member{disk: newCrashDisk(), stop: func() {}, routes: map[uint64]string{}}
		g.members[id], g.addresses[id] = m, c.cable(m, func() string { return m.address })
	}
	for _, m := range g.members {
		for id, address := range g.addresses {
			m.routes[id] = c.cable(m, func() string { return address })
		}
	}
	return g
}

// cable returns an address that leads to another while a member has power.
func (c *cluster) cable(m *member, to func() string) string {
	listener := c.listen()
	c.t.Cleanup(func() { listener.Close() })
	pipe := func(to, from net.Conn) {
		// Between two bare sockets io.Copy would splice, which takes two more files for each direction.
		_, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from})
		to.Close()
	}
	connect := func(in net.Conn) {
		m.mu.Lock()
		life, target := m.address, to()
		m.mu.Unlock() // a wait for a mutex would stop the fake clock
		out, err := dialTCP(target)
		if err != nil {
			in.Close()
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if life == "" || life != m.address {
			in.Close()
			out.Close()
			return
		}
		m.cables = append(m.cables, in, out)
		go pipe(in, out)
		go pipe(out, in)
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			connect(in)
		}
	}()
	return listener.Addr().String()
}

func (m *member) unplug() {
	for _, conn := range m.cables {
		conn.Close()
	}
	m.address, m.cables = "", nil
}

func (g *group) replicaConfig(id uint64) replica.Config {
	return replica.Config{
		Cluster: g.config.Cluster, Home: g.home, ID: id, Peers: g.members[id].routes, TLS: g.config.TLS,
		FS: g.members[id].disk, Dir: "data", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	}
}

func (g *group) powerOn(ids ...uint64) {
	for _, id := range ids {
		m, config, orderer := g.members[id], g.replicaConfig(id), node.Orderer{Replicas: g.config.Replicas}
		if m.apart {
			orderer.Locate = func(uint64) string { return "127.0.0.1:1" }
		}
		config.Listener = g.listen()
		m.mu.Lock()
		m.address = config.Listener.Addr().String()
		m.mu.Unlock()
		m.stop = g.serve(func(ctx context.Context) error {
			if g.home == 0 {
				return node.RunReplica(ctx, config)
			}
			return node.RunHome(ctx, config, orderer)
		})
	}
}

// powerOff cuts replicas off in mid-word, and leaves on their disks only what was synced.
func (g *group) powerOff(ids ...uint64) {
	for _, id := range ids {
		m := g.members[id]
		m.mu.Lock()
		m.unplug()
		m.mu.Unlock()
		m.disk = m.disk.afterCrash()
	}
	for _, id := range ids {
		g.members[id].stop()
	}
}

func (g *group) found() *group {
	must(g.t, node.Found(g.replicaConfig(1)))
	g.powerOn(1, 2, 3)
	return g
}

func (g *group) statusOf(id uint64) replica.Status {
	status, _ := replica.Ask(g.t.Context(), g.addresses[id], g.config.TLS)
	return status
}

func (g *group) leader() (leader uint64) {
	g.await("a replica leads", func() bool {
		leader = leader%3 + 1
		return g.statusOf(leader).Leading
	})
	return leader
}

func (g *group) awaitCaughtUp() {
	for id := range g.members {
		g.await("a replica has caught up", func() bool { return g.statusOf(id).CaughtUp })
	}
}

// launchOrderer is launch for an orderer whose replicas can be broken. Its first disk must have data.
func (c *cluster) launchOrderer(orderer *group) {
	c.config.Replicas, c.gateways, c.stops = orderer.addresses, nil, nil
	orderer.powerOn(1, 2, 3)
	c.addGateway()
	c.addGateway()
}

// startWithHomes returns the groups by number, so the first is the orderer.
func (c *cluster) startWithHomes(homes uint32) []*group {
	groups := []*group{c.newGroup(0)}
	must(c.t, node.Found(groups[0].replicaConfig(1)))
	c.launchOrderer(groups[0])
	for number := uint32(1); number <= homes; number++ {
		groups = append(groups, c.newGroup(number).found().add())
	}
	return groups
}

func (g *group) askToAdd() response {
	var replicas []string
	for id, address := range g.addresses {
		replicas = append(replicas, fmt.Sprintf("'%d=%s'", id, address))
	}
	return g.curl("AddHome", fmt.Sprintf("{'number':%d,'replicas':[%s]}", g.home, strings.Join(replicas, ",")))
}

// add tells the orderer where a home is, and waits until that is in use.
func (g *group) add() *group {
	g.t.Helper()
	g.leader()
	if r := g.askToAdd(); r.status != http.StatusOK {
		g.t.Fatalf("adding home %d: %s", g.home, r.Raw)
	}
	g.await("the home is in use", func() bool { return g.described().Get("in_use").Bool() })
	return g
}

// described is what an operator is shown of a home.
func (g *group) described() response {
	r := g.curl("GetStatus", "{'members':true}")
	r.Result = r.Get(fmt.Sprint("homes.", g.home-1))
	return r
}
