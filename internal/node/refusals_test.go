package node_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

func TestAWorkerOfAnOlderSDKIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := start(t)
	for _, level := range []uint32{0, wire.OldestWorkerLevel - 1} {
		k := c.bareWorker("old", level)
		begin := &api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: "w", Attempt: 1, Lease: k.lease}}}
		for _, response := range []*api.Response{k.take(0, &api.Offer{}), k.ask(begin)} {
			if refusal := response.GetError(); !strings.HasSuffix(refusal.GetMessage(), "upgrade its SDK") || refusal.Retryable {
				t.Errorf("at level %d it gets %v", level, response)
			}
		}
	}
	if refusal := c.bareWorker("last release", wire.OldestWorkerLevel).take(0, &api.Offer{}).GetError(); refusal != nil {
		t.Errorf("a worker of the last release gets %v", refusal)
	}
}

func TestARestoredClusterTakesNoWorkUntilItIsOpened(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	stopReplicas := c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.once("before", "note", "{'key':'1'}")
	backup := c.backUp()
	c.once("lost", "note", "{'key':'2'}")
	for _, stop := range append(c.stops, stopReplicas...) {
		stop()
	}
	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	c.launch(replica.Config{}, disk.FS)

	for method, body := range map[string]string{
		"Begin": "{'workflow':'lost'}", "Submit": "{'workflow':'lost','name':'job'}", "Signal": "{'workflow':'lost'}",
	} {
		c.curl(method, body).fails(http.StatusServiceUnavailable, "UNAVAILABLE", "sluice open")
	}
	worker := c.bareWorker("w", wire.Level)
	if refusal := worker.take(0, &api.Offer{}).GetError(); refusal != nil {
		t.Errorf("a worker that starts gets %v", refusal)
	}
	if refusal := worker.take(1, &api.Offer{}).GetError(); !refusal.GetRetryable() {
		t.Errorf("a worker gets %v", refusal)
	}
	c.curl("GetOutcome", "{'workflow':'before'}").has("state", "COMMITTED")
	c.open()
	c.once("after", "note", "{'key':'3'}")
}

// filling is a disk whose room a test sets.
type filling struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f filling) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40}, nil
}

func TestNewWorkIsRefusedWhileAMajorityLacksRoomOnDisk(t *testing.T) {
	t.Parallel()
	c, disk := prepare(t), filling{vfs.NewMem(), new(atomic.Bool)}
	stopReplicas := c.launch(replica.Config{Found: true}, disk)
	c.once("first", "note", "{'key':'1'}")
	begun := c.begin("begun")
	disk.isFull.Store(true)
	stopReplicas[2]()
	c.await("the status says so", func() bool { return c.curl("GetStatus", "{'members':true}").Get("short_of_disk").Str == "the orderer" })
	c.curl("Begin", "{'workflow':'new'}").fails(http.StatusTooManyRequests, "OVERLOADED", "nearly full")
	c.curl("Submit", "{'workflow':'new','name':'job'}").fails(http.StatusTooManyRequests, "OVERLOADED", "nearly full")
	begun.commit().has("outcome.state", "COMMITTED")

	disk.isFull.Store(false)
	c.await("there is room again", func() bool { return c.curl("Begin", "{'workflow':'probe'}").Get("code").Str == "" })
}
