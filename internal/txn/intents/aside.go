package intents

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
)

// When a database goes down, some joint intents can neither commit nor abort. Nobody passes such an intent in a database
// that both use (I42), since a search, a trigger or another program can connect any two uses of one database. Otherwise:
//
//	A commits in one database, and its half in the other stays prepared     B finds A's row, commits and mails
//	a snapshot begins, and lacks A's other half                             A commits, with a later epoch than B
//
// The intent is **set aside**: those who need its databases wait for it at the gate, and not for a turn. So they hold up no third database.
//
// There are two cases. If the coordinator is silent, its intents are set aside when another lane wants its turn (turns.go).
// If a participant has not committed the subordinate of an accepted intent, that verdict is held until it has. Otherwise:
//
//	the coordinator commits, and the subordinate stays prepared     the workflow commits, and its caller is told
//	the caller looks in the participant                        its rows are not there

// participantQueue and ofLane make up the name of the queue in which seals wait for a lane's relay to reach a participant.
const participantQueue, ofLane = "(participant) ", " of lane "

// databaseUses returns a claim on each database that a lane's seal uses.
func databaseUses(timestamp frontier.Timestamp, decider *wire.Decider) (uses []frontier.Claim) {
	for _, service := range databasesOf(decider) {
		uses = append(uses, frontier.Claim{Timestamp: timestamp, Resource: service, Mode: frontier.Write})
	}
	return uses
}

func (in *Table) setAside(t *attempts.Attempt) {
	if !in.rows.Get(t.Born).SetAside && !in.HasGivenUpTurn(t) {
		intent := in.rows.Edit(t.Born)
		intent.SetAside, intent.NeverPassed = true, true
		in.indexAside(t)
	}
}

func (in *Table) indexAside(t *attempts.Attempt) {
	addAll(&in.late, databaseUses(t.Age(), t.Seal().Decider))
}

func (in *Table) unindexAside(t *attempts.Attempt) {
	removeAll(&in.late, databaseUses(t.Age(), t.Seal().Decider))
	in.claims.WakeWaitersFor(t) // a promise stays open, but its databases are free
}

// lateIntent returns an intent that has been set aside and uses one of a decider's databases, and that database. It returns nil if there is none.
func (in *Table) lateIntent(decider *wire.Decider) (_ *attempts.Attempt, database string) {
	if in.late.Empty() {
		return nil, ""
	}
	for _, use := range databaseUses(frontier.Newest, decider) {
		if timestamp := in.late.Blocker(use); timestamp != 0 {
			return in.byTimestamp[timestamp], use.Resource
		}
	}
	return nil, ""
}

// awaitAside returns an intent that has been set aside, and that a seal must wait for.
func (in *Table) awaitAside(seal *wire.Seal) *claims.Blocker {
	if laneOf(seal) == "" {
		return nil
	}
	holder, database := in.lateIntent(seal.Decider)
	if holder == nil {
		return nil
	}
	return &claims.Blocker{Resource: "(a late commit in database " + database + ")", Holder: holder, AtGate: true}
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

// concludeOrHold holds a verdict whose subordinate has not committed, or which follows one that is held.
func (in *Table) concludeOrHold(l *lane, t *attempts.Attempt, v *wire.Verdict) {
	if len(l.held) == 0 && len(v.Awaited) == 0 || v.Kind == wire.Verdict_BUSY || v.Kind == wire.Verdict_REVOKED {
		in.owner.Conclude(t, v, nil)
		return
	}
	in.rows.Edit(t.Born).Held = wire.Copy(v)
	in.setAside(t)
	l.hold(t)
}

func (l *lane) hold(t *attempts.Attempt) {
	l.held = append(l.held, t)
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
	l.held = nil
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
	l.held, l.Awaited = nil, nil
}

// notePassed tells snapshots that an intent which ends may have been passed, as one could that 0.3.0 had set aside.
func (in *Table) notePassed(t *attempts.Attempt, intent *wire.PendingIntent) {
	if !intent.NeverPassed {
		in.lane(t.Seal().Decider.Service).PassedAt = in.log.Position
	}
}
