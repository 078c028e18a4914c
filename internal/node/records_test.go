package node_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
)

// The backup is restored to one replica, so the other two get their records in a snapshot.
func TestEmbeddedRecordsAndTheirIndexesAreInBackupsAndSnapshots(t *testing.T) {
	t.Parallel()
	c, limits := prepare(t, "record_memory = '1ms'"), core.DefaultLimits()
	c.text += "[records.orders]\nindex = ['by']\n"
	c.configure()
	limits.CheckpointTime = 100 * time.Millisecond
	stopReplicas := c.launch(replica.Config{Found: true, Limits: limits}, vfs.NewMem())
	for i, by := range []string{"ada", "bob", "ada", "ada"} {
		c.once(fmt.Sprint("put ", i), "orders.put", fmt.Sprintf("{'key':'%d','value':{'by':'%s'}}", i, by))
	}
	c.backUp() // so that what follows changes rows that are on disk
	c.once("delete", "orders.delete", "{'key':'2'}")
	backup := c.backUp()
	c.once("lost", "orders.delete", "{'key':'0'}")
	for _, stop := range slices.Concat(c.stops, stopReplicas) {
		stop()
	}

	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	stopReplicas = c.launch(replica.Config{Limits: limits}, disk.FS)
	for id, address := range c.config.Replicas {
		c.await(fmt.Sprint("replica ", id, " has caught up"), func() bool {
			status, err := replica.Ask(t.Context(), address, nil)
			return err == nil && status.CaughtUp
		})
	}
	backup = c.backUp() // which is replica 2's
	for _, stop := range slices.Concat(c.stops, stopReplicas) {
		stop()
	}

	disk.FS = vfs.NewMem()
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	c.launch(replica.Config{}, disk.FS)
	c.open()
	w := c.begin("read")
	w.call("orders.find", "{'field':'by','equals':'ada'}").has("answer.value.#.key", `["0","3"]`)
	w.call("orders.get", "{'key':'1'}").has("answer.value.by", "bob")
	w.commit().has("outcome.state", "COMMITTED")
}

func TestOnlyATokenThatMayWriteDeclaresACollection(t *testing.T) {
	t.Parallel()
	as := guarded(t)
	declare := func(holder string, index ...string) (client.Records[int], *client.Client, error) {
		c, app := as[holder], &client.App{}
		records := client.NewRecords[int](app, client.Collection{Name: "orders", Index: index})
		worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1], TLS: c.clientTLS(), Token: c.token})
		if err == nil {
			t.Cleanup(func() { worker.Close() })
		}
		return records, worker, err
	}
	refused := func(err error, words string) {
		if t.Helper(); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	_, _, err := declare("ann's reader")
	refused(err, "may not write")
	_, _, err = declare("ann", "by")
	must(t, err)
	_, _, err = declare("ann's reader", "state")
	refused(err, "may not write")
	records, worker, err := declare("ann's reader", "by")
	must(t, err)
	_, err = client.Run(t.Context(), worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return nil, records.Set(ctx, tx, "1", 1)
	})
	refused(err, "no tool named")
}
