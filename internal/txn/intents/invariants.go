package intents

import (
	"bytes"
	"errors"
	"fmt"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// CheckInvariants returns something that must be true between entries and is not, or nil.
func (in *Table) CheckInvariants() error {
	intents, locks := 0, 0
	for t := range in.attempts.All() {
		if !t.HasIntent {
			continue
		}
		held, err := in.checkIntent(t)
		if err != nil {
			return fmt.Errorf("the intent of workflow %q: %w", t.Id.Workflow, err)
		}
		intents, locks = intents+1, locks+held
	}
	if intents != in.rows.Len() || locks != in.locks.Len() {
		return fmt.Errorf("the attempts have %d intents with %d locks, but the table has %d with %d", intents, locks, in.rows.Len(), in.locks.Len())
	}
	for resource, kept := range in.after {
		var want []byte
		in.eachWriter(resource, func(t *attempts.Attempt, _ frontier.Mode) {
			eachAccess(t.Seal(), resource, func(ops []*wire.Op) { want, _ = record.Replay(want, ops) })
		})
		if got := kept.Replay(nil); !bytes.Equal(got, want) || kept.Empty() {
			return fmt.Errorf("the intents leave %s in %s, and are taken to leave %s", want, resource, got)
		}
	}
	for l := range in.lanes.All() {
		last := uint64(0)
		for _, t := range l.intents {
			number := in.rows.Get(t.Born).GetNumber()
			if number <= last {
				return fmt.Errorf("in the lane of %s, intent %d follows intent %d", l.Service, number, last)
			}
			last = number
		}
	}
	return nil
}

// checkIntent counts an intent's locks. Its verdict must find all that it was validated with, since nothing is checked again then.
func (in *Table) checkIntent(t *attempts.Attempt) (locks int, _ error) {
	seal := t.Seal()
	if in.rows.Get(t.Born) == nil || seal.GetDecider() == nil {
		return 0, errors.New("it has lost its row or its seal")
	}
	for id := range seal.Calls() {
		if t.PendingCall(id).Message().GetResult() == nil {
			return 0, fmt.Errorf("its reversible call %d has gone, or has no answer", id)
		}
	}
	if name := in.unpinned(t); len(name) > 0 {
		return 0, fmt.Errorf("it has no pin on %s", name[0])
	}
	for _, u := range in.footprint.of(t, seal) {
		if u.locks == frontier.LogCall {
			continue
		}
		if held := in.holdingOf(t).locks; locks == len(held) || !in.locks.HoldsBy(held[locks], frontier.Claim{Timestamp: t.Age(), Resource: u.resource, Mode: u.locks}) {
			return 0, fmt.Errorf("it has no lock on %s", u.resource)
		}
		locks++
	}
	return locks, nil
}
