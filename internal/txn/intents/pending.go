package intents

import (
	"bytes"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Pending returns a row's pending value: what the intents of a seal's lane will leave there, if the row's hint is right and the
// database refuses none of them. That is only a guess. It is not known if no intent writes the row, or if anything else might.
//
// An overwrite that has read another value is passed over, since the database will find it stale. Otherwise:
//
//	A is refused, and B has read what A would have left     C is given what B would leave, and D what C would     nobody ever commits
func (in *Table) Pending(seal *wire.Seal, row string) (value []byte, known bool) {
	writers := in.writersInLane(row)
	if len(writers) == 0 || laneOf(writers[0].Seal()) != laneOf(seal) {
		return nil, false
	}
	value, hintedAt, known := in.resources.HintOf(row)
	overwritten := false
	for _, t := range writers {
		a := accessTo(t.Seal(), row)
		if record.Exact(a.Ops) {
			readsNewerRow := !overwritten && !a.Base.Pending && a.Base.Position > hintedAt
			if known && !readsNewerRow && !bytes.Equal(value, a.Base.Value) {
				continue
			}
			value, known, overwritten = a.Base.Value, true, true
		}
		if after, same := record.Replay(value, a.Ops); same {
			value, known = after, known || !record.Commutes(a.Ops)
		}
	}
	return value, known
}

// followsChain is follows for an access that chains, which may also be one that only reads.
func (in *Table) followsChain(seal *wire.Seal, a *wire.Access) bool {
	if pending, known := in.Pending(seal, a.Base.Resource); !known || !bytes.Equal(pending, a.Base.Value) {
		return false
	}
	a.Base.Position = in.log.Position
	return true
}

func accessTo(seal *wire.Seal, row string) *wire.Access {
	if i := slices.IndexFunc(seal.Records, func(a *wire.Access) bool { return a.Base.Resource == row }); i >= 0 {
		return seal.Records[i]
	}
	return nil
}
