package node

import (
	"context"
	"log/slog"

	"sluice/internal/gateway"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/wire"
)

// registerCallers asks the log whether a gateway may serve the holders of its tokens, or anyone if tokens is nil: see txn/callers.go.
// Before level 5 the log keeps no such thing, so the gateway then serves, and tells the log after the upgrade.
func registerCallers(ctx context.Context, g *gateway.Gateway, tokens *auth.Tokens) error {
	serving := !g.View.AtLevel(5)
	ask := func(entries []auth.Entry) (known []string, _ error) {
		callers := &wire.Callers{Anyone: tokens == nil, Serving: serving, File: tokens.File()}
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
			tokens.OnRemoval(ctx, func(c *auth.Caller) { logRemoval(ctx, g, c) })
			return tokens.RegisterWith(ask)
		}
		_, err := ask(nil)
		return err
	}
	if !serving {
		return register()
	}
	go func() {
		for !g.View.AtLevel(5) {
			if g.Relay.Sleep(ctx, view.ConfigureEvery) != nil {
				return
			}
		}
		if err := register(); err != nil && ctx.Err() == nil {
			slog.Error("this gateway's tokens contradict another's", "error", err)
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
