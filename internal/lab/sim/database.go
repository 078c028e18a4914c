package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
	operations "sluice/internal/txn/record"
)

// The kinds of store that decide commits.
const (
	decidesInLane = "lane"  // like PostgreSQL: it has a constraint over all its rows, rounds values, and has another writer
	decidesByKey  = "store" // like an HTTP store: it has a constraint on each row
)

// decidingPlan is empty in most seeds.
type decidingPlan struct {
	Store              string
	Headroom           int64         // how far the constraint lets the stock rise
	OtherEvery         time.Duration // how often another program writes or locks a row, or 0
	Booking            bool          // the tool book decides
	Joint              bool          // the board is a second database (joint.go)
	Unprepared         string        // the one of the two that cannot prepare, if any
	NeverRefuses       bool          // the services that do not decide are declared to take every write
	Pinned, SoleWriter bool          // the stock is declared so (reserve.go)
	Line               bool          // batches follow each other (line.go)
	Searched, Misfits  bool          // see dbsearch.go and misfit.go
}

func (p *plan) drawDeciding(d dice) {
	if p.Deciding.Store == "" && d.chance(0.1) {
		p.Deciding.Store = decidesByKey
	}
	p.Deciding.Headroom, p.Deciding.NeverRefuses = pick[int64](d, 3, 20, 1e9), d.chance(0.5)
	if p.Deciding.Store == decidesInLane {
		p.Deciding.OtherEvery = pick(d, 0, 100*ms, 500*ms)
	}
	carrier := p.Services["carrier"]
	remembers := carrier.Dedupe == catalog.DedupeLookup || carrier.Dedupe == catalog.DedupeKey && carrier.RemembersRefusals
	p.Deciding.Booking = d.chance(0.3) && remembers
}

// InLane is for the template of the configuration.
func (p decidingPlan) InLane() bool { return p.Store == decidesInLane }

func (p decidingPlan) configure(c *catalog.Catalog) {
	store := c.Services["store"]
	store.Decides, store.HasLane = p.Store != "", p.InLane()
	if board := c.Services["board"]; p.Joint {
		board.Decides, board.HasLane, board.Joins, store.Joins = true, true, true, true
	}
	p.configurePromises(c)
	p.configureSearches(c)
	for _, tool := range c.Tools {
		tool.Rechecked = tool.Service.HasLane && tool.Records == nil && tool.Tier == catalog.Read
	}
}

// database is the store's side of deciding.
type database struct {
	most   int64
	locked [leaves]int // by the other program

	tokens    uint64 // counts the tries of joint batches
	byKey     map[string]*wire.Verdict
	workflows map[string]*workflow // by the keys of their intents

	// history is the stock after each transaction. Its rows are committed before the log knows.
	history [][leaves]record
	// unplaced is the lane's transactions that the serial order has yet to reach.
	unplaced      []transaction
	promisedReads []promisedRead
	promised      map[uint64]*run // by their promises
}

// lane is a database's side of its lane.
type lane struct {
	name string
	// Its row, and the verdicts that it has stored. One that is missing stands for accepted.
	applied, appliedID, grant uint64
	stored                    map[uint64]*wire.Verdict

	decision uint64 // the token of the last joint batch that it has committed
	open     *part  // of the try that has its row
	vote     uint64 // the last number of the other database's lane that it has committed
	prepared *part  // of the other database's lane
}

// transaction is an accepted intent, or else the other program's.
type transaction struct {
	seal  int // its number among the commit requests
	other func(*state)
	rows  [leaves]bool // of the stock, that it uses

	onlyPromised bool // it has written nothing, and others may commit before it
}

func (w *world) buildDatabase() {
	plan := w.plan.Deciding
	w.actual.rounds = plan.InLane()
	w.db = database{byKey: map[string]*wire.Verdict{}, history: [][leaves]record{w.actual.stock}}
	for _, s := range w.services {
		s.lane.stored = map[uint64]*wire.Verdict{}
	}
	w.db.workflows = map[string]*workflow{}
	w.db.most = w.db.load(&w.actual, plan.Store) + plan.Headroom
	if plan.OtherEvery > 0 {
		w.every(nil, plan.OtherEvery, w.otherWrites)
	}
}

// load is what the constraint bounds.
func (*database) load(s *state, kind string) (load int64) {
	for _, r := range s.stock {
		if kind == decidesInLane {
			load += r.n
		} else {
			load = max(load, r.n)
		}
	}
	return load
}

// otherWrites has another program change a row, or hold a lock on one for a while.
func (w *world) otherWrites() {
	if !w.stormy() {
		return
	}
	leaf, n, adds := w.rand.IntN(w.plan.Keys), w.rand.Int64N(6), w.chance(0.5)
	if w.lockedByALane(leaf) {
		return
	}
	if w.chance(0.2) {
		w.lockForAWhile(leaf)
		return
	}
	write := func(s *state) {
		if r := &s.stock[leaf]; adds {
			r.set(r.n+n, true)
		} else {
			r.set(n, n > 0)
		}
	}
	after := w.actual
	write(&after)
	if w.db.load(&after, decidesInLane) <= w.db.most && after.keepsPins(leaf, 0) && w.passesPromises(leaf) {
		w.count("database: another program wrote a row")
		w.trace(w.services["store"].host, "another program leaves %v", after.stock)
		w.actual.stock = after.stock
		made := transaction{other: write}
		made.rows[leaf] = true
		w.db.history, w.db.unplaced = append(w.db.history, after.stock), append(w.db.unplaced, made)
	}
}

func (w *world) lockForAWhile(leaf int) {
	if !w.lockedByALane(leaf) {
		w.db.locked[leaf]++
		w.after(nil, w.upTo(time.Second), func() { w.db.locked[leaf]-- })
	}
}

// FitsAnyRecord implements driver.BlindWriter. As a real driver's descriptions expire, it says no for one second in four.
func (c caller) FitsAnyRecord(*driver.Step) bool {
	return !c.world.plan.Deciding.Misfits && c.world.timeOn(c.from).Unix()%4 != 0
}

// Rehearse implements driver.Rehearser.
func (c caller) Rehearse(ctx context.Context, deadline time.Time, steps []driver.Step) driver.Answer {
	return c.request(ctx, deadline, false, func() driver.Answer {
		c.world.count("database: rehearsed a run's writes")
		after := c.world.actual
		after.pins = nil
		var found []byte
		for _, step := range steps {
			if step.Call != nil {
				made := &call{tool: toolNamed(step.Call.Tool.Name)}
				must(json.Unmarshal(step.Call.Arguments, made))
				made.tool.do(&after, made)
				continue
			}
			if kind, _ := c.world.operateOn(&after, step); kind == wire.Verdict_BUSY {
				return driver.Answer{Kind: driver.Retry, Particular: true, Reason: "a row is locked"}
			}
			found = after.stock[(&call{Path: step.Key}).leaf()].answer(driver.Done, "").Value
		}
		return driver.Answer{Kind: driver.Done, Value: found}
	})
}

// AwaitUnlocked implements driver.Decider.
func (c caller) AwaitUnlocked(ctx context.Context, deadline time.Time, _ *catalog.Records, key string) driver.Answer {
	return c.request(ctx, deadline, false, func() driver.Answer {
		if c.world.db.locked[(&call{Path: key}).leaf()] > 0 {
			return driver.Answer{Kind: driver.Retry}
		}
		return driver.Answer{Kind: driver.Done}
	})
}

// Decide implements driver.Decider.
func (c caller) Decide(ctx context.Context, deadline time.Time, batch *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	c.world.lag(ctx, writeLag)
	isNext := func() bool {
		return c.lane.applied == batch.After && batch.Grant >= c.lane.grant && c.lane.open == nil && (len(batch.Participants) == 0 || c.other().lane.prepared == nil)
	}
	return c.inLine(ctx, deadline, batch, isNext, func(taken int) ([]*wire.Verdict, driver.Answer) {
		if len(batch.Participants) > 0 {
			return c.decideJointly(ctx, deadline, batch, taken)
		}
		c.reach(batch, line.Committing, taken)
		return c.decideAlone(ctx, deadline, batch, taken)
	})
}

// decideAlone is Decide for a batch with no participant.
func (c caller) decideAlone(ctx context.Context, deadline time.Time, batch *driver.Batch, taken int) ([]*wire.Verdict, driver.Answer) {
	var replies [][]*wire.Verdict // one for each copy of the request that lands
	answer := c.request(ctx, deadline, true, func() driver.Answer {
		if batch.Lane == "" {
			replies = append(replies, []*wire.Verdict{c.decideByKey(batch.Intents[0])})
			c.world.noteRefusals(batch, replies[len(replies)-1])
		} else if answer := c.fence(batch); answer.Kind != driver.Done {
			return answer
		} else {
			replies = append(replies, c.decideInLane(batch, c.world.countOf(batch, taken), c.transact))
		}
		return driver.Answer{Kind: driver.Done, Version: uint64(len(replies) - 1)}
	})
	if answer.Kind != driver.Done {
		return nil, answer
	}
	return replies[answer.Version], answer
}

// noteRefusals marks the workflows that may be told REFUSED_AT_COMMIT, which ends them for good.
func (w *world) noteRefusals(batch *driver.Batch, verdicts []*wire.Verdict) {
	for i, v := range verdicts {
		switch intent := batch.Intents[i]; {
		case v.Kind != wire.Verdict_REFUSED:
		case batch.Lane == "":
			w.db.workflows[intent.Key].refused = true
		default:
			w.sealed[w.audit.intents[intent.ID]].run.attempt.flow.refused = true
		}
	}
}

// noteStoreIntents remembers whose intents a store is given, since its requests do not say.
func (w *world) noteStoreIntents(jobs []*wire.Job) {
	for _, job := range jobs {
		for _, e := range job.Effects {
			if len(e.Steps) > 0 {
				i := slices.IndexFunc(w.workflows, func(flow *workflow) bool { return flow.id == e.Workflow })
				w.db.workflows[relay.SentKey("sim", w.catalog, e)] = w.workflows[i]
			}
		}
	}
}

// attemptOf returns the attempt that made a call.
func (w *world) attemptOf(c *call) *attempt {
	var flow, attempt int
	_, err := fmt.Sscanf(c.Memo, "w%d.%d", &flow, &attempt)
	must(err)
	return w.attempts[attempt-1]
}

func (s *service) decideByKey(intent driver.Intent) *wire.Verdict {
	db := &s.world.db
	if db.byKey[intent.Key] == nil && s.void[intent.Key] {
		return &wire.Verdict{Kind: wire.Verdict_REFUSED, Reason: "the key is void"}
	}
	if db.byKey[intent.Key] == nil {
		db.byKey[intent.Key] = s.transact(intent)
	}
	if db.byKey[intent.Key].Kind == wire.Verdict_ACCEPTED {
		s.answers[intent.Key] = remembered{Answer: driver.Answer{Kind: driver.Done}} // for an operator
	}
	return db.byKey[intent.Key]
}

// fence turns a late relay away, and otherwise ends the transaction that has the lane's row.
func (s *service) fence(batch *driver.Batch) driver.Answer {
	if batch.Grant < s.lane.grant {
		s.world.count("database: turned a late relay away")
		return driver.Answer{Kind: driver.Refused, Reason: "the lane has another relay"}
	}
	s.lane.open = nil
	return driver.Answer{Kind: driver.Done}
}

// decideInLane returns the verdicts on a batch's first intents. decide is asked about those that have none.
func (s *service) decideInLane(batch *driver.Batch, count int, decide func(driver.Intent) *wire.Verdict) (verdicts []*wire.Verdict) {
	w, db := s.world, &s.lane
	ids := []uint64{batch.AfterID}
	for _, intent := range batch.Intents {
		ids = append(ids, intent.ID)
	}
	// A late copy of an earlier request may be behind the database. Its answer is never heard.
	if db.applied < batch.After || db.applied-batch.After < uint64(len(ids)) && ids[db.applied-batch.After] != db.appliedID {
		w.fail("the database is at intent %d, which does not fit a batch that follows %d", db.applied, batch.After)
		return nil
	}
	if db.applied > batch.After+uint64(len(batch.Intents)) && batch.Grant > db.grant {
		w.fail("the database is at intent %d, which a new relay has not heard of", db.applied)
	}
	db.grant, db.name = batch.Grant, batch.Lane
	maps.DeleteFunc(db.stored, func(number uint64, _ *wire.Verdict) bool { return number <= batch.Logged })
	for _, intent := range batch.Intents[:count] {
		v := &wire.Verdict{Kind: wire.Verdict_ACCEPTED, Number: intent.Number}
		if intent.Number > db.applied {
			v = s.decideNext(intent, decide)
		} else if stored := db.stored[intent.Number]; stored != nil {
			w.count("database: gave a stored verdict again")
			v.Kind = stored.Kind
		}
		verdicts = append(verdicts, v)
	}
	w.noteRefusals(batch, verdicts)
	return verdicts
}

func (s *service) decideNext(intent driver.Intent, decide func(driver.Intent) *wire.Verdict) *wire.Verdict {
	w, db := s.world, &s.lane
	seal, logged := w.audit.intents[intent.ID]
	if !logged || !w.audit.awaitsVerdict(w.sealed[seal].run.attempt) {
		w.fail("the database is asked about intent %d, which the log does not have as pending", intent.Number)
	}
	v := decide(intent)
	w.checkPromiseKept(intent, v)
	v.Number, db.applied, db.appliedID = intent.Number, intent.Number, intent.ID
	if v.Kind != wire.Verdict_ACCEPTED {
		db.stored[v.Number] = v
	} else if intent.Pass.Kind == wire.Pass_PROMISE {
		w.notePromise(seal, intent)
	} else if !w.sealed[seal].declines && intent.Pass.Kind.Writes() && !intent.Pass.LeavesEarlySteps() {
		w.db.unplaced = append(w.db.unplaced, transaction{seal: seal, rows: stockOf(intent)})
	}
	w.count("database: a verdict of " + v.Kind.String())
	return v
}

func stockOf(intent driver.Intent) (rows [leaves]bool) {
	for _, step := range intent.Steps {
		for leaf, to := spanOf(step); leaf < to && (step.Call == nil || toolNamed(step.Call.Tool.Name).root == "stock"); leaf++ {
			rows[leaf] = true
		}
	}
	return rows
}

// transact applies an intent's steps, or none of them.
func (s *service) transact(intent driver.Intent) *wire.Verdict {
	after := s.world.actual
	v, made := s.judge(&after, intent)
	if v.Kind == wire.Verdict_ACCEPTED {
		s.world.keep(after, made)
	}
	return v
}

// keep commits a state, and the held calls that have led to it.
func (w *world) keep(after state, made []*call) {
	if w.actual = after; !w.primary.isDeposed(w.primary.promotions) {
		w.db.history = append(w.db.history, after.stock)
	}
	for _, c := range made {
		w.promises.early[*c]++
	}
}

// judge changes a state if it accepts the intent.
func (s *service) judge(now *state, intent driver.Intent) (*wire.Verdict, []*call) {
	switch {
	case intent.Revoked:
		return &wire.Verdict{Kind: wire.Verdict_REVOKED}, nil
	case s.meetsOtherLane(intent):
		return &wire.Verdict{Kind: wire.Verdict_BUSY}, nil
	case s.losesPrepared(intent):
		return &wire.Verdict{Kind: wire.Verdict_BUSY, Readiness: wire.Readiness_GONE}, nil
	case s.breaksAPromise(intent):
		return &wire.Verdict{Kind: wire.Verdict_REFUSED}, nil
	}
	w, after := s.world, *now
	v, made := w.applyPass(&after, intent.Pass, intent.Steps)
	if intent.Pass.Kind != wire.Pass_ORDINARY {
		w.count(fmt.Sprintf("promise: %s was %s", intent.Pass.Kind, v.Kind))
	}
	if !intent.Pass.Prepares { // whose constraints are judged as it is prepared
		w.checkRoom(&after, v)
	}
	if v.Kind == wire.Verdict_ACCEPTED {
		*now = after
	}
	for _, step := range intent.Steps {
		if step.Call == nil && !s.flake("database: left a row out of a verdict") {
			row := now.stock[(&call{Path: step.Key}).leaf()].answer(driver.Done, "")
			v.Rows = append(v.Rows, &wire.Row{Resource: "stock/" + step.Key, Value: row.Value})
		}
	}
	w.trace(s.host, "intent %d %s is %s at step %d, and leaves %v", intent.Number, intent.Key, v.Kind, v.Step, now.stock)
	return v, made
}

// checkRoom is the database's constraint.
func (w *world) checkRoom(after *state, v *wire.Verdict) {
	if v.Kind == wire.Verdict_ACCEPTED && w.db.load(after, w.plan.Deciding.Store) > w.db.most {
		v.Kind, v.Reason = wire.Verdict_REFUSED, "there is no room for so much stock"
	}
}

// applySteps stops at the first step that does not hold. It returns the held calls that it has made.
func (w *world) applySteps(after *state, steps []driver.Step) (v *wire.Verdict, made []*call) {
	v = &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
	for i, step := range steps {
		if v.Kind != wire.Verdict_ACCEPTED {
			break
		}
		v.Step = uint32(i + 1)
		if step.Call == nil {
			v.Kind, v.Found = w.operateOn(after, step)
			if v.Kind == wire.Verdict_BUSY && w.db.locked[(&call{Path: step.Key}).leaf()] == 0 {
				v.Readiness = wire.Readiness_HELD
			}
			continue
		}
		c := &call{tool: toolNamed(step.Call.Tool.Name)}
		must(json.Unmarshal(step.Call.Arguments, c))
		value, ok := c.tool.do(after, c)
		if step.Result == nil {
			made = append(made, c)
		} else if step.Searched != nil {
			v.Kind = w.judgeInPlace(after, c, step)
		} else if ok != (step.Result.Kind == wire.Result_DONE) || ok && value != string(step.Result.Value) {
			v.Kind = wire.Verdict_STALE
		}
	}
	return v, made
}

func (w *world) operateOn(s *state, step driver.Step) (kind wire.Verdict_Kind, found []byte) {
	leaf := (&call{Path: step.Key}).leaf()
	found = s.stock[leaf].answer(driver.Done, "").Value
	value, refused := operations.Apply(found, step.Op)
	switch {
	case w.db.locked[leaf] > 0:
		return wire.Verdict_BUSY, nil
	case step.Exact && !bytes.Equal(found, step.Before), refused != step.Op.Refused:
		return wire.Verdict_STALE, found
	case operations.Writes(step.Op):
		n, _ := strconv.ParseInt(string(value), 10, 64)
		if step.Op.Kind == wire.Op_PUT {
			n = s.rounded(n)
		}
		s.stock[leaf].set(n, len(value) > 0)
	}
	if !refused && !s.keepsPins(leaf, step.Op.GetMin()) {
		return wire.Verdict_BUSY, nil
	}
	return wire.Verdict_ACCEPTED, nil
}

// placeOthers puts the other program's transactions into the serial order, as far as the one of a
// commit request, if the lane has applied that. The log must commit them in the database's order.
// With two databases it may pass some (I42), and the replay then shows whether that mattered.
func (p *promises) placeOthers(seal int) {
	db := &p.world.db
	end := slices.IndexFunc(db.unplaced, func(t transaction) bool { return t.other == nil && t.seal == seal })
	if end < 0 && seal >= 0 {
		return
	} else if end < 0 {
		end = len(db.unplaced)
	}
	var passed []transaction
	var waiting [leaves]bool // the rows of those
	for _, t := range db.unplaced[:end] {
		switch {
		case t.onlyPromised:
			continue
		case t.other != nil && !waiting[slices.Index(t.rows[:], true)]:
			last := len(p.serial) - 1
			p.overwritten[last] = append(p.overwritten[last], p.serial[last])
			t.other(&p.serial[last])
			continue
		case t.other == nil && (seal < 0 || !p.world.plan.Deciding.Joint):
			p.world.fail("the database has applied %v, which the log has passed over", p.world.sealed[t.seal].run)
			return
		}
		p.world.count("joint: a commit passed an intent")
		passed = append(passed, t)
		for leaf, used := range t.rows {
			waiting[leaf] = waiting[leaf] || used
		}
	}
	db.unplaced = append(passed, db.unplaced[min(end+1, len(db.unplaced)):]...)
}

// noteIntents finds the seals in an entry that may become intents.
func (a *audit) noteIntents(data []byte) {
	entry := new(wire.Entry)
	must(entry.UnmarshalVT(data))
	for _, batch := range entry.Batches {
		for _, c := range batch.Commands {
			if c.GetSeal().GetSnapshot() {
				a.intents[batch.Gateway+c.Id], _ = a.world.sealOfSnapshot(c.Attempt.Attempt)
			} else if number, err := strconv.Atoi(string(c.GetSeal().GetResult())); err == nil && c.GetSeal().Decider != nil {
				for stage := range uint64(wire.Promise_BROKEN) {
					a.intents[batch.Gateway+c.Id+stage<<56] = number
				}
			}
		}
	}
}

// awaitsVerdict reports whether the log has an intent of an attempt, and no verdict on it.
func (a *audit) awaitsVerdict(t *attempt) bool {
	q := &wire.Query{Body: &wire.Query_Workflows{Workflows: &api.ListWorkflowsRequest{Workflow: t.flow.id}}}
	return slices.ContainsFunc(a.applier.Query(q).Workflows.Workflows, func(open *api.Workflow) bool {
		return open.Attempt == t.number && len(open.Waits) == 1 && strings.HasPrefix(open.Waits[0].Resource, "(verdict of ")
	})
}

// decidedEarly takes a deciding call that has just taken effect, before its workflow's commit.
func (p *promises) decidedEarly(c *call) {
	if !p.world.audit.awaitsVerdict(p.world.attemptOf(c)) {
		p.world.fail("%s %+v decides, but the log has no intent for it", c.tool.name, *c)
	}
	p.world.count("service: a call decided its commit")
	p.early[*c]++
	p.booked = append(p.booked, p.world.attemptOf(c))
}
