package node_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// startFallible starts three replicas that may fail, and two gateways. It returns the errors as they come.
func (c *cluster) startFallible(disks map[uint64]vfs.FS) (failures chan error, stops []func()) {
	listeners, failures := map[uint64]net.Listener{}, make(chan error, len(disks))
	c.config.Replicas, c.gateways, c.stops = map[uint64]string{}, nil, nil
	for id := range disks {
		listeners[id] = c.listen()
		c.config.Replicas[id] = listeners[id].Addr().String()
	}
	for id, disk := range disks {
		config := replica.Config{
			ID: id, Peers: c.config.Replicas, Listener: listeners[id], Found: true,
			FS: disk, Dir: "data", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		}
		stops = append(stops, c.serve(func(ctx context.Context) error {
			failures <- node.RunReplica(ctx, config)
			return nil
		}))
	}
	c.addGateway()
	c.addGateway()
	return failures, stops
}

// poison breaks a real invariant: it poses as a home that has delivered an effect which nobody owed.
func (c *cluster) poison() (stop func()) {
	link := leaderclient.Dial(leaderclient.Config{Gateway: 99, Replicas: c.config.Replicas})
	home := &wire.Home{Number: 1, Group: 7, Replicas: []*wire.HomeReplica{{Id: 1, Address: "127.0.0.1:1"}}}
	_, err := link.Do(c.t.Context(), &wire.Command{Body: &wire.Command_AddHome{AddHome: home}})
	must(c.t, err)
	effect := &wire.Effect{Id: 1, Service: "shop", Links: &wire.Links{Home: 1, Resources: []string{"never/used"}}}
	item, _ := (&wire.Item{Kind: wire.Item_FINISHED, Effect: effect}).MarshalVT()
	chunk := &wire.Chunk{Number: 1, Items: append(binary.AppendUvarint(nil, uint64(len(item))), item...)}
	link.Send(&wire.Command{Body: &wire.Command_Chunks{Chunks: &wire.Chunks{Home: 1, Group: 7, Chunks: []*wire.Chunk{chunk}}}})
	return link.Close
}

func awaitPoison(t testing.TB, failures <-chan error) *core.PoisonedError {
	t.Helper()
	select {
	case err := <-failures:
		poisoned, ok := errors.AsType[*core.PoisonedError](err)
		if !ok || !strings.Contains(err.Error(), "When an assertion fails") {
			t.Fatalf("a replica ended with %v", err)
		}
		return poisoned
	case <-time.After(maxWait):
		t.Fatal("a replica goes on")
		return nil
	}
}

func emptyDisks() map[uint64]vfs.FS {
	return map[uint64]vfs.FS{1: vfs.NewMem(), 2: vfs.NewMem(), 3: vfs.NewMem()}
}

// startPoisonable starts a cluster. What it returns poisons that, calls whileDown, and gets out as an operator would.
func (c *cluster) startPoisonable() (poisonAndRecover func(whileDown func()) (committed uint64)) {
	t, disks := c.t, emptyDisks()
	failures, stopReplicas := c.startFallible(disks)
	return func(whileDown func()) uint64 {
		stopPoison := c.poison()
		first := awaitPoison(t, failures)
		if next := awaitPoison(t, failures); next.At != first.At { // the third may never hear that the entry is committed
			t.Fatalf("one replica stopped at %v, and another at %v", first.At, next.At)
		}
		whileDown()
		stopAll(c.stops, []func(){stopPoison}, stopReplicas)

		var survivor replica.Config
		for id, disk := range disks { // a majority have the entry
			config := replica.Config{ID: id, Dir: "data", FS: disk, Peers: c.config.Replicas, CacheBytes: 1 << 20}
			if found, _ := node.Recover(t.Context(), config, false); found.Poisoned != nil {
				survivor = config
			}
		}
		found, err := node.Recover(t.Context(), survivor, true)
		must(t, err)
		if found.Poisoned.At != first.At || found.End.Index != first.At.Index-1 {
			t.Fatalf("after a failure at %v it found %v", first.At, found)
		}
		disks = emptyDisks()
		disks[survivor.ID] = survivor.FS
		c.startFallible(disks)
		c.open()
		return found.Status.Committed
	}
}

func TestAnEntryThatStopsTheClusterIsLeftOutAndWhatIsOwedIsParked(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	poisonAndRecover := c.startPoisonable()
	c.once("early", "put", "{'key':'a','n':1}")
	c.drain()
	c.shop.fail("/mail", http.StatusTooManyRequests)
	c.once("owed", "mail", "{'key':'1'}")
	if committed := poisonAndRecover(func() {}); committed != 2 {
		t.Fatalf("the recovery found %d commits", committed)
	}
	c.shop.fail("/mail", 0)
	for _, workflow := range []string{"early", "owed"} {
		c.curl("GetOutcome", "{'workflow':'"+workflow+"'}").has("state", "COMMITTED")
	}
	c.await("the mail is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	c.resolveAfterTimeout("RETRY", c.curl("ListParked", "{}").has("parked.0.round", "1").Get("parked.0"))
	c.once("new", "note", "{'key':'2'}")
	c.delivered("a=1", "mail 1", "note 2")
}

func TestAnEntryThatStopsABusyClusterCostsNoConfirmedCommit(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	poisonAndRecover := c.startPoisonable()
	worker := c.dial(c.gateways...)
	var started atomic.Int64
	var confirmed sync.Map
	var load sync.WaitGroup
	for range 32 {
		load.Go(func() {
			for {
				id := fmt.Sprint(started.Add(1))
				if _, err := run(t, worker, client.Workflow{ID: id}, func(s *script) any { return s.call("note", id, 0) }); err != nil {
					return
				}
				confirmed.Store(id, true)
			}
		})
	}
	c.await("the load is under way", func() bool { return started.Load() > 300 })
	poisonAndRecover(func() {
		worker.Close()
		load.Wait()
	})
	// The survivor may not have noted that its last commits reached a majority. These did, since two replicas applied a later entry.
	for _, notice := range c.curl("ListParked", "{'limit':1000}").Get(`parked.#(service=="(recovery)")#`).Array() {
		c.curl("GetOutcome", "{'workflow':'"+notice.Get("workflow").Str+"'}").has("state", "OPEN")
		c.resolveAfterTimeout("DONE", notice)
	}
	for id := range confirmed.Range {
		c.curl("GetOutcome", fmt.Sprintf("{'workflow':'%s'}", id)).has("state", "COMMITTED")
	}
	effects, _ := c.shop.seen()
	for _, effect := range effects { // whether or not the worker heard of its commit
		c.curl("GetOutcome", "{'workflow':'"+strings.TrimPrefix(effect, "note ")+"'}").has("state", "COMMITTED")
	}
}
