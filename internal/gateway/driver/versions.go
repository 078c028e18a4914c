package driver

import (
	"context"
	"time"
)

// Version is a record as it is now. Two with the same name show that nobody has written it in between. A missing record has no name.
type Version struct {
	Name  string
	Value []byte
}

// Versioner is a Decider that can tell a record which has stayed the same from one that has changed back.
type Versioner interface {
	// Versions returns that of each step's record, or nil if it cannot.
	Versions(ctx context.Context, deadline time.Time, steps []Step) []Version
	// KeepVersions tries to keep all writers from those records, until its release or the deadline.
	KeepVersions(ctx context.Context, deadline time.Time, steps []Step) (release func())
}
