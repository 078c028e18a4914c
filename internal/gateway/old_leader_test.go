package gateway

import (
	"context"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// oldLeader answers as the last release does, while a workflow has long waited for its verdict.
type oldLeader struct{ LeaderClient }

func (oldLeader) Do(_ context.Context, c *wire.Command) (*wire.Reply, error) {
	if c.GetQuery().GetConfiguration() != nil {
		return &wire.Reply{Configuration: &wire.Configuration{Version: 1}}, nil
	}
	waiting := &api.Workflow{Workflow: "undecided", Waits: []*api.Wait{{Resource: "(verdict of bank)", ForMs: 60_000}}}
	return &wire.Reply{Workflows: &api.ListWorkflowsResponse{Workflows: []*api.Workflow{waiting}}}, nil
}

func TestAChangeWaitsForEarlierCommitsUnderALeaderOfTheLastRelease(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.gateway.LeaderClient = oldLeader{r.gateway.LeaderClient}
		err := r.gateway.AwaitEarlierCommits(r.Context(), 1)
		r.want("the workflow is named", err != nil && strings.Contains(err.Error(), "undecided"), true)
	})
}
