package node

import (
	"context"
	"log/slog"
	"time"

	"sluice/internal/gateway"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/wire"
)

// vouchEvery is how often a gateway looks whether the log wants to hear of its callers again.
const vouchEvery = 250 * time.Millisecond

// registerCallers asks the log whether a gateway may serve the holders of its tokens, or anyone if tokens is nil: see txn/callers.go.
// It asks again whenever the log has forgotten the answer: see txn/tokens.go.
func registerCallers(ctx context.Context, g *gateway.Gateway, tokens *auth.Tokens) error {
	ask := func(entries []auth.Entry) (known []string, _ error) {
		callers := &wire.Callers{Anyone: tokens == nil}
		for _, e := range entries {
			callers.Owners = append(callers.Owners, &wire.TokenOwner{Fingerprint: e.Fingerprint, Name: e.Name, Owner: e.Owner})
		}
		reply, err := wire.UnlessRefused(g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Callers{Callers: callers}}))
		for _, t := range reply.GetConfiguration().GetCallers().GetOwners() {
			known = append(known, t.Owner)
		}
		return known, err
	}
	register := func() error {
		if tokens != nil {
			return tokens.RegisterWith(ask)
		}
		_, err := ask(nil)
		return err
	}
	if tokens != nil {
		tokens.OnRemoval(ctx, func(c *auth.Caller) { logRemoval(ctx, g, c) })
	}
	if err := register(); err != nil {
		return err
	}
	go func() {
		for g.Relay.Sleep(ctx, vouchEvery) == nil {
			if !g.WantsCallers.Swap(false) {
				continue
			}
			if err := register(); err != nil && ctx.Err() == nil {
				slog.Error("this gateway's tokens contradict another's", "error", err)
			}
		}
	}()
	return nil
}

// logRemoval ends a token's attempts, wherever they began: see txn/tokens.go.
func logRemoval(ctx context.Context, g *gateway.Gateway, c *auth.Caller) {
	if _, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_TokenRemoved{TokenRemoved: c.Fingerprint()}}); err != nil {
		slog.Warn("the workflows of a removed token could not be aborted", "name", c.Name, "error", err)
	}
}
