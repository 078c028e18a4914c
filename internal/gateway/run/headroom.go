package run

import (
	"math"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// headroom tells a client which adds it may answer itself after a check that was true.
//
// This gateway would answer them from the value that it has just checked, so the client's answer is as fresh as
// its own. Only a yes is given away. A refusal may end a workflow that is never validated, and needs a confirmed value.
func (t *Attempt) headroom(c *Call, value []byte) (rooms []*api.Headroom) {
	if !t.takesShortcuts() {
		return nil
	}
	var edition uint64
	var outline *catalog.Outline
	if c.Tool.Service.HasLane {
		edition, outline = t.runner.Relay.Edition(c.Tool.Service), t.runner.Relay.Outline(c.Tool.Records)
		if outline == nil || len(value) == 0 { // whether an add can make a row depends on its other columns
			return nil
		}
	}
	for _, add := range c.Tool.Records.UnitAdds {
		unit := add.Op
		if outline != nil {
			unit = withinColumn(unit, outline.Column(unit.Field))
		}
		if amount := maxAmount(value, unit); amount > 0 && (t.permits == nil || t.permits(add.Tool)) {
			rooms = append(rooms, &api.Headroom{Tool: add.Tool, MaxAmount: amount, Tag: uint64(t.nullTag()), Edition: edition})
		}
	}
	return rooms
}

// withinColumn gives an add the bounds of its column's type too. It returns nil if those are not known.
func withinColumn(unit *wire.Op, column *api.ArgumentRule) *wire.Op {
	if column.GetType() != "integer" {
		return nil
	}
	bounded := &wire.Op{Kind: unit.Kind, Field: unit.Field, Delta: unit.Delta, Min: &column.Minimum, Max: &column.Maximum}
	if unit.Min != nil && *unit.Min > column.Minimum {
		bounded.Min = unit.Min
	}
	if unit.Max != nil && *unit.Max < column.Maximum {
		bounded.Max = unit.Max
	}
	return bounded
}

// maxAmount returns the amount up to which no multiple of an add of 1 or -1 is refused.
func maxAmount(value []byte, unit *wire.Op) uint32 {
	if unit == nil {
		return 0
	}
	if _, refused := record.Apply(value, unit); refused {
		return 0
	}
	n, _ := record.Number(value, unit.Field)
	low, high := n, int64(math.MaxInt64)
	switch {
	case unit.Delta > 0 && unit.Max != nil:
		high = *unit.Max
	case unit.Delta < 0 && unit.Min != nil:
		low, high = *unit.Min, n
	case unit.Delta < 0:
		low, high = math.MinInt64, n
	}
	return uint32(min(uint64(high)-uint64(low), math.MaxInt32))
}
