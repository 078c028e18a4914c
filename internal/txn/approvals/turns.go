package approvals

import (
	"maps"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/record"
	"sluice/internal/txn/search"
	"sluice/internal/txn/table"
)

// An attempt that waits for a person keeps nothing, since that may take hours. So a yes can be spoiled, and so can the next:
//
//	a mail quotes a busy record, and a person says yes     the record has changed, so the mail has, and the person is asked again
//	the person says yes within a second                    the record has changed again
//
// So a request that follows a spoiled yes is **attended** for `idle` (P15). Meanwhile its attempt is like one whose model is
// thinking: it keeps its claims, yields nothing, and keeps a refusal that lies beneath a standing call.
//
// Attended requests take **turns** on their resources. A resource on which one has kept others waiting rests for
// nine times as long. A request that waits for its turn keeps nothing, is shown to nobody, and its clock stands still.
//
// A rest is for the others' sake. If none has wanted the resource for a while, a request has its turn **early**, and goes back
// to the queue as soon as somebody waits for it. Otherwise a record that has fallen quiet would hide its requests for minutes.

const (
	// restFactor is the inverse of the share of time for which attended requests may block others on a resource.
	restFactor = 10
	// calledIdles is for how many times `idle` a turn is kept for an attempt that must be repaired before it asks.
	calledIdles = 10
	// quietShare is the inverse of the share of `idle` after which a resource counts as unwanted.
	quietShare = 3
	// maxQueuedUs stands for no deadline.
	maxQueuedUs = 365 * 24 * 3600 * 1_000_000
)

// turns is the indexes of the rows' turns, and the resources that rest.
type turns struct {
	holders    map[uint64]bool       // the births of the attempts that have a turn, or wait for one
	byResource overlap.Index[uint64] // the same
	rests      *table.Table[string, wire.RestRow, *wire.RestRow]
	resting    overlap.Index[string]
}

func (ap *Table) loadTurns(set *table.Set) {
	ap.turns = turns{map[uint64]bool{}, overlap.NewIndex[uint64](), table.Resident[string, wire.RestRow](set, '1'), overlap.NewIndex[string]()}
	for row := range ap.rows.All() {
		ap.indexTurn(row)
	}
	for rest := range ap.rests.All() {
		ap.resting.Add(rest.Resource, rest.Resource)
	}
}

type turnEvent int

const (
	askedInTurn turnEvent = iota
	askedEarly
	askedOutOfTurn // or somebody waits for an early turn
	turnCame
	turnEnded // its time is up, or its attempt has been decided
)

// move is the only way in which a turn changes its phase. resources are those that it has from then on.
func (ap *Table) move(t *attempts.Attempt, e turnEvent, resources []string) {
	row, idleUs := ap.edit(t), ap.log.Settings.IdleUs
	delete(ap.holders, t.Born)
	ap.byResource.Remove(t.Born, row.Turn.GetResources()...)
	switch e {
	case askedInTurn:
		row.Turn = &wire.Turn{Phase: wire.Turn_ATTENDED, Resources: resources, UntilUs: ap.log.ClockUs + idleUs, After: t.ResumedAt}
	case askedEarly:
		row.Turn = &wire.Turn{Phase: wire.Turn_EARLY, Resources: resources, UntilUs: ap.log.ClockUs + idleUs, After: t.ResumedAt}
	case askedOutOfTurn:
		row.Turn = &wire.Turn{Phase: wire.Turn_QUEUED, Resources: resources}
	case turnCame:
		row.Turn = &wire.Turn{Phase: wire.Turn_CALLED, Resources: resources, UntilUs: ap.log.ClockUs + calledIdles*idleUs}
	case turnEnded:
		row.Turn = nil
	}
	ap.indexTurn(row)
}

func (ap *Table) indexTurn(row *wire.ApprovalRow) {
	if row.Turn != nil {
		ap.holders[row.Attempt] = true
		ap.byResource.Add(row.Attempt, row.Turn.Resources...)
	}
}

func (ap *Table) turn(t *attempts.Attempt) *wire.Turn { return ap.rows.Get(t.Born).GetTurn() }

func (ap *Table) queued(t *attempts.Attempt) bool { return ap.turn(t).GetPhase() == wire.Turn_QUEUED }

// Shown counts the open requests that do not wait for their turn.
func (ap *Table) Shown() int {
	shown := ap.open
	for born := range ap.holders {
		if row := ap.rows.Get(born); row.Request != nil && row.Turn.Phase == wire.Turn_QUEUED {
			shown--
		}
	}
	return shown
}

// Called reports whether an attempt's turn has come, and it has yet to put its request again.
func (ap *Table) Called(t *attempts.Attempt) bool { return ap.turn(t).GetPhase() == wire.Turn_CALLED }

// AttendedUntil returns when an attempt ceases to be attended, or 0 if it is not.
func (ap *Table) AttendedUntil(t *attempts.Attempt) (us int64) {
	if turn := ap.turn(t); attends(turn) && ap.log.ClockUs < turn.UntilUs {
		return turn.UntilUs
	}
	return 0
}

func attends(turn *wire.Turn) bool {
	return turn.GetPhase() == wire.Turn_ATTENDED || turn.GetPhase() == wire.Turn_EARLY
}

// Attended reports whether an attempt is attended.
func (ap *Table) Attended(t *attempts.Attempt) bool { return ap.AttendedUntil(t) != 0 }

// EndTurn makes an attended attempt's wait an ordinary one.
func (ap *Table) EndTurn(t *attempts.Attempt) { ap.move(t, turnEnded, nil) }

// AnyTurns reports whether some attempt has a turn, or waits for one.
func (ap *Table) AnyTurns() bool { return len(ap.holders) > 0 }

// KeepsRefusal reports whether an attended attempt would have to undo a later call in order to make a refused one again.
// No refusal is kept over two waits. refused may be nil.
func (ap *Table) KeepsRefusal(t *attempts.Attempt, refused *attempts.Call) bool {
	buries := func(c *attempts.Call) bool {
		return c.Effect > refused.Effect && c.Result != nil && c.Result.Kind == wire.Result_DONE && overlap.Any(c.Resources, refused.Resources)
	}
	return refused != nil && ap.Attended(t) && refused.Effect > ap.turn(t).After && slices.ContainsFunc(t.PendingCalls, buries)
}

// askAgain takes a request that follows a spoiled yes.
func (ap *Table) askAgain(t *attempts.Attempt, seal *wire.Seal) {
	switch resources := keptBy(t, seal); {
	case !ap.mayHaveTurn(t, resources):
		ap.move(t, askedOutOfTurn, resources)
	case ap.anyRests(resources):
		ap.move(t, askedEarly, resources)
	default:
		ap.move(t, askedInTurn, resources)
	}
}

// AskQuestionAgain takes a question that follows a wasted answer. Out of turn, that is an ordinary wait.
func (ap *Table) AskQuestionAgain(t *attempts.Attempt) {
	if resources := keptBy(t, nil); ap.mayHaveTurn(t, resources) && !ap.anyRests(resources) {
		ap.move(t, askedInTurn, resources)
	}
}

// keptBy returns the resources on which an attended attempt may keep others waiting. seal may be nil.
func keptBy(t *attempts.Attempt, seal *wire.Seal) (names []string) {
	for _, c := range t.PendingCalls {
		names = append(names, c.Resources...)
	}
	for _, a := range seal.GetRecords() {
		if slices.ContainsFunc(a.Ops, func(op *wire.Op) bool { return !record.Blind(op) }) {
			names = append(names, a.Base.Resource)
		}
	}
	for _, read := range seal.GetOpaqueReads() {
		names = append(names, read.Resources...)
	}
	for _, s := range seal.GetSearches() {
		names = append(names, search.Resource(s))
	}
	for i, name := range names {
		names[i] = strings.Clone(name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (ap *Table) anyRests(resources []string) bool {
	for range ap.resting.Find(resources...) {
		return true
	}
	return false
}

// mayHaveTurn reports whether some resources are rested or unwanted, are in no other attempt's turn, and are awaited by no older one.
func (ap *Table) mayHaveTurn(t *attempts.Attempt, resources []string) bool {
	for name := range ap.resting.Find(resources...) {
		if ap.log.ClockUs < ap.rests.Get(name).WantedUs+ap.log.Settings.IdleUs/quietShare {
			return false
		}
	}
	for born := range ap.byResource.Find(resources...) {
		if born != t.Born && (ap.rows.Get(born).Turn.Phase != wire.Turn_QUEUED || born < t.Born && !ap.Called(t)) {
			return false
		}
	}
	return true
}

// TendTurns is part of each sweep, and is told the time since the last. It returns, oldest first, the attempts whose turn has
// come. Their requests are closed, and their seals must be decided again.
func (ap *Table) TendTurns(elapsedUs int64, awaitedOn func(*attempts.Attempt) []string) (called []*attempts.Attempt) {
	holders := slices.Sorted(maps.Keys(ap.holders))
	for _, born := range holders {
		t := ap.attempts.BornAt(born)
		turn := ap.turn(t)
		if awaited := awaitedOn(t); attends(turn) && len(awaited) > 0 {
			ap.oweRest(toBlame(turn.Resources, awaited), min(elapsedUs, ap.log.Settings.IdleUs))
		}
		if turn.Phase != wire.Turn_QUEUED && turn.UntilUs <= ap.log.ClockUs {
			ap.move(t, turnEnded, nil)
		}
	}
	ap.endRests()
	for _, born := range holders {
		if t := ap.attempts.BornAt(born); ap.queued(t) && ap.mayHaveTurn(t, ap.turn(t).Resources) {
			if ap.Request(t) != nil {
				ap.close(t)
			}
			ap.move(t, turnCame, ap.turn(t).Resources)
			called = append(called, t)
		}
	}
	return called
}

// SendBack takes an attempt for which somebody has begun to wait, and reports whether its request has lost an early turn.
func (ap *Table) SendBack(t *attempts.Attempt) bool {
	turn := ap.turn(t)
	if turn.GetPhase() != wire.Turn_EARLY || ap.Request(t) == nil {
		return false
	}
	ap.noteWanted(turn.Resources...)
	ap.move(t, askedOutOfTurn, turn.Resources)
	ap.stopClock(t)
	return true
}

// toBlame returns those of a turn's resources on which others wait. If the waits name none of them, that is all.
func toBlame(resources, awaited []string) []string {
	if !overlap.Any(resources, awaited) {
		return resources
	}
	return slices.DeleteFunc(slices.Clone(resources), func(name string) bool { return !overlap.Any([]string{name}, awaited) })
}

func (ap *Table) stopClock(t *attempts.Attempt) {
	ap.attempts.SetDeadline(t, ap.log.ClockUs+maxQueuedUs)
}

// AnyResting reports whether NoteChange has anything to do.
func (ap *Table) AnyResting() bool { return !ap.resting.Empty() }

// NoteChange takes a resource that an attempt's commit is about to change.
func (ap *Table) NoteChange(t *attempts.Attempt, resource string) {
	if ap.turn(t) == nil {
		ap.noteWanted(resource)
	}
}

func (ap *Table) noteWanted(resources ...string) {
	for name := range ap.resting.Find(resources...) {
		ap.rests.Edit(name).WantedUs = ap.log.ClockUs
	}
}

// oweRest takes a time, up to now, for which a turn on some resources has kept others waiting.
func (ap *Table) oweRest(resources []string, blockedUs int64) {
	for _, name := range resources {
		rest := ap.rests.Edit(name)
		if rest == nil {
			rest = ap.rests.Insert(name)
			rest.Resource, rest.UntilUs = name, ap.log.ClockUs-blockedUs
			ap.resting.Add(name, name)
		}
		rest.UntilUs += restFactor * blockedUs
		rest.WantedUs = ap.log.ClockUs
	}
}

func (ap *Table) endRests() {
	var rested []string
	for rest := range ap.rests.All() {
		if rest.UntilUs <= ap.log.ClockUs {
			rested = append(rested, rest.Resource)
		}
	}
	slices.Sort(rested)
	for _, name := range rested {
		ap.resting.Remove(name, name)
		ap.rests.Delete(name)
	}
}
