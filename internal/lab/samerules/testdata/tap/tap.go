// Package tap is compiled into the state machines of a build, and records all that each is given.
package tap

import (
	"bufio"
	"os"

	"google.golang.org/protobuf/encoding/protowire"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Log is a file of byte strings: the kind of machine, the keys and values of its first checkpoint, an empty string, and its entries.
// A nil Log records nothing.
type Log struct {
	out   *bufio.Writer
	entry []byte
}

// Open returns nil unless SLUICE_TAP names a directory.
func Open(kind string, store table.Store) *Log {
	dir := os.Getenv("SLUICE_TAP")
	if dir == "" {
		return nil
	}
	l := &Log{out: bufio.NewWriter(must(os.CreateTemp(dir, "*.log")))}
	l.put([]byte(kind))
	store.Scan(nil, func(key, value []byte) {
		l.put(key)
		l.put(value)
	})
	l.put(nil)
	return l
}

// Begin starts an entry.
func (l *Log) Begin(e *wire.Entry) {
	if l != nil {
		batches := e.Batches
		e.Batches = nil
		l.entry, e.Batches = must(e.MarshalVT()), batches
	}
}

// Add takes some of its batches, before the machine can change them.
func (l *Log) Add(batches []*wire.Batch) {
	if l != nil {
		l.entry = append(l.entry, must((&wire.Entry{Batches: batches}).MarshalVT())...)
	}
}

// End writes it.
func (l *Log) End() {
	if l != nil {
		l.put(l.entry)
		must(0, l.out.Flush())
	}
}

func (l *Log) put(b []byte) { must(l.out.Write(protowire.AppendBytes(nil, b))) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
