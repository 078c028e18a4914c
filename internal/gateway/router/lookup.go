package router

import (
	"context"
	"math"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
)

// The orderer forgets a decision some seconds after it has fed it to the id's home. So "this id has not ended" takes
// the word of both: the homes' up to a position, which is a Lookup, and the orderer's from there on. The orderer says
// which Lookup it requires, and package dispatch shows what would go wrong with an older one.

// lookAgainAfter is the wait before a home that lags is asked again, or a new Placement is looked for.
const lookAgainAfter = 50 * time.Millisecond

// doForAttempt logs an attempt's command in the orderer.
func (r *Router) doForAttempt(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	// Any other command may be for an attempt that is open. That needs no Lookup, and so waits for no home.
	opens := c.Lookup == nil && (c.GetBegin() != nil || c.GetSubmit() != nil) && c.Attempt.Incarnation == 0
	if opens && r.Placement().GetInUse() > 0 {
		renew := func(ctx context.Context) (*wire.Reply, error) { return r.renew(ctx, c.Attempt, &c.Lookup) }
		if ended, err := r.unlessHomeIsDown(ctx, c.Attempt.Workflow, renew); ended != nil || err != nil {
			return ended, err
		}
	}
	return r.renewing(ctx, c.Attempt, &c.Lookup, func() (*wire.Reply, error) { return r.config.Orderer.Do(ctx, c) })
}

// renewing makes a request on an attempt's behalf until the orderer is content with its Lookup, or the attempt has ended.
//
// An expired Lookup does not show that the request had no effect. A seal may have committed long ago, and been sent
// again because its reply was lost. Only the homes can tell, so the caller never sees such a reply.
func (r *Router) renewing(
	ctx context.Context, id *wire.Attempt, lookup **wire.Lookup, request func() (*wire.Reply, error),
) (*wire.Reply, error) {
	for {
		reply, err := request()
		if !reply.GetLookupExpired() {
			return reply, err
		}
		r.learn(reply)
		if ended, err := r.renew(ctx, id, lookup); ended != nil || err != nil {
			return ended, err
		}
	}
}

// renew replaces an attempt's Lookup, unless it returns a reply that ends the attempt.
func (r *Router) renew(ctx context.Context, id *wire.Attempt, lookup **wire.Lookup) (ended *wire.Reply, err error) {
	q := &wire.Query{Body: &wire.Query_Peek{Peek: id}}
	reply, err := r.lookUp(ctx, q, func() (*wire.Reply, error) { return r.config.Orderer.Ask(ctx, q) })
	if err != nil || endsAttempt(reply) {
		return reply, err
	}
	*lookup = q.Lookup
	return nil, nil
}

// endsAttempt reports whether the answer to a peek rules its attempt out. An overload does not, since it may pass.
func endsAttempt(reply *wire.Reply) bool {
	return reply.Outcome != nil || reply.Error != nil && reply.Error.Code != api.Error_OVERLOADED
}

// lookUp puts a peek or an outcome query to the orderer and to the id's homes at once, and merges the answers.
// It asks again until they leave no gap, and then leaves the Lookup in a peek whose attempt may open.
func (r *Router) lookUp(ctx context.Context, q *wire.Query, askOrderer func() (*wire.Reply, error)) (*wire.Reply, error) {
	for {
		view := r.view.Load()
		asked := view.ask(ctx, q)
		reply, err := askOrderer()
		reply, lookup, err := view.gather(q, asked, reply, err)
		switch {
		case err != nil:
			return nil, err
		case reply.Lookup == nil: // no home is in use, or one has refused
			return reply, nil
		case lookup.Covers(reply.Lookup):
			if !endsAttempt(reply) {
				q.Lookup = lookup
			}
			return reply, nil
		case outcome.Final(reply.Outcome):
			return reply, nil
		}
		if err := r.config.Clock.Sleep(ctx, lookAgainAfter); err != nil {
			return nil, err
		}
	}
}

// question is a query that is on its way to a home.
type question struct {
	*home
	wait func() (*wire.Reply, error)
}

func (v *view) ask(ctx context.Context, q *wire.Query) (asked []question) {
	workflow := q.GetPeek().GetWorkflow() + q.GetOutcome().GetWorkflow()
	for _, number := range v.placement.HomesOf(workflow) {
		h := v.homes[number-1]
		asked = append(asked, question{h, h.client.StartQuery(ctx, &wire.Query{Body: q.Body}, nil)})
	}
	return asked
}

// gather waits for the homes' answers, and merges them into the orderer's, whose Lookup is the one that it requires.
// It also returns the Lookup that the homes' answers amount to.
func (v *view) gather(q *wire.Query, asked []question, reply *wire.Reply, err error) (*wire.Reply, *wire.Lookup, error) {
	if len(asked) == 0 {
		return reply, nil, err
	}
	lookup := &wire.Lookup{Homes: v.placement.InUse, Position: math.MaxUint64}
	for _, question := range asked {
		answer, failure := question.wait() // also after an error, since the client keeps a query until then
		switch {
		case err != nil:
		case failure != nil:
			err = failure
		case answer.Lookup.GetGroup() != question.group:
			lookup.Homes = 0 // another group has the home's addresses, so this covers nothing
		default:
			lookup.Position = min(lookup.Position, answer.Lookup.Position)
			merge(q, reply, answer)
		}
	}
	return reply, lookup, err
}

func merge(q *wire.Query, reply, answer *wire.Reply) {
	if answer.Error != nil && !outcome.RefusesID(answer.Error) { // it has stopped for good
		reply.Outcome, reply.Error, reply.Lookup = nil, answer.Error, nil
		return
	}
	if reply.Lookup == nil {
		return
	}
	if q.GetOutcome() != nil {
		reply.Outcome = outcome.Latest(reply.Outcome, answer.Outcome)
		return
	}
	counts := outcome.Merge(reply, answer)
	reply.Outcome, reply.Error = counts.Outcome, counts.Error
	if reply.HasIntent {
		reply.Outcome = outcome.Undecided(reply.Outcome)
	}
}

// unlessHomeIsDown turns a lookup away if one of its id's homes is down, or is found to be down while it waits. If all such lookups
// waited, they would fill the gateway's max_open and the workers' slots, and the other homes' ids could not begin either.
func (r *Router) unlessHomeIsDown(
	ctx context.Context, workflow string, lookUp func(context.Context) (*wire.Reply, error),
) (*wire.Reply, error) {
	view := r.view.Load()
	if view.placement.GetInUse() == 0 {
		return lookUp(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, number := range view.placement.HomesOf(workflow) {
		h := view.homes[number-1]
		h.watch(&cancel, r.config.Clock.Now())
		defer h.unwatch(&cancel)
	}
	var reply *wire.Reply
	err := ctx.Err()
	if err == nil {
		reply, err = lookUp(ctx)
	}
	if down, isDown := context.Cause(ctx).(homeIsDown); isDown && err != nil {
		return &wire.Reply{HomeIsDown: true, Error: api.Errorf(api.Error_OVERLOADED,
			"home %d, which knows whether workflow %q has run before, does not answer", down, workflow)}, nil
	}
	return reply, err
}

// homeIsDown is that home's number.
type homeIsDown uint32

func (homeIsDown) Error() string { return "a home is down" }

// watch has a lookup cancelled once the home is down, which may be at once.
func (h *home) watch(cancel *context.CancelCauseFunc, now time.Time) {
	h.mu.Lock()
	h.lookups[cancel] = true
	h.mu.Unlock()
	h.cancelLookupsIfDown(now)
}

func (h *home) unwatch(cancel *context.CancelCauseFunc) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.lookups, cancel)
}

func (h *home) cancelLookupsIfDown(now time.Time) {
	if !h.isDown(now) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for cancel := range h.lookups {
		(*cancel)(homeIsDown(h.number))
	}
	clear(h.lookups)
}
