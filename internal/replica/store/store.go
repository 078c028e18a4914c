package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica/core"
	"sluice/internal/replica/wal"
)

const (
	nameFormat = "%016x" // the highest is current
	incoming   = "incoming"
	// Each checkpoint is followed by a slice of the sweep and of the filters' filling, or by one for each sliceEvery that it spans.
	sliceEvery, maxSlices = 4 * time.Second, 8
	sweepRows             = 100_000 // in a slice
	// A large row counts as several, or a slice of them would hold up the next checkpoint.
	sweepRowBytes = 1 << 10

	rowSpace = 'r' // starts the key of each of the machine's rows
)

var (
	positionKey = []byte("position")
	// A sweep takes hours to go round a large store. If each start began it anew, the last rows might never be reached.
	sweepKey = []byte("sweep")
)

// Config says where a Store lives.
type Config struct {
	FS         vfs.FS
	Dir        string // must exist
	CacheBytes int64
	// MaxOpenTables lowers the number of tables that are kept open, unless it is zero.
	MaxOpenTables int
	// MaxBatch lowers the size from which a checkpoint is saved in stages, unless it is zero.
	MaxBatch int
	Logger   *slog.Logger
}

// Store is the last checkpoint. Install and Close must not run at the same time
// as Get, Scan or Save; everything else may.
type Store struct {
	cfg        Config
	generation uint64

	mu        sync.RWMutex // held by exports, against replacing db
	replacing atomic.Bool  // tells them to give up
	db        *database

	unstaging sync.Mutex // held while the rows are a mix of two checkpoints
	mixed     bool       // a failure has left them so
}

// Open opens the checkpoint, which is empty at first, and returns its position.
func Open(cfg Config) (*Store, core.Position, error) {
	s := &Store{cfg: cfg}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, core.Position{}, err
	}
	for _, name := range names {
		var generation uint64
		if _, err := fmt.Sscanf(name, nameFormat, &generation); err == nil {
			s.generation = max(s.generation, generation)
		}
	}
	at, err := s.open()
	if err != nil {
		return nil, at, errors.Join(err, s.Close())
	}
	return s, at, nil
}

func (s *Store) path(name string) string { return s.cfg.FS.PathJoin(s.cfg.Dir, name) }

// open opens the current generation, and removes whatever else is in the directory.
func (s *Store) open() (at core.Position, err error) {
	current := fmt.Sprintf(nameFormat, s.generation)
	db, err := openDatabase(s.cfg, s.path(current))
	if err != nil {
		return at, err
	}
	s.db = db
	if err := wal.SyncDir(s.cfg.FS, s.cfg.Dir); err != nil {
		return at, err
	}
	names, err := s.cfg.FS.List(s.cfg.Dir)
	for _, name := range names {
		if name != current {
			err = errors.Join(err, s.cfg.FS.RemoveAll(s.path(name)))
		}
	}
	if err != nil {
		return at, err
	}
	if err := db.unstage(); err != nil {
		return at, err
	}
	return position(db)
}

func position(r pebble.Reader) (at core.Position, err error) {
	value, err := get(r, positionKey)
	if value != nil {
		_, err = binary.Decode(value, binary.LittleEndian, &at)
	}
	return at, err
}

// get is asked for the outcome of every new id until the first filter is filled. Those are absent, and
// Pebble's own Get skips the filters of the last level, where nearly all rows are, and reads the disk every time.
func get(r pebble.Reader, key []byte) (value []byte, err error) {
	it, err := r.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, classify(err)
	}
	if it.SeekPrefixGE(key) {
		value, err = it.ValueAndErr()
		value = append([]byte{}, value...)
	}
	return value, classify(errors.Join(err, it.Close()))
}

func rowKey(buffer, key []byte) []byte { return append(append(buffer[:0], rowSpace), key...) }

// scan visits the rows under a prefix, from a key on, for as long as visit returns true.
func scan(r pebble.Reader, prefix, from []byte, visit func(key, value []byte) bool) error {
	lower := rowKey(nil, prefix)
	upper := slices.Clone(lower)
	for upper[len(upper)-1] == 0xff {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return classify(err)
	}
	for ok := it.SeekGE(rowKey(nil, from)); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return classify(errors.Join(err, it.Close()))
		}
		if value == nil {
			value = []byte{}
		}
		if !visit(it.Key()[1:], value) {
			break
		}
	}
	return classify(it.Close())
}

// Get implements core.Store. If it cannot read, it panics with a core.ReadFailure rather than call a row absent.
func (s *Store) Get(key []byte) []byte {
	if s.db.lacks(key) {
		return nil
	}
	value, err := get(s.db, rowKey(make([]byte, 0, 1+len(key)), key))
	if err != nil {
		panic(core.ReadFailure{Err: err})
	}
	return value
}

// Scan implements core.Store, and fails as Get does.
func (s *Store) Scan(prefix []byte, visit func(key, value []byte)) {
	err := scan(s.db, prefix, prefix, func(key, value []byte) bool {
		visit(bytes.Clone(key), bytes.Clone(value))
		return true
	})
	if err != nil {
		panic(core.ReadFailure{Err: err})
	}
}

// ScanFrom implements core.Store, and fails as Get does.
func (s *Store) ScanFrom(prefix, from []byte, visit func(key, value []byte) bool) {
	if err := scan(s.db, prefix, from, visit); err != nil {
		panic(core.ReadFailure{Err: err})
	}
}

// Save makes a checkpoint durable, all or nothing, and then sweeps a slice of the rows.
func (s *Store) Save(c *core.Checkpoint) error {
	if err := s.db.addToFilters(c.Rows); err != nil {
		return err
	}
	if err := errors.Join(s.write(c), s.db.flush()); err != nil {
		return err
	}
	due := min(max(1, int((c.Span+sliceEvery/2)/sliceEvery)), maxSlices)
	for i, prefix := range c.Probed {
		if prefix == nil {
			continue
		}
		if err := s.db.probed[i].renew(s.db, prefix, due*fillRows); err != nil {
			return err
		}
	}
	if c.Expired == nil {
		return nil
	}
	if err := s.db.filters.renew(s.db, c.SweepPrefix, due*fillRows); err != nil {
		return err
	}
	return s.sweep(c.SweepPrefix, c.Expired, due*sweepRows)
}

// write commits rows, and a position if there is one, as one batch.
func (db *database) write(rows core.Rows, at *core.Position) error {
	size := sizeOf(rows)
	db.largestBatch = max(db.largestBatch, size)
	batch := db.NewBatchWithSize(size + size/8 + 1<<10) // growing would double it, and leave as much again for the collector
	var buffer []byte
	for _, chunk := range rows {
		err := chunk.Each(func(key, value []byte) error {
			if buffer = rowKey(buffer, key); value == nil {
				return batch.Delete(buffer, nil)
			}
			return batch.Set(buffer, value, nil)
		})
		if err != nil {
			return err
		}
	}
	if at != nil {
		value, err := binary.Append(nil, binary.LittleEndian, at)
		if err = errors.Join(err, batch.Set(positionKey, value, nil)); err != nil {
			return err
		}
	}
	return db.guard(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}

// sweep's deletes become durable with the next checkpoint.
func (s *Store) sweep(prefix []byte, expired func(value []byte) bool, rows int) error {
	from, err := get(s.db, sweepKey)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(from, prefix) {
		from = prefix
	}
	var deletes core.Rows
	next, seen := prefix, 0
	err = scan(s.db, prefix, from, func(key, value []byte) bool {
		if seen += 1 + len(value)/sweepRowBytes; seen > rows {
			next = bytes.Clone(key)
			return false
		}
		if expired(value) {
			deletes.Put(key, nil)
		}
		return true
	})
	if err == nil && len(deletes) > 0 {
		err = s.db.write(deletes, nil)
	}
	if err != nil || bytes.Equal(next, from) {
		return err
	}
	return s.db.guard(func() error { return s.db.Set(sweepKey, next, pebble.NoSync) })
}

// Close closes the database, once exports have given up.
func (s *Store) Close() error {
	defer s.exclude()()
	return s.close()
}

func (s *Store) close() error {
	db := s.db
	if s.db = nil; db == nil {
		return nil
	}
	return db.close()
}

func (s *Store) exclude() (release func()) {
	s.replacing.Store(true)
	s.mu.Lock()
	s.replacing.Store(false)
	return s.mu.Unlock
}
