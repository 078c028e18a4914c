package relay

import (
	"context"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// joiner returns a database's driver, or nil if the configuration has no such database.
func (c *Relay) joiner(name string) driver.Joiner {
	if service := c.config.Catalog.Services[name]; service == nil || !service.HasLane {
		return nil
	}
	joiner, _ := c.config.Drivers[name].(driver.Joiner)
	return joiner
}

// addParticipants gives a batch some other databases. It returns the name of one that is missing, if there is one.
func (e *retryLoop) addParticipants(batch *driver.Batch, names []string) (missing string) {
	for _, name := range names {
		if batch.Participants[name] != nil {
			continue
		}
		if batch.Participants == nil {
			batch.Participants = map[string]driver.Joiner{}
		}
		if batch.Participants[name] = e.joiner(name); batch.Participants[name] == nil {
			return name
		}
	}
	return ""
}

// takeAwaited starts to ask the participants that the log awaits, beside the lane's own requests. The pool is locked.
func (p *Pool) takeAwaited(l *lane, awaited []*wire.ParticipantMark) {
	for _, mark := range awaited {
		if l.finishing == nil {
			l.finishing = map[string]*wire.ParticipantMark{}
		}
		if l.finishing[mark.Service] == nil {
			p.spawn(func() { p.finish(l, mark.Service) })
		}
		l.finishing[mark.Service] = mark
	}
}

// finish asks until a participant has committed the lane's accepted subordinates. If its report is lost, the log asks again.
func (p *Pool) finish(l *lane, participant string) {
	e := &retryLoop{Relay: p.relay, seed: l.grant}
	for {
		p.mu.Lock()
		mark := l.finishing[participant] // before the request, whose answer says nothing of later numbers
		p.mu.Unlock()
		answer := e.askParticipant(l, mark)
		if replicated, ok := e.joiner(l.service).(driver.Replicated); ok && answer.Kind == driver.Done {
			p.mu.Lock()
			last := max(mark.Number, l.last) // later verdicts may be held behind the marked one
			p.mu.Unlock()
			answer = e.checkDecided(l, replicated, last)
		}
		if answer.Kind == driver.Done || answer.Kind == driver.Mismatch {
			p.reportFinished(l, mark, answer)
			p.relay.audited.Clear() // the verdicts that were held reach the tail only now
			break
		}
		if answer.Particular { // nothing is finished, but the log must not hold back the participant's own workflows
			p.reportFinished(l, &wire.ParticipantMark{Service: participant}, answer)
		}
		if e.config.Clock.Sleep(l.life, e.jitter(firstBackoff*2)) != nil {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(l.finishing, participant)
}

func (p *Pool) reportFinished(l *lane, mark *wire.ParticipantMark, answer driver.Answer) {
	p.relay.config.Log.Send(&wire.Command{Body: &wire.Command_Verdicts{Verdicts: &wire.Verdicts{
		Service: l.service, Incarnation: l.incarnation, Grant: l.grant,
		Finished: mark, Trouble: answer.Reason, Diverged: answer.Kind == driver.Mismatch,
	}}})
}

func (e *retryLoop) askParticipant(l *lane, mark *wire.ParticipantMark) driver.Answer {
	if err := e.awaitVersion(l.life, mark.ConfigurationVersion); err != nil {
		return driver.Answer{Kind: driver.Retry, Reason: err.Error()}
	}
	e.Relay = e.latest.Load()
	coordinator, participant := e.joiner(l.service), e.joiner(mark.Service)
	switch {
	case coordinator == nil:
		return noSuchDatabase(l.service)
	case participant == nil:
		return noSuchParticipant(mark.Service)
	}
	e.aim(e.config.Catalog.Services[l.service])
	return coordinator.Finish(l.life, e.deadline(), e.laneName(l.service, l.incarnation), participant)
}

// checkDecided answers Done if a coordinator still has its lane's verdicts up to a number. Otherwise:
//
//	A is accepted, and its subordinate stays prepared     the coordinator loses that commit, so Finish rolls the subordinate back
//	the log hears that the participant has finished       A commits, with no row in either database
func (e *retryLoop) checkDecided(l *lane, coordinator driver.Replicated, number uint64) driver.Answer {
	lanes, answer := coordinator.Progress(l.life, e.deadline())
	if answer.Kind == driver.Done && lanes[e.laneName(l.service, l.incarnation)].Number < number {
		return driver.Answer{Kind: driver.Mismatch, Reason: "service " + l.service + " has lost committed writes, or Sluice's record of them; see `sluice replay --help`"}
	}
	return answer
}

// Hindrance says why a write could not be part of a subordinate. It asks nothing if the configuration has only one database.
func (c *Relay) Hindrance(ctx context.Context, tool *catalog.Tool, step *wire.Step) driver.Hindrance {
	if !tool.InLane() && step.Reservation == wire.Reservation_UNRESERVED || !tool.Service.Joins {
		return driver.Hindrance{}
	}
	e := c.newRead(tool.Service)
	joiner := e.joiner(tool.Service.Name)
	write, err := e.stepOf(step)
	if joiner == nil || err != nil {
		return driver.Hindrance{} // the configuration has just changed
	}
	return joiner.Hindrance(ctx, e.deadline(), &write)
}
