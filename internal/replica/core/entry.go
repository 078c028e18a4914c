package core

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"sluice/internal/transport/wire"
)

// Batch is some commands of one gateway, still encoded.
type Batch struct {
	Gateway  uint64
	Commands []byte // the results of EncodeCommand, one after another
}

// Field numbers of wire.Entry and wire.Batch.
const (
	fieldElapsed, fieldWall, fieldBatches = 1, 2, 3
	fieldLeadership, fieldCommitted       = 100, 7600
	fieldLag                              = 13100
	fieldGateway, fieldCommands           = 1, 2
)

// EncodeCommand encodes a command as it stands in a wire.Batch, so that the
// leader can splice it into an entry without decoding it.
func EncodeCommand(c *wire.Command) ([]byte, error) {
	size := c.SizeVT()
	b := make([]byte, 0, 1+protowire.SizeBytes(size))
	b = protowire.AppendTag(b, fieldCommands, protowire.BytesType)
	b = protowire.AppendVarint(b, uint64(size))
	b = b[:cap(b)]
	_, err := c.MarshalToSizedBufferVT(b)
	return b, err
}

// leastLag is about what one entry takes, and is not noted.
const leastLag = 2 * time.Millisecond

func encodeEntry(elapsed, lag time.Duration, wallMs int64, leadership, committed uint64, batches []Batch) []byte {
	const room = 24 // for the tags and numbers of an entry or a batch
	size := 2 * room
	for _, batch := range batches {
		size += room + len(batch.Commands)
	}
	b := make([]byte, 0, size)
	b = protowire.AppendTag(b, fieldElapsed, protowire.VarintType)
	b = protowire.AppendVarint(b, uint64(elapsed.Microseconds()))
	b = protowire.AppendTag(b, fieldWall, protowire.VarintType)
	b = protowire.AppendVarint(b, uint64(wallMs))
	if lag > leastLag {
		b = protowire.AppendTag(b, fieldLag, protowire.VarintType)
		b = protowire.AppendVarint(b, uint64(lag.Microseconds()))
	}
	if committed != 0 {
		b = protowire.AppendTag(b, fieldCommitted, protowire.VarintType)
		b = protowire.AppendVarint(b, committed)
	}
	if leadership != 0 {
		b = protowire.AppendTag(b, fieldLeadership, protowire.Fixed64Type)
		b = protowire.AppendFixed64(b, leadership)
	}
	for _, batch := range batches {
		b = protowire.AppendTag(b, fieldBatches, protowire.BytesType)
		b = protowire.AppendVarint(b, uint64(1+protowire.SizeFixed64()+len(batch.Commands)))
		b = protowire.AppendTag(b, fieldGateway, protowire.Fixed64Type)
		b = protowire.AppendFixed64(b, batch.Gateway)
		b = append(b, batch.Commands...)
	}
	return b
}
