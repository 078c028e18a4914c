// Package feed carries items between the state machines of the orderer and a home, exactly once and in order.
//
// Each side has a Channel. What a side sends is part of its replicated state until the other side has
// applied it. Any process may copy between the two: it pulls chunks from one group and logs them in the
// other. It may lose, repeat or delay them, because a chunk is applied only if it is the next one.
// Acknowledgements travel with the chunks of the other direction, and are read from applied state,
// so nothing is dropped before the receiver has it on a majority.
//
// Like the state machines that call it, it has no I/O, clock or goroutine.
package feed

import (
	"encoding/binary"
	"fmt"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

const (
	// maxChunkBytes is where a chunk is cut.
	maxChunkBytes = 512 << 10
	// maxPullBytes ends a pull with the chunk that takes it to as much. Each pull starts where the last one ended, so
	// they cannot overlap. This much keeps up with 10,000 workflows a second while a pull takes up to 100 ms.
	maxPullBytes = 2 << 20
	// itemsAtOnce lets the receiver start to load the rows of that many items together.
	itemsAtOnce = 32
	// chunksInMemory is a few seconds' worth. The backlog of a peer that is down goes to disk.
	chunksInMemory = 20_000
)

// Channels is the tables of all of one machine's channels.
type Channels struct {
	rows   *table.Table[uint64, wire.ChannelRow, *wire.ChannelRow]
	chunks *table.Table[uint64, wire.Chunk, *wire.Chunk]

	decoder wire.Decoder
	decoded []*wire.Item
}

// Load opens the tables, whose prefixes are '<' and '>'.
func Load(set *table.Set) *Channels {
	return &Channels{
		rows:   table.Resident[uint64, wire.ChannelRow](set, '<'),
		chunks: table.Spilling[uint64, wire.Chunk](set, '>', chunksInMemory),
	}
}

// Channel is one side's end of both directions.
type Channel struct {
	*Channels
	peer uint64
	row  *wire.ChannelRow
	open []byte // the items since the last Flush. It is empty between entries, so no checkpoint needs it
}

// Open returns the channel to a peer, and starts it if need be. Call it once for each peer.
func (c *Channels) Open(peer uint32) *Channel {
	row := c.rows.Get(uint64(peer))
	if row == nil {
		row = c.rows.Insert(uint64(peer))
		row.Sent, row.Acknowledged, row.Received = &wire.Cursor{}, &wire.Cursor{}, &wire.Cursor{}
	}
	return &Channel{Channels: c, peer: uint64(peer), row: row}
}

func (c *Channel) key(number uint64) uint64 { return c.peer<<48 | number }

// Send appends a copy of an item. It never refuses: a lease could not expire if a full feed could stop an item.
func (c *Channel) Send(item *wire.Item) { c.open = item.AppendDelimited(c.open) }

// Flush turns what has been sent into chunks. Call it at the end of each entry of the log.
//
// An entry's chunks are applied together. Otherwise a purchase could be delivered and gone
// before its home hears of the mail that follows it and needs its result.
func (c *Channel) Flush(leadership, position uint64) {
	if len(c.open) == 0 {
		return
	}
	c.rows.Edit(c.peer)
	for rest := c.open; len(rest) > 0; {
		items := rest[:min(len(rest), maxChunkBytes)]
		rest = rest[len(items):]
		if len(rest) == 0 {
			c.row.SentPosition = position
		}
		sent := c.row.Sent
		*c.chunks.Insert(c.key(sent.Number + 1)) = wire.Chunk{
			Number: sent.Number + 1, Leadership: leadership, PreviousLeadership: sent.Leadership,
			Position: c.row.SentPosition, Items: slices.Clone(items), Continued: len(rest) > 0,
		}
		sent.Number, sent.Leadership = sent.Number+1, leadership
	}
	c.open = c.open[:0]
}

// Unflushed counts the bytes that have been sent since the last Flush. The peer keeps them in one row until it has them all.
func (c *Channel) Unflushed() int { return len(c.open) }

// Pull returns the chunks after one, or the oldest that are kept. The result is valid until the channel is next used.
func (c *Channel) Pull(after uint64) *wire.Chunks {
	pulled := &wire.Chunks{Received: c.row.Received, Acknowledged: c.row.Acknowledged, Trouble: c.row.Trouble}
	size := 0
	for n := max(after, c.row.Acknowledged.Number) + 1; n <= c.row.Sent.Number && size < maxPullBytes; n++ {
		chunk := c.chunks.Get(c.key(n))
		pulled.Chunks, size = append(pulled.Chunks, chunk), size+chunk.SizeVT()
	}
	return pulled
}

// Receive takes what was pulled from the peer, and calls apply with the new items, a few at a time. A wire.Decoder lends them.
// Once it has found that the two sides do not share a history, it takes nothing more: see Trouble.
func (c *Channel) Receive(pulled *wire.Chunks, apply func([]*wire.Item)) {
	c.rows.Edit(c.peer)
	if c.row.Trouble == "" {
		c.row.Trouble = c.contradiction(pulled)
	}
	if c.row.Trouble != "" {
		return
	}
	c.drop(pulled.Received.GetNumber())
	for _, chunk := range pulled.Chunks {
		received := c.row.Received
		if chunk.Number != received.Number+1 {
			continue
		}
		if chunk.PreviousLeadership != received.Leadership {
			c.row.Trouble = fmt.Sprintf("chunk %d does not follow the one that was applied before it", chunk.Number)
			return
		}
		received.Number, received.Leadership = chunk.Number, chunk.Leadership
		c.row.ReceivedPosition = chunk.Position
		items := chunk.Items
		if len(c.row.Partial) > 0 || chunk.Continued {
			items = append(c.row.Partial, items...)
		}
		if chunk.Continued {
			c.row.Partial = items
			continue
		}
		c.row.Partial = nil
		c.decode(items, apply)
	}
}

// contradiction says why the peer's state cannot stem from this side's history, or returns "". That happens when
// one group has been restored from a backup, or founded anew, without the other. To go on would lose or repeat effects.
// What the peer says may be old, but then its cursors are only lower.
func (c *Channel) contradiction(peer *wire.Chunks) string {
	dropped, applied := peer.Acknowledged.GetNumber(), peer.Received.GetNumber()
	switch {
	case peer.Trouble != "":
		return "the other group says: " + peer.Trouble
	case dropped > c.row.Received.Number:
		return fmt.Sprintf("this group once acknowledged chunk %d, but has applied only %d", dropped, c.row.Received.Number)
	case applied > c.row.Sent.Number:
		return fmt.Sprintf("the other group has applied chunk %d, but this one has sent only %d", applied, c.row.Sent.Number)
	case applied > c.row.Acknowledged.Number && c.chunks.Get(c.key(applied)).Leadership != peer.Received.Leadership:
		return fmt.Sprintf("the other group has applied a chunk %d that this one did not send", applied)
	}
	return ""
}

func (c *Channel) drop(through uint64) {
	for last := c.row.Acknowledged; last.Number < through; {
		last.Number++
		last.Leadership = c.chunks.Get(c.key(last.Number)).Leadership
		c.chunks.Delete(c.key(last.Number))
	}
}

func (c *Channel) decode(items []byte, apply func([]*wire.Item)) {
	for len(items) > 0 {
		size, n := binary.Uvarint(items)
		item := c.decoder.Item(items[n:][:size])
		if item == nil {
			panic(fmt.Sprintf("feed: an item of chunk %d is damaged", c.row.Received.Number))
		}
		items = items[n:][size:]
		c.decoded = append(c.decoded, item)
		if len(c.decoded) == itemsAtOnce || len(items) == 0 {
			apply(c.decoded)
			c.decoded = c.decoded[:0]
			c.decoder.Reset()
		}
	}
}

// ChangePeer lets another group take the place of one that has acknowledged nothing.
func (c *Channel) ChangePeer() { c.rows.Edit(c.peer).Trouble = "" }

// Sent is the number of the last chunk that has been made.
func (c *Channel) Sent() uint64 { return c.row.Sent.Number }

// Received names the last chunk that has been applied.
func (c *Channel) Received() *wire.Cursor { return c.row.Received }

// Position is that of the last chunk that has been applied.
func (c *Channel) Position() uint64 { return c.row.ReceivedPosition }

// Acknowledged is the number of the last chunk that the peer is known to have applied.
func (c *Channel) Acknowledged() uint64 { return c.row.Acknowledged.Number }

// Backlog counts the chunks that the peer is not known to have applied.
func (c *Channel) Backlog() uint64 { return c.row.Sent.Number - c.row.Acknowledged.Number }

// Trouble says why the channel has stopped for good, or returns "".
func (c *Channel) Trouble() string { return c.row.Trouble }
