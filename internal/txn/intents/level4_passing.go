package intents

import (
	"bytes"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// letsSealsPass is the rule of level 4: a seal passes an intent that is set aside, unless they share a record, a statement's resource
// or an ordering key. A search, a trigger or another program can connect the two all the same.
func (in *Table) letsSealsPass() bool { return in.log.Level() < 5 }

// footprints is what some intents may share with a later workflow, beyond what their locks keep from it.
type footprints struct{ frontier.Table }

func footprintOf(timestamp frontier.Timestamp, seal *wire.Seal) (uses []frontier.Claim) {
	add := func(mode frontier.Mode, resources ...string) {
		for _, resource := range resources {
			uses = append(uses, frontier.Claim{Timestamp: timestamp, Resource: resource, Mode: mode})
		}
	}
	for _, a := range seal.Records {
		if a.Decided && slices.ContainsFunc(a.Ops, record.Writes) {
			add(frontier.Write, a.Base.Resource)
		} else if a.Decided {
			add(frontier.Read, a.Base.Resource)
		}
	}
	for _, read := range seal.OpaqueReads {
		add(frontier.Read, read.Resources...)
	}
	for _, held := range seal.Held {
		if held.Decided || held.Ordered {
			add(frontier.Write, held.Resources...)
		}
		if held.OrderingKey != "" {
			add(frontier.Write, orderingKeys+held.OrderingKey)
		}
	}
	return uses
}

func (f *footprints) add(t *attempts.Attempt) {
	for _, use := range footprintOf(t.Age(), t.Seal()) {
		f.Add(use)
	}
}

func (f *footprints) remove(t *attempts.Attempt) {
	for _, use := range footprintOf(t.Age(), t.Seal()) {
		f.Remove(use)
	}
}

// conflict returns an intent that a seal may not pass, or 0, and the resource that they share.
// Two readers conflict if another program has changed the record between them.
func (in *Table) conflict(f *footprints, seal *wire.Seal) (frontier.Timestamp, string) {
	if f.Empty() {
		return 0, ""
	}
	for _, use := range footprintOf(frontier.Newest, seal) {
		if timestamp := f.Blocker(use); timestamp != 0 {
			return timestamp, use.Resource
		}
	}
	for _, a := range seal.Records {
		differs := func(other *wire.Access) bool {
			return other.Base.Resource == a.Base.Resource && !bytes.Equal(other.Base.Value, a.Base.Value)
		}
		for timestamp := range f.Older(frontier.Claim{Timestamp: frontier.Newest, Resource: a.Base.Resource, Mode: frontier.Read}) {
			if slices.ContainsFunc(in.byTimestamp[timestamp].Seal().Records, differs) {
				return timestamp, a.Base.Resource
			}
		}
	}
	return 0, ""
}

// awaitConflicting returns an intent that has been set aside, and that a seal may not pass.
func (in *Table) awaitConflicting(seal *wire.Seal) *claims.Blocker {
	timestamp, resource := in.conflict(&in.aside, seal)
	if timestamp == 0 {
		return nil
	}
	return &claims.Blocker{Resource: "(a late commit that uses " + resource + ")", Holder: in.byTimestamp[timestamp], AtGate: true}
}

// passesHeldVerdicts reports whether an intent's verdict may be applied before those that its lane holds.
func (in *Table) passesHeldVerdicts(l *lane, seal *wire.Seal) bool {
	if !in.letsSealsPass() {
		return false
	}
	earlier, _ := in.conflict(&l.heldFootprints, seal)
	return earlier == 0
}

// notePassed tells snapshots that an intent which ends may have been passed.
func (in *Table) notePassed(t *attempts.Attempt, intent *wire.PendingIntent) {
	if !intent.NeverPassed {
		in.lane(t.Seal().Decider.Service).PassedAt = in.log.Position
	}
}
