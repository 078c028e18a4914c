package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sluice/internal/replica/core"
)

const largeRows = 40

// largeCheckpoint deletes the row "a", and has a chunk for each of its other rows.
func largeCheckpoint() *core.Checkpoint {
	c := checkpoint(2, map[string][]byte{"a": nil})
	for i := range largeRows {
		c.Rows.Put(fmt.Append(nil, "b", i), bytes.Repeat([]byte("x"), 300<<10))
	}
	return c
}

func describe(s *Store, at core.Position) string {
	rows := 0
	s.Scan([]byte("b"), func(_, _ []byte) { rows++ })
	return fmt.Sprintf("at %d: %s%d more", at.Index, list(s, "a"), rows)
}

const before, after = "at 1: a=1 0 more", "at 2: 40 more"

// Pebble panics on a batch of 4 GiB.
func TestALargeCheckpointIsNotSavedAsOneBatch(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, _, err := Open(Config{FS: fs, Dir: "/", CacheBytes: 1 << 20, MaxBatch: 1 << 20, Logger: slog.Default()})
	must(t, err)
	defer s.Close()
	must(t, s.Save(checkpoint(1, map[string][]byte{"a": {'1'}})))
	must(t, s.Save(largeCheckpoint()))
	if s.db.largestBatch > 1<<20 {
		t.Errorf("a batch had %d bytes", s.db.largestBatch)
	}
	if got := describe(open(t, fs.CrashClone(vfs.CrashCloneCfg{}))); got != after {
		t.Errorf("got %q, want %q", got, after)
	}
}

func TestALargeCheckpointIsSavedAllOrNothing(t *testing.T) {
	c := largeCheckpoint()
	for name, crash := range map[string]struct {
		at   func(*database) error
		want string
	}{
		"before the marker": {func(*database) error { return nil }, before},
		"after the marker":  {func(db *database) error { return db.commitStaged(c.At) }, after},
		"half applied": {func(db *database) error {
			return errors.Join(db.commitStaged(c.At), db.write(c.Rows[:largeRows/2], nil))
		}, after},
	} {
		fs := vfs.NewCrashableMem()
		s, _ := open(t, fs)
		must(t, s.Save(checkpoint(1, map[string][]byte{"a": {'1'}})))
		must(t, s.db.stage(c.Rows))
		must(t, crash.at(s.db))
		must(t, s.db.flush())
		s, at := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		if got := describe(s, at); got != crash.want {
			t.Errorf("%s: got %q, want %q", name, got, crash.want)
		}
		if chunk, _ := get(s.db, append([]byte("chunk/"), make([]byte, 8)...)); chunk != nil {
			t.Errorf("%s: a staged chunk is left", name)
		}
	}
}

// The previous release reads the position, and knows nothing of the marker.
func TestAStagedCheckpointHasNoPositionUntilItIsApplied(t *testing.T) {
	s, _ := open(t, vfs.NewCrashableMem())
	must(t, s.Save(checkpoint(1, map[string][]byte{"a": {'1'}})))
	c := largeCheckpoint()
	must(t, s.db.stage(c.Rows))
	must(t, s.db.commitStaged(c.At))
	if at, err := position(s.db); err == nil {
		t.Errorf("rows that may be a mix of two checkpoints pass for those of %v", at)
	}
	must(t, s.db.unstage())
	if at, err := position(s.db); err != nil || at != c.At {
		t.Errorf("the position is %v, %v", at, err)
	}
}

// The power fails before each sync and each removal of a file, also while an earlier failure is being mended.
func TestALargeCheckpointIsAllOrNothingWheneverThePowerFails(t *testing.T) {
	c := checkpoint(2, map[string][]byte{"a": nil})
	const rows = 60 // of which several memtables fill, both as they are staged and as they are applied
	for i := range rows {
		c.Rows.Put(fmt.Append(nil, "b", i), bytes.Repeat([]byte("x"), 500<<10))
	}
	fs := vfs.NewCrashableMem()
	s, _ := open(t, fs)
	must(t, errors.Join(s.Save(checkpoint(1, map[string][]byte{"a": {'1'}})), s.Close()))

	seen := map[string]bool{}
	for i, crashed := range crashes(t, fs, func(s *Store, _ core.Position) { must(t, s.Save(c)) }) {
		var mended string
		again := crashes(t, crashed, func(s *Store, at core.Position) { mended = describe(s, at) })
		if seen[mended] = true; mended != before && mended != fmt.Sprintf("at 2: %d more", rows) {
			t.Fatalf("crash %d leaves %q", i, mended)
		}
		crashes(t, again[len(again)*2/3], func(s *Store, at core.Position) {
			if got := describe(s, at); got != mended {
				t.Errorf("crash %d leaves %q, and after a second crash %q", i, mended, got)
			}
		})
	}
	if len(seen) != 2 {
		t.Errorf("the crashes left only %v", seen)
	}
}

// crashes opens a store and uses it, and returns what a power failure would have left at each step.
func crashes(t *testing.T, fs *vfs.MemFS, use func(*Store, core.Position)) (clones []*vfs.MemFS) {
	var mu sync.Mutex
	watched := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRemove {
			mu.Lock()
			defer mu.Unlock()
			clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	s, at, err := Open(Config{FS: watched, Dir: "/", CacheBytes: 1 << 20, MaxBatch: 1 << 20, Logger: slog.Default()})
	must(t, err)
	use(s, at)
	must(t, s.Close())
	return clones
}
