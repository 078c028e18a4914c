package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// lane is a relay's copy of a database's intents, under one grant. The pool's lock guards it.
//
// One goroutine at a time takes them to the database: all that have come since its last
// request. It reports the verdicts and goes straight on, without waiting for the log.
type lane struct {
	service            string
	incarnation, grant uint64
	life               context.Context
	cancel             context.CancelFunc

	issued      uint64 // the last number that the log has given out
	logged      uint64 // the last number up to which the log has concluded every intent
	last        uint64 // the last number that has a verdict, here or in the log,
	lastID      uint64 // that intent's id, and
	lastServer  string // the server that gave it
	taken       uint64 // the last number in the present batch
	intents     map[uint64]*wire.Intent
	dispatching bool
	unreported  []*wire.Verdicts // report.go
	probing     bool
	successors  successors
	lost        []*wire.LostPromises
	servers     map[string]string                // the last that it has been permitted to use, by their databases
	floors      map[string]*wire.Floor           // by database
	swept       map[string]sweep                 // by database (promise.go)
	finishing   map[string]*wire.ParticipantMark // by the participants that are being asked (joint.go)
}

// takeIntents adds to a lane, or replaces it if the grant is newer. The pool is locked.
func (p *Pool) takeIntents(grant uint64, news *wire.Intents) {
	l := p.lanes[news.Service]
	if p.life.Err() != nil || l != nil && l.grant > grant {
		return
	}
	if l == nil || l.grant < grant {
		if l != nil {
			l.cancel()
		}
		l = &lane{service: news.Service, incarnation: news.Incarnation, grant: grant, intents: map[uint64]*wire.Intent{}, servers: map[string]string{}}
		l.swept, l.floors = map[string]sweep{}, map[string]*wire.Floor{}
		l.life, l.cancel = context.WithCancel(p.life)
		p.lanes[news.Service] = l
	}
	concluded := news.Decided
	if news.FirstHeld != 0 { // if the lane stops, only the database will have that verdict
		concluded = news.FirstHeld - 1
	}
	l.issued, l.logged = max(l.issued, news.Issued), max(l.logged, concluded)
	l.advance(news.Decided, news.DecidedId, news.Server)
	now := p.relay.config.Clock.Now()
	for _, intent := range news.Intents {
		l.lost = news.LostPromises
		l.floors[l.service] = wire.FloorOf(news.Floors, l.service)
		for _, database := range intent.Databases {
			l.floors[database] = wire.FloorOf(news.Floors, database)
		}
		if intent.Number > l.last && !l.intents[intent.Number].GetRevoked() {
			l.successors.note(intent, now)
			l.intents[intent.Number] = intent
		}
	}
	l.wakeIfWork(now)
	p.takeAwaited(l, news.Awaited)
	if news.Probe && !l.probing {
		l.probing = true
		p.spawn(func() { p.probe(l) })
	}
	p.sweepOrphans(l, news)
	if !l.dispatching && l.intents[l.last+1] != nil {
		l.dispatching = true
		p.spawn(func() { p.dispatch(l) })
	}
}

func (l *lane) advance(number, id uint64, server string) {
	if number > l.last {
		l.last, l.lastID, l.lastServer = number, id, server
		maps.DeleteFunc(l.intents, func(n uint64, _ *wire.Intent) bool { return n <= number })
	}
}

// laneBatch is one request's intents.
type laneBatch struct {
	driver.Batch
	taken  []*wire.Intent
	floors []*wire.Floor
	lost   []*wire.LostPromises
	more   func(fits func(*wire.Intent) bool) (open bool) // nil unless the batch is open (successor.go)
}

// next returns the intents that follow the last verdict. If there are none, dispatching ends.
//
// It returns none if one is missing, until the log has sent them all again. An earlier relay may have
// got further than the gap, and the database would then seem to be ahead of the log.
func (p *Pool) next(l *lane) *laneBatch {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.taken = l.last
	p.awaitWork(l)
	b := &laneBatch{lost: l.lost}
	for l.taken = l.last; l.intents[l.taken+1] != nil && l.life.Err() == nil; l.taken++ {
		b.taken = append(b.taken, l.intents[l.taken+1])
	}
	if l.taken < l.issued {
		b.taken = nil
	}
	l.dispatching = len(b.taken) > 0
	if l.successors.expected() {
		b.more = func(fits func(*wire.Intent) bool) bool { return p.more(l, b, fits) }
	}
	for _, floor := range l.floors {
		if floor != nil {
			b.floors = append(b.floors, floor)
		}
	}
	name := p.relay.laneName(l.service, l.incarnation)
	permit := func(ctx context.Context, database, server string) driver.Answer {
		return p.permit(ctx, l, database, server)
	}
	b.Batch = driver.Batch{Lane: name, Grant: l.grant, Permit: permit, Logged: l.logged, After: l.last, AfterID: l.lastID, AfterServer: l.lastServer}
	return b
}

// more waits for further intents, and has an open batch take them, as far as they fit.
func (p *Pool) more(l *lane, b *laneBatch, fits func(*wire.Intent) bool) (open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.awaitWork(l); l.intents[l.taken+1] != nil && fits(l.intents[l.taken+1]); l.taken++ {
		b.taken = append(b.taken, l.intents[l.taken+1])
	}
	return l.successors.expected() && l.taken == l.issued && l.life.Err() == nil
}

// laneName is what a database calls a lane.
func (c *Relay) laneName(service string, incarnation uint64) string {
	return c.config.Cluster + "/" + service + "/" + strconv.FormatUint(incarnation, 10)
}

func (p *Pool) dispatch(l *lane) {
	for failures := 0; ; {
		b := p.next(l)
		if len(b.taken) == 0 {
			return
		}
		e := &retryLoop{Relay: p.relay, seed: l.grant + b.After + uint64(failures)}
		began := e.config.Clock.Now()
		verdicts, answer := e.askLane(l.life, l.service, b)
		if len(verdicts) == len(b.taken) { // a lane that is behind waits for nobody
			p.mu.Lock()
			l.expectSuccessor(b.taken, began, e.config.Clock.Now())
			p.mu.Unlock()
		}
		if l.life.Err() == nil || len(verdicts) > 0 {
			p.report(l, verdicts, answer)
		}
		switch {
		case len(verdicts) > 0:
			failures = 0
			p.mu.Lock()
			l.advance(b.taken[len(verdicts)-1].Number, b.taken[len(verdicts)-1].Id, l.servers[l.service])
			p.mu.Unlock()
		case answer.Kind == driver.Mismatch, answer.Kind == driver.Refused:
			p.mu.Lock()
			clear(l.intents) // if the lane is still this relay's, the log sends them again
			p.mu.Unlock()
		default:
			// Every commit on the database waits for this one request, so it never backs off further.
			failures++
			_ = e.config.Clock.Sleep(l.life, e.jitter(firstBackoff*2)) // if the lane has ended, next says so
		}
	}
}

// askLane makes one request. It goes past the service's breaker, which would only delay the first request after an outage.
func (e *retryLoop) askLane(ctx context.Context, name string, b *laneBatch) ([]*wire.Verdict, driver.Answer) {
	writeSet, intents := &b.Batch, b.taken
	if err := e.awaitVersion(ctx, latestVersion(intents)); err != nil {
		return nil, driver.Answer{Kind: driver.Retry, Reason: err.Error()}
	}
	e.Relay = e.latest.Load()
	service := e.config.Catalog.Services[name]
	if service == nil || !service.HasLane {
		return nil, noSuchDatabase(name)
	}
	e.aim(service)
	if missing := e.addIntents(writeSet, intents, b.lost); missing != "" {
		return nil, noSuchParticipant(missing)
	}
	writeSet.Floors = map[string]driver.Floor{}
	for _, floor := range b.floors {
		writeSet.Floors[floor.Database] = e.bindFloor(floor)
	}
	if b.more != nil {
		b.Grow = func() { e.grow(b) }
	}
	var verdicts []*wire.Verdict
	answer := e.checkUnshared(ctx, e.deadline())
	if answer.Kind == driver.Done {
		verdicts, answer = e.driver.(driver.Decider).Decide(ctx, e.deadline(), writeSet)
	}
	if answer.Kind == driver.Mismatch || answer.Behind {
		e.audited.Clear()
	}
	if answer.Kind != driver.Done {
		if ctx.Err() == nil {
			e.health.noteError(shown(answer.Reason))
		}
		return nil, answer
	}
	nameWritten(writeSet.Intents, verdicts)
	return verdicts, answer
}

// addIntents returns the name of a database that they use and the configuration lacks, if there is one.
func (e *retryLoop) addIntents(writeSet *driver.Batch, intents []*wire.Intent, lost []*wire.LostPromises) string {
	for _, intent := range intents {
		steps, err := e.stepsOf(intent.Steps, intent.Pass, intent.Databases...)
		participants, missing := e.addParticipants(writeSet, intent)
		if missing != "" {
			return missing
		}
		outdated := err != nil || e.isOutdated(intent, steps)
		writeSet.Intents = append(writeSet.Intents, driver.Intent{
			Number: intent.Number, ID: intent.Id, Revoked: intent.Revoked || outdated, Steps: steps, Participants: participants,
			Pass: e.passOf(intent.Pass), Lost: driver.LostPromises{Cluster: e.config.Cluster, Restores: lost},
		})
	}
	return ""
}

// grow is driver.Batch.Grow.
func (e *retryLoop) grow(b *laneBatch) {
	isNew := func(database string) bool { return database != e.service.Name && b.Participants[database] == nil }
	fits := func(intent *wire.Intent) bool {
		return intent.ConfigurationVersion <= e.config.Catalog.Version && !slices.ContainsFunc(intent.Databases, isNew)
	}
	if !b.more(fits) {
		b.Grow = nil
	}
	e.addIntents(&b.Batch, b.taken[len(b.Intents):], b.lost)
}

// noSuchDatabase stops a lane, which parks its intents, since nobody can fetch their verdicts any more.
func noSuchDatabase(name string) driver.Answer {
	return driver.Answer{Kind: driver.Mismatch, Reason: fmt.Sprintf("the configuration no longer has a database %q", name)}
}

// CloseLane must succeed before an operator's word ends an intent of a stopped lane. It reports
// whether the database is known to have applied the intent. Otherwise:
//
//	a relay is paused with an intent     the lane stops, and the operator finds no row and gives the workflow up
//	the relay wakes, and applies it      an aborted workflow's row appears
//
// version is that of the present configuration, which says where the database is now. If that has
// no such database, it may have it under another name, so the lane is closed in each.
func (c *Relay) CloseLane(ctx context.Context, intent *wire.StoppedIntent, version uint64) (applied bool, _ *api.Error) {
	if err := c.awaitVersion(ctx, version); err != nil {
		return false, api.Errorf(api.Error_UNAVAILABLE, "this gateway does not have the present configuration yet: %v", err)
	}
	c = c.latest.Load()
	services := c.config.Catalog.Services
	names := slices.Sorted(maps.Keys(services))
	if own := services[intent.Service]; own != nil && own.HasLane {
		names = []string{own.Name}
	}
	for _, name := range names {
		closer, ok := c.config.Drivers[name].(driver.LaneCloser)
		if !ok {
			continue
		}
		deadline := c.config.Clock.Now().Add(services[name].Timeout)
		appliedHere, answer := closer.CloseLane(ctx, deadline, c.laneName(intent.Service, intent.Incarnation), intent)
		if answer.Kind != driver.Done {
			return false, api.Errorf(api.Error_SERVICE_FAILED, "nothing was resolved: the stopped lane must first be closed in service %s, "+
				"or a relay that was paused could still apply this commit; try again when that database can be reached: %s", name, answer.Reason)
		}
		applied = applied || appliedHere
	}
	return applied, nil
}
