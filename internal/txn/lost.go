package txn

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/intents"
)

// This file joins package losses to the lanes and the outbox.

// noteTimeline answers a gateway that is about to use a server, or to believe what one has said.
func (m *Machine) noteTimeline(reached *wire.Reached) *wire.Reply {
	if m.timelines.IsOutdated(reached) {
		return cluster.Failure(api.Error_UNAVAILABLE, "its url has been changed")
	}
	if !reached.Unapplied {
		m.noteClusterAtLevel6(reached.Cluster)
		if !reached.OnlyHost && reached.Timeline.GetNumber() > 0 { // before its first commit
			m.tail.NoteReplicated(&wire.Replicated{Database: reached.Database, Last: new(uint64(0))})
		}
	}
	newest, promoted := m.timelines.Note(reached)
	if promoted {
		m.intents.RenewGrants()
	}
	if !reached.Unapplied && !reached.Timeline.GivesWayTo(newest) {
		m.tail.NoteRoles(reached.Timeline)
	}
	newest = wire.Copy(newest)
	newest.Standbys = m.tail.Standbys()
	newest.Restore = m.log.Restored.GetPosition()
	return &wire.Reply{Timeline: newest}
}

func (m *Machine) lossTrouble(database string) string {
	if m.losses.Get(database).GetBlank() {
		return fmt.Sprintf("service %s has lost committed writes, or only Sluice's tables, as when a migration drops those; see `sluice replay --help`", database)
	}
	return fmt.Sprintf("service %s has lost committed writes; see `sluice replay --help`", database)
}

// patienceForMs is the least that a caller should wait before it tries a database again. A stopped lane waits
// for an operator, whose replay would otherwise share the cluster with thousands of refusals a second.
func (m *Machine) patienceForMs(database string) uint32 {
	if m.intents.State(database) == intents.Stopped {
		return 2000
	}
	return 0
}

// takeLoss parks what a database lacks, and bars every use of the database until all that is replayed or resolved. Otherwise:
//
//	A takes the last pallet, and the database loses that     B takes the same pallet
//	A's replay finds none                                    both customers have been promised it
func (m *Machine) takeLoss(loss *wire.Lacking) {
	database, lacked := strings.Clone(m.tail.PresentName(loss.Database)), m.tail.Lower(loss)
	park := func(c *wire.Confirmed, reason string) {
		if database != loss.Database {
			c.FormerName = loss.Database
		}
		if loss.Blank {
			reason = blankReason(c)
		}
		if c.Older != nil {
			reason += ". `sluice lost` with this effect's id names them"
		}
		m.parkLost(database, c, reason)
	}
	behind, named := slices.Clone(loss.Behind), append(m.tail.Name(loss), m.tail.NameSurplus(loss)...)
	for _, r := range lacked {
		if (r.Lane != "" || r.Number == 0) && r.In(behind) == nil { // the audit has judged the floor's own statements
			behind = append(behind, r)
		}
	}
	for _, r := range behind {
		news, forgotten := m.tail.Report(r, r.In(lacked) != nil)
		if news {
			m.intents.EndLane(r.Lane, r.Incarnation, m.lossTrouble(database))
		}
		if forgotten > 0 && r.Lane != "" {
			forgotten = min(forgotten, m.numbersBeforeParked(database, r, named))
		}
		if forgotten == 0 {
			continue
		}
		older := &wire.Confirmed{Lane: r.Lane, Incarnation: r.Incarnation, Number: r.Number + forgotten}
		older.Older = m.tail.Older(r, forgotten)
		park(older, beyondTail(r, forgotten))
	}
	for _, c := range named {
		park(c, m.whyParked(database, c))
	}
	if m.losses.Get(database) != nil {
		m.losses.NoteServer(database, loss.Server, loss.Blank)
		m.intents.Bar(database, m.lossTrouble(database))
	}
}

// numbersBeforeParked counts a lane's numbers from r to the first whose commit is parked, or among those about to be.
// A replay has put that back in the tail, and with it all the later ones. Otherwise:
//
//	A is replayed, and the tail drops its first entry     an older backup is restored
//	`sluice lost` names A, whose writes a person makes    the replay makes them too
func (m *Machine) numbersBeforeParked(database string, r *wire.Reach, named []*wire.Confirmed) uint64 {
	parked, count := slices.Clone(named), uint64(math.MaxUint64)
	for _, effect := range m.losses.Get(database).GetEffects() {
		parked = append(parked, m.outbox.Parked(effect).GetLinks().GetLost())
	}
	for _, lost := range parked {
		if lost.GetWorkflow() == "" || lost.Surplus {
			continue
		}
		for _, c := range append([]*wire.Confirmed{lost}, lost.Copies...) {
			if c.Lane == r.Lane && c.Incarnation == r.Incarnation && c.Number > r.Number {
				count = min(count, c.Number-r.Number-1)
			}
		}
	}
	return count
}

// whyParked tells nobody to repeat anything. Only a replay does, once it has looked again.
func (m *Machine) whyParked(database string, c *wire.Confirmed) string {
	switch {
	case c.Workflow == markerWorkflow && !c.IsIntent() && len(c.Steps) == 0:
		return lostMarker
	case c.Surplus:
		return "an attempt did not commit, and the database has its writes: see `sluice replay --help`"
	case !c.IsIntent() && len(c.Steps) == 0:
		return "the database confirmed this statement, and has lost it: see `sluice replay --help`"
	case !c.Pass.Writes():
		return "the database has lost a change to this workflow's reservation, which has none of its writes: see `sluice replay --help`"
	}
	return "it committed, and the database has lost its writes: see `sluice replay --help`"
}

// blankReason is for a database whose tables of Sluice's show no commit: see relay/blank.go.
func blankReason(c *wire.Confirmed) string {
	const doubt = ", and Sluice's tables in the database show no commit. They may have been dropped, so the writes may be there: see `sluice replay --help`"
	switch {
	case c.Workflow == "":
		return "more workflows have committed before those that are parked" + doubt
	case !c.Pass.Writes():
		return "this is only a change to the workflow's reservation, which has none of its writes. Leave it to the replay: see `sluice replay --help`"
	}
	return "it committed" + doubt
}

func beyondTail(r *wire.Reach, forgotten uint64) string {
	if r.Lane == "" {
		return "the loss may reach back further than Sluice can replay, to earlier statements"
	}
	return fmt.Sprintf("the loss reaches back further than Sluice can replay, by up to %d workflows", forgotten)
}

func (m *Machine) parkLost(database string, c *wire.Confirmed, reason string) {
	e := m.newEffect(dispatch.BuiltIn, c.Workflow, database)
	e.Links.Lost = wire.Copy(c)
	m.outbox.Park(e, &wire.Result{Kind: wire.Result_REFUSED, Reason: reason})
	m.losses.Add(database, e.Id, c)
}

// lostResolved takes the end of such a parked effect.
func (m *Machine) lostResolved(e *wire.Effect) {
	if m.losses.Resolved(e.Service, e.Id) {
		m.intents.Unbar(e.Service)
	}
}

// replay takes one step from the gateway that is making a replay (relay/replay.go). Any step may come twice, or late.
func (m *Machine) replay(command uint64, step *wire.Replay) *wire.Reply {
	stops := step.Step == wire.Replay_KEPT // since any later commit may depend on that one
	switch {
	case step.Step == wire.Replay_START:
		return m.startReplay(command, wire.Copy(step))
	case step.Step == wire.Replay_WITHDRAW:
		m.withdrawStopped(step)
		return &wire.Reply{}
	case step.Step == wire.Replay_MARKERS:
		m.rememberMarkers(step.Receipts)
		return &wire.Reply{}
	case step.Step == wire.Replay_RECEIPTS:
		if m.outbox.Parked(step.Only) != nil {
			m.outbox.Edit(step.Only).Links.Receipts = wire.Copy(step).Receipts
		}
		return &wire.Reply{}
	case m.losses.Get(step.Database) == nil, m.losses.Get(step.Database).Replayer == 0 && (step.Only != 0 || stops):
		return &wire.Reply{}
	case m.losses.Get(step.Database).Replayer != step.Replayer:
		return cluster.Failure(api.Error_FAILED, "a later replay has taken over from this one, or the database has lost commits again")
	case step.Step == wire.Replay_SETTLE:
		m.settleStopped(step)
		return &wire.Reply{}
	case step.Step == wire.Replay_NEXT:
		m.intents.NoteServer(strings.Clone(step.Database), step.Server)
	}
	e := m.outbox.Parked(m.losses.Decide(step))
	if e != nil {
		m.concludeLost(e, step)
	}
	next := m.firstLost(step.Database)
	if next == 0 || step.Only != 0 && next != step.Only || stops && e != nil {
		m.endReplay(step.Database)
		return &wire.Reply{}
	}
	row := m.losses.Number(step.Database, next)
	lost := m.outbox.Parked(row.Current).GetLinks().GetLost()
	return &wire.Reply{Replay: &wire.ReplayReply{
		Incarnation: row.Incarnation, Number: row.Decided + 1, AfterId: row.DecidedId,
		Effect: row.Current, Intent: lost, PromiseIsOpen: m.intents.IsOpen(lost.GetPass()),
		Ordered: row.Ordered, Overtaken: slices.Index(row.Effects, row.Current) > 0,
		Gaps: m.tail.GapsAfter(lost),
	}}
}

func (m *Machine) firstLost(database string) uint64 {
	return m.losses.First(database, func(effect uint64) bool { return m.outbox.Parked(effect) != nil })
}

func (m *Machine) startReplay(replayer uint64, start *wire.Replay) *wire.Reply {
	database := start.Database
	if start.Only != 0 && start.Only != m.firstLost(database) {
		return cannotRetryLost(start.Only)
	}
	if m.losses.Get(database) == nil && len(m.intents.StoppedLanes(database)) == 0 {
		return cluster.Failure(api.Error_NOT_FOUND, "commits have not stopped on a database named %.100q, so there is nothing to replay", database)
	}
	m.losses.StartReplay(database, replayer)
	m.noteInterruptedReplay(m.losses.Get(database))
	m.intents.Bar(database, "a replay has begun; if it was interrupted, run `sluice replay "+database+"` again")
	m.recordResolution(cmp.Or(m.outbox.Parked(start.Only), &wire.Effect{Service: database}), &api.ResolveRequest{Action: api.ResolveRequest_REPLAY, By: start.By})
	var lanes []*wire.EndedLane
	if start.Only == 0 {
		lanes = m.intents.StoppedLanes(database)
	}
	for _, r := range m.losses.Get(database).Behind {
		if m.tail.PresentName(r.Lane) != r.Lane { // that lane has ended with its name
			continue
		}
		if !slices.ContainsFunc(lanes, func(l *wire.EndedLane) bool { return l.Service == r.Lane && l.Incarnation == r.Incarnation }) {
			lanes = append(lanes, &wire.EndedLane{Service: r.Lane, Incarnation: r.Incarnation})
		}
	}
	for _, l := range lanes {
		l.ListDatabases(database)
	}
	reply := &wire.ReplayReply{Lanes: lanes, Replayer: replayer, Server: m.losses.Get(database).Server}
	return &wire.Reply{Replay: reply, ConfigurationVersion: m.configurationVersion()}
}

// noteInterruptedReplay has an entry remember the number under which some server may have applied it.
func (m *Machine) noteInterruptedReplay(row *wire.LossRow) {
	if m.outbox.Parked(row.Current) != nil {
		links := m.outbox.Edit(row.Current).Links
		tried := &wire.Confirmed{Lane: wire.ReplayLane(row.Database), Incarnation: row.Incarnation, Number: row.Decided + 1}
		links.Lost = links.Lost.Under(tried).Under(links.Lost)
	}
}

func cannotRetryLost(effect uint64) *wire.Reply {
	return cluster.Failure(api.Error_INVALID, "effect %d stands for lost writes, and of those only the oldest commit that no replay has tried "+
		"can be retried: see `sluice replay --help`, or make them yourself unless they are there and say DONE, or GIVE_UP", effect)
}

// settleStopped takes what the databases have shown of the stopped lanes' intents.
func (m *Machine) settleStopped(step *wire.Replay) {
	m.commitStopped(step.Applied)
	m.losses.NoteUnapplied(step.Database, step.Unapplied)
}

// commitStopped raises the floor of each of an intent's databases before it lets other workflows go, since any of them may lack its part. Otherwise:
//
//	"paid" commits, although its participant has lost it     "cancelled" commits there     the participant's replay stores "paid"
func (m *Machine) commitStopped(applied []uint64) {
	for _, id := range applied {
		e := m.outbox.Parked(id)
		if m.intents.StoppedIntent(e) == nil {
			continue
		}
		t := m.attempts.BornAt(e.Links.Intent)
		if m.intents.HasGivenUpTurn(t) { // so it must be validated again, and the next audit names its writes
			m.intents.RetryStopped(e)
			continue
		}
		m.confirmIntent(t, &wire.Verdict{Written: t.Seal().Decider.Databases, Overwritten: m.intents.Overwritten(t)})
		m.settleAsFound(e)
	}
}

// settleAsFound ends a parked effect that a database has, and for which no operator's word counts.
func (m *Machine) settleAsFound(e *wire.Effect) {
	m.outbox.Edit(e.Id).Links.Receipts = nil
	m.outbox.Settle(e.Id, &wire.Result{Kind: wire.Result_DONE})
}

// withdrawStopped keeps a loss from holding up other databases. An unapplied intent in a healthy database's lane is validated again.
// One in a barred lane only gives up its turn, since its seal would be refused until the bar ends.
func (m *Machine) withdrawStopped(step *wire.Replay) {
	m.commitStopped(step.Applied)
	for _, id := range step.Unapplied {
		switch e := m.outbox.Parked(id); {
		case m.intents.StoppedIntent(e) == nil:
		case m.losses.Get(e.Service) == nil:
			m.intents.RetryStopped(e)
		default:
			m.intents.GiveUpTurn(m.attempts.BornAt(e.Links.Intent))
		}
	}
}

func (m *Machine) endReplay(database string) {
	unapplied, over := m.losses.EndReplay(database)
	if over {
		m.intents.Unbar(database)
	} else {
		m.intents.Bar(database, m.lossTrouble(database))
	}
	for _, id := range unapplied {
		if e := m.outbox.Parked(id); m.intents.StoppedIntent(e) != nil {
			m.intents.RetryStopped(e)
		}
	}
}

func (m *Machine) concludeLost(e *wire.Effect, step *wire.Replay) {
	switch step.Step {
	case wire.Replay_REPLAYED, wire.Replay_FOUND:
		m.rememberMended(e, step)
		m.settleAsFound(e)
	case wire.Replay_KEPT:
		if step.Reason == "" {
			return
		}
		reason := strings.Clone(step.Reason)
		if lost := e.Links.Lost; len(lost.Steps) > 0 && !lost.Surplus {
			reason = "its lost writes were not replayed: " + reason
		}
		m.outbox.Edit(e.Id).Parked.Reason = reason
	}
}

// rememberMended keeps an entry that a replay has dealt with, since it can be lost again.
func (m *Machine) rememberMended(e *wire.Effect, step *wire.Replay) {
	lost, mark := e.Links.Lost, cmp.Or(step.Found, e.Links.Lost)
	if step.Step == wire.Replay_REPLAYED {
		mark = &wire.Confirmed{Lane: wire.ReplayLane(e.Service), Incarnation: step.Incarnation, Number: step.Number}
	}
	switch {
	case lost.Surplus:
		m.tail.Contest(lost.NameFor(lost, e.Service), lost)
	case lost.Workflow == "" && step.Step == wire.Replay_REPLAYED: // on an operator's word
		m.tail.Vouch(e.Service, lost, mark)
	case lost.Workflow == "": // it stands for all that is beyond the tail
		m.tail.Require(lost.NameFor(lost, e.Service), lost)
	default:
		m.rememberIn(lost.NameFor(mark, e.Service), lost.Under(mark))
	}
}
