package driver

import (
	"context"
	"time"
)

// Viewer is the Driver of a database that can go on showing one of its states while it takes further commits.
type Viewer interface {
	// OpenView returns the present state with Done, and the answer's Server says whose that is.
	OpenView(ctx context.Context, deadline time.Time) (View, Answer)
}

// View is a Driver that only reads, and is safe for concurrent use. It answers Failed to whatever it cannot answer from its
// state. It ends by itself if it is left unused.
type View interface {
	Driver
	// Lanes says how far that state has got in each lane, as Replicated.Progress does.
	Lanes() map[string]Progress
	// Close does not wait, and may be called again.
	Close()
}
