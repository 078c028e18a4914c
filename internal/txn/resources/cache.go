package resources

import (
	"encoding/binary"
	"slices"

	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// Nine in ten of the resources that are remembered are not in use. As rows they would be most of the memory and of each
// checkpoint. In the record cache they are bytes in pages that are written once and dropped whole.

// memory is what is remembered of a resource, whether that is in a row or in the cache.
type memory struct {
	known                 bool
	value                 []byte
	version               uint64
	changed, changedBelow uint64
	encodedRepairTimes    []byte // only from the cache
}

// remembered returns the row of a resource, or nil, and what is remembered of it.
func (t *Table) remembered(name string) (*Row, memory) {
	hash := table.HashName(name)
	r := t.find(hash, name)
	if r == nil {
		return nil, decodeMemory(t.cache.Get(hash, name))
	}
	return r, r.memory()
}

func (r *Row) memory() memory {
	return memory{known: r.Known, value: r.Value, version: r.Version, changed: r.Changed, changedBelow: r.ChangedBelow}
}

func appendMemory(b []byte, m memory, repairTimesUs []int64) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, m.changed), m.changedBelow)
	b = append(b, byte(8*len(repairTimesUs)))
	for _, us := range repairTimesUs {
		b = binary.LittleEndian.AppendUint64(b, uint64(us))
	}
	if m.known {
		b = append(binary.AppendUvarint(b, m.version), m.value...)
	}
	return b
}

func decodeMemory(b []byte) (m memory) {
	if len(b) == 0 {
		return m
	}
	m.changed, b = cutUvarint(b)
	m.changedBelow, b = cutUvarint(b)
	m.encodedRepairTimes, b = b[1:][:b[0]], b[1:][b[0]:]
	if len(b) > 0 {
		m.known = true
		m.version, m.value = cutUvarint(b)
	}
	return m
}

func cutUvarint(b []byte) (n uint64, rest []byte) {
	n, size := binary.Uvarint(b)
	return n, b[size:]
}

func (m memory) repairTimes() (us []int64) {
	for b := m.encodedRepairTimes; len(b) > 0; b = b[8:] {
		us = append(us, int64(binary.LittleEndian.Uint64(b)))
	}
	return us
}

// repairTimesKept is how many of a record's latest repairs say how long the next will take.
const repairTimesKept = 3

// NoteRepair remembers for how long a repair claimed a resource, if that is a busy one.
func (t *Table) NoteRepair(name string, us int64) {
	r, m := t.remembered(name)
	if r == nil && len(m.encodedRepairTimes) == 0 && !t.showsBusyByHint(name) {
		return
	}
	r = t.Use(name)
	r.Edit()
	r.RepairTimesUs = cluster.KeepLast(r.RepairTimesUs, us, repairTimesKept)
}

// showsBusyByHint is for a lane's record, which has no row however busy it is.
func (t *Table) showsBusyByHint(name string) bool {
	_, position, _ := t.HintOf(name)
	return position != 0
}

// RepairTime is how long a repair of a record can be expected to take. It is the quickest of the last few, so that one
// slow repair among quick ones counts for nothing.
func (t *Table) RepairTime(name string) (us int64, known bool) {
	r, m := t.remembered(name)
	times := m.repairTimes()
	if r != nil {
		times = r.RepairTimesUs
	}
	if len(times) < repairTimesKept {
		return 0, false
	}
	return slices.Min(times), true
}
