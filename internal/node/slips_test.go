package node_test

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
)

// firstParked waits for that many parked effects, and returns the oldest.
func (c *cluster) firstParked(count int64) response {
	c.t.Helper()
	c.await("effects are parked", func() bool { return c.curl("ListParked", "{}").Get("parked.#").Int() == count })
	return response{Result: c.curl("ListParked", "{}").Get("parked.0"), t: c.t}
}

// A failed `sluice config > new.toml` leaves an empty file.
func TestAConfigurationWithNoToolsIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.curl("Configure", "{'text':''}").fails(http.StatusBadRequest, "INVALID", "no tools")
}

// The token's name is part of a workflow's id, so the same id would commit again on this gateway.
func TestAGatewayWithoutTokensRefusesAWorkerThatShowsOne(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.token = "sluice_OFANOTHERGATEWAY"
	if r := c.curl("Begin", "{'workflow':'w','attempt':1}"); r.status != http.StatusUnauthorized || !strings.Contains(r.Raw, "--tokens") {
		t.Errorf("got %d %s", r.status, r.Raw)
	}
}

func TestARestoreDoubtsARefusalThatMayHaveBeenRetriedSince(t *testing.T) {
	t.Parallel()
	c, limits := prepare(t), core.DefaultLimits()
	limits.CheckpointTime = 100 * time.Millisecond
	stopReplicas := c.launch(replica.Config{Found: true, Limits: limits}, vfs.NewMem())
	c.shop.fail("/page", http.StatusUnprocessableEntity)
	c.once("paged", "page", "{'key':'1'}")
	effect := c.firstParked(1).has("in_doubt", "false").Get("effect").Raw
	c.begin("open").call("sit", "{'key':'1'}")
	backup := c.backUp()

	c.shop.fail("/page", 0)
	c.curl("Resolve", "{'round':1,'action':'RETRY','effect':"+effect+"}")
	c.delivered("page 1", "sit 1")
	stopAll(c.stops, stopReplicas)

	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	c.launch(replica.Config{}, disk.FS)
	c.open()
	c.firstParked(2).has("workflow", "paged", "in_doubt", "true")
	for _, parked := range c.curl("ListParked", "{}").Get("parked").Array() {
		if !strings.Contains(parked.Get("reason").Str, "restored") {
			t.Errorf("its reason does not tell of the restore: %s", parked.Raw)
		}
	}
}

func TestRecoveryIsRefusedBesideAReplicaThatCannotBeUnderstood(t *testing.T) {
	t.Parallel()
	c, disk := prepare(t), vfs.NewMem()
	stopReplicas := c.launch(replica.Config{Found: true}, disk)
	c.once("w", "mail", "{'key':'1'}")
	stopAll(c.stops, stopReplicas)

	// A replica with TLS hangs up like this on a command that lacks --certs.
	stranger := c.listen()
	go func() {
		for conn, err := stranger.Accept(); err == nil; conn, err = stranger.Accept() {
			conn.Close()
		}
	}()
	peers := map[uint64]string{2: stranger.Addr().String(), 3: "127.0.0.1:1"}
	survivor := replica.Config{ID: 1, Dir: "data", FS: disk, Peers: peers, CacheBytes: 1 << 20}
	if _, err := node.Recover(t.Context(), survivor, true); err == nil || !strings.Contains(err.Error(), "--certs") {
		t.Errorf("beside a replica that may be running: %v", err)
	}

	stranger.Close()
	peers[2] = "127.0.0.1:1"
	if _, err := node.Recover(t.Context(), survivor, true); err != nil {
		t.Errorf("alone: %v", err)
	}
	if _, err := node.Recover(t.Context(), survivor, true); err == nil || !strings.Contains(err.Error(), "unrecovered") {
		t.Errorf("a second recovery would replace the only copy of the old data: %v", err)
	}
}

// The service kept this key for the old lifetime, whatever it does with keys from now on.
func TestALongerKeyLifetimeDoesNotReviveAKeyThatWasSentBefore(t *testing.T) {
	t.Parallel()
	c := start(t)
	lifetime := func(value string) []string {
		return []string{shopsKeyLifetime, "timeout = '2s'\nclock_error = '10ms'\nkey_lifetime = '" + value + "'\n"}
	}
	must(t, c.apply(false, lifetime("8s")...))
	c.shop.fail("/mail", http.StatusInternalServerError)
	arrived, release := c.shop.stall("/mail")
	c.once("before", "mail", "{'key':'1'}")
	<-arrived
	release()
	must(t, c.apply(false, lifetime("24h")...))
	if reason := c.firstParked(1).has("in_doubt", "true").Get("reason").Str; !strings.Contains(reason, "8s") {
		t.Errorf("it is parked because %s", reason)
	}
}

func TestAWrongChangeThatUnroutableAnEffectCanBeTakenBack(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/mail", http.StatusTooManyRequests)
	c.once("mailed", "mail", "{'key':'1'}")
	must(t, c.apply(true, "/mail", "/typo"))
	effect := c.firstParked(1).Get("effect").Raw
	must(t, c.apply(false))
	c.shop.fail("/mail", 0)
	c.curl("Resolve", "{'round':1,'action':'RETRY','effect':"+effect+"}")
	c.delivered("mail 1")
}

func TestAForcedChangeOfACollectionLeavesNoOldValueToBeRead(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.once("delivered", "put", "{'key':'a','n':1}")
	c.drain()
	c.shop.fail("/writes", http.StatusTooManyRequests)
	c.once("owed", "put", "{'key':'b','n':2}")
	must(t, c.apply(true, "/records/{@record}", "/records/new-{@record}")) // where there is no record yet

	w := c.begin("after")
	w.call("get", "{'key':'a'}").has("answer.kind", "OK", "answer.value", "")
	w.call("get", "{'key':'b'}").fails(http.StatusConflict, "EXTERNAL_WRITE", "stock/b")
	c.curl("Resolve", "{'round':1,'action':'GIVE_UP','effect':"+c.firstParked(1).Get("effect").Raw+"}")
	c.begin("settled").call("get", "{'key':'b'}").has("answer.kind", "OK", "answer.value", "")
}

// The other cluster knows none of the worker's ids, so it would commit them again.
func TestAWorkerDoesNotMoveToAnotherCluster(t *testing.T) {
	t.Parallel()
	prod, staging := start(t), prepare(t)
	staging.config.Cluster = "staging"
	staging.launch(replica.Config{Found: true, Cluster: "staging"}, vfs.NewMem())
	prod.gateways[1] = staging.gateways[0]
	address, switchOver := prod.switchboard()
	worker := prod.dial(address)
	run := func(ctx context.Context) error {
		_, err := client.Run(ctx, worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "mail", client.Args{"key": "1"})
		})
		return err
	}
	must(t, run(t.Context()))
	staging.once("ready", "mail", "{'key':'2'}")

	switchOver()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if run(ctx) == nil {
		t.Error("the other cluster served it")
	}
	staging.delivered("mail 2")
}
