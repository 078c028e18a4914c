package tape

import (
	"bufio"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"sluice/internal/transport/wire"
	"sluice/internal/txn"
)

// Scale writes a tape of a model's load, on a simulated clock. It has an entry for each millisecond, as a busy leader does.
func Scale(from, to string, load Load) error {
	m, err := newModel(from, load)
	if err != nil {
		return err
	}
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	out := &Recorder{out: bufio.NewWriterSize(file, 4<<20), age: func() time.Duration { return time.Duration(m.nowMs) * time.Millisecond }}
	machine, decoder, beganMs := txn.Load(noStore{}), new(wire.Decoder), time.Now().UnixMilli()
	for m.nowMs < load.For.Milliseconds() {
		commands, queries := m.tick()
		entry := &wire.Entry{ElapsedUs: 1000, WallMs: beganMs + m.nowMs, Leadership: 1}
		for g, some := range commands {
			if len(some) > 0 {
				entry.Batches = append(entry.Batches, &wire.Batch{Gateway: gatewayID(g), Commands: some})
			}
		}
		data := wire.Append(nil, entry)
		out.put(entryFrame, data)
		out.put(taskFrame, nil)
		entry, parts := decoder.EntryInParts(data, math.MaxInt)
		machine.ApplyInParts(entry, parts, func(gateway uint64, r *wire.Reply) { m.hear(int(gateway/gatewayID(0))-1, wire.Copy(r)) })
		for some := range slices.Chunk(queries, 2) {
			out.Queries(some)
		}
	}
	return errors.Join(out.out.Flush(), file.Close())
}

type noStore struct{}

func (noStore) Get([]byte) []byte                               { return nil }
func (noStore) Scan([]byte, func(_, _ []byte))                  {}
func (noStore) ScanFrom([]byte, []byte, func(_, _ []byte) bool) {}
