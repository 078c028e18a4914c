package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// sweepEvery is how often a busy lane looks for orphaned reservations again. A subordinate of a lost history may commit some late.
const sweepEvery = 10 * time.Second

func (c *Relay) passOf(pass *wire.Pass) driver.Pass {
	if pass == nil {
		return driver.Pass{}
	}
	return driver.Pass{Kind: pass.Kind, Cluster: c.config.Cluster, Promise: pass.Promise, Guarded: pass.Guarded, Prepares: pass.Prepares,
		LateFirst: pass.LateFirst, LateMade: pass.LateMade,
		Commits: pass.Commits, AtLevel6: c.sharesPromisesWithOldRelays()}
}

// isOutdated reports whether an intent must be withdrawn because the configuration has changed since its seal. Its gateway then
// seals it anew. That is too late for a promise whose call has been made, which needs only the terms of its own records.
func (c *Relay) isOutdated(intent *wire.Intent, steps []driver.Step) bool {
	tools := c.config.Catalog
	switch {
	case intent.ConfigurationVersion == tools.Version, intent.Pass.GetKind() == wire.Pass_RELEASE:
		return false
	case intent.Pass.GetKind() == wire.Pass_APPLY:
		return slices.ContainsFunc(steps, func(step driver.Step) bool {
			return step.ReservesRow() && !tools.Honors(wire.RecordsRoute(step.Records.Name), intent.ConfigurationVersion)
		})
	}
	return true
}

// bindAfterChange binds an apply that was sealed under another configuration. Prepared steps need no tool to commit. Otherwise:
//
//	an operator renames a SQL read during a call     the booked order is parked, though all its writes are there to commit
//
// If an early step cannot be made again, unbound says why. If it cannot be bound either, a step of its kind stands for it in each
// database that may have it. err is that of a late step, for which the apply must be revoked.
func (e *retryLoop) bindAfterChange(intent *wire.Intent) (steps []driver.Step, unbound string, err error) {
	var decoded wire.Steps
	if err := decoded.UnmarshalVT(intent.Steps); err != nil {
		return nil, "", err
	}
	tools, dropped := e.config.Catalog, []*wire.Step(nil)
	for _, step := range intent.Pass.Select(decoded.Steps) {
		bound, failure := e.stepOf(step, intent.Databases...)
		isEarly := step.Reservation == wire.Reservation_EARLY
		if isEarly && (failure != nil || !tools.Honors(step.Route(), intent.ConfigurationVersion) && !isStillARead(step, tools)) {
			unbound = step.Route() + " has been dropped or changed in the configuration"
		}
		switch {
		case failure == nil:
			steps = append(steps, bound)
		case isEarly:
			dropped = append(dropped, step)
		default:
			steps, err = append(steps, standInFor(step, e.service, wire.Reservation_UNRESERVED)), failure
		}
	}
	for _, service := range tools.Databases() {
		for _, step := range dropped {
			if service == e.service || slices.Contains(intent.Databases, service.Name) {
				steps = append(steps, standInFor(step, service, wire.Reservation_EARLY))
			}
		}
	}
	return steps, unbound, err
}

// standInFor returns a step that can only be named, and tell whether it writes.
func standInFor(step *wire.Step, service *catalog.Service, reservation wire.Reservation) driver.Step {
	tool := &catalog.Tool{Name: cmp.Or(step.Resource, step.Route()), Service: service}
	standIn := driver.Step{Call: &driver.Call{Tool: tool}, Result: step.Result, Reservation: reservation}
	if step.Op != nil && !record.Writes(step.Op) {
		standIn.Result = &wire.Result{}
	}
	return standIn
}

// latestVersion is not always that of the last intent, which may be a second pass.
func latestVersion(intents []*laneIntent) (version uint64) {
	for _, intent := range intents {
		version = max(version, intent.ConfigurationVersion)
	}
	return version
}

// sweep is the last search of one database for orphaned reservations.
type sweep struct {
	before uint64
	began  time.Time
}

// sweepOrphans starts a search in each database of some intents, if one is due. The pool is locked.
// The log gives a lane no intent for a database that awaits a replay, which may still need the reservations of promises that have ended.
func (p *Pool) sweepOrphans(l *lane, news *wire.Intents) {
	if news.OrphansBefore == 0 {
		return
	}
	for _, intent := range news.Intents {
		p.sweepIfDue(l, l.service, news)
		for _, database := range intent.Databases {
			p.sweepIfDue(l, database, news)
		}
	}
}

func (p *Pool) sweepIfDue(l *lane, database string, news *wire.Intents) {
	before, unsettled := news.Orphans(database)
	config := &p.relay.latest.Load().config
	now := config.Clock.Now()
	if last := l.swept[database]; last.before == before && now.Sub(last.began) < sweepEvery {
		return
	}
	l.swept[database] = sweep{before, now}
	service := config.Catalog.Services[database]
	promiser, ok := config.Drivers[database].(driver.Promiser)
	if !ok || !service.MeetsPromises && !service.MakesPromises() {
		return
	}
	p.spawn(func() { // if a request fails, there is the next sweep
		promiser.ReleaseOrphans(l.life, now.Add(service.Timeout), config.Cluster, before)
		if unsettled == nil {
			return
		}
		count, answer := promiser.CountPromises(l.life, now.Add(service.Timeout), config.Cluster, unsettled.First, unsettled.Before)
		if answer.Kind == driver.Done {
			config.Log.Send(&wire.Command{Body: &wire.Command_Verdicts{Verdicts: &wire.Verdicts{
				Service: l.service, Incarnation: l.incarnation, Grant: l.grant,
				Searched: &wire.ParticipantMark{Service: database, Number: unsettled.Before}, LostPromises: count,
			}}})
		}
	})
}

// Reach is driver.Surveyor's. The steps of any other driver use only what they name.
func (c *Relay) Reach(ctx context.Context, tool *catalog.Tool) driver.Reach {
	e := c.newRead(tool.Service)
	if surveyor, ok := e.driver.(driver.Surveyor); ok {
		return surveyor.Reach(ctx, e.deadline(), tool)
	}
	return driver.Reach{Known: true}
}

// Tables is driver.Surveyor's, and is asked until there is an answer.
func (c *Relay) Tables(ctx context.Context, tool *catalog.Tool) (tables driver.Tables, _ []*api.ServiceWait, failure *api.Error) {
	e := c.newRead(tool.Service)
	surveyor, ok := e.driver.(driver.Surveyor)
	if !ok {
		return driver.Tables{Known: true}, nil, nil
	}
	_, failure = e.read(ctx, func(deadline time.Time) (answer driver.Answer) {
		tables, answer = surveyor.Tables(ctx, deadline, tool)
		return answer
	})
	return tables, e.waits, failure
}
