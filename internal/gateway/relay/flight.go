package relay

import (
	"context"
	"slices"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// This file gives a lane's line (package line) its lock, its clock and a goroutine for each batch.

// lookAgain bounds a wait in a line, since a simulated clock does not notice that it has been cut short.
const lookAgain = 20 * time.Millisecond

// After each confirmEvery failures a relay asks the log whether it still has the lane. A database that fails a request may never get to say so:
//
//	a database loses a commit, and an operator gives that up     the lane's old relay goes on asking for the old floor
const confirmEvery = 16

// flight is one request of a lane's. It implements driver.Place.
type flight struct {
	*line.Place
	pool *Pool
	lane *lane

	batch    driver.Batch
	intents  []*laneIntent
	floors   []*wire.Floor
	lost     []*wire.LostPromises
	looked   uint64 // the last number that backlog has found fit to join
	urgent   uint64 // the last successor's among those
	relay    *Relay // with the configuration of the batches ahead, if it follows any
	launched time.Time
	least    time.Duration // see line.Least
	started  time.Time     // or zero once its successors are expected
}

// launch starts the next batch, if that is due. It follows every change to a lane. The pool is locked.
func (p *Pool) launch(l *lane) {
	after, ok, now := l.last, l.life.Err() == nil, p.relay.config.Clock.Now()
	if ok && l.line.Len() > 0 {
		after, ok = l.line.Last()
		ok = ok && l.issued > after && l.line.IsWorthFollowing(int(l.issued-after), l.relay.lineDepth(), now)
	}
	if !ok || l.intents[after+1] == nil {
		return
	}
	follows := l.line.Len() > 0
	if !follows { // or else it pauses in its line
		pause := l.successors.Pause(int(l.issued-after), l.line.TurnTakes(nil, now), now)
		if follows = pause.Most > 0; follows && !l.line.IsWorthFollowing(int(l.issued-after), 1, now) {
			p.launchAfter(l, now, pause.Most)
			return
		}
	}
	f := &flight{pool: p, lane: l, intents: l.intentsAfter(after), lost: l.lost, launched: now, started: now}
	if len(f.intents) == 0 {
		return
	}
	if isPass := func(in *laneIntent) bool { return in.Pass != nil }; follows && !slices.ContainsFunc(f.intents, isPass) {
		f.intents = f.intents[:min(len(f.intents), line.MostAtFirst)]
	}
	f.batch = driver.Batch{
		Lane: p.relay.laneName(l.service, l.incarnation), Grant: l.grant, Permit: f.permit, InLine: f,
		Logged: l.logged, After: after, AfterID: l.lastID, AfterServer: l.lastServer,
	}
	if after > l.last {
		last := l.intents[after]
		if last == nil { // the log has said that the lane is another's
			return
		}
		f.batch.AfterID, f.batch.AfterServer = last.Id, l.servers[l.service]
	}
	for _, floor := range l.floors {
		if floor != nil {
			f.floors = append(f.floors, floor)
		}
	}
	if f.Place = l.line.Join(after, follows); follows {
		f.relay = l.relay
	} else {
		l.successors.Start()
	}
	p.spawnAtOnce(f.fly)
}

// launchAfter has launch called again after a pause, or sooner. The pool is locked.
func (p *Pool) launchAfter(l *lane, now time.Time, pause time.Duration) {
	alarm := now.Add(pause)
	if !l.alarm.IsZero() && !l.alarm.After(alarm) {
		return
	}
	l.alarm = alarm
	p.spawnAtOnce(func() {
		_ = p.relay.config.Clock.Sleep(l.life, pause) // if the lane has ended, nothing is launched
		p.mu.Lock()
		defer p.mu.Unlock()
		l.alarm = time.Time{}
		p.launch(l)
	})
}

func crowdOf(intent *wire.Intent) line.Crowd {
	return line.Crowd{Row: intent.CrowdedRow, Seals: intent.SealsBehind}
}

// expectSuccessors precedes the commit of the batch's first intents, or else follows it. The pool is locked.
func (f *flight) expectSuccessors(intents int) {
	if f.started.IsZero() || intents == 0 {
		return
	}
	var crowds []line.Crowd
	for n := f.After + 1; f.lane.intents[n] != nil && (n <= f.After+uint64(intents) || len(crowds) > 0); n++ {
		crowd := crowdOf(f.lane.intents[n].Intent)
		crowds = slices.DeleteFunc(crowds, func(c line.Crowd) bool { return c.Row == crowd.Row })
		if crowd.Row != "" && n <= f.After+uint64(intents) {
			crowds = append(crowds, crowd)
		}
	}
	f.lane.successors.Commit(crowds, f.started, f.pool.relay.config.Clock.Now())
	f.started = time.Time{}
}

// lineDepth lets a line have half as many sessions as a database's pool.
func (c *Relay) lineDepth() int {
	depth := line.MaxDepth
	for _, service := range c.config.Catalog.Services {
		if service.Postgres.Connections > 0 {
			depth = min(depth, (service.Postgres.Connections+1)/2)
		}
	}
	return depth
}

func (f *flight) fly() {
	p, l := f.pool, f.lane
	e := &retryLoop{Relay: p.relay, seed: l.grant + f.After}
	verdicts, answer := e.askLane(l.life, l.service, f)
	var first, dismissed bool
	f.change(func() {
		l.line.End(f.Place, len(verdicts), e.now())
		f.expectSuccessors(len(verdicts))
		if len(f.batch.Participants) > 0 {
			f.least = l.line.Least(f.Place)
		}
		f.wait(context.Background(), nil, func() bool {
			first, dismissed = l.line.MayReport(f.Place)
			return first || dismissed
		})
	})
	if gaveWay := f.Follows() && answer.Kind == driver.Retry && answer.Reason == ""; !dismissed && !gaveWay {
		f.conclude(e, verdicts, answer)
	}
	f.change(func() { l.line.Leave(f.Place) })
}

// conclude reports the verdicts, and goes straight on without waiting for the log.
func (f *flight) conclude(e *retryLoop, verdicts []*wire.Verdict, answer driver.Answer) {
	p, l := f.pool, f.lane
	if l.life.Err() == nil || len(verdicts) > 0 {
		f.report(verdicts, answer)
	}
	if len(verdicts) == 0 && answer.Kind != driver.Mismatch && answer.Kind != driver.Refused {
		// Every commit on the database waits for this one request, so it never backs off further.
		l.failures++
		e.seed += l.failures
		_ = e.config.Clock.Sleep(l.life, e.jitter(firstBackoff*2)) // if the lane has ended, nothing is launched
		if l.failures%confirmEvery != 0 || p.confirmGrant(l).Kind != driver.Refused {
			return
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(verdicts) == 0 {
		clear(l.intents) // if the lane is still this relay's, the log sends them again
		return
	}
	last := f.intents[len(verdicts)-1]
	l.advance(last.Number, last.Id, l.servers[l.service])
}

// change makes a change to the line under the pool's lock, and has all look at it again that may have waited for that.
func (f *flight) change(change func()) {
	f.pool.mu.Lock()
	defer f.pool.mu.Unlock()
	change()
	f.lane.wakeFlights()
	f.pool.launch(f.lane)
}

func (l *lane) wakeFlights() {
	for _, wake := range l.waking {
		wake()
	}
	l.waking = l.waking[:0]
}

// wait returns once a condition on the line holds, or ctx has ended, or a time has come unless that is nil. The pool is locked, except while it sleeps.
func (f *flight) wait(ctx context.Context, until *time.Time, holds func() bool) {
	clock := f.pool.relay.config.Clock
	for first := true; !holds() && ctx.Err() == nil && (until == nil || clock.Now().Before(*until)); first = false {
		if first { // others may be waiting for the change that precedes this
			f.lane.wakeFlights()
		}
		f.sleep(ctx, lookAgain)
	}
}

// sleep unlocks the pool until the line changes, or for a time.
func (f *flight) sleep(ctx context.Context, most time.Duration) {
	woken, wake := context.WithCancel(ctx)
	defer wake()
	f.lane.waking = append(f.lane.waking, wake)
	f.pool.mu.Unlock()
	defer f.pool.mu.Lock()                           // the simulator kills a sleeper with a panic
	_ = f.pool.relay.config.Clock.Sleep(woken, most) // the caller's condition says why it has ended
}

func (f *flight) now() time.Time { return f.pool.relay.config.Clock.Now() }

// Take implements driver.Place.
func (f *flight) Take(intents, worth int, uses func(line.Row) bool) {
	f.change(func() {
		f.lane.relay = f.relay
		if f.lane.line.Take(f.Place, intents, worth, uses); f.Follows() {
			f.lane.successors.Start()
		}
	})
}

// Reach implements driver.Place.
func (f *flight) Reach(stage line.Stage, intents int) {
	f.change(func() {
		if f.lane.line.Reach(f.Place, stage, intents, f.now()); stage == line.Committing {
			f.expectSuccessors(intents)
		}
	})
}

// Await implements driver.Place.
func (f *flight) Await(ctx context.Context, stage line.Stage, most time.Duration) line.Stage {
	f.pool.mu.Lock()
	defer f.pool.mu.Unlock()
	f.wait(ctx, new(f.relay.config.Clock.Now().Add(most)), func() bool { return f.Ahead() >= stage })
	return f.Ahead()
}

// GoAlone implements driver.Place.
func (f *flight) GoAlone(ctx context.Context) {
	f.change(func() {
		f.lane.line.Reach(f.Place, line.Broken, 0, f.now())
		f.wait(ctx, nil, func() bool { return !f.lane.line.HasFollowers(f.Place) })
	})
}
