package pgdriver

import (
	"context"
	"sync"

	"sluice/internal/gateway/driver/pgdriver/headroom"
)

// shares divides the pool, so that slow statements cannot take every connection. One tool's statements may have
// half of it, and all tools together three quarters. The rest is left for loads and for the lane's second reads.
type shares struct {
	all     *headroom.Gate
	perTool int
	tools   sync.Map // a tool's name to its chan struct{}
}

func newShares(all *headroom.Gate, connections int) *shares {
	return &shares{all: all, perTool: max(1, connections/2)}
}

// acquire waits until one of a tool's statements may take a connection.
func (s *shares) acquire(ctx context.Context, tool string) (release func(), err error) {
	stored, _ := s.tools.LoadOrStore(tool, make(chan struct{}, s.perTool))
	own := stored.(chan struct{})
	select {
	case own <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := s.all.Enter(ctx); err != nil {
		<-own
		return nil, err
	}
	return func() { s.all.Leave(); <-own }, nil
}
