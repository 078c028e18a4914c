package sim

import (
	"context"
	"fmt"
	"slices"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
)

const operateEvery = 300 * ms

// operate resolves what is parked, through any gateway that answers.
func (w *world) operate() {
	f := pick(w.dice, w.fronts...)
	if w.audit.parked == 0 && !slices.ContainsFunc(w.workflows, (*workflow).awaitsRetry) || !f.running() || f.gateway == nil || w.restoring == backedUp {
		return
	}
	w.spawn(f.process, func() {
		ctx := context.Background()
		reply, err := f.gateway.Confirm(ctx, &wire.Query{Body: &wire.Query_Parked{Parked: &api.ListParkedRequest{}}})
		must(err)
		for _, e := range reply.Parked {
			if word := w.investigate(e); word != nil {
				_, err := f.Do(ctx, &wire.Command{Body: &wire.Command_Resolve{Resolve: word}})
				must(err)
			}
		}
		for _, flow := range w.workflows {
			if flow.awaitsRetry() {
				_, err := f.Do(ctx, &wire.Command{Body: &wire.Command_Steer{Steer: &api.SteerRequest{Workflow: flow.id, Action: api.SteerRequest_RETRY}}})
				must(err)
				flow.barred = false
				w.count("operator: retried a workflow whose call was given up")
			}
		}
	})
}

func (flow *workflow) awaitsRetry() bool { return flow.barred }

// investigate finds out the truth about a parked effect. It has the service void
// the effect's key first, or a copy that is still in flight could make a lie of it.
func (w *world) investigate(e *wire.Effect) *api.ResolveRequest {
	if e.Links.Lost != nil || w.plan.Failovers && e.Links.Intent != 0 && e.Service == "store" {
		return w.investigateLost(e)
	}
	s, key := w.services[e.Service], relay.SentKey("sim", w.catalog, e)
	r := &api.ResolveRequest{Effect: e.Id, Action: api.ResolveRequest_RETRY, Round: e.Round()}
	s.void[key] = true
	first, known := s.answers[key]
	switch {
	case known && first.Kind == driver.Done:
		r.Action, r.ResultJson = api.ResolveRequest_DONE, string(first.Value)
		if e.Parked.Kind == wire.Result_REFUSED {
			w.fail("effect %d is parked as refused, but it took effect", e.Id)
		}
	case e.Parked.HoldExpired:
		r.WithoutHold = w.options.waives(e)
	case e.Links.Attempt != 0 && !e.Undo && e.Id%2 == 0: // a reversible call, whose attempt has aborted
		r.Action = api.ResolveRequest_GIVE_UP
		w.givenUp = append(w.givenUp, e.Workflow)
	}
	if e.Parked.Kind == wire.Result_REFUSED && e.Parked.Reason == outOfBounds {
		w.fail("effect %d is parked, though only pending entries can have taken the room that it needs", e.Id)
	}
	if e.Parked.Kind == wire.Result_EXTERNAL_WRITE {
		w.fail("effect %d is parked for an external write, and there are none: %s", e.Id, e.Parked.Reason)
	}
	w.count(fmt.Sprintf("operator: %v for an effect parked as %v", r.Action, e.Parked.Kind))
	return r
}
