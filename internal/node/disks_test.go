package node_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/node"
	"sluice/internal/replica"
)

func TestABackupHasACommitThatWasConfirmedJustBeforeIt(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	stop := c.alone(vfs.NewMem())
	c.backUpAlone() // so that there is an older checkpoint
	c.once("last", "mail", "{'key':'1'}")
	backup := c.backUpAlone()
	stop()

	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(t, node.Restore(disk, bytes.NewReader(backup)))
	c.alone(disk.FS)
	c.open()
	c.curl("Begin", "{'workflow':'last','attempt':2}").has("outcome.state", "COMMITTED")

	disk.FS = fullDisk{vfs.NewMem()}
	if err := node.Restore(disk, bytes.NewReader(backup)); err == nil || strings.Contains(err.Error(), "damaged") {
		t.Errorf("restoring a good backup onto a full disk: %v", err)
	}
}

func (c *cluster) backUpAlone() []byte {
	var backup bytes.Buffer
	c.await("there is a backup", func() bool {
		backup.Reset()
		return replica.Backup(c.t.Context(), c.config.Replicas[1], nil, &backup) == nil
	})
	return backup.Bytes()
}

// fullDisk has no room for a table.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestRecoveryIsRefusedWithAListThatLeavesOutTheLiveMajority(t *testing.T) {
	t.Parallel()
	c, disk := prepare(t), vfs.NewMem()
	stopReplicas := c.launch(replica.Config{Found: true}, disk)
	c.once("w", "mail", "{'key':'1'}")
	stopAll(c.stops, stopReplicas)

	survivor := replica.Config{ID: 1, Dir: "data", FS: disk, Peers: map[uint64]string{1: "127.0.0.1:1"}, CacheBytes: 1 << 20}
	if _, err := node.Recover(t.Context(), survivor, true); err == nil || !strings.Contains(err.Error(), "[1 2 3]") {
		t.Errorf("got %v", err)
	}
}

// startDisks runs a replica on each disk, with no gateway, and waits until the first gives a reason for waiting.
func (c *cluster) startDisks(reason string, disks ...vfs.FS) {
	peers := map[uint64]string{}
	var configs []replica.Config
	for i, disk := range disks {
		config := replica.Config{
			ID: uint64(i + 1), Peers: peers, Listener: c.listen(),
			FS: disk, Dir: "data", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		}
		peers[config.ID] = config.Listener.Addr().String()
		configs = append(configs, config)
	}
	for _, config := range configs {
		c.serve(func(ctx context.Context) error { return node.RunReplica(ctx, config) })
	}
	c.await("replica 1 waits "+reason, func() bool {
		status, err := replica.Ask(c.t.Context(), peers[1], nil)
		return err == nil && strings.Contains(status.Waiting, reason)
	})
}

func TestADamagedDiskIsNotReportedAsANewOne(t *testing.T) {
	t.Parallel()
	c, disk := prepare(t), vfs.NewMem()
	must(t, node.Found(replica.Config{ID: 1, Dir: "data", FS: disk, CacheBytes: 1 << 20}))
	must(t, disk.RemoveAll("data/data/log"))
	c.startDisks("damaged", disk, vfs.NewMem(), vfs.NewMem())
}

func TestASecondSurvivorOfFiveIsNamedAsTheObstacleAfterARecovery(t *testing.T) {
	t.Parallel()
	c, old, recovered := prepare(t), vfs.NewMem(), vfs.NewMem()
	stop := c.alone(old)
	c.once("w", "mail", "{'key':'1'}")
	stop()
	// Make that disk replica 4 of five.
	must(t, old.Remove("data/data/MEMBERS"))
	format, err := old.Create("data/data/FORMAT", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = format.Write([]byte("sluice format 3, replica 4\n"))
	must(t, err)
	must(t, format.Close())

	must(t, node.Found(replica.Config{ID: 5, Dir: "data", FS: recovered, CacheBytes: 1 << 20}))
	c.startDisks("empty every disk but the recovered one", vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), old, recovered)
}
