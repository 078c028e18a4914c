package claims

import (
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// In a backlog, hundreds of repairs have escrows on a popular record, and each seal that adds to it would replay them all. So the
// first such seal in each sweep sums them up. The sums keep an escrow that has ended, which only makes them more careful.

// margins is those sums, by record. It is a cache.
type margins map[string]*record.Margin

// LeavesRoomForEscrows reports whether it is certain that every escrow on a record holds, whether or not ops are applied to a value first.
func (c *Table) LeavesRoomForEscrows(resource string, value []byte, ops []*wire.Op) bool {
	margin := c.margins[resource]
	if margin == nil {
		margin = new(record.Margin)
		for timestamp := range c.frontier.Older(frontier.Claim{Timestamp: frontier.Newest, Resource: resource, Mode: frontier.Answers}) {
			h := c.byTimestamp[timestamp]
			margin.Count(h.find(&h.Claims, resource, frontier.Answers).Answers, +1)
		}
		c.margins[strings.Clone(resource)] = margin
	}
	return margin.Covers(ops, value, value)
}
