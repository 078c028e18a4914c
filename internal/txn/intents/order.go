package intents

import (
	"iter"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
)

// A statement in a lane is not in the outbox, so the outbox cannot hold it behind an earlier effect with its ordering
// key. Its seal waits instead. Otherwise:
//
//	A commits "sent", which waits behind a slow call     B's "received" is applied in the lane, and B commits
//	A's statement goes out, and overwrites B's
//
// And a seal whose effect has the key of such a statement waits for its verdict, or it would get the earlier epoch
// and the later delivery. Seals of the same lane need not wait, since the lane orders their statements and verdicts.
//
// The seal of a purchase waits in the same way, since its hold might expire in the outbox (I28).

// laneOf returns the database whose lane decides a seal, or "".
func laneOf(seal *wire.Seal) string {
	if seal.Decider == nil || seal.Decider.Kind != wire.Decider_LANE {
		return ""
	}
	return seal.Decider.Service
}

// OrderingResource is the name under which seals claim an ordering key, and wait for it.
func OrderingResource(key string) string { return orderingKeys + key }

// laneKeys yields the ordering keys of a seal's statements in a lane. A key may come several times.
func laneKeys(seal *wire.Seal) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, held := range seal.Held {
			if appliedInLane(seal, held) && held.OrderingKey != "" && !yield(held.OrderingKey) {
				return
			}
		}
	}
}

// keyHolders is the intents whose statements have one ordering key, by lane. A seal need not look at those of its own.
type keyHolders map[string]map[*attempts.Attempt]bool

func (in *Table) lockLaneKeys(t *attempts.Attempt, seal *wire.Seal) {
	for key := range laneKeys(seal) {
		if in.byLaneKey[key] == nil {
			in.byLaneKey[key] = keyHolders{}
		}
		if in.byLaneKey[key][laneOf(seal)] == nil {
			in.byLaneKey[key][laneOf(seal)] = map[*attempts.Attempt]bool{}
		}
		in.byLaneKey[key][laneOf(seal)][t] = true
	}
}

func (in *Table) unlockLaneKeys(t *attempts.Attempt, seal *wire.Seal) {
	for key := range laneKeys(seal) {
		holders := in.byLaneKey[key]
		delete(holders[laneOf(seal)], t)
		if len(holders[laneOf(seal)]) == 0 {
			delete(holders, laneOf(seal))
		}
		if len(holders) == 0 {
			delete(in.byLaneKey, key)
		}
	}
}

func (h keyHolders) youngestOutside(own string) (youngest *attempts.Attempt) {
	for lane, holders := range h {
		if lane == own {
			continue
		}
		for t := range holders {
			if youngest == nil || t.Born > youngest.Born {
				youngest = t
			}
		}
	}
	return youngest
}

// AwaitOrder returns what a seal must wait for by those two rules. owed reports whether an effect with a key is undelivered.
// The seal claims the key, or a stream of later seals could keep it waiting for ever.
func (in *Table) AwaitOrder(t *attempts.Attempt, seal *wire.Seal, owed func(key string) bool) *claims.Blocker {
	for _, held := range seal.Held {
		if held.OrderingKey == "" {
			continue
		}
		resource, mode := in.name.Join(orderingKeys, held.OrderingKey), frontier.Add // which a wait or a claim copies
		inLane := appliedInLane(seal, held)
		first := inLane || held.GoesFirst()
		if first {
			mode = frontier.Write
		}
		if o := in.claims.Blocker(t, resource, mode); o != nil {
			return o
		}
		holder := in.byLaneKey[held.OrderingKey].youngestOutside(laneOf(seal))
		if holder == nil && first { // an intent may have yet to release an effect with the key
			holder = in.byTimestamp[in.locks.Blocker(frontier.Claim{Timestamp: frontier.Newest, Resource: resource, Mode: mode})]
		}
		if holder != nil || first && owed(held.OrderingKey) {
			in.claims.Claim(t, resource, mode)
			return &claims.Blocker{Resource: resource, Holder: holder, AtGate: holder != nil}
		}
	}
	return nil
}
