package replica_test

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sluice/internal/lab/knownbug"
	"sluice/internal/replica"
)

// As TestFullDiskStopsOneReplicaCleanly, but the replica is sending a backup when its manifest cannot be written.
func TestAReplicaThatIsSendingABackupStopsWhenItsDiskIsFull(t *testing.T) {
	if knownbug.Open(t, "manifest-error") {
		return
	}
	f := prepare(t, 3)
	var full atomic.Bool
	f.Configs[1].CopyRate = 10 << 10 // so that the backup lasts
	f.Configs[1].FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
	f.start()
	f.write(3000)
	go replica.Backup(t.Context(), f.Addrs[1], nil, io.Discard)
	time.Sleep(2 * time.Second)
	full.Store(true)
	f.write(2000)
	if err := f.Exit(1); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Run returned %v", err)
	}
}
