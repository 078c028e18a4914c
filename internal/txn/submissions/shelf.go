package submissions

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

const (
	// maxShelfBytes bounds the work that waits on disk. Only new sleepers are refused for it.
	maxShelfBytes = 32 << 30
	// keyBytes is what a submission's keys count towards that, beside its id.
	keyBytes = 48

	// maxUnsaved is how many submissions may be shelved before a checkpoint is due. Each keeps about 1 kB in memory
	// for up to three checkpoints, so by the clock alone a bulk import would take gigabytes.
	maxUnsaved = 50_000

	placesPrefix, unclaimedPrefix = '&', '^'
	// The store takes a while to fill its filter of more ids than manyShelved. Meanwhile a workflow that was
	// never submitted would read the disk in each of its commands, so that many such ids are remembered.
	manyShelved, absentIDs = 500_000, 100_000
)

// restingStates are those in which nothing happens to a submission, perhaps for weeks.
var restingStates = []state{asleep, parked, unfit}

// shelf keeps the resting submissions on disk (W15). Memory has only a few counts for each name.
//
// Rows lie in the order of their births, like their blobs. So they are listed by reading on, compactions seldom
// rewrite them, and the only key that is written at random is the small one that leads from an id to its row.
type shelf struct {
	// sorted has the rows, by state and birth. It also has the lines, which the waker reads:
	// for each name and priority, its sleepers by due time, and its unfit submissions.
	sorted  *table.Sorted
	places  *table.Table[string, wire.ShelfPlaceRow, *wire.ShelfPlaceRow] // by id
	tallies *table.Table[string, wire.ShelfRow, *wire.ShelfRow]           // by name

	set        *table.Set
	generation uint64 // of the set, in which
	unsaved    int    // so many have been shelved

	limit  int // maxShelfBytes, but for tests
	total  wire.ShelfRow
	shares wire.Shares // of the bytes
	// oldest is, by state, a birth before which there is no row. So only the first list crosses the tombstones of a stampede.
	oldest map[state]uint64
}

func (sh *shelf) len() int { return rowsIn(&sh.total) }

func rowsIn(t *wire.ShelfRow) int { return int(t.Asleep + t.Parked + t.Unfit) }

// loadShelf opens the tables whose prefixes are '$', '&' and '*'.
func (s *Table) loadShelf(set *table.Set) {
	s.shelf = shelf{
		set: set, sorted: table.LoadSorted(set, '$').ReadOnce(), places: table.Spilling[string, wire.ShelfPlaceRow](set, placesPrefix, 0),
		tallies: table.Resident[string, wire.ShelfRow](set, '*'), limit: maxShelfBytes, shares: wire.Shares{}, oldest: map[state]uint64{},
	}
	for t := range s.shelf.tallies.All() {
		s.indexTally(t, +1)
	}
}

// rests reports whether a submission belongs on the shelf. One with an open attempt is bounded with those.
func (s *Table) rests(row *Row) bool {
	return slices.Contains(restingStates, stateOf(row)) && row.Attempt == 0
}

func (s *Table) shelve(row *Row) {
	in := stateOf(row)
	row.ShelvedAt = cmp.Or(row.ShelvedAt, s.log.Position)
	s.shelf.sorted.Put(rowKey(in, row.Born), encodeRow(row))
	s.shelf.oldest[in] = min(s.shelf.oldest[in], row.Born)
	at := s.shelf.places.Insert(row.Workflow)
	at.State, at.Born = int32(in), row.Born
	if in != parked {
		s.shelf.sorted.Put(lineKey(row), encodeRow(&Row{ShelvedAt: row.ShelvedAt, AtMs: row.AtMs, HandedBackBy: row.HandedBackBy}))
	}
	if in == asleep {
		s.queue(row.Name).cursors[comingDue][rankOf(row)].rewind(placeOf(row))
	}
	s.tally(row.Name, in, +1, shelfBytes(row))
	if now := s.shelf.set.Generation(); now != s.shelf.generation {
		s.shelf.generation, s.shelf.unsaved = now, 0
	}
	s.shelf.unsaved++
}

// WantsCheckpoint reports whether many submissions have been shelved since the last one started.
func (s *Table) WantsCheckpoint() bool {
	return s.shelf.unsaved >= maxUnsaved && s.shelf.generation == s.shelf.set.Generation()
}

// unshelve takes a row as shelve left it.
func (s *Table) unshelve(row *Row) {
	in := stateOf(row)
	s.shelf.sorted.Delete(rowKey(in, row.Born))
	s.shelf.places.Delete(row.Workflow)
	if in != parked {
		s.shelf.sorted.Delete(lineKey(row))
	}
	s.tally(row.Name, in, -1, -shelfBytes(row))
}

func shelfBytes(row *Row) int {
	return keyBytes + len(row.Workflow) + row.SizeVT() + int(row.BlobBytes+row.StepBytes)
}

// tally adds to what a name has on the shelf, or takes from it.
func (s *Table) tally(name string, in state, rows int64, bytes int) {
	t := s.shelf.tallies.Edit(name)
	if t == nil {
		t = s.shelf.tallies.Insert(name)
		t.Name = strings.Clone(name)
	}
	s.indexTally(t, -1)
	switch in {
	case asleep:
		t.Asleep += rows
	case parked:
		t.Parked += rows
	case unfit:
		t.Unfit += rows
	}
	t.Bytes += int64(bytes)
	s.indexTally(t, +1)
	if t.Bytes == 0 {
		s.shelf.tallies.Delete(name)
	}
}

func (s *Table) indexTally(t *wire.ShelfRow, sign int64) {
	total := &s.shelf.total
	total.Asleep += sign * t.Asleep
	total.Parked += sign * t.Parked
	total.Unfit += sign * t.Unfit
	total.Bytes += sign * t.Bytes
	s.shelf.shares.Count(wire.OwnerOf(t.Name), int(sign*t.Bytes))
	if rowsIn(t) > 0 {
		q := s.queue(t.Name)
		q.users += int(sign) * rowsIn(t)
		q.sleepers += sign * t.Asleep
		q.unfitShelved += sign * t.Unfit
	}
	if s.shelf.len() > manyShelved {
		s.shelf.places.RememberGaps(absentIDs)
	} else {
		s.shelf.places.RememberGaps(0)
	}
}

// checkShelf says why the owner of an id or a name may have no more work wait on disk, or returns nil.
func (s *Table) checkShelf(name string) *api.Error {
	if used := s.ShelfBytes(); used < s.shelf.limit || s.shelf.shares.HasRoomFor(wire.OwnerOf(name), used, s.shelf.limit) {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "work that waits on disk has reached its bound of %d GiB, with %d workflows asleep and %d parked: "+
		"try again when some have run, or cancel some", s.shelf.limit>>30, s.CountAsleep(), s.CountParked())
}

// ShelfBytes returns what the work on disk counts towards its bound.
func (s *Table) ShelfBytes() int { return int(s.shelf.total.Bytes) }

// Probed returns the prefixes of the keys that are read for every new id. Each is nil while it has no rows.
func (s *Table) Probed() (prefixes [2][]byte) {
	if s.shelf.len() > 0 {
		prefixes[0] = []byte{placesPrefix}
	}
	if s.log.Unclaimed.GetRows() > 0 {
		prefixes[1] = append([]byte{unclaimedPrefix}, byID...)
	}
	return prefixes
}

func rowsPrefix(in state) string {
	return string(binary.BigEndian.AppendUint16([]byte{'r'}, uint16(in)))
}

func rowKey(in state, born uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(rowsPrefix(in)), born))
}

func linePrefix(in state, rank int, name string) string {
	return string(binary.AppendUvarint(binary.BigEndian.AppendUint16([]byte{'l', byte(rank)}, uint16(in)), uint64(len(name)))) + name
}

func lineKey(row *Row) string {
	return linePrefix(stateOf(row), rankOf(row), row.Name) + placeOf(row).key()
}

// place is where a submission stands in its line. The zero place is before all.
type place struct {
	dueMs int64
	born  uint64
}

func placeOf(row *Row) place { return place{max(row.DueMs, 0), row.Born} }

func (p place) key() string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(p.dueMs)), p.born))
}

func placeIn(lineKey string) place {
	end := []byte(lineKey[len(lineKey)-16:])
	return place{int64(binary.BigEndian.Uint64(end)), binary.BigEndian.Uint64(end[8:])}
}

func (p place) before(q place) bool {
	return p.dueMs < q.dueMs || p.dueMs == q.dueMs && p.born < q.born
}

func encodeRow(row *Row) []byte {
	value, err := row.MarshalVT()
	cluster.Assert(err == nil, "a submission can be encoded")
	return value
}

func decodeRow(value []byte) *Row {
	row := new(Row)
	cluster.Assert(row.UnmarshalVT(value) == nil, "a shelved submission can be decoded")
	return row
}
