package intents

import (
	"bytes"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// When a database goes down, some joint intents can neither commit nor abort. They are set aside, so that their other
// databases can go on (I42). A workflow may pass such an intent, unless they share a record, a statement's resource or an ordering key.
//
// There are two cases. If the coordinator is silent, its intents are set aside when another lane wants its turn (turns.go).
// If a participant has not committed the subordinate of an accepted intent, that verdict is held until it has. Otherwise:
//
//	the coordinator commits, and the subordinate stays prepared     the workflow commits, and its caller is told
//	the caller looks in the participant                        its rows are not there

// participantQueue and ofLane make up the name of the queue in which seals wait for a lane's relay to reach a participant.
const participantQueue, ofLane = "(participant) ", " of lane "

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

func (in *Table) setAside(t *attempts.Attempt) {
	if !in.rows.Get(t.Born).SetAside {
		in.rows.Edit(t.Born).SetAside = true
		in.aside.add(t)
	}
}

// awaitAside returns an intent that has been set aside, and that a seal may not pass.
func (in *Table) awaitAside(seal *wire.Seal) *claims.Blocker {
	timestamp, resource := in.conflict(&in.aside, seal)
	if timestamp == 0 {
		return nil
	}
	return &claims.Blocker{Resource: "(a late commit that uses " + resource + ")", Holder: in.byTimestamp[timestamp], AtGate: true}
}

func (l *lane) awaited(participant string) *wire.AwaitedParticipant {
	if i := slices.IndexFunc(l.Awaited, func(p *wire.AwaitedParticipant) bool { return p.Service == participant }); i >= 0 {
		return l.Awaited[i]
	}
	return nil
}

// noteAwaited notes the participants that a verdict names. The lane's relay then asks each until it answers.
func (in *Table) noteAwaited(l *lane, t *attempts.Attempt, v *wire.Verdict) {
	for _, service := range t.Seal().Decider.Databases {
		if !slices.Contains(v.Awaited, service) {
			continue
		}
		if l.awaited(service) == nil {
			in.lane(service) // which then shows as stalled
			l.Awaited = append(l.Awaited, &wire.AwaitedParticipant{Service: service, SinceUs: in.log.ClockUs, FirstUs: in.log.ClockUs})
		}
		p := l.awaited(service)
		p.Number, p.ConfigurationVersion = v.Number, t.Seal().ConfigurationVersion
	}
}

// concludeOrHold holds a verdict whose subordinate has not committed, or which may not pass one that is held.
func (in *Table) concludeOrHold(l *lane, t *attempts.Attempt, v *wire.Verdict) {
	earlier, _ := in.conflict(&l.heldFootprints, t.Seal())
	if earlier == 0 && len(v.Awaited) == 0 || v.Kind == wire.Verdict_BUSY || v.Kind == wire.Verdict_REVOKED {
		in.owner.Conclude(t, v, nil)
		return
	}
	in.rows.Edit(t.Born).Held = wire.Copy(v)
	in.setAside(t)
	l.hold(t)
}

func (l *lane) hold(t *attempts.Attempt) {
	l.held = append(l.held, t)
	l.heldFootprints.add(t)
}

// finishSubordinates takes a relay's word that a participant has answered, and has committed its subordinates up to a number.
// If it has lost one that a held verdict needs, the lane stops. Any other loss stops the lane at its next joint intent.
func (in *Table) finishSubordinates(l *lane, report *wire.Verdicts) {
	finished := report.Finished
	needs := func(t *attempts.Attempt) bool {
		return slices.Contains(in.rows.Get(t.Born).Held.Awaited, finished.Service)
	}
	if report.Diverged && slices.ContainsFunc(l.held, needs) {
		l.Trouble = strings.Clone(report.Trouble)
		in.stopLane(l)
		return
	}
	l.Awaited = slices.DeleteFunc(l.Awaited, func(p *wire.AwaitedParticipant) bool {
		return p.Service == finished.Service && p.Number <= finished.Number
	})
	if p := l.awaited(finished.Service); p != nil {
		p.FirstUs = in.log.ClockUs
	}
	held := l.held
	l.held, l.heldFootprints = nil, footprints{}
	for _, t := range held {
		v := in.rows.Edit(t.Born).Held
		if v.Number <= finished.Number {
			v.Awaited = slices.DeleteFunc(v.Awaited, func(service string) bool { return service == finished.Service })
		}
		in.concludeOrHold(l, t, v)
	}
}

// dropHeldVerdicts has a lane that stops park those intents too. A database has lost something, and it may be their half.
func (in *Table) dropHeldVerdicts(l *lane) {
	for _, t := range l.held {
		in.rows.Edit(t.Born).Held = nil
		in.count(l, t, +1)
	}
	l.intents = append(l.held, l.intents...)
	l.held, l.heldFootprints, l.Awaited = nil, footprints{}, nil
}
