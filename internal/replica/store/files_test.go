package store

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowToClose stands for a busy machine, on which the goroutines that close tables are late.
type slowToClose struct {
	vfs.FS
	open, most atomic.Int32
}

func (fs *slowToClose) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	fs.most.Store(max(fs.most.Load(), fs.open.Add(1)))
	return countedFile{file, func() { time.Sleep(time.Millisecond); fs.open.Add(-1) }}, nil
}

// outOfFiles opens nothing before a time.
type outOfFiles struct {
	vfs.FS
	until time.Time
}

func (fs outOfFiles) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if time.Now().Before(fs.until) {
		return nil, fmt.Errorf("open %s: %w", name, syscall.EMFILE)
	}
	return fs.FS.Open(name, options...)
}

func TestATableWaitsWhileItsProcessHasNoFileToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		_, err := disk.Create("1.sst", vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = boundOpenTables(outOfFiles{disk, time.Now().Add(time.Second)}, 1).Open("1.sst")
		must(t, err)
		if _, err = boundOpenTables(outOfFiles{disk, time.Now().Add(time.Hour)}, 1).Open("1.sst"); err == nil {
			t.Error("it has waited for an hour")
		}
	})
}

func TestTablesThatWaitToBeClosedCountAsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tables, limit = 200, 128 // of which a replica gives half to its checkpoint
		fs := &slowToClose{FS: vfs.NewMem()}
		filled, err := pebble.Open("db", &pebble.Options{FS: fs.FS, DisableAutomaticCompactions: true, L0StopWritesThreshold: tables})
		must(t, err)
		for i := range tables {
			key := fmt.Appendf(nil, "r%03d", i)
			must(t, filled.Set(key, key, pebble.NoSync))
			must(t, filled.Flush())
		}
		must(t, filled.Close())

		db, err := openDatabase(Config{FS: fs, CacheBytes: 1 << 20, MaxOpenTables: limit / 2, Logger: slog.Default()}, "db")
		must(t, err)
		rows := 0
		must(t, scan(db, nil, nil, func(_, _ []byte) bool { rows++; return true }))
		must(t, db.close())
		if most := fs.most.Load(); rows != tables || most > limit*3/4 {
			t.Errorf("%d rows were read, with up to %d tables open", rows, most)
		}
	})
}
