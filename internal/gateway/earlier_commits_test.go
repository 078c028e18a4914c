package gateway

import (
	"context"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// undecidedLeader has a workflow that began to commit under version 0, and still waits for its verdict.
type undecidedLeader struct{ LeaderClient }

func (undecidedLeader) Do(_ context.Context, c *wire.Command) (*wire.Reply, error) {
	reply := &wire.Reply{Configuration: &wire.Configuration{Version: 1}}
	if c.GetQuery().GetCommittingBefore() == 1 {
		reply.CommittingBefore = []string{"undecided"}
	}
	return reply, nil
}

func TestAChangeWaitsForEarlierCommitsAndThenNamesThem(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.gateway.LeaderClient = undecidedLeader{r.gateway.LeaderClient}
		err := r.gateway.AwaitEarlierCommits(r.Context(), 1)
		r.want("the workflow is named", err != nil && strings.Contains(err.Error(), "undecided"), true)
	})
}
