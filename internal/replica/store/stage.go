package store

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"sluice/internal/replica/core"
)

// A checkpoint is saved all or nothing, and is nearly always one batch. But Pebble panics on a batch of 4 GiB, and one step
// can change more than that: a restore marks every effect of a backlog, and `sluice resend` does so again.
//
// So a large checkpoint is first staged: its chunks are stored as they are, beside the rows. Then a marker commits it,
// and the chunks are applied one by one. After a crash they are applied again if the marker is there, and dropped if not.
// Pebble makes writes durable in their order, so the marker is never there without all the chunks.

const maxBatch = 1 << 30

var (
	stagedKey = []byte("staged") // the marker, whose value is the checkpoint's position
	// A staged chunk's key is firstChunkKey and its number.
	firstChunkKey, afterChunksKey = []byte("chunk/"), []byte("chunk0")
)

func sizeOf(rows core.Rows) (size int) {
	for _, chunk := range rows {
		size += len(chunk)
	}
	return size
}

// write commits a checkpoint.
func (s *Store) write(c *core.Checkpoint) error {
	if sizeOf(c.Rows) <= cmp.Or(s.cfg.MaxBatch, maxBatch) {
		return s.db.write(c.Rows, &c.At)
	}
	if err := s.db.stage(c.Rows); err != nil {
		return err
	}
	s.unstaging.Lock()
	defer s.unstaging.Unlock()
	err := s.db.commitStaged(c.At)
	if err == nil {
		err = s.db.unstage()
	}
	s.mixed = err != nil
	return err
}

func (db *database) stage(rows core.Rows) error {
	for i, chunk := range rows {
		key := binary.BigEndian.AppendUint64([]byte(string(firstChunkKey)), uint64(i))
		if err := db.guard(func() error { return db.Set(key, chunk, pebble.NoSync) }); err != nil {
			return err
		}
	}
	return nil
}

// commitStaged writes the marker, and makes the position unreadable until unstage has ended. So the previous release,
// which knows nothing of the marker, refuses the store. Otherwise:
//
//	half of the chunks are applied, and the power fails     the previous release is put back
//	it takes the rows for those of the old position         and applies the entries after that a second time
func (db *database) commitStaged(at core.Position) error {
	marker, err := binary.Append(nil, binary.LittleEndian, at)
	batch := db.NewBatch()
	if err := errors.Join(err, batch.Set(stagedKey, marker, nil), batch.Set(positionKey, []byte{0}, nil)); err != nil {
		return err
	}
	return db.guard(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}

// unstage applies the staged chunks if they are committed, and removes them. It writes nothing if there are none.
func (db *database) unstage() error {
	at, err := get(db, stagedKey)
	if err != nil {
		return err
	}
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: firstChunkKey, UpperBound: afterChunksKey})
	if err != nil {
		return classify(err)
	}
	found := it.First()
	for more := found && at != nil; more && err == nil; more = it.Next() {
		var chunk []byte
		if chunk, err = it.ValueAndErr(); err == nil {
			err = db.write(core.Rows{chunk}, nil)
		}
	}
	if err := errors.Join(classify(err), db.guard(it.Close)); err != nil || !found {
		return err
	}
	batch := db.NewBatch()
	err = errors.Join(batch.DeleteRange(firstChunkKey, afterChunksKey, nil), batch.Delete(stagedKey, nil))
	if at != nil {
		err = errors.Join(err, batch.Set(positionKey, at, nil))
	}
	if err != nil {
		return err
	}
	return db.guard(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}
