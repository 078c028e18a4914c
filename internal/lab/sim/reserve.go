package sim

import (
	"context"
	"slices"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
)

// The seeds from FirstSeedWithPromises, for 10^12, have a database that promises its stock, and a booking that decides (I44).
// Some have a second database whose lane competes for turns, and some a standby that loses commits.
const FirstSeedWithPromises = 26_000_000_000_000

func (p *plan) drawPromises(seed uint64) {
	if seed/1e12 != FirstSeedWithPromises/1e12 || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x9204)
	tools := some(d, 0.5, []string{"get", "check", "restock", "put", "delete", "total", "charge", "mail", "bookings"})
	p.Deciding.Store, p.Hosted, p.Approval, p.Holds = decidesInLane, hostedPlan{}, approvalPlan{}, holdsPlan{}
	switch d.rand.IntN(3) {
	case 0:
		p.drawTwoDatabases(FirstSeedWithTwoDatabases + seed%1e12)
		tools = append(tools, "fold", "scan")
	case 1:
		p.drawFailovers(FirstSeedWithFailovers + seed%1e12)
	}
	p.Tools = append(tools, "reserve", "reserve", "restock", "book", "book")
	p.Workflows, p.Steps, p.Deciding.Headroom, p.Deciding.Booking = pick(d, 24, 48), pick(d, 3, 5), 1e9, true
	p.Deciding.Pinned, p.Deciding.SoleWriter = d.chance(0.8), d.chance(0.5)
	if p.Deciding.OtherEvery = 0; !p.Deciding.SoleWriter && !p.Failovers {
		p.Deciding.Pinned, p.Deciding.OtherEvery = true, 100*ms
	}
	carrier := p.Services["carrier"]
	carrier.Dedupe, carrier.RemembersRefusals = pick(d, catalog.DedupeKey, catalog.DedupeLookup), true
	p.Services["carrier"] = carrier
}

func (p decidingPlan) configurePromises(c *catalog.Catalog) {
	if stock := c.Records["stock"]; p.Pinned || p.SoleWriter {
		stock.Promising = catalog.Promising{Pinned: p.Pinned, SoleWriter: p.SoleWriter}
		stock.Service.Postgres.Collections = []*catalog.Records{stock}
	}
}

// pin is a list that is never changed, so that a state can be copied.
type pin struct {
	promise uint64
	leaf    int
	held    int64
	next    *pin
}

func (p *pin) without(ended func(promise uint64) bool) *pin {
	if p == nil {
		return nil
	} else if ended(p.promise) {
		return p.next.without(ended)
	}
	return &pin{p.promise, p.leaf, p.held, p.next.without(ended)}
}

func (p *pin) has(promise uint64) bool {
	return p != nil && (p.promise == promise || p.next.has(promise))
}

func (s *state) held(leaf int) (units int64, pinned bool) {
	for p := s.pins; p != nil; p = p.next {
		if p.leaf == leaf {
			units, pinned = units+p.held, true
		}
	}
	return units, pinned
}

// keepsPins reports whether a row has its held units, and so many more.
func (s *state) keepsPins(leaf int, more int64) bool {
	units, pinned := s.held(leaf)
	return !pinned || s.stock[leaf].present && s.stock[leaf].n >= units+more
}

// applyPass is applySteps for any kind of intent.
func (w *world) applyPass(after *state, pass driver.Pass, steps []driver.Step) (*wire.Verdict, []*call) {
	shares := slices.ContainsFunc(steps, func(step driver.Step) bool { return step.Reservation == wire.Reservation_SHARED })
	switch pass.Kind {
	case wire.Pass_ORDINARY:
		return w.applySteps(after, steps)
	case wire.Pass_PROMISE:
		return w.promise(after, pass, steps), nil
	case wire.Pass_APPLY:
		if pass.LeavesEarlySteps() { // here the other apply makes all the steps
			return &wire.Verdict{Kind: wire.Verdict_ACCEPTED}, nil
		}
		if shares && !after.pins.has(pass.Promise) && !w.plan.Failovers {
			return &wire.Verdict{Kind: wire.Verdict_STALE, Reason: "it has no reservation"}, nil
		}
	}
	if shares {
		after.pins = after.pins.without(func(promise uint64) bool { return promise == pass.Promise })
	}
	return w.applySteps(after, steps) // with the early ones, whose reads must still hold
}

// Prepare implements driver.Preparer. The steps are only judged, and their rows kept from the other program.
func (c caller) Prepare(ctx context.Context, deadline time.Time, intent *driver.Intent, _ driver.Floor, _ driver.Rest) *wire.Verdict {
	w, verdicts := c.world, []*wire.Verdict(nil)
	answer := c.request(ctx, deadline, true, func() driver.Answer {
		if c.name == w.plan.Deciding.Unprepared {
			verdicts = append(verdicts, &wire.Verdict{Kind: wire.Verdict_REFUSED, Retryable: true, Reason: "set max_prepared_transactions there"})
			w.after(nil, time.Second, func() { w.plan.Deciding.Unprepared = "" }) // the operator sees that, even if no worker waits for the attempt
			return driver.Answer{Kind: driver.Done}
		}
		rehearsal := w.actual
		v, _ := w.applySteps(&rehearsal, intent.Steps)
		w.checkRoom(&rehearsal, v)
		switch run := w.db.promised[intent.Pass.Promise]; {
		case run == nil:
		case v.Kind == wire.Verdict_ACCEPTED:
			w.db.promisedReads = append(w.db.promisedReads, promisedRead{run, stockOf(*intent), slices.ContainsFunc(intent.Steps, usesCells)})
		case v.Kind == wire.Verdict_REFUSED:
			run.attempt.flow.refused = true
		}
		w.count("promise: its early steps were " + v.Kind.String())
		verdicts = append(verdicts, v)
		return driver.Answer{Kind: driver.Done}
	})
	if answer.Kind != driver.Done {
		return &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: answer.Reason}
	}
	return verdicts[0]
}

// Leftovers implements driver.Preparer. A promise's locks end with its attempt here.
func (c caller) Leftovers(context.Context, time.Time, string) ([]uint64, bool) { return nil, false }

// EndLeftovers implements driver.Preparer.
func (c caller) EndLeftovers(context.Context, time.Time, string, *wire.PromiseList) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

// RollBackPromises implements driver.Preparer.
func (c caller) RollBackPromises(context.Context, time.Time, string, []uint64) {}

// losesPrepared stands for a release, after which no other program happens to take a row.
func (s *service) losesPrepared(intent driver.Intent) bool {
	loses := intent.Pass.Kind == wire.Pass_APPLY && intent.Pass.Prepares && intent.Replay == nil && s.world.stormy() && s.world.chance(0.1)
	if loses {
		s.world.count("promise: a prepared transaction was gone")
	}
	return loses
}

// checkPromiseKept takes a verdict as it becomes durable. A late try at a joint batch may judge a pass that has been made already.
func (w *world) checkPromiseKept(intent driver.Intent, v *wire.Verdict) {
	if seal, logged := w.audit.intents[intent.ID]; logged && intent.Pass.Kind == wire.Pass_PROMISE {
		if w.db.promised == nil {
			w.db.promised = map[uint64]*run{}
		}
		w.db.promised[intent.Pass.Promise] = w.sealed[seal].run
	}
	if intent.Pass.Kind == wire.Pass_APPLY && v.Kind == wire.Verdict_STALE {
		w.fail("promise %d is stale at step %d, after its call %s", intent.Pass.Promise, v.Step, v.Reason)
	}
}

func (w *world) promise(after *state, pass driver.Pass, steps []driver.Step) *wire.Verdict {
	rehearsal := *after
	v, _ := w.applySteps(&rehearsal, steps)
	var added, held [leaves]int64
	for i, step := range steps {
		if step.Reservation == wire.Reservation_EXCLUSIVE && v.Kind == wire.Verdict_ACCEPTED && !w.plan.Deciding.SoleWriter {
			return &wire.Verdict{Kind: wire.Verdict_REFUSED, Reason: "another program could insert the row"}
		}
		if step.Reservation != wire.Reservation_SHARED || v.Kind != wire.Verdict_ACCEPTED {
			continue
		}
		leaf, _ := spanOf(step)
		if !after.stock[leaf].present {
			return &wire.Verdict{Kind: wire.Verdict_STALE, Step: uint32(i + 1)}
		}
		added[leaf] += step.Op.Delta
		more := max(0, step.Op.GetMin()-added[leaf]-held[leaf])
		held[leaf] += more
		after.pins = &pin{pass.Promise, leaf, more, after.pins}
	}
	return v
}

// turnsDown has the carrier refuse its share of the bookings that follow promises.
func (w *world) turnsDown(sent *driver.Call) bool {
	return sent.Tool.Decides && w.catalog.Services["store"].MakesPromises() && w.chance(0.25)
}

// breaksAPromise stands for a table whose conditions are false for a moment.
func (s *service) breaksAPromise(intent driver.Intent) bool {
	w := s.world
	breaks := intent.Pass.Kind > wire.Pass_PROMISE && !w.plan.Failovers && w.stormy() && w.chance(0.1)
	if breaks {
		w.count("promise: a second pass was refused")
	}
	return breaks
}

// notePromise takes an accepted first pass. One that reserves nothing has no second pass to give it a place among the lane's transactions.
func (w *world) notePromise(seal int, intent driver.Intent) {
	reserves := intent.Pass.Prepares || slices.ContainsFunc(intent.Steps, func(step driver.Step) bool { return step.ReservesRow() })
	if len(intent.Steps) > 0 && w.plan.Deciding.Pinned && w.chance(0.1) {
		leaf, _ := spanOf(intent.Steps[0])
		w.after(nil, ms, func() { w.lockForAWhile(leaf) }) // so that second passes often meet a lock
	}
	if !reserves {
		w.db.unplaced = append(w.db.unplaced, transaction{seal: seal, onlyPromised: true})
	}
}

// promisedRead has the rows that an open promise has locked.
type promisedRead struct {
	run   *run
	rows  [leaves]bool
	cells bool // their whole table
}

func usesCells(step driver.Step) bool {
	return step.Call != nil && toolNamed(step.Call.Tool.Name).root == "cell"
}

func (w *world) openPromises() []promisedRead {
	w.db.promisedReads = slices.DeleteFunc(w.db.promisedReads, func(r promisedRead) bool { return !w.audit.awaitsVerdict(r.run.attempt) })
	return w.db.promisedReads
}

// meetsPromise reports whether a write that is made at its call, or undone, would wait for such a lock.
func (w *world) meetsPromise(sent *driver.Call) bool {
	return usesCells(driver.Step{Call: sent}) && slices.ContainsFunc(w.openPromises(), func(r promisedRead) bool { return r.cells })
}

// passesPromises takes another program's write, which gives up if it meets such a lock.
func (w *world) passesPromises(leaf int) bool {
	if slices.ContainsFunc(w.openPromises(), func(r promisedRead) bool { return r.rows[leaf] }) {
		w.count("promise: its lock kept another program out")
		return false
	}
	return true
}

// ReleaseOrphans implements driver.Promiser.
func (c caller) ReleaseOrphans(ctx context.Context, deadline time.Time, _ string, before uint64) driver.Answer {
	return c.request(ctx, deadline, true, func() driver.Answer {
		c.world.actual.pins = c.world.actual.pins.without(func(promise uint64) bool { return promise < before })
		return driver.Answer{Kind: driver.Done}
	})
}

// CountPromises implements driver.Promiser.
func (c caller) CountPromises(ctx context.Context, deadline time.Time, _ string, first, before uint64) (uint64, driver.Answer) {
	found := map[uint64]bool{}
	answer := c.request(ctx, deadline, true, func() driver.Answer {
		for p := c.world.actual.pins; p != nil; p = p.next {
			if first <= p.promise && p.promise < before {
				found[p.promise] = true
			}
		}
		return driver.Answer{Kind: driver.Done}
	})
	return uint64(len(found)), answer
}

// checkNoCallIsOut holds a commit to promise 4: no deciding call has left for a run that conflicts with it, and will get a later epoch.
func (p *promises) checkNoCallIsOut(r *run) {
	p.booked = slices.DeleteFunc(p.booked, func(t *attempt) bool { return t == r.attempt })
	for _, t := range p.booked {
		for _, theirs := range p.footprint(t.run) {
			conflicts := func(ours access) bool {
				return frontier.Overlap(ours.resource, "stock") && frontier.Overlap(ours.resource, theirs.resource) && ours.use.conflicts(theirs.use)
			}
			if slices.ContainsFunc(p.footprint(r), conflicts) {
				p.world.fail("%v commits on %s, though the booking of %v has left", r, theirs.resource, t.run)
			}
		}
	}
}
