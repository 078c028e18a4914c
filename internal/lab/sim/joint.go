package sim

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// The seeds from FirstSeedWithTwoDatabases, for 10^12, keep the stock and the cells in two databases, and a workflow may use both.
// A joint batch takes four requests here, as in the real driver, so a relay may die or stall, or a database go down, between any two.
const FirstSeedWithTwoDatabases = 12 * FirstSeedWithHomes

// idleTimeout is how long a database keeps a transaction that is neither prepared nor committed.
const idleTimeout = time.Second

func (p *plan) drawTwoDatabases(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithTwoDatabases/FirstSeedWithHomes || p.SellOut || p.Lagging {
		return
	}
	d := diceOf(seed ^ 0x2db5)
	p.Deciding.Store, p.Deciding.Joint, p.Deciding.Unprepared = decidesInLane, true, pick(d, "", "", "store", "board")
	p.Deciding.OtherEvery, p.Hosted = pick(d, 0, 500*ms), hostedPlan{}
	isStamp := func(name string) bool { return name == "stamp" } // which no seed with a lane has
	p.Tools, p.Approval.Guarded = slices.DeleteFunc(p.Tools, isStamp), slices.DeleteFunc(p.Approval.Guarded, isStamp)
	for range 1 + len(p.Tools)/4 {
		p.Tools = append(p.Tools, "fold", pick(d, "restock", "reserve", "put", "get"))
	}
	if d.chance(0.6) { // writes that follow each other in a lane, and whose order shows
		p.Tools = append(slices.Repeat([]string{"fold", "fold", "put", "restock"}, len(p.Tools)), p.Tools...)
		p.Workflows, p.Steps, p.Think, p.Claims = 48, pick(d, 2, 4), 5*ms, "lazy"
		p.Flakes = pick(d, 0.05, 0.15, 0.3)
	}
	if d.chance(0.6) {
		p.Faults = append(p.Faults, "service is down")
	}
}

// part is what a joint batch has done in one database, and has not committed. In the participant it is prepared.
type part struct {
	token    uint64
	accepted []driver.Intent // with this database's steps
	verdicts []*wire.Verdict
}

// other returns the second of the two databases.
func (s *service) other() *service {
	if s == s.world.services["store"] {
		return s.world.services["board"]
	}
	return s.world.services["store"]
}

func (s *service) applies(step driver.Step) bool { return s.world.services[step.Service().Name] == s }

func spanOf(step driver.Step) (from, to int) {
	c := &call{Path: step.Key}
	if step.Call != nil {
		must(json.Unmarshal(step.Call.Arguments, c))
	}
	return c.span()
}

// meetsOtherLane reports whether an intent of this database's lane needs a row that the other lane has locked, or is one that must wait beside that lane.
func (s *service) meetsOtherLane(intent driver.Intent) bool {
	beside := s.lane.prepared
	if len(intent.Participants) > 0 {
		return beside != nil || s.other().lane.open != nil
	}
	return beside != nil && slices.ContainsFunc(intent.Steps, func(step driver.Step) bool { return step.Result != nil || beside.locks(step) })
}

func (p *part) locks(step driver.Step) bool {
	from, to := spanOf(step)
	for _, intent := range p.accepted {
		for _, own := range intent.Steps {
			if ownFrom, ownTo := spanOf(own); ownFrom < to && from < ownTo {
				return true
			}
		}
	}
	return false
}

// decideJointly is Decide for a batch with a participant.
func (c caller) decideJointly(ctx context.Context, deadline time.Time, batch *driver.Batch, taken int) ([]*wire.Verdict, driver.Answer) {
	w, participant := c.world, caller{service: c.other(), from: c.from}
	w.db.tokens++
	own := &part{token: w.db.tokens}
	var recalled []*wire.Verdict
	answer := c.request(ctx, deadline, false, func() (answer driver.Answer) {
		recalled, answer = c.begin(batch, own)
		return answer
	})
	if answer.Kind != driver.Done {
		return nil, answer
	} else if recalled != nil {
		return awaiting(batch, recalled, wire.Verdict_ACCEPTED), answer
	}
	// Each later request has a deadline of its own, since four of the slowest would not fit in the simulator's short time-out.
	patience := func() time.Time { return w.timeOn(c.from).Add(w.catalog.Services["store"].Timeout) }
	vote := participant.request(ctx, patience(), false, func() driver.Answer { return c.prepare(batch, own, taken) })
	if vote.Kind == driver.Refused {
		c.Finish(ctx, patience(), batch.Lane, participant)
		return nil, driver.Answer{Kind: driver.Retry, Reason: vote.Reason}
	}
	var verdicts []*wire.Verdict
	c.reach(batch, line.Committing, taken)
	answer = c.request(ctx, patience(), false, func() (answer driver.Answer) {
		verdicts, answer = c.commitJointly(batch, own, vote.Kind == driver.Done)
		return answer
	})
	switch {
	case answer.Kind != driver.Done:
		return nil, answer
	case vote.Kind != driver.Done:
		w.count("joint: a lane went on without its participant")
		return awaiting(batch, verdicts, wire.Verdict_BUSY), answer
	case participant.request(ctx, patience(), true, func() driver.Answer { return participant.endPrepared(own.token, true) }).Kind != driver.Done:
		w.count("joint: a verdict awaited its participant")
		return awaiting(batch, verdicts, wire.Verdict_ACCEPTED), answer
	}
	return verdicts, answer
}

// awaiting has the joint intents' verdicts of one kind name the participant.
func awaiting(batch *driver.Batch, verdicts []*wire.Verdict, kind wire.Verdict_Kind) []*wire.Verdict {
	for i, v := range verdicts {
		if v.Kind == kind {
			v.Awaited = batch.Intents[i].Participants
		}
	}
	return verdicts
}

// begin locks the lane's row, and ends the transaction of any earlier try. It returns the stored verdicts instead, if there are any.
func (s *service) begin(batch *driver.Batch, own *part) ([]*wire.Verdict, driver.Answer) {
	if answer := s.fence(batch); answer.Kind != driver.Done {
		return nil, answer
	}
	if decided := int(s.lane.applied - batch.After); decided > 0 {
		return s.decideInLane(batch, min(decided, len(batch.Intents)), nil), driver.Answer{Kind: driver.Done}
	}
	s.lane.open = own
	s.world.after(nil, idleTimeout, func() {
		if s.lane.open == own {
			s.lane.open = nil
		}
	})
	return nil, driver.Answer{Kind: driver.Done}
}

// prepare judges some of a batch in both databases, and prepares the participant's part. It answers Refused if an earlier one is in the way.
func (s *service) prepare(batch *driver.Batch, own *part, taken int) driver.Answer {
	w, participant := s.world, s.other()
	if participant.lane.prepared != nil {
		return driver.Answer{Kind: driver.Refused, Reason: "an earlier try is prepared"}
	}
	subordinate, after := &part{token: own.token}, w.actual
	for _, intent := range batch.Intents[:w.countOf(batch, taken)] {
		v, _ := s.judge(&after, intent)
		own.verdicts = append(own.verdicts, v)
		if v.Kind == wire.Verdict_ACCEPTED {
			own.accepted, subordinate.accepted = append(own.accepted, s.partOf(intent)), append(subordinate.accepted, participant.partOf(intent))
		}
	}
	participant.lane.prepared = subordinate
	w.sweepPrepared(s, subordinate)
	return driver.Answer{Kind: driver.Done}
}

func (s *service) partOf(intent driver.Intent) driver.Intent {
	intent.Steps = slices.DeleteFunc(slices.Clone(intent.Steps), s.other().applies)
	return intent
}

// sweepPrepared does what a gateway would for a part that is still prepared after a while.
func (w *world) sweepPrepared(coordinator *service, subordinate *part) {
	w.after(nil, 2*time.Second, func() {
		switch participant := coordinator.other(); {
		case participant.lane.prepared != subordinate:
		case participant.outages+coordinator.outages > 0 || coordinator.lane.open != nil:
			w.sweepPrepared(coordinator, subordinate)
		default:
			participant.endPrepared(subordinate.token, coordinator.lane.decision == subordinate.token)
		}
	})
}

// commitJointly is the coordinator's commit. Without the participant's vote, the joint intents are busy.
func (s *service) commitJointly(batch *driver.Batch, own *part, voted bool) ([]*wire.Verdict, driver.Answer) {
	if s.lane.open != own {
		s.world.count("joint: a late try had lost its transaction")
		return nil, driver.Answer{Kind: driver.Retry, Reason: "its session was ended"}
	}
	s.lane.open = nil
	if !voted {
		return s.decideInLane(batch, len(batch.Intents), func(intent driver.Intent) *wire.Verdict {
			if len(intent.Participants) > 0 {
				return &wire.Verdict{Kind: wire.Verdict_BUSY}
			}
			return s.transact(intent)
		}), driver.Answer{Kind: driver.Done}
	}
	s.lane.decision = own.token
	s.commitPart(own)
	judged := func(intent driver.Intent) *wire.Verdict { return own.verdicts[intent.Number-batch.After-1] }
	return s.decideInLane(batch, len(own.verdicts), judged), driver.Answer{Kind: driver.Done}
}

// commitPart makes a part's steps again. Their rows have been locked, so they must go as they went.
func (s *service) commitPart(p *part) {
	w := s.world
	for _, intent := range p.accepted {
		writes := slices.DeleteFunc(slices.Clone(intent.Steps), func(step driver.Step) bool { return step.Result != nil })
		after := w.actual
		v, made := w.applyPass(&after, intent.Pass, writes)
		if v.Kind != wire.Verdict_ACCEPTED {
			w.fail("intent %d was accepted, but is %s when it commits", intent.Number, v.Kind)
		}
		w.keep(after, made)
	}
}

func (s *service) endPrepared(token uint64, commit bool) driver.Answer {
	if prepared := s.lane.prepared; prepared != nil && prepared.token == token {
		s.lane.prepared = nil
		s.world.trace(s.host, "the prepared transaction %d ends, committed: %t", token, commit)
		if commit {
			s.commitPart(prepared)
			for _, intent := range prepared.accepted {
				s.lane.vote = intent.Number
				s.placeLast(intent)
			}
		} else {
			s.world.count("joint: rolled a prepared transaction back")
		}
	}
	return driver.Answer{Kind: driver.Done}
}

// placeLast follows the commit of a prepared part. In the stock, what another program has written since the verdict comes before it,
// unless a later intent lies between:
//
//	the board commits A, whose row of the stock is only prepared     another program writes a second row     a snapshot sees that, and not A
func (s *service) placeLast(intent driver.Intent) {
	w := s.world
	i := slices.IndexFunc(w.db.unplaced, func(t transaction) bool {
		return t.other == nil && !t.onlyPromised && t.seal == w.audit.intents[intent.ID]
	})
	if i >= 0 && s == w.services["store"] {
		for list := w.db.unplaced; i+1 < len(list) && list[i+1].other != nil; i++ {
			list[i], list[i+1] = list[i+1], list[i]
		}
	}
}

// Finish implements driver.Joiner.
func (c caller) Finish(ctx context.Context, _ time.Time, _ string, _ driver.Joiner) driver.Answer {
	participant := caller{service: c.other(), from: c.from}
	ask := func(database caller, serve func() driver.Answer) driver.Answer {
		return database.request(ctx, c.world.timeOn(c.from).Add(c.world.catalog.Services["store"].Timeout), false, serve)
	}
	listed := ask(participant, func() driver.Answer {
		if prepared := participant.lane.prepared; prepared != nil {
			return driver.Answer{Kind: driver.Done, Version: prepared.token}
		}
		return driver.Answer{Kind: driver.Done}
	})
	if listed.Kind != driver.Done || listed.Version == 0 {
		return listed
	}
	decision := ask(c, func() driver.Answer {
		if c.lane.open != nil && c.lane.open.token == listed.Version {
			return driver.Answer{Kind: driver.Retry, Reason: "the lane's row is locked"}
		}
		return driver.Answer{Kind: driver.Done, Version: c.lane.decision}
	})
	if decision.Kind != driver.Done {
		return decision
	}
	c.world.count("joint: resolved a transaction that was left prepared")
	return ask(participant, func() driver.Answer {
		return participant.endPrepared(listed.Version, decision.Version == listed.Version)
	})
}

// Prepared implements driver.Joiner. Only a lane's probe asks, since sweepPrepared stands for every gateway's sweep.
func (c caller) Prepared(ctx context.Context, deadline time.Time) ([]driver.Subordinate, driver.Answer) {
	c.world.count("a lane probed its database")
	return nil, c.request(ctx, deadline, true, func() driver.Answer { return driver.Answer{Kind: driver.Done} })
}

// Hindrance implements driver.Joiner.
func (c caller) Hindrance(_ context.Context, _ time.Time, write *driver.Step) driver.Hindrance {
	if write.Service().Name == c.world.plan.Deciding.Unprepared {
		return driver.Hindrance{Certain: true, Reason: "it cannot prepare"}
	}
	return driver.Hindrance{}
}

// allowPreparing is the operator, who does as a refusal says if a promise only reads the database that cannot prepare.
func (w *world) allowPreparing(refusal *api.Error) {
	if strings.Contains(refusal.GetMessage(), "set max_prepared_transactions there") {
		w.plan.Deciding.Unprepared = ""
	}
}

// lockedByALane reports whether a joint batch that has not committed in the store has locked a row of the stock.
func (w *world) lockedByALane(leaf int) bool {
	store := w.services["store"].lane
	return slices.ContainsFunc([]*part{store.open, store.prepared}, func(p *part) bool { return p != nil && p.locks(driver.Step{Key: paths[leaf]}) })
}

// checkVisible takes a commit request that the log is committing, and fails if a part of it is only prepared.
func (w *world) checkVisible(seal int) {
	for _, name := range []string{"store", "board"} {
		s := w.services[name]
		if prepared := s.lane.prepared; prepared != nil && prepared.token == s.other().lane.decision {
			if slices.ContainsFunc(prepared.accepted, func(intent driver.Intent) bool {
				return len(intent.Steps) > 0 && intent.Pass.Kind.Writes() && w.audit.intents[intent.ID] == seal
			}) {
				w.fail("%v commits while its rows are only prepared in %s", w.sealed[seal].run, name)
			}
		}
	}
}
