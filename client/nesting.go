package client

import (
	"context"
	"fmt"
	"sync/atomic"
)

type insideKey struct{}

// inside marks the context of a workflow's function, until leave is called.
func inside(ctx context.Context) (_ context.Context, leave func()) {
	left := new(atomic.Bool)
	return context.WithValue(ctx, insideKey{}, left), func() { left.Store(true) }
}

// requireOutside refuses a context that comes from a workflow whose function is still running.
func requireOutside(ctx context.Context, what, advice string) error {
	if left, ok := ctx.Value(insideKey{}).(*atomic.Bool); !ok || left.Load() {
		return nil
	}
	return fmt.Errorf("sluice: %s was given a workflow's context, but would stand after an abort, and be repeated by a repair: %s", what, advice)
}
