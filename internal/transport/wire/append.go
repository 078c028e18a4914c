package wire

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Encodable is a message with vtprotobuf's methods.
type Encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Append appends the encoding of any message. Those of an ordinary workflow have a quicker method of that name.
func Append(b []byte, m Encodable) []byte {
	size := m.SizeVT()
	b = slices.Grow(b, size)[:len(b)+size]
	if _, err := m.MarshalToSizedBufferVT(b); err != nil {
		panic(err)
	}
	return b
}

// AppendDelimited appends an item's length, and then the item.
func (m *Item) AppendDelimited(b []byte) []byte { return delimit(m.Append(append(b, 0)), len(b)) }

// delimit puts the length of all that follows b[at] in the place of that byte.
func delimit(b []byte, at int) []byte {
	size := len(b) - at - 1
	if size < 0x80 {
		b[at] = byte(size)
		return b
	}
	more := protowire.SizeVarint(uint64(size)) - 1
	b = slices.Grow(b, more)[:len(b)+more]
	copy(b[at+1+more:], b[at+1:])
	binary.PutUvarint(b[at:], uint64(size))
	return b
}

//go:noinline
func appendVarint(b []byte, n uint64) []byte { return binary.AppendUvarint(b, n) }

//go:noinline
func appendBytes(b, value []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

func appendFixed64(b []byte, n uint64) []byte { return binary.LittleEndian.AppendUint64(b, n) }

func pack(b []byte, list []uint64) []byte {
	for _, n := range list {
		b = binary.AppendUvarint(b, n)
	}
	return b
}
