package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/lab/knownbug"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
)

// slowOrderer takes time in proportion to the bytes that it applies while it follows, as a replica on a slow machine does.
type slowOrderer struct {
	*txn.Machine
	slow *atomic.Bool
}

func (m slowOrderer) Apply(e *wire.Entry, reply func(uint64, *wire.Reply)) {
	const bytesPerSecond = 2 << 20
	if size := e.SizeVT(); reply == nil && m.slow.Load() && size > 16<<10 {
		time.Sleep(time.Duration(size) * time.Second / bytesPerSecond)
	}
	m.Machine.Apply(e, reply)
}

// keepOrdererFull stands for busy gateways, each with a backlog of commands that change nothing.
func (c *cluster) keepOrdererFull(ctx context.Context, gateways int) (wait func()) {
	var flooding sync.WaitGroup
	padding := strings.Repeat("x", 32<<10)
	for n := range gateways {
		link := leaderclient.Dial(leaderclient.Config{Cluster: c.config.Cluster, Gateway: uint64(1001 + 2*n), Replicas: c.config.Replicas})
		c.t.Cleanup(link.Close)
		for range 200 {
			flooding.Go(func() {
				for ctx.Err() == nil {
					_, _ = link.Do(ctx, &wire.Command{Body: &wire.Command_RecordSteps{RecordSteps: &api.RecordSteps{Workflow: padding}}})
				}
			})
		}
	}
	return flooding.Wait
}

// A feed is pulled by queries, which need no room in the log. So a commit should reach its home about as quickly as a query is answered.
func TestKnownLimitAFullOrdererStarvesTheFeedOfAHome(t *testing.T) {
	if knownbug.Open(t, "starved-feed") {
		return
	}
	c := prepare(t)
	orderer := c.newGroup(0)
	var slow atomic.Bool
	must(t, node.Found(orderer.replicaConfig(1)))
	for id, m := range orderer.members {
		config := orderer.replicaConfig(id)
		config.Listener = c.listen()
		config.Load = func(store replica.Store) replica.Machine { return slowOrderer{txn.Load(store), &slow} }
		m.mu.Lock()
		m.address = config.Listener.Addr().String()
		m.mu.Unlock()
		c.serve(func(ctx context.Context) error { return replica.Run(ctx, config) })
	}
	c.config.Replicas = orderer.addresses
	c.addGateway()
	c.addGateway()
	c.newGroup(1).found().add()
	c.once("warm", "mail", "{'key':'warm'}")
	c.delivered("mail warm")
	idle := leaderclient.Dial(leaderclient.Config{Cluster: c.config.Cluster, Gateway: 999, Replicas: c.config.Replicas})
	defer idle.Close()

	flood, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	slow.Store(true)
	context.AfterFunc(flood, func() { slow.Store(false) })
	floodEnded := c.keepOrdererFull(flood, 10)

	var mu sync.Mutex
	var slowestQuery, slowestEffect time.Duration
	note := func(slowest *time.Duration, since time.Time) {
		mu.Lock()
		defer mu.Unlock()
		*slowest = max(*slowest, time.Since(since))
	}
	var running sync.WaitGroup
	running.Go(func() {
		for ; flood.Err() == nil; time.Sleep(20 * time.Millisecond) {
			asked := time.Now()
			_, _ = idle.Ask(flood, &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{}}})
			note(&slowestQuery, asked)
		}
	})
	worker := c.dial(c.gateways...)
	for n := 0; flood.Err() == nil; n++ {
		running.Go(func() {
			id := fmt.Sprint(n)
			if callAlone(t, worker, id, "note") != nil {
				return // it was refused, as an overload allows
			}
			committed := time.Now()
			eventually(maxWait, func() bool { effects, _ := c.shop.seen(); return slices.Contains(effects, "note "+id) })
			note(&slowestEffect, committed)
		})
		time.Sleep(50 * time.Millisecond)
	}
	floodEnded()
	running.Wait()
	report := t.Logf
	if slowestEffect > time.Second+3*slowestQuery {
		report = t.Errorf
	}
	report("an effect came %v after its commit. The orderer answered every query on another connection within %v", slowestEffect, slowestQuery)
}
