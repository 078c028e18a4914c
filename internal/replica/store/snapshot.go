package store

import (
	"errors"
	"fmt"

	"sluice/internal/replica/core"
)

// ErrInterrupted means that an export was given up, with nothing wrong in the Store.
var ErrInterrupted = errors.New("the snapshot was interrupted")

// Export streams the checkpoint as it is now: first its position, and then its
// rows. A chunk is valid only during the call. Either function may return false to give up.
func (s *Store) Export(start func(core.Position) bool, send func(core.Chunk) bool) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return ErrInterrupted
	}
	s.unstaging.Lock()
	snapshot, failed := s.db.NewSnapshot(), s.mixed
	s.unstaging.Unlock()
	defer snapshot.Close()
	if failed {
		return ErrInterrupted
	}
	at, err := position(snapshot)
	if err != nil {
		return err
	}
	if !start(at) {
		return ErrInterrupted
	}
	var chunk core.Chunk
	wanted := true
	err = scan(snapshot, nil, nil, func(key, value []byte) bool {
		if chunk.Put(key, value); chunk.Full() {
			wanted, chunk = !s.replacing.Load() && send(chunk), chunk[:0]
		}
		return wanted
	})
	if err == nil && !(wanted && send(chunk)) {
		return ErrInterrupted
	}
	return err
}

// Browse is ScanFrom for a goroutine other than the machine's. It gives way to Install and Close.
func (s *Store) Browse(prefix, from []byte, visit func(key, value []byte) bool) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	interrupted := s.db == nil
	if !interrupted {
		err := scan(s.db, prefix, from, func(key, value []byte) bool {
			interrupted = s.replacing.Load()
			return !interrupted && visit(key, value)
		})
		if !interrupted {
			return err
		}
	}
	return ErrInterrupted
}

// Lend lets a goroutine other than the machine's make a few reads, for which Install and Close wait. It does nothing after Close.
func (s *Store) Lend(read func(core.Store)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db != nil {
		read(s)
	}
}

// Import is a snapshot that is arriving, in a database beside the current one.
// There may be one at a time, until it is installed or discarded.
type Import struct {
	store *Store
	db    *database
}

// Import starts receiving a snapshot.
func (s *Store) Import() (*Import, error) {
	db, err := openDatabase(s.cfg, s.path(incoming))
	return &Import{s, db}, err
}

// Add stores more rows.
func (i *Import) Add(chunk core.Chunk) error { return i.db.write(core.Rows{chunk}, nil) }

// Finish makes the snapshot durable, ready for Install.
func (i *Import) Finish(at core.Position) error {
	db := i.db
	i.db = nil
	return errors.Join(db.write(nil, &at), db.flush(), db.close())
}

// Discard removes a snapshot that will not be installed.
func (i *Import) Discard() error {
	if i.db != nil {
		if err := i.db.close(); err != nil {
			return err
		}
	}
	return i.store.cfg.FS.RemoveAll(i.store.path(incoming))
}

// Install replaces the checkpoint with the finished import, by one rename.
func (s *Store) Install() (core.Position, error) {
	defer s.exclude()()
	if err := s.close(); err != nil {
		return core.Position{}, err
	}
	s.generation++
	if err := s.cfg.FS.Rename(s.path(incoming), s.path(fmt.Sprintf(nameFormat, s.generation))); err != nil {
		return core.Position{}, err
	}
	return s.open()
}
