package relay

import (
	"context"
	"slices"
	"sync"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// prepare makes a promise's early steps in one database after another (I53). It makes one request of each, since the
// log has a promise that is not ready released, and its gateway then tries again.
func (e *retryLoop) prepare(ctx context.Context, effect *wire.Effect) (*wire.Result, error) {
	if err := e.awaitVersion(ctx, effect.ConfigurationVersion); err != nil {
		return nil, err
	}
	e.Relay = e.latest.Load()
	verdict := e.prepareEverywhere(ctx, effect)
	return &wire.Result{Verdict: verdict}, ctx.Err()
}

// share is one database's early steps.
type share struct {
	service *catalog.Service
	driver.Intent
	places []uint32 // of its steps among all the promise's, from 1
}

func (e *retryLoop) prepareEverywhere(ctx context.Context, effect *wire.Effect) *wire.Verdict {
	withdrawn := &wire.Verdict{Kind: wire.Verdict_REVOKED}
	service, order := e.config.Catalog.Services[effect.Service], effect.Preparation
	if service == nil {
		return withdrawn
	}
	e.aim(service)
	steps, err := e.stepsOf(effect.Steps, nil, order.Databases...)
	if err != nil {
		return withdrawn
	}
	verdict := &wire.Verdict{Kind: wire.Verdict_ACCEPTED, Readiness: wire.Readiness_READY}
	for _, s := range earlyShares(steps) {
		preparer, ok := e.config.Drivers[s.service.Name].(driver.Preparer)
		if !ok {
			return withdrawn
		}
		s.Pass, s.Lost = e.passOf(order.Pass), driver.LostPromises{Cluster: e.config.Cluster, Restores: order.LostPromises}
		s.noteLate(steps, e.config.Drivers)
		v := e.prepareShare(ctx, preparer, s, s.rest(steps))
		if v.Kind == wire.Verdict_ACCEPTED {
			continue
		}
		if verdict = v; v.Step > 0 {
			v.Step = s.places[v.Step-1]
		}
		// A refusal is final only if no other database is stale, since a repair might not make that write.
		if v.Kind != wire.Verdict_REFUSED || v.Retryable {
			break
		}
	}
	return verdict
}

// prepareShare has the database prove its floor again. Otherwise:
//
//	A takes the last pallet, and B's first pass is accepted     a standby that lacks A is promoted
//	B's early write takes that pallet, and B books              A can never be replayed
func (c *Relay) prepareShare(ctx context.Context, preparer driver.Preparer, s *share, rest driver.Rest) *wire.Verdict {
	e, verdict := c.newRead(s.service), (*wire.Verdict)(nil)
	answer := e.aboveFloor(ctx, func(floor driver.Floor) driver.Answer {
		verdict = preparer.Prepare(ctx, e.deadline(), &s.Intent, floor, rest)
		return driver.Answer{Kind: driver.Done}
	})
	if verdict == nil {
		return &wire.Verdict{Kind: wire.Verdict_BUSY, Reason: answer.Reason}
	}
	return verdict
}

// rest takes all the promise's steps.
func (s *share) rest(steps []driver.Step) (rest driver.Rest) {
	for _, step := range steps {
		if step.ReservesRow() {
			return driver.LateWrites
		}
		if step.Reservation = wire.Reservation_UNRESERVED; step.Service() != s.service && step.Writes() {
			rest = driver.OtherDatabases
		}
	}
	return rest
}

func earlyShares(steps []driver.Step) (shares []*share) {
	for place, step := range steps {
		if step.Reservation != wire.Reservation_EARLY {
			continue
		}
		i := slices.IndexFunc(shares, func(s *share) bool { return s.service == step.Service() })
		if i < 0 {
			i, shares = len(shares), append(shares, &share{service: step.Service()})
		}
		step.Reservation = wire.Reservation_UNRESERVED
		shares[i].Steps, shares[i].places = append(shares[i].Steps, step), append(shares[i].places, uint32(place+1))
	}
	return shares
}

// noteLate takes all the promise's steps.
func (s *share) noteLate(steps []driver.Step, drivers map[string]driver.Driver) {
	for place, step := range steps {
		if step.ReservesRow() {
			s.Late = append(s.Late, driver.LateStep{Step: step, Database: drivers[step.Service().Name]})
			s.places = append(s.places, uint32(place+1))
		}
	}
}

// sweepPromises rolls back what the log does not want (I54). It lists first, and asks second. The database must have all
// its confirmed commits, or a prepared transaction there may be one whose COMMIT was lost, and which a replay will need.
func (c *Relay) sweepPromises(ctx context.Context, service *catalog.Service) {
	e := c.newRead(service)
	if preparer, ended := e.askAboutLeftovers(ctx); ended != nil && e.prove(ctx).Kind == driver.Done {
		preparer.EndLeftovers(ctx, e.deadline(), e.config.Cluster, ended) // if that fails, there is the next sweep
	}
}

// rollBackEnded follows a busy try of a replay, before whose end no sweep can help. The log does not name a promise whose apply is lost. Otherwise:
//
//	a backup has a promise that was then refused     the replay of a later write waits for its locks for ever
func (c *Relay) rollBackEnded(ctx context.Context, service *catalog.Service) {
	e := c.newRead(service)
	if preparer, ended := e.askAboutLeftovers(ctx); len(ended.GetIds()) > 0 {
		preparer.RollBackPromises(ctx, e.deadline(), e.config.Cluster, ended.Ids)
	}
}

// askAboutLeftovers returns the log's answer, or nil.
func (e *retryLoop) askAboutLeftovers(ctx context.Context) (driver.Preparer, *wire.PromiseList) {
	preparer, ok := e.driver.(driver.Preparer)
	if !ok {
		return nil, nil
	}
	promises, due := preparer.Leftovers(ctx, e.deadline(), e.config.Cluster)
	if !due {
		return nil, nil
	}
	asked := &wire.Query{Body: &wire.Query_Promises{Promises: &wire.PromiseList{Database: e.service.Name, Ids: promises}}}
	reply, err := e.do(ctx, &wire.Command{Body: &wire.Command_Query{Query: asked}})
	if err != nil {
		return nil, nil
	}
	return preparer, reply.EndedPromises
}

// SweepPromises looks in each database at once.
func (c *Relay) SweepPromises(ctx context.Context) {
	var looking sync.WaitGroup
	for _, service := range c.latest.Load().config.Catalog.Databases() {
		looking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, service.Timeout)
			defer cancel()
			c.sweepPromises(ctx, service)
		})
	}
	looking.Wait()
}
