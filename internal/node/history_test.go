package node_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/gateway/relay"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// alone starts a cluster of one replica on a disk, and two gateways.
func (c *cluster) alone(disk vfs.FS) (stop func()) {
	listener := c.listen()
	c.config.Replicas, c.gateways, c.stops = map[uint64]string{1: listener.Addr().String()}, nil, nil
	config := replica.Config{ID: 1, Peers: c.config.Replicas, Listener: listener, Found: true, FS: disk, Dir: "data", CacheBytes: 1 << 20}
	stopReplica := c.serve(func(ctx context.Context) error { return node.RunReplica(ctx, config) })
	c.addGateway()
	c.addGateway()
	return func() { stopAll(c.stops, []func(){stopReplica}) }
}

func stopAll(stops ...[]func()) {
	for _, stop := range slices.Concat(stops...) {
		stop()
	}
}

// Two copies of a log count the same positions, so a key that they could share has only those to differ in.
func TestACopyOfADiskSharesNoKeyWithItsOriginal(t *testing.T) {
	t.Parallel()
	c, original, clone := prepare(t), vfs.NewMem(), vfs.NewMem()
	stop := c.alone(original)
	c.status()
	stop()
	_, err := vfs.Clone(original, clone, "data", "data")
	must(t, err)
	var keys []string
	for _, disk := range []vfs.FS{original, clone} {
		stop := c.alone(disk)
		name, mail := c.sendMailAndShowIt()
		if _, sent := c.shop.answers[relay.SentKey(name, c.config.Catalog, mail)]; !sent {
			t.Fatal("the mail went out under another key")
		}
		mail.Id = 1 // as if both copies had made it at one position
		keys = append(keys, relay.SentKey(name, c.config.Catalog, mail))
		stop()
	}
	if keys[0] == keys[1] {
		t.Errorf("both have the key %s", keys[0])
	}
}

// sendMailAndShowIt returns the cluster's name, and the effect as it was delivered. The log shows only effects that are parked.
func (c *cluster) sendMailAndShowIt() (string, *wire.Effect) {
	c.shop.fail("/mail", http.StatusUnprocessableEntity)
	c.once("new", "mail", "{'key':'1'}")
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	link := leaderclient.Dial(leaderclient.Config{Gateway: 99 | wire.LocalGateway, Replicas: c.config.Replicas})
	defer link.Close()
	joined, err := link.Do(c.t.Context(), &wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Level: wire.Level}}})
	must(c.t, err)
	listed, err := link.Ask(c.t.Context(), &wire.Query{Body: &wire.Query_Parked{Parked: &api.ListParkedRequest{}}})
	must(c.t, err)
	c.shop.fail("/mail", 0)
	c.resolveAfterTimeout("RETRY", c.curl("ListParked", "{}").Get("parked.0"))
	c.drain()
	listed.Parked[0].Generation++
	return joined.Identity.Cluster, listed.Parked[0]
}

func TestAReplicaIsRefusedUnderAnotherNameOrWithOtherMembers(t *testing.T) {
	t.Parallel()
	c, disk := prepare(t), vfs.NewMem()
	c.config.Cluster = "prod"
	stopReplicas := c.launch(replica.Config{Cluster: "prod", Found: true}, disk)
	c.once("w", "mail", "{'key':'1'}")
	stopAll(c.stops, stopReplicas)
	for _, config := range []replica.Config{{Cluster: "prod"}, {Cluster: "staging", Peers: c.config.Replicas}} {
		config.ID, config.FS, config.Dir, config.Listener = 1, disk, "data", c.listen()
		ctx, cancel := context.WithTimeout(t.Context(), maxWait/4)
		if err := node.RunReplica(ctx, config); err == nil || !strings.Contains(err.Error(), `belongs to cluster "prod" with replicas [1 2 3]`) {
			t.Errorf("as %s with the peers %v: %v", config.Cluster, config.Peers, err)
		}
		cancel()
	}
}

func TestEveryReplicaRefusesAnotherClustersGateway(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.status()
	for _, config := range []leaderclient.Config{
		{Cluster: "staging", Replicas: c.config.Replicas},
		{Replicas: map[uint64]string{1: c.config.Replicas[1]}},
	} {
		config.Gateway = 1
		link := leaderclient.Dial(config)
		c.await("all refuse it", func() bool {
			return !slices.ContainsFunc(link.Replicas(t.Context()), func(r *api.Replica) bool { return r.State != api.Replica_WRONG_CLUSTER })
		})
		link.Close()
	}
}

func TestAnEmptyDiskIsNotTrusted(t *testing.T) {
	c := prepare(t)
	ctx, cancel := context.WithTimeout(t.Context(), maxWait/4)
	defer cancel()
	peers := map[uint64]string{2: "127.0.0.1:1", 3: "127.0.0.1:1"}
	config := replica.Config{ID: 1, Peers: peers, TrustDisk: true, FS: vfs.NewMem(), Dir: "data", Listener: c.listen()}
	if err := node.RunReplica(ctx, config); err == nil || !strings.Contains(err.Error(), "empty") {
		t.Errorf("got %v", err)
	}
}

func TestALoneSurvivorIsRecoveredWithItsWholeLogAndRepeatsNoEffect(t *testing.T) {
	t.Parallel()
	c, disk, limits := prepare(t), vfs.NewMem(), core.DefaultLimits()
	limits.CheckpointTime = time.Hour // so that all of it is in the log alone
	stopReplicas := c.launch(replica.Config{Found: true, Limits: limits}, disk)
	c.once("early", "put", "{'key':'a','n':1}")
	c.drain()
	c.shop.fail("/mail", http.StatusTooManyRequests)
	c.once("owed", "mail", "{'key':'1'}")
	open := c.begin("open")
	open.call("sit", "{'key':'1'}")
	var applied uint64
	for _, address := range c.config.Replicas {
		status, _ := replica.Ask(t.Context(), address, nil)
		applied = max(applied, status.Applied)
	}
	c.await("the survivor has all that", func() bool {
		status, _ := replica.Ask(t.Context(), c.config.Replicas[1], nil)
		return status.Applied > applied+1
	})
	survivor := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), Peers: c.config.Replicas, CacheBytes: 1 << 20}
	_, err := vfs.Clone(disk, survivor.FS, "data", "data")
	must(t, err)
	if _, err := node.Recover(t.Context(), survivor, true); err == nil || !strings.Contains(err.Error(), "is running") {
		t.Fatalf("beside a live majority: %v", err)
	}

	// The future that the survivor does not have.
	c.shop.fail("/mail", 0)
	open.commit().has("outcome.state", "COMMITTED")
	c.once("lost", "note", "{'key':'2'}")
	before := c.delivered("a=1", "mail 1", "sit 1", "note 2")
	stopAll(c.stops, stopReplicas)

	for _, acceptLoss := range []bool{false, true} {
		found, err := node.Recover(t.Context(), survivor, acceptLoss)
		must(t, err)
		if found.Status.Committed != 2 || found.Status.Open != 1 || time.Since(found.Written) > time.Hour {
			t.Fatalf("it found %v", found)
		}
	}
	c.launch(replica.Config{}, survivor.FS)
	c.open()
	for workflow, state := range map[string]string{"early": "COMMITTED", "owed": "COMMITTED", "open": "ABORTED", "lost": "UNKNOWN"} {
		c.curl("GetOutcome", "{'workflow':'"+workflow+"'}").has("state", state)
	}
	c.await("the mail and the undo are parked", func() bool { return c.status().Get("parked").Int() == 2 })
	for _, parked := range c.curl("ListParked", "{}").has("parked.#.in_doubt", "[true,true]").Get("parked").Array() {
		c.resolveAfterTimeout("GIVE_UP", response{Result: parked, t: t}.has("round", "1").Result)
	}
	c.once("new", "note", "{'key':'3'}")
	c.delivered(append(before, "note 3")...)
}
