package intents

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// A joint intent has steps in several databases, and a number only in the lane of one, its coordinator. So two lanes may
// use one database, and they take turns (I41): a lane gets no intent while another has one that shares a database with it. Otherwise:
//
//	A adds 5 to a participant's row, and its verdict is slow     B takes those 5 in the participant's own lane
//	B commits                                                    A commits, after the workflow that needed it
//
// Nobody waits long for a turn. A lane that keeps one has its intents set aside (aside.go).

const (
	// turnUs is how long an intent may keep another lane from its turn.
	turnUs = 250_000

	// turnQueue starts the name of the queue in which seals wait for their lane's turn.
	turnQueue = "(turn of lane) "
)

// databasesOf returns all that a lane's intent uses.
func databasesOf(decider *wire.Decider) []string {
	if len(decider.Databases) > 0 {
		return decider.Databases
	}
	return []string{decider.Service}
}

// AwaitLanes returns the queue that a seal must join unless a lane can take it now, or why it must abort.
// If several databases could coordinate it, this chooses one, and names it in decider.
//
// It prefers the lane that others have needed last, since a change of turn costs a round of consensus.
func (in *Table) AwaitLanes(t *attempts.Attempt, decider *wire.Decider) (queue *claims.Blocker, reason *api.Error) {
	for _, service := range databasesOf(decider) {
		if l := in.lanes.Get(service); l != nil && l.Stopped {
			return nil, in.Refusal(service)
		}
	}
	if len(decider.Coordinators) < 2 {
		l := in.lane(decider.Service)
		l.NeededUs = in.log.ClockUs
		return in.joinQueue(l, decider, t), nil
	}
	var lanes []*lane
	for _, service := range decider.Coordinators {
		lanes = append(lanes, in.lane(service))
	}
	slices.SortStableFunc(lanes, func(a, b *lane) int { return cmp.Compare(b.NeededUs, a.NeededUs) })
	l := lanes[max(0, slices.IndexFunc(lanes, func(l *lane) bool { return in.queueFor(l, decider.Databases, t) == "" }))]
	decider.Service = l.Service
	return in.joinQueue(l, decider, t), nil
}

// queueFor names the queue for a seal that a lane cannot take now, or returns "".
func (in *Table) queueFor(l *lane, databases []string, t *attempts.Attempt) string {
	for _, p := range l.Awaited {
		if slices.Contains(databases, p.Service) {
			return participantQueue + p.Service + ofLane + l.Service
		}
	}
	switch {
	case in.wouldSpread(l, databases):
		return ailingQueue + l.Service
	case !in.hasRoom(l) && !in.hasRoomAhead(l, t):
		return laneQueue + l.Service
	case !in.hasTurn(l, databases):
		return turnQueue + l.Service
	}
	return ""
}

func (in *Table) joinQueue(l *lane, decider *wire.Decider, t *attempts.Attempt) *claims.Blocker {
	queue := in.queueFor(l, databasesOf(decider), t)
	if queue == "" {
		return nil
	}
	first := !in.claims.HasServiceQueue(queue)
	if strings.HasPrefix(queue, laneQueue) && first {
		l.FullUs = in.log.ClockUs
	}
	if strings.HasPrefix(queue, turnQueue) {
		in.askForTurn(l, decider, !in.wantsTurn(l) || l.TurnAsked == 0 && first)
	}
	return &claims.Blocker{Resource: queue, InServiceQueue: true}
}

// askForTurn is told whether the lane has no place among those that wait for a turn.
func (in *Table) askForTurn(l *lane, decider *wire.Decider, first bool) {
	if first {
		l.TurnAsked, l.TurnDatabases = in.log.Next(), nil
	}
	l.TurnDatabases = append(l.TurnDatabases, databasesOf(decider)...)
	slices.Sort(l.TurnDatabases)
	l.TurnDatabases = slices.Compact(l.TurnDatabases)
}

// wantsTurn reports whether a seal, or the second pass of a promise, waits for a lane's turn.
func (in *Table) wantsTurn(l *lane) bool {
	mayReturn := func(t *attempts.Attempt) bool { return in.mayReturn(l, t) }
	return in.claims.HasServiceQueue(turnQueue+l.Service) || slices.ContainsFunc(in.returning[l.Service], mayReturn)
}

// QueueMoves reports whether a queue is one that AwaitLanes or AwaitCallee named, and if so whether its first seal may go on.
func (in *Table) QueueMoves(queue string) (moves, isLane bool) {
	if service, ok := strings.CutPrefix(queue, calleeQueue); ok {
		return in.mayCall(service), true
	}
	if service, ok := strings.CutPrefix(queue, laneQueue); ok {
		l := in.lanes.Get(service)
		return l.Stopped || in.hasRoom(l), true
	}
	if service, ok := strings.CutPrefix(queue, ailingQueue); ok {
		l := in.lanes.Get(service)
		return l.Stopped || !in.isAiling(l), true
	}
	if service, ok := strings.CutPrefix(queue, turnQueue); ok {
		l := in.lanes.Get(service)
		return l.Stopped || in.hasTurn(l, l.TurnDatabases), true
	}
	if names, ok := strings.CutPrefix(queue, participantQueue); ok {
		participant, service, _ := strings.Cut(names, ofLane)
		return in.lanes.Get(service).awaited(participant) == nil, true
	}
	return false, false
}

// hasTurn reports whether no other lane uses one of the databases, or has asked for one before this lane did.
func (in *Table) hasTurn(l *lane, databases []string) bool {
	for other := range in.lanes.All() {
		if other.Service == l.Service {
			continue
		}
		ahead := other.TurnAsked != 0 && (l.TurnAsked == 0 || other.TurnAsked < l.TurnAsked) && in.wantsTurn(other)
		for _, service := range databases {
			if other.uses[service] > 0 || ahead && slices.Contains(other.TurnDatabases, service) {
				return false
			}
		}
	}
	return true
}

// spendTurn follows a lane's verdicts. Its newcomers then give way to any lane that waits.
func (in *Table) spendTurn(l *lane) {
	if l.TurnAsked != 0 && !in.wantsTurn(l) {
		l.TurnAsked, l.TurnDatabases = 0, nil
	}
}

// endLongTurn sets a lane's intents aside if they are late, and another lane waits for one of their databases.
func (in *Table) endLongTurn(l *lane) {
	if len(l.intents) == 0 || in.log.ClockUs-in.rows.Get(l.intents[0].Born).SinceUs < turnUs {
		return
	}
	used := func(service string) bool { return l.uses[service] > 0 }
	waits := func(other *lane) bool {
		return other.Service != l.Service && in.wantsTurn(other) && slices.ContainsFunc(other.TurnDatabases, used)
	}
	if !slices.ContainsFunc(in.allLanes(), waits) {
		return
	}
	for _, t := range l.intents {
		in.count(l, t, -1)
		in.setAside(t)
		in.count(l, t, +1)
	}
}

// count keeps the sums over a lane's intents that have no verdict.
func (in *Table) count(l *lane, t *attempts.Attempt, n int) {
	l.bytes += n * len(t.Seal().Decider.Steps)
	if in.rows.Get(t.Born).SetAside {
		l.aside += n
		return
	}
	if in.rows.Get(t.Born).Withdrawn {
		return
	}
	if l.uses == nil {
		l.uses = map[string]int{}
	}
	for _, service := range databasesOf(t.Seal().Decider) {
		l.uses[service] += n
	}
}
