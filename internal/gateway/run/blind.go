package run

import (
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A blind write to a service that takes every write is answered, and sealed, with no base. If the log
// does not know the record either, it defers the write and has a relay make the load: see txn/deferred.go.
// So is one to a database, if no value of its row could change the answer. The lane makes it on the row as it is then.

// needsNoBase reports whether a call can be answered and committed without its record's value.
// If a later call on the record needs that, it loads it, and the review answers both from it.
func (t *Attempt) needsNoBase(c *Call) bool {
	if c.Tool.InLane() {
		if c.Op.Kind == wire.Op_ADD && t.ending.decline != nil {
			return false // no commit will find out that it overflows
		}
		if t.repeatsUnloadedWrite(c) {
			return true
		}
		return record.Blind(c.Op) && !c.Expects() && !c.Tool.Records.Documents && t.runner.Relay.FitsAnyRecord(c.Tool.Records, c.Resources[0], c.Op)
	}
	return c.Tool.NeedsNoLoad() && c.Blind() && !slices.Contains(t.mustLoad, c.Resources[0])
}

// isUnloaded reports whether a base in a reply only repeats that of a blind write, which has no value.
func (t *Attempt) isUnloaded(b *wire.Base) bool {
	return b.Position == 0 && t.bases[b.Resource] == nil && t.runner.decided(b.Resource)
}

func blindAnswer() *api.Answer {
	return &api.Answer{Kind: api.Answer_OK, ValueJson: "null", OrderIndependent: true}
}

// noteUndeferred takes the bases in the reply to a stale seal. The log asks
// for a record that the seal wrote blind only if it has deferred too much there.
func (t *Attempt) noteUndeferred(seal *wire.Seal, bases []*wire.Base) {
	for _, a := range seal.Records {
		askedFor := func(b *wire.Base) bool { return b.Resource == a.Base.Resource && b.State != wire.Base_KNOWN }
		if record.BlindAccess(a) && slices.ContainsFunc(bases, askedFor) {
			t.mustLoad = append(t.mustLoad, a.Base.Resource)
		}
	}
}

// addDeferredWrites follows a load that the leader asked for. If committed writes were waiting for the record's value,
// the log takes it, and replies with what those writes make of it. Only the log may work that out: a value
// that a gateway had added to would come back in a seal as if it were the service's, and be added to again.
func (t *Attempt) addDeferredWrites(ctx context.Context, c *Call, asked *wire.Base) error {
	if !asked.Deferred {
		return nil
	}
	return t.loadConfirmed(ctx, c)
}
