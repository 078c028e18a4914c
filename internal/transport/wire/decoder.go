package wire

import (
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"sluice/internal/gotune/prefetch"
)

// Decoder decodes the messages of an ordinary workflow without allocating. Its zero value is ready.
//
// What it returns is borrowed: the messages are used again, and their strings and bytes point into the input, which must
// never change. Whoever keeps a part for longer must copy that part. Only the fields that usual/fields.go names
// are borrowed. Every other field is left to vtprotobuf, so a new field needs no change here.
type Decoder struct {
	arenas
	shared     sealArenas  // for the commands that have no room of their own
	room       *sealArenas // of the command that is being decoded
	lent, free []*SealRoom // Keep leaves a nil among the first
	trips      prefetch.Queue

	failed  bool
	entry   Entry
	encoded [][]byte // the batches of that entry
	part    []*Batch
}

// Reset ends the loan of all that has been decoded.
func (d *Decoder) Reset() {
	d.reset()
	d.shared.reset()
	d.room = &d.shared
	for _, r := range d.lent {
		if r != nil {
			r.Free()
		}
	}
	d.lent = slices.Delete(d.lent, 0, len(d.lent))
}

// Parts yields the batches of an entry, a few at a time. Each part is lent until the next is asked for.
// It comes with the Decoder that lends it, if one does.
type Parts iter.Seq2[[]*Batch, *Decoder]

// Batches yields the batches one by one.
func (p Parts) Batches(yield func(*Batch) bool) {
	for part := range p {
		for _, batch := range part {
			if !yield(batch) {
				return
			}
		}
	}
}

// Whole returns a copy of an entry with all its batches, for tests.
func Whole(e *Entry, parts Parts) *Entry {
	whole := Copy(e)
	whole.Batches = nil
	for batch := range parts.Batches {
		whole.Batches = append(whole.Batches, Copy(batch))
	}
	return whole
}

// prefetchedBatchBytes stays in the processor's cache. Another core has written the entry.
const prefetchedBatchBytes = 32 << 10

// EntryInParts decodes an entry of the log without its batches. Those follow in parts, each of which ends with the batch
// that brings it to so many commands. A decoded command is four times its size, so a whole entry would not stay in the processor's cache.
//
// A batch that does not decode is left out. The leader never looked inside, and one gateway's garbage must not stop every replica for good.
func (d *Decoder) EntryInParts(data []byte, commands int) (*Entry, Parts) {
	const batchesTag = 3<<3 | byte(protowire.BytesType)
	d.entry, d.encoded, d.failed = Entry{}, d.encoded[:0], false
	for len(data) > 0 {
		if data[0] != batchesTag {
			data = d.leaveField(&d.entry, data)
			continue
		}
		var batch []byte
		if batch, data = d.cutBytes(data[1:]); !d.failed {
			d.encoded = append(d.encoded, batch)
		}
	}
	return &d.entry, func(yield func([]*Batch, *Decoder) bool) {
		for rest := d.encoded; len(rest) > 0; {
			d.Reset()
			d.part = d.part[:0]
			for n := 0; n < commands && len(rest) > 0; rest = rest[1:] {
				d.failed = false
				prefetch.Slice(&d.trips, rest[0][:min(len(rest[0]), prefetchedBatchBytes)])
				d.trips.Start()
				if batch := d.lendBatch(rest[0]); !d.failed {
					d.part, n = append(d.part, batch), n+len(batch.Commands)
				}
			}
			if !yield(d.part, d) {
				return
			}
		}
	}
}

// InOnePart returns an entry's own batches.
func (e *Entry) InOnePart() Parts {
	return func(yield func([]*Batch, *Decoder) bool) { yield(e.Batches, nil) }
}

// Item decodes an item of a feed, and lends it until Reset. It returns nil if that is damaged.
func (d *Decoder) Item(data []byte) *Item {
	d.failed, d.room = false, &d.shared
	if item := d.lendItem(data); !d.failed {
		return item
	}
	return nil
}

// Each cut method returns the value that b starts with, and the rest of b. After a failure there is no rest.

func (d *Decoder) cutVarint(b []byte) (n uint64, rest []byte) {
	for i, c := range b[:min(len(b), binary.MaxVarintLen64)] {
		n |= uint64(c&0x7f) << (7 * uint(i) & 63)
		if c < 0x80 {
			return n, b[i+1:]
		}
	}
	return 0, d.fail()
}

func (d *Decoder) cutBytes(b []byte) (value, rest []byte) {
	n, b := d.cutVarint(b)
	if n > uint64(len(b)) {
		return nil, d.fail()
	}
	return b[:n:n], b[n:]
}

func (d *Decoder) cutFixed32(b []byte) (n uint32, rest []byte) {
	if len(b) < 4 {
		return 0, d.fail()
	}
	return binary.LittleEndian.Uint32(b), b[4:]
}

func (d *Decoder) cutFixed64(b []byte) (n uint64, rest []byte) {
	if len(b) < 8 {
		return 0, d.fail()
	}
	return binary.LittleEndian.Uint64(b), b[8:]
}

func (d *Decoder) fail() (rest []byte) {
	d.failed = true
	return nil
}

// leaveField has vtprotobuf merge the field that b starts with into a message.
func (d *Decoder) leaveField(m interface{ UnmarshalVT([]byte) error }, b []byte) (rest []byte) {
	_, kind, size := protowire.ConsumeField(b)
	if size < 0 || kind == protowire.StartGroupType || m.UnmarshalVT(b[:size]) != nil {
		return d.fail()
	}
	return b[size:]
}

func (d *Decoder) unpackVarint(list []uint64, b []byte) []uint64 {
	for len(b) > 0 {
		var n uint64
		n, b = d.cutVarint(b)
		list = append(list, n)
	}
	return list
}

func (d *Decoder) unpackFixed64(list []uint64, b []byte) []uint64 {
	for len(b) > 0 {
		var n uint64
		n, b = d.cutFixed64(b)
		list = append(list, n)
	}
	return list
}

func signed(n uint64) int64 { return protowire.DecodeZigZag(n) }

func asString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func asBytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
