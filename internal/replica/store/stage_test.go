package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
