package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"sluice/internal/replica/core"
)

// ErrStillOpen means that a failed database did not close, so that only a new
// process can safely use its directory.
var ErrStillOpen = errors.New("the checkpoint could not be closed")

const (
	closeWait = 2 * time.Second
	// A table's filter is read whole when it is not in the cache, so tables are small, and therefore many.
	tableBytes    = 4 << 20
	maxOpenTables = 16_384
)

// database is a Pebble instance whose failures come back as errors. Pebble
// itself retries a flush to a full disk for ever, and ends the process when it
// cannot write its manifest.
type database struct {
	*pebble.DB
	logger  *slog.Logger
	filters filters                     // of the swept rows, and
	probed  [len(core.Probed{})]filters // of the probed ones

	largestBatch int // of rows, in bytes

	calls  sync.WaitGroup
	once   sync.Once
	failed chan struct{}
	err    error
}

func openDatabase(cfg Config, path string) (*database, error) {
	db := &database{logger: cfg.Logger, failed: make(chan struct{})}
	tables := max(leastOpenTables, min(maxOpenTables, cmp.Or(cfg.MaxOpenTables, maxOpenTables)))
	options := &pebble.Options{
		FS:                 boundOpenTables(cfg.FS, tables),
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// The Raft log is the write-ahead log. A checkpoint is durable once flushed.
		DisableWAL:                 true,
		CacheSize:                  cfg.CacheBytes,
		MaxOpenFiles:               tables,
		MemTableSize:               16 << 20,
		L0CompactionThreshold:      4,
		L0StopWritesThreshold:      64,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     db,
		EventListener: &pebble.EventListener{
			BackgroundError: db.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { db.fail(info.Details) },
		},
	}
	options.Experimental.FileCacheShards = min(runtime.GOMAXPROCS(0), tables/leastOpenTables) // each rounds its share up
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.TargetFileSizes[i] = tableBytes
	}
	err := db.guard(func() (err error) {
		db.DB, err = pebble.Open(path, options)
		return err
	})
	if err == nil {
		return db, nil
	}
	// Unless the system refused something, it is the files that make no sense.
	if _, refused := errors.AsType[syscall.Errno](err); !refused || errors.Is(err, fs.ErrNotExist) {
		err = damaged(err)
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", path, err), db.close())
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) {
		return damaged(err)
	}
	return err
}

func damaged(err error) error {
	if errors.Is(err, core.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", core.ErrDamaged, err)
}

func (db *database) fail(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) {
		return
	}
	db.once.Do(func() {
		db.err = classify(err)
		close(db.failed)
	})
}

// guard runs a call that may never return once the database has failed.
func (db *database) guard(call func() error) error {
	done := make(chan error, 1)
	db.calls.Go(func() { done <- call() })
	select {
	case err := <-done:
		return classify(err)
	case <-db.failed:
		return db.err
	}
}

// flush makes all that is committed durable.
func (db *database) flush() error {
	var flushed <-chan struct{}
	if err := db.guard(func() (err error) { flushed, err = db.AsyncFlush(); return err }); err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-db.failed:
		return db.err
	}
}

func (db *database) close() error {
	done := make(chan error, 1)
	go func() {
		if db.calls.Wait(); db.DB != nil {
			done <- db.Close()
		}
		close(done)
	}()
	select {
	case err := <-done:
		return err
	case <-db.failed:
	}
	select {
	case <-done:
		return db.err
	case <-time.After(closeWait):
		return errors.Join(db.err, ErrStillOpen)
	}
}

func (db *database) Infof(string, ...any) {}

func (db *database) Errorf(format string, args ...any) {
	db.logger.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf may not return, so it parks its goroutine.
func (db *database) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = fmt.Errorf("pebble: %w", cause)
		}
	}
	db.fail(err)
	select {}
}
