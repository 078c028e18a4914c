package httpdriver

import (
	"encoding/binary"
	"net"
)

// tlsRecords lies under TLS, and knows whether what has been read ends within a record. TLS keeps a part of a record
// to itself, and would give it to the next request once the rest had come.
type tlsRecords struct {
	net.Conn
	header [5]byte // a record's type, version and length
	filled int     // of header
	left   int     // of the record's body
}

func (r *tlsRecords) Read(buffer []byte) (int, error) {
	n, err := r.Conn.Read(buffer)
	for read := buffer[:n]; len(read) > 0; {
		if skipped := min(r.left, len(read)); skipped > 0 {
			r.left, read = r.left-skipped, read[skipped:]
			continue
		}
		copied := copy(r.header[r.filled:], read)
		r.filled, read = r.filled+copied, read[copied:]
		if r.filled == len(r.header) {
			r.filled, r.left = 0, int(binary.BigEndian.Uint16(r.header[3:]))
		}
	}
	return n, err
}

func (r *tlsRecords) withinRecord() bool { return r.filled > 0 || r.left > 0 }
