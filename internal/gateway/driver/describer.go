package driver

import (
	"context"
	"time"

	"sluice/internal/catalog"
)

// Describer is a driver of statements that can tell what one returns without running it.
type Describer interface {
	// Columns names the members of each row, apart from those that are declared nullable. It answers Done or Retry.
	Columns(ctx context.Context, deadline time.Time, tool *catalog.Tool) ([]string, Answer)
}
