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
	logged      uint64 // the last number whose verdict the log has applied
	last        uint64 // the last number that has a verdict, here or in the log,
	lastID      uint64 // that intent's id, and
	lastServer  string // the server that gave it
	intents     map[uint64]*wire.Intent
	dispatching bool
	probing     bool
	successors  successors
	servers     map[string]string                // the last that it has been permitted to use, by their databases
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
		l.life, l.cancel = context.WithCancel(p.life)
		p.lanes[news.Service] = l
	}
	l.issued, l.logged = max(l.issued, news.Issued), max(l.logged, news.Decided)
	l.advance(news.Decided, news.DecidedId, news.Server)
	for _, intent := range news.Intents {
		if intent.Number > l.last && !l.intents[intent.Number].GetRevoked() {
			l.successors.note(intent)
			l.intents[intent.Number] = intent
		}
	}
	p.takeAwaited(l, news.Awaited)
	if news.Probe && !l.probing {
		l.probing = true
		p.spawn(func() { p.probe(l) })
	}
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

// next returns the intents that follow the last verdict. If there are none, dispatching ends.
//
// It returns none if one is missing, until the log has sent them all again. An earlier relay may have
// got further than the gap, and the database would then seem to be ahead of the log.
func (p *Pool) next(l *lane) (writeSet *driver.Batch, intents []*wire.Intent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := l.last + 1; l.intents[n] != nil && l.life.Err() == nil; n++ {
		intents = append(intents, l.intents[n])
	}
	if l.last+uint64(len(intents)) < l.issued {
		intents = nil
	}
	l.dispatching = len(intents) > 0
	name := p.relay.laneName(l.service, l.incarnation)
	permit := func(ctx context.Context, database, server string) driver.Answer {
		return p.permit(ctx, l, database, server)
	}
	return &driver.Batch{Lane: name, Grant: l.grant, Permit: permit, Logged: l.logged, After: l.last, AfterID: l.lastID, AfterServer: l.lastServer}, intents
}

// laneName is what a database calls a lane.
func (c *Relay) laneName(service string, incarnation uint64) string {
	return c.config.Cluster + "/" + service + "/" + strconv.FormatUint(incarnation, 10)
}

func (p *Pool) dispatch(l *lane) {
	for failures := 0; ; {
		writeSet, intents := p.next(l)
		if len(intents) == 0 {
			return
		}
		e := &retryLoop{Relay: p.relay, seed: l.grant + writeSet.After + uint64(failures)}
		began := e.config.Clock.Now()
		verdicts, answer := e.askLane(l.life, l.service, writeSet, intents)
		if l.life.Err() == nil || len(verdicts) > 0 {
			p.report(l, verdicts, answer)
		}
		switch {
		case len(verdicts) > 0:
			failures = 0
			p.mu.Lock()
			l.advance(intents[len(verdicts)-1].Number, intents[len(verdicts)-1].Id, l.servers[l.service])
			p.mu.Unlock()
			if len(verdicts) == len(intents) { // a lane that is behind does not pause
				p.awaitSuccessors(l, intents, e.config.Clock.Now().Sub(began))
			}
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

// maxReport bounds the bytes of the verdicts in one command, unless it has only one.
// A stale verdict may carry a whole row, and all of a lane's intents may be stale together.
const maxReport = 1 << 20

// report tells the log what came of a request, in as many commands as that takes.
func (p *Pool) report(l *lane, verdicts []*wire.Verdict, answer driver.Answer) {
	for more := true; more; more = len(verdicts) > 0 {
		report := &wire.Verdicts{
			Service: l.service, Incarnation: l.incarnation, Grant: l.grant, Server: l.servers[l.service],
			Verdicts: wire.Cut(verdicts, maxReport), Trouble: answer.Reason, Diverged: answer.Kind == driver.Mismatch,
		}
		verdicts = verdicts[len(report.Verdicts):]
		p.relay.config.Log.Send(&wire.Command{Body: &wire.Command_Verdicts{Verdicts: report}})
	}
	for database, server := range l.servers {
		p.relay.auditIfMoved(database, server)
	}
}

// askLane makes one request. It goes past the service's breaker, which would only delay the first request after an outage.
func (e *retryLoop) askLane(ctx context.Context, name string, writeSet *driver.Batch, intents []*wire.Intent) ([]*wire.Verdict, driver.Answer) {
	if err := e.awaitVersion(ctx, intents[len(intents)-1].ConfigurationVersion); err != nil {
		return nil, driver.Answer{Kind: driver.Retry, Reason: err.Error()}
	}
	e.Relay = e.latest.Load()
	service := e.config.Catalog.Services[name]
	if service == nil || !service.HasLane {
		return nil, noSuchDatabase(name)
	}
	e.aim(service)
	for _, intent := range intents {
		steps, err := e.stepsOf(intent.Steps, intent.Databases...)
		participants, missing := e.addParticipants(writeSet, intent)
		if missing != "" {
			return nil, noSuchParticipant(missing)
		}
		// An intent that was sealed under another configuration is withdrawn, and its gateway seals it anew.
		outdated := err != nil || intent.ConfigurationVersion != e.config.Catalog.Version
		writeSet.Intents = append(writeSet.Intents, driver.Intent{
			Number: intent.Number, ID: intent.Id, Revoked: intent.Revoked || outdated, Steps: steps, Participants: participants,
		})
	}
	verdicts, answer := e.driver.(driver.Decider).Decide(ctx, e.deadline(), writeSet)
	if answer.Kind == driver.Mismatch {
		e.audited.Clear()
	}
	if answer.Kind != driver.Done {
		return nil, answer
	}
	return verdicts, answer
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
