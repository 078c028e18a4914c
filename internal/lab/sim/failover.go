package sim

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// FirstSeedWithFailovers starts the 10^12 seeds whose store is a database with an asynchronous standby. Each promotion loses its
// last commits. No other program writes there, so after the operator's replays it must hold just what the commits in epoch order leave.
const FirstSeedWithFailovers = 17_000_000_000_000

func (p *plan) drawFailovers(seed uint64) {
	if p.Failovers = seed/1e12 == FirstSeedWithFailovers/1e12; !p.Failovers {
		return
	}
	d := diceOf(seed ^ 0xfa11)
	p.Deciding = decidingPlan{Store: decidesInLane, Headroom: p.Deciding.Headroom, NeverRefuses: p.Deciding.NeverRefuses}
	p.Holds, p.SellOut, p.Approval = holdsPlan{}, false, approvalPlan{}
	p.Tools = append(some(d, 0.5, []string{"get", "check", "restock", "delete", "total", "bump", "charge", "mail"}), "reserve", "put")
	store := p.Services["store"]
	store.Dedupe, store.RemembersRefusals, store.KeyLifetime = catalog.DedupeKey, true, time.Hour
	p.Services["store"] = store
}

// server is one of the store's. It keeps its own lanes, since it may have many.
type server struct {
	promotions int  // before it became the primary, which is its number
	succeeded  bool // it is an old primary
	lanes      map[string]laneRow
	verdicts   map[numbered]wire.Verdict_Kind
	keys       map[string]bool // of its statements
	unshipped  []func()        // undoes each commit that the standby may not have yet
}

// primary is the store's present server, and what is known of the earlier ones.
type primary struct {
	server
	old       map[int]*oldPrimary // those that still answer, by number
	confirmed int                 // the newest server that the log has told a gateway of

	// lostKeys has whether the operator has been shown each lost statement. Only its key is taken away, which is all that an audit sees.
	lostKeys map[string]bool

	accepted map[int]driver.Intent // by the number of its commit request
	scans    map[string]bool       // those of the accepted intents, with their answers
	byHand   map[uint64]bool       // whether the operator has been shown each lost commit that a statement has kept from being replayed, by its effect
}

type numbered struct {
	lane   string
	number uint64
}

type laneRow struct {
	driver.Progress
	grant uint64
}

const closedGrant = math.MaxUint64

// startFailovers counts as a fault until the gateways have had some calm in which to audit.
func (w *world) startFailovers() {
	w.primary = primary{
		server: server{lanes: map[string]laneRow{}, verdicts: map[numbered]wire.Verdict_Kind{}, keys: map[string]bool{}},
		old:    map[int]*oldPrimary{}, lostKeys: map[string]bool{}, scans: map[string]bool{}, byHand: map[uint64]bool{},
		accepted: map[int]driver.Intent{},
	}
	w.broken++
	var calm time.Duration
	w.every(nil, operateEvery, func() {
		switch {
		case w.stormy() && w.chance(0.3):
			w.promote()
		case !w.stormy() && w.broken == 1 && calm < 10*operateEvery:
			calm += operateEvery
			if calm == 10*operateEvery {
				w.broken--
			}
		}
		if f := pick(w.dice, w.fronts...); w.broken+w.unfinished > 0 || w.audit.parked > 0 {
			w.replayThrough(f)
		}
	})
}

func (w *world) promote() {
	w.leaveOldPrimary()
	p := &w.primary
	lost := w.rand.IntN(len(p.unshipped) + 1)
	for _, undo := range slices.Backward(p.unshipped[len(p.unshipped)-lost:]) {
		undo()
	}
	p.promotions, p.unshipped = p.promotions+1, nil
	w.db.history = append(w.db.history, w.actual.stock)
	w.trace(w.services["store"].host, "a promotion loses %d commits, and leaves %v", lost, w.actual.stock)
	if leaf := w.rand.IntN(w.plan.Keys); w.chance(0.3) {
		w.db.locked[leaf]++
		w.after(nil, w.upTo(2*time.Second), func() { w.db.locked[leaf]-- })
	}
}

// replayThrough may well start a replay while another is under way.
func (w *world) replayThrough(f *front) {
	replaying := func(f *front) bool { return f.running() && f.replays > 0 }
	if !f.running() || f.gateway == nil || !w.stormy() && slices.ContainsFunc(w.fronts, replaying) {
		return
	}
	f.replays++
	w.spawn(f.process, func() {
		request := &api.ResolveRequest{By: "the operator", FirstMissing: "oldest"}  // no table is ever dropped here
		counts, _ := f.gateway.Relay.Replay(context.Background(), "store", request) // who simply tries again
		f.replays--
		if counts.GetFound() > 0 {
			w.fail("a late relay has had the new server decide an intent that the log had a verdict for")
		}
	})
}

// investigateLost returns nil for what a replay must end.
func (w *world) investigateLost(e *wire.Effect) *api.ResolveRequest {
	if strings.Contains(e.Parked.Reason, "changed in the configuration") && !w.makeStranded(e) {
		return nil
	}
	if strings.Contains(e.Parked.Reason, "not replayed") {
		if _, overtaken := w.primary.byHand[e.Id]; !overtaken {
			w.fail("%s is parked, though nothing has changed what it read: %s", e.Workflow, e.Parked.Reason)
		}
		w.primary.byHand[e.Id] = true
		w.count("operator: made a lost commit's writes by hand")
		return &api.ResolveRequest{Effect: e.Id, Action: api.ResolveRequest_DONE, Round: e.Round()}
	}
	key := e.Links.Lost.GetKey()
	if key == "" {
		return nil
	}
	if _, lost := w.primary.lostKeys[key]; !lost {
		w.fail("the statement %s is parked as lost, and is not", key)
	}
	w.primary.lostKeys[key] = true
	w.count("operator: was shown a lost statement")
	return &api.ResolveRequest{Effect: e.Id, Action: api.ResolveRequest_DONE, Round: e.Round()}
}

// makeStranded has the operator make the writes of a lost commit whose tools have changed. It reports false while a row is locked.
func (w *world) makeStranded(e *wire.Effect) bool {
	p, r := &w.primary, w.workflowNamed(e.Workflow).committed
	if _, made := p.byHand[e.Id]; made {
		return true
	}
	if r == nil || !w.hasOtherTerms(r, e.Links.Lost.GetConfigurationVersion()) {
		w.fail("%s is parked, though it has committed with no tool that has changed: %s", e.Workflow, e.Parked.Reason)
		return false
	}
	if e.Links.Lost.GetPass().LeavesEarlySteps() { // here the other apply makes all the steps
		p.byHand[e.Id] = false
		return true
	}
	var intent driver.Intent
	for seal, request := range w.sealed {
		if accepted, ok := p.accepted[seal]; ok && request.run == r {
			intent = accepted
		}
	}
	intent.Steps = slices.DeleteFunc(slices.Clone(intent.Steps), isScan)
	switch v := w.services["store"].transact(intent); v.Kind {
	case wire.Verdict_ACCEPTED:
		w.count("operator: made the writes of a lost commit whose tools had changed")
		p.byHand[e.Id], p.unshipped = false, nil
		return true
	case wire.Verdict_BUSY:
	default:
		w.fail("the replay has stopped at %s out of its turn: its writes are %v", e.Workflow, v.Kind)
	}
	return false
}

// hasOtherTerms reports whether the log has changed a tool that a run used in the store, since some version of the configuration.
func (w *world) hasOtherTerms(r *run, since uint64) bool {
	for version, later := range w.versions {
		if version > since && slices.ContainsFunc(r.calls, func(m *made) bool {
			was := w.versions[since].Tools[m.tool.name]
			return was != nil && was.Service.Name == "store" && later.Tools[m.tool.name].Terms != was.Terms
		}) {
			return true
		}
	}
	return false
}

func (w *world) checkLostStatements() {
	for _, key := range slices.Sorted(maps.Keys(w.primary.lostKeys)) {
		if !w.primary.lostKeys[key] && !w.primary.keys[key] {
			w.fail("the statement %s is lost, and nobody was told", key)
		}
	}
	for _, effect := range slices.Sorted(maps.Keys(w.primary.byHand)) {
		if !w.primary.byHand[effect] {
			w.fail("the commit of effect %d was not replayed, and nobody was told", effect)
		}
	}
}

// replicatedCaller is a gateway's driver for that store.
type replicatedCaller struct {
	caller
	witness *driver.Witness
}

var (
	_ driver.Replicated = replicatedCaller{}
	_ driver.Promotable = replicatedCaller{}
)

func (f *front) replicatedStore() replicatedCaller {
	c := replicatedCaller{caller{service: f.world.services["store"], from: f.host}, new(driver.Witness)}
	if f.world.plan.OldPrimaries {
		c.sessions = f.openSessions(c.witness)
	}
	return c
}

// Consult implements driver.Promotable.
func (c replicatedCaller) Consult(witness driver.Witness) { *c.witness = witness }

// CheckTimeline implements driver.Promotable.
func (c replicatedCaller) CheckTimeline(ctx context.Context, _ time.Time) driver.Answer {
	if !c.isWitnessed(ctx) {
		return unwitnessed
	}
	return driver.Answer{Kind: driver.Done}
}

// isWitnessed asks the log even if no old primary answers, so that it renews its grants with requests and reports under way.
func (c replicatedCaller) isWitnessed(ctx context.Context) bool {
	if c.sessions != nil {
		return c.sessions.askWitness(ctx)
	}
	asked := c.world.primary.promotions
	newest, err := newestServer(ctx, *c.witness, asked)
	return err == nil && newest == asked
}

// newestServer tells the log of a server's timeline, and returns the number of the newest server that the log knows.
func newestServer(ctx context.Context, witness driver.Witness, number int) (int, error) {
	timeline := &wire.Timeline{System: "store", Number: uint32(number / 2), Mark: uint64(number + 1)} // so only its mark shows every other promotion
	for earlier := range uint64(number) {
		timeline.Inherited = append(timeline.Inherited, earlier+1)
	}
	newest, err := witness(ctx, timeline, false)
	if err != nil || !timeline.GivesWayTo(newest) {
		return number, err
	}
	return int(newest.Mark) - 1, nil
}

// Server implements driver.Replicated.
func (c replicatedCaller) Server() string { return serverName(c.serverNumber()) }

// serverNumber is that of the present primary, unless there are old ones.
func (c replicatedCaller) serverNumber() int {
	if c.sessions != nil {
		return c.sessions.server
	}
	return c.world.primary.promotions
}

// Send implements driver.Driver.
func (c replicatedCaller) Send(ctx context.Context, deadline time.Time, sent *driver.Call) driver.Answer {
	if len(sent.Floor.Lanes)+len(sent.Floor.Keys) > 0 {
		if answer := c.Prove(ctx, deadline, sent.Floor); answer.Kind != driver.Done {
			return driver.Answer{Kind: driver.Retry, Behind: answer.Behind}
		}
	}
	p, key, answer := &c.world.primary, sent.Key, c.caller.Send(ctx, deadline, sent)
	answer.Server = c.Server()
	switch number := c.serverNumber(); {
	case answer.Kind != driver.Done || key == "":
	case number != p.promotions:
		c.world.count("database: an old primary confirmed a statement")
		if p.lostKeys[key] = false; p.old[number] != nil {
			p.old[number].keys[key] = true
		}
	case !p.keys[key]:
		p.keys[key] = true
		p.unshipped = append(p.unshipped, func() { p.keys[key], p.lostKeys[key] = false, false })
	}
	return answer
}

// askFor is request for an answer that comes with a value.
func askFor[T any](ctx context.Context, c replicatedCaller, deadline time.Time, serve func() (T, driver.Kind)) (value T, _ driver.Answer) {
	var values []T // one for each copy of the request that lands
	answer := c.request(ctx, deadline, true, func() driver.Answer {
		value, kind := serve()
		values = append(values, value)
		return driver.Answer{Kind: kind, Version: uint64(len(values) - 1)}
	})
	if answer.Kind == driver.Done {
		value = values[answer.Version]
	}
	return value, answer
}

// Progress implements driver.Replicated.
func (c replicatedCaller) Progress(ctx context.Context, deadline time.Time) (map[string]driver.Progress, driver.Answer) {
	return askFor(ctx, c, deadline, func() (map[string]driver.Progress, driver.Kind) {
		lanes := map[string]driver.Progress{}
		for name, row := range c.world.primary.lanes {
			lanes[name] = row.Progress
		}
		return lanes, driver.Done
	})
}

// Unanswered implements driver.Replicated.
func (c replicatedCaller) Unanswered(ctx context.Context, deadline time.Time, keys []driver.Key) ([]string, driver.Answer) {
	return askFor(ctx, c, deadline, func() (unanswered []string, _ driver.Kind) {
		for _, key := range keys {
			if !c.world.primary.keys[key.Name] {
				unanswered = append(unanswered, key.Name)
			}
		}
		return unanswered, driver.Done
	})
}

// Abandon implements driver.Replicated. The store is nobody's participant.
func (replicatedCaller) Abandon(context.Context, time.Time, string) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

// CloseVote implements driver.Replicated.
func (replicatedCaller) CloseVote(context.Context, time.Time, string) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

// Applied implements driver.Replicated.
func (c replicatedCaller) Applied(ctx context.Context, deadline time.Time, lane string, numbers []uint64) (map[uint64]bool, driver.Answer) {
	return askFor(ctx, c, deadline, func() (map[uint64]bool, driver.Kind) {
		p, applied := &c.world.primary, map[uint64]bool{}
		for _, n := range numbers {
			applied[n] = n <= p.lanes[lane].Number && p.verdicts[numbered{lane, n}] == wire.Verdict_ACCEPTED
		}
		return applied, driver.Done
	})
}

// Prove implements driver.Replicated.
func (c replicatedCaller) Prove(ctx context.Context, deadline time.Time, floor driver.Floor) driver.Answer {
	has, answer := askFor(ctx, c, deadline, func() (bool, driver.Kind) { return c.world.primary.has(floor), driver.Done })
	if answer.Kind == driver.Done && !has {
		return driver.Answer{Kind: driver.Mismatch, Behind: true}
	}
	return answer
}

func (s *server) has(floor driver.Floor) bool {
	for lane, least := range floor.Lanes {
		if s.lanes[lane].Number < least {
			return false
		}
	}
	return !slices.ContainsFunc(floor.Keys, func(key driver.Key) bool { return !s.keys[key.Name] })
}

// StoreAnswer implements driver.Replicated. The operator speaks to the log itself, and so leaves no receipts.
func (replicatedCaller) StoreAnswer(context.Context, time.Time, string, []byte) driver.Answer {
	return driver.Answer{Kind: driver.Retry}
}

// CloseLane implements driver.LaneCloser.
func (c replicatedCaller) CloseLane(ctx context.Context, deadline time.Time, lane string, intent *wire.StoppedIntent) (bool, driver.Answer) {
	return askFor(ctx, c, deadline, func() (bool, driver.Kind) {
		p := &c.world.primary
		if p.succeeded {
			return false, driver.NoAnswer
		}
		at := p.lanes[lane].Progress
		p.lanes[lane], p.unshipped = laneRow{at, closedGrant}, nil
		passed := intent.Decided < intent.Number && intent.Number <= at.Number
		return passed && p.verdicts[numbered{lane, intent.Number}] == wire.Verdict_ACCEPTED, driver.Done
	})
}

// Decide implements driver.Decider.
func (c replicatedCaller) Decide(ctx context.Context, deadline time.Time, batch *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	w := c.world
	w.lag(ctx, writeLag)
	if c.sessions != nil && !c.sessions.admit(ctx) {
		return nil, unwitnessed
	}
	server := c.Server()
	if answer := batch.Permits(ctx, "store", server); answer.Kind != driver.Done {
		w.count("database: a relay was kept from a new server")
		return nil, answer
	}
	isNext := func() bool {
		row := w.primary.lanes[batch.Lane]
		return c.Server() == server && row.Number == batch.After && row.check(batch) == driver.Done
	}
	return c.inLine(ctx, deadline, batch, isNext, func(taken int) ([]*wire.Verdict, driver.Answer) {
		c.reach(batch, line.Committing, taken)
		return c.decideOn(ctx, deadline, server, batch, taken)
	})
}

func (c replicatedCaller) decideOn(ctx context.Context, deadline time.Time, server string, batch *driver.Batch, taken int) ([]*wire.Verdict, driver.Answer) {
	w, isReplay := c.world, strings.Contains(batch.Lane, wire.ReplayLane("store"))
	return askFor(ctx, c, deadline, func() (verdicts []*wire.Verdict, _ driver.Kind) {
		if c.Server() != server {
			return nil, driver.NoAnswer // its connection has gone with the old server
		}
		if isReplay && w.primary.succeeded {
			return nil, driver.NoAnswer
		}
		if !w.primary.has(batch.Floors["store"]) {
			return nil, driver.Retry
		}
		if kind := w.primary.lanes[batch.Lane].check(batch); kind != driver.Done {
			return nil, kind
		}
		if isReplay && w.plan.LockedReplay {
			w.plan.LockedReplay = false
			for leaf := range leaves {
				w.lockForAWhile(leaf)
			}
		}
		for _, intent := range batch.Intents[:w.countOf(batch, taken)] {
			verdicts = append(verdicts, c.decideOrRecall(batch, intent))
		}
		if !isReplay {
			w.noteRefusals(batch, verdicts)
			return verdicts, driver.Done
		}
		w.count("database: a replay was " + verdicts[0].Kind.String())
		w.primary.unshipped = nil // a lost replay is left to a person
		return verdicts, driver.Done
	})
}

func (row laneRow) check(batch *driver.Batch) driver.Kind {
	ids := []uint64{batch.AfterID}
	for _, intent := range batch.Intents {
		ids = append(ids, intent.ID)
	}
	ahead := row.Number - batch.After
	switch {
	case row.grant == closedGrant, row.Number < batch.After, ahead < uint64(len(ids)) && ids[ahead] != row.ID:
		return driver.Mismatch
	case batch.Grant < row.grant:
		return driver.Refused
	case ahead >= uint64(len(ids)):
		return driver.Mismatch
	}
	return driver.Done
}

func (c replicatedCaller) decideOrRecall(batch *driver.Batch, intent driver.Intent) *wire.Verdict {
	w, p := c.world, &c.world.primary
	before, stock, pins, name := p.lanes[batch.Lane], w.actual.stock, w.actual.pins, numbered{batch.Lane, intent.Number}
	p.unshipped = append(p.unshipped, func() { p.lanes[batch.Lane], w.actual.stock, w.actual.pins = before, stock, pins })
	if intent.Number <= before.Number {
		p.lanes[batch.Lane] = laneRow{before.Progress, batch.Grant}
		return &wire.Verdict{Kind: p.verdicts[name], Number: intent.Number}
	}
	v := &wire.Verdict{Kind: wire.Verdict_REVOKED}
	if !intent.Revoked {
		v = c.transact(intent)
		w.checkPromiseKept(intent, v)
		if strings.Contains(batch.Lane, wire.ReplayLane("store")) {
			v = c.finishByHand(intent, v)
		} else if v.Kind == wire.Verdict_ACCEPTED {
			p.noteScans(intent)
			if intent.Pass.Kind.Writes() && !intent.Pass.LeavesEarlySteps() {
				p.accepted[w.audit.intents[intent.ID]] = intent
			}
		}
	}
	if p.succeeded && v.Kind == wire.Verdict_ACCEPTED {
		w.count("database: an old primary accepted an intent")
	}
	v.Number, p.verdicts[name] = intent.Number, v.Kind
	p.lanes[batch.Lane] = laneRow{driver.Progress{Number: intent.Number, ID: intent.ID}, batch.Grant}
	return v
}

// isScan reports whether a step is a scan that must get its answer again. A second pass's scan has no answer.
func isScan(step driver.Step) bool {
	return step.Call != nil && step.Call.Tool.Name == "scan" && step.Result != nil
}

func scanOf(step driver.Step) string {
	return fmt.Sprint(step.Call.Arguments, step.Result.Kind, step.Result.Value)
}

func (p *primary) noteScans(accepted driver.Intent) {
	for _, step := range accepted.Steps {
		if isScan(step) {
			p.scans[scanOf(step)] = true
		}
	}
}

// finishByHand takes the verdict on a replay. Statements change the cells outside the lane, so a scan that once held may rightly be stale:
//
//	A scans 15, and commits     B's statement makes that 17     A is lost, and its replay scans 17
//
// The operator then makes A's writes before the next is replayed, so the database must still end as the commits in epoch order leave it.
func (c replicatedCaller) finishByHand(intent driver.Intent, v *wire.Verdict) *wire.Verdict {
	p := &c.world.primary
	if _, made := p.byHand[intent.ID]; made || v.Kind != wire.Verdict_STALE || v.Step == 0 {
		return v
	}
	if stale := intent.Steps[v.Step-1]; !isScan(stale) || !p.scans[scanOf(stale)] {
		return v
	}
	intent.Steps = slices.DeleteFunc(slices.Clone(intent.Steps), isScan)
	if rest := c.transact(intent); rest.Kind != wire.Verdict_ACCEPTED {
		return &wire.Verdict{Kind: rest.Kind, Reason: rest.Reason}
	}
	p.byHand[intent.ID] = false
	return v
}
