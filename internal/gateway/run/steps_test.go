package run_test

import (
	"context"
	"fmt"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestGatheredStepsAreLoggedBeforeTheirGrantEnds(t *testing.T) {
	for name, leave := range map[string]func(*rig, *agent){
		"a release": func(r *rig, a *agent) {
			r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: a.request.Workflow, Grant: a.request.Grant, Kind: api.Release_RETRY}, nil))
		},
		"a request for approval": func(r *rig, a *agent) {
			a.call("ship", "1", 1)
			r.want("the run", a.startEnd(&api.CommitRequest{NeedsWorker: true}).result(), "ABORTED SUSPENDED")
		},
	} {
		onRig(t, "", func(r *rig) {
			a, logged := r.take(), 0
			for i := range 3 {
				step := &api.RecordedStep{Key: fmt.Appendf(nil, "%16d", i), ResultJson: "1"}
				first := r.gateway.RecordSteps(&api.RecordSteps{Workflow: a.request.Workflow, Grant: a.request.Grant, Steps: []*api.RecordedStep{step}}, func() { logged++ })
				r.want("whether it is the first", first, i == 0)
			}
			r.want("the steps before "+name, []any{r.submission().Steps, logged}, []int{0, 0})
			leave(r, a)
			r.want("the steps after "+name, []any{r.submission().Steps, logged}, []int{3, 3})
		})
	}
}

func (l rigLeaderClient) Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) func() {
	if c.GetWatch() != nil { // whose caller waits only when it gives up
		go func() { done(l.Do(ctx, c)) }()
		return func() {}
	}
	return func() { done(l.Do(ctx, c)) }
}
