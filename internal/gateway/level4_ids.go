package gateway

import (
	"context"

	"sluice/internal/txn/submissions"
)

// logKnowsOrigins is false at level 4, where only an id's spelling says whether it is derived.
func (g *Gateway) logKnowsOrigins() bool { return g.Runner.View.AtLevel(5) }

func (g *Gateway) dropUnlessItLooksDerived(ctx context.Context, workflow string) error {
	if submissions.LooksDerived(workflow) {
		return nil
	}
	return g.drop(ctx, workflow)
}
