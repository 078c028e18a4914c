package node_test

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
)

// restoredAs starts a cluster from c's backup, beside c.
func (c *cluster) restoredAs(name string) *cluster {
	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(c.t, node.Restore(disk, bytes.NewReader(c.backUp())))
	restored, limits := *c, core.DefaultLimits()
	restored.config.Cluster, limits.CheckpointTime = name, 100*time.Millisecond
	restored.launch(replica.Config{Cluster: name, Limits: limits}, disk.FS)
	return &restored
}

func TestACopyUnderAnotherNameTakesNoWorkUntilItHasAConfiguration(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.once("real", "mail", "{'key':'real'}")
	c.drain()
	const begin = "{'workflow':'test','attempt':1}"
	staging := c.restoredAs("staging")
	staging.curl("Begin", begin).fails(http.StatusForbidden, "CODE_UNSPECIFIED", "config apply")
	staging = staging.restoredAs("staging") // whose backup still has the original's services
	staging.curl("Begin", begin).fails(http.StatusForbidden, "CODE_UNSPECIFIED", "config apply")
	if told := staging.line().ask(&api.Request{Body: &api.Request_Register{Register: &api.Register{}}}); !strings.Contains(told.GetError().GetMessage(), "config apply") {
		t.Errorf("a worker, whose declarations would make another version, is told %v", told)
	}
	staging.curl("GetOutcome", "{'workflow':'real'}").has("state", "COMMITTED")

	must(t, staging.apply(false))
	staging.open()
	staging.once("test", "mail", "{'key':'test'}")
	staging.delivered("mail real", "mail test")
}

func TestABackupWhoseDateHasChangedIsRefused(t *testing.T) {
	t.Parallel()
	backup := start(t).backUp()
	backup[regexp.MustCompile(`taken at \d+`).FindIndex(backup)[1]-1] ^= 1
	if node.Restore(replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}, bytes.NewReader(backup)) == nil {
		t.Fatal("it is restored")
	}
}
