package node_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
)

// startDraining tells the first gateway to stop, and returns once it says so. wait returns when it has.
func (c *cluster) startDraining() (wait func()) {
	var stopping sync.WaitGroup
	stopping.Go(c.stops[0])
	c.await("it drains", func() bool {
		r, err := http.Get("http://" + c.gateways[0] + "/ready")
		must(c.t, err)
		r.Body.Close()
		return r.StatusCode == http.StatusServiceUnavailable
	})
	return stopping.Wait
}

func drainable(t *testing.T, changes ...string) *cluster {
	c := prepare(t)
	c.configure(changes...)
	c.config.Drain = maxWait
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.status()
	return c
}

func TestADrainWaitsForAnAttemptThatCannotMove(t *testing.T) {
	c := drainable(t)
	open := c.begin("open")
	stopped := c.startDraining()
	c.curl("Begin", "{'workflow':'late'}").fails(http.StatusServiceUnavailable, "UNAVAILABLE", "shutting down")
	time.Sleep(time.Second) // in which a gateway that did not wait would be gone
	open.call("note", "{'key':'1'}")
	open.commit().has("outcome.state", "COMMITTED")
	stopped()
	c.delivered("note 1")
}

func TestADrainWaitsForADeliveryThatCannotBeResent(t *testing.T) {
	c := drainable(t)
	arrived, release := c.shop.stall("/page")
	defer release()
	c.once("sent", "page", "{'key':'1'}")
	<-arrived
	stopped := c.startDraining()
	time.AfterFunc(time.Second, release)
	stopped()
	c.status().has("parked", "0", "held_effects", "0")
	c.delivered("page 1")
}

func TestADrainWhileCredentialsAreRejectedParksNothing(t *testing.T) {
	c := drainable(t, "retry_statuses = [503]", "retry_statuses = [401]")
	c.shop.fail("/page", http.StatusUnauthorized)
	arrived, release := c.shop.stall("/page")
	c.once("rejected", "page", "{'key':'1'}")
	<-arrived
	release()
	c.startDraining()()
	c.shop.fail("/page", 0)
	c.delivered("page 1")
}

func TestADrainDoesNotMoveAWorkerInTheMiddleOfACallThatCannotBeResent(t *testing.T) {
	c := drainable(t, "[tools.sit]", "[tools.sit]\ndedupe = 'none'")
	arrived, release := c.shop.stall("/sit")
	defer release()
	address, switchOver := c.switchboard()
	worker, done := c.dial(address), make(chan error, 1)
	go func() {
		_, err := client.Run(t.Context(), worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "sit", client.Args{"key": "1"})
		})
		done <- err
	}()
	<-arrived
	time.AfterFunc(time.Second, release) // several heartbeats into the drain
	switchOver()
	must(t, <-done)
	c.delivered("sit 1")
	c.status().has("parked", "0", "aborted", "0")
}

func TestADrainWaitsForTheWholeTimeoutOfACallThatCannotBeResent(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := drainable(t, "[tools.sit]", "[tools.sit]\ndedupe = 'none'", "[services.shop]", "[services.shop]\ntimeout = '25s'")
		arrived, release := c.shop.stall("/sit")
		defer release()
		address, switchOver := c.switchboard()
		slow, other, done := c.dial(address), c.dial(address), make(chan error, 2)
		call := func(worker *client.Client, tool string) {
			_, err := client.Run(t.Context(), worker, client.Workflow{ID: tool}, func(ctx context.Context, tx *client.Tx) (any, error) {
				return client.Call[any](ctx, tx, tool, client.Args{"key": "1"})
			})
			done <- err
		}
		go call(slow, "sit")
		<-arrived
		time.AfterFunc(time.Second, func() { call(other, "note") })
		time.AfterFunc(15*time.Second, release)
		switchOver()
		must(t, errors.Join(<-done, <-done))
		c.delivered("note 1", "sit 1") // so the other worker has not waited
		c.status().has("parked", "0", "aborted", "0")
	})
}

func TestAGatewayThatCannotJoinSaysWhy(t *testing.T) {
	c := prepare(t)
	c.config.Catalog.Tools["mail"].Name = strings.Repeat("x", link.MaxCommands)
	c.config.Listener, c.config.Replicas = c.listen(), map[uint64]string{1: "127.0.0.1:1"}
	if err := node.RunGateway(t.Context(), c.config); !errors.Is(err, leaderclient.ErrTooLarge) {
		t.Errorf("got %v, want %v", err, leaderclient.ErrTooLarge)
	}
}

func (c *cluster) backUp() []byte {
	since := c.status().Get("clock_us").Int()
	c.await("a checkpoint has all that", func() bool { return c.status().Get("clock_us").Int() > since+2e6 })
	var backup bytes.Buffer
	c.await("there is a backup", func() bool {
		backup.Reset()
		return replica.Backup(c.t.Context(), c.config.Replicas[2], nil, &backup) == nil
	})
	return backup.Bytes()
}

func TestARestoreRepeatsNoEffectAndReusesNoKey(t *testing.T) {
	c, limits := prepare(t), core.DefaultLimits()
	c.configure(`dedupe = "none"`, "dedupe = 'none'\ntimeout = '5m'")
	limits.CheckpointTime = 100 * time.Millisecond
	stopReplicas := c.launch(replica.Config{Found: true, Limits: limits}, vfs.NewMem())
	c.once("early", "put", "{'key':'a','n':1}")
	c.drain()
	arrived, release := c.shop.stall("/page")
	defer release()
	c.shop.fail("/mail", http.StatusServiceUnavailable)
	c.once("paged", "page", "{'key':'1'}")
	<-arrived
	c.once("mailed", "mail", "{'key':'1'}")
	c.once("queued", "page", "{'key':'2'}") // never given to a relay, as far as the backup knows
	open := c.begin("open")
	open.call("charge", "{'key':'ann','n':1}")
	open.call("balance", "{'key':'ann'}").has("answer.value", "99")
	backup := c.backUp()

	// The future that the backup does not have.
	release()
	c.shop.fail("/mail", 0)
	open.commit().has("outcome.state", "COMMITTED")
	c.once("rewritten", "put", "{'key':'a','n':2}")
	c.once("lost", "note", "{'key':'1'}")
	c.once("charged again", "charge", "{'key':'ann','n':2}")
	before := c.delivered("a=1", "ann-2", "page 1", "page 2", "mail 1", "ann-1", "a=2", "note 1")
	lastEpoch := c.status().Get("epoch").Int()
	for _, stop := range slices.Concat(c.stops, stopReplicas) {
		stop()
	}

	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	flipped := bytes.Clone(backup)
	flipped[len(flipped)/2] ^= 1
	for flaw, file := range map[string][]byte{"cut": backup[:len(backup)-9], "damaged": flipped, "empty": nil} {
		if node.Restore(disk, bytes.NewReader(file)) == nil {
			t.Fatalf("a backup that is %s is restored", flaw)
		}
	}
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	if node.Restore(disk, bytes.NewReader(backup)) == nil {
		t.Fatal("a restore replaces data")
	}
	c.launch(replica.Config{}, disk.FS)
	c.open()
	c.resendAll()

	c.curl("GetOutcome", "{'workflow':'early'}").has("state", "COMMITTED")
	c.curl("GetOutcome", "{'workflow':'lost'}").has("state", "UNKNOWN")
	for _, workflows := range [][]string{{"open", "paged"}, {"queued"}} {
		c.await("they are parked", func() bool { return c.status().Get("parked").Int() == int64(len(workflows)) })
		for _, workflow := range workflows {
			parked := response{Result: c.curl("ListParked", "{}").Get("parked.#(workflow==" + workflow + ")"), t: t}.has("in_doubt", "true")
			c.curl("Resolve", "{'round':"+parked.Get("round").Raw+",'effect':"+parked.Get("effect").Raw+",'action':'DONE'}")
		}
	}
	w := c.begin("new")
	w.call("get", "{'key':'a'}").has("answer.value", "2")
	w.call("balance", "{'key':'ann'}").has("answer.value", "97")
	w.call("note", "{'key':'2'}")
	if epoch := w.commit().has("outcome.state", "COMMITTED").Get("outcome.epoch").Int(); epoch < 1000*lastEpoch {
		t.Errorf("epoch %d is too close to the old cluster's %d, whose keys could come up again", epoch, lastEpoch)
	}
	c.delivered(append(before, "note 2")...)
}

func TestARestoredRecordWithAWriteOwedIsRefusedUntilThatIsSettled(t *testing.T) {
	t.Parallel()
	c, limits := prepare(t), core.DefaultLimits()
	limits.CheckpointTime = 100 * time.Millisecond
	stopReplicas := c.launch(replica.Config{Found: true, Limits: limits}, vfs.NewMem())
	c.shop.fail("/writes", http.StatusServiceUnavailable)
	c.once("owed", "put", "{'key':'a','n':1}")
	backup := c.backUp()
	c.shop.fail("/writes", 0)
	c.once("moved on", "put", "{'key':'a','n':2}")
	c.delivered("a=1", "a=2")
	for _, stop := range slices.Concat(c.stops, stopReplicas) {
		stop()
	}
	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	c.shop.fail("/writes", http.StatusServiceUnavailable)
	c.launch(replica.Config{}, disk.FS)
	c.open()

	refused := func(workflow string) {
		t.Helper()
		w := c.begin(workflow)
		w.call("get", "{'key':'a'}").fails(http.StatusConflict, "EXTERNAL_WRITE", "stock/a")
		w.call("put", "{'key':'a','n':9}").fails(http.StatusConflict, "EXTERNAL_WRITE", "stock/a")
		w.call("get", "{'key':'b'}").has("answer.value", "10")
		w.commit().has("outcome.state", "COMMITTED")
	}
	refused("while it is withheld")
	c.resendAll()
	refused("while it is resent")
	c.shop.fail("/writes", 0)
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	refused("while it is parked")

	effect := c.curl("ListParked", "{}").has("parked.0.workflow", "owed").Get("parked.0.effect").String()
	c.curl("Resolve", "{'round':2,'effect':"+effect+",'action':'DONE'}")
	w := c.begin("settled")
	w.call("get", "{'key':'a'}").has("answer.value", "2")
	w.call("put", "{'key':'a','n':3}")
	w.commit().has("outcome.state", "COMMITTED")
	c.delivered("a=1", "a=2", "a=3")
}
