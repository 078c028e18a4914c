package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// View reads one state of a database. A read that the state cannot answer is made in the ordinary way, and the view has then Missed.
type View struct {
	Server string
	// Audited says that the log had been told what that server has lost, by the time that the view was open.
	Audited bool

	relay   *Relay
	service *catalog.Service
	state   driver.View
	reaches []*wire.Reach
	missed  atomic.Bool
}

// OpenView returns a view of a database's present state, which must be closed.
func (c *Relay) OpenView(ctx context.Context, service *catalog.Service) (*View, []*api.ServiceWait, *api.Error) {
	e, v := c.newRead(service), &View{relay: c, service: service}
	viewer, ok := e.driver.(driver.Viewer)
	if !ok {
		return nil, nil, e.failed(false, "its driver takes no snapshots")
	}
	answer, failure := e.read(ctx, func(deadline time.Time) (answer driver.Answer) {
		if answer = e.checkTimeline(ctx); answer.Kind == driver.Done {
			answer = e.prove(ctx)
		}
		if answer.Kind == driver.Done {
			v.state, answer = viewer.OpenView(ctx, deadline)
		}
		return answer
	})
	if failure != nil {
		return nil, e.waits, failure
	}
	v.Server, v.reaches = answer.Server, e.ownLanes(v.state.Lanes())
	cleared, _ := c.cleared.Load(service.Name)
	v.Audited = v.Server == "" || cleared == v.Server
	return v, e.waits, nil
}

// nameWritten has each accepted verdict name the participants whose votes must show it. One that was only read has no record of it.
func nameWritten(intents []driver.Intent, verdicts []*wire.Verdict) {
	for i, v := range verdicts {
		for _, participant := range intents[i].Participants {
			writes := func(step driver.Step) bool { return step.Service().Name == participant && step.Writes() }
			if v.Kind == wire.Verdict_ACCEPTED && slices.ContainsFunc(intents[i].Steps, writes) {
				v.Written = append(v.Written, participant)
			}
		}
	}
}

// Reach returns the number of the last of a lane's intents that the state has.
func (v *View) Reach(lane *wire.LaneState) uint64 {
	for _, r := range v.reaches {
		if r.Lane == lane.Service && r.Incarnation == lane.Incarnation {
			return r.Number
		}
	}
	return 0
}

// Read is Relay.Read.
func (v *View) Read(ctx context.Context, call *catalog.Call) (*wire.Result, []*api.ServiceWait, *api.Error) {
	if result, waits, failure := v.relay.newRead(v.service).readCall(ctx, v.state, call); failure == nil {
		return result, waits, nil
	}
	v.missed.Store(true)
	return v.relay.Read(ctx, call)
}

// Load is Relay.Load.
func (v *View) Load(ctx context.Context, records *catalog.Records, resource string) (*wire.Base, []*api.ServiceWait, *api.Error) {
	if loaded, waits, failure := v.relay.newRead(v.service).readRecord(ctx, v.state, records, resource); failure == nil {
		return loaded, waits, nil
	}
	v.missed.Store(true)
	return v.relay.Load(ctx, records, resource)
}

// readerOr returns a view, unless that is nil. The loop's own driver cannot stand for one, since a new configuration replaces that.
func (e *retryLoop) readerOr(view driver.View) driver.Driver {
	if view != nil {
		return view
	}
	return e.driver
}

// Missed reports whether some answer has not come from the view's state.
func (v *View) Missed() bool { return v.missed.Load() }

// Close does not wait, and may be called again.
func (v *View) Close() { v.state.Close() }
