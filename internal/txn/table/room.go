package table

import (
	"bytes"
	"strings"
	"unsafe"
)

// Room is the unused part of an array inside a slab's row. A copy that fits there costs no allocation, and
// lies next to the rest of the row. It is wiped with the row, so whoever keeps it for longer must clone it.
type Room []byte

// Bytes returns a copy of b.
func (r *Room) Bytes(b []byte) []byte {
	switch {
	case len(b) == 0:
		return nil
	case len(b) > len(*r):
		return bytes.Clone(b)
	}
	kept := (*r)[:len(b):len(b)]
	*r = (*r)[copy(kept, b):]
	return kept
}

// String returns a copy of s.
func (r *Room) String(s string) string {
	if len(s) == 0 || len(s) > len(*r) {
		return strings.Clone(s)
	}
	kept := unsafe.String(&(*r)[0], len(s))
	*r = (*r)[copy(*r, s):]
	return kept
}

// Joiner puts names together without allocating. Its zero value is ready.
type Joiner []byte

// Join returns a name that is valid until the next call.
func (j *Joiner) Join(parts ...string) string {
	b := (*j)[:0]
	for _, part := range parts {
		b = append(b, part...)
	}
	*j = b
	return unsafe.String(unsafe.SliceData(b), len(b))
}
