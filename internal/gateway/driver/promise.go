package driver

import (
	"context"
	"slices"
	"time"

	"sluice/internal/catalog"

	"sluice/internal/transport/wire"
)

// Pass says what an intent's steps are for, if it is one pass of a promise (I44). Its zero value is for an ordinary intent.
//
//   - PROMISE gets the verdict that the steps would get, and makes none of their writes. If it is accepted, an APPLY
//     will be too, whatever other programs do within the declared conditions (I45). It is refused if that cannot be arranged.
//   - APPLY ends the reservation, and makes the steps. With any other verdict than ACCEPTED it does neither.
//   - RELEASE ends the reservation. Its steps only name the rows.
//
// To end a reservation that does not exist does nothing (I47). Any intent is busy if a step's answer depends on how other promises end (I46).
type Pass struct {
	Kind    wire.Pass_Kind
	Cluster string
	Promise uint64
	Guarded bool // its databases also keep what it only reads, and their own schemas
}

// LostPromises is those of a cluster's promises that restores have cut off. Their rows stay reserved until an operator has settled them (I47).
type LostPromises struct {
	Cluster  string
	Restores []*wire.LostPromises
}

// MayBeIn reports whether a database may have one that is not settled.
func (l LostPromises) MayBeIn(database string) bool {
	return slices.ContainsFunc(l.Restores, func(lost *wire.LostPromises) bool {
		return len(lost.Parked) > 0 || !slices.Contains(lost.Settled, database)
	})
}

// Has reports whether a promise that a database has is lost, and not settled.
func (l LostPromises) Has(database, cluster string, promise uint64) bool {
	isParked := func(p *wire.LostPromises_Parked) bool { return p.Promise == promise }
	return cluster == l.Cluster && slices.ContainsFunc(l.Restores, func(lost *wire.LostPromises) bool {
		isForgotten := lost.First <= promise && promise < lost.Before
		return isForgotten && !slices.Contains(lost.Settled, database) || slices.ContainsFunc(lost.Parked, isParked)
	})
}

// Promiser is a Decider whose lanes take passes.
type Promiser interface {
	// ReleaseOrphans ends the reservations of all a cluster's promises below a number. It needs no grant, and may run at any time.
	ReleaseOrphans(ctx context.Context, deadline time.Time, cluster string, before uint64) Answer
	// CountPromises says how many of a cluster's promises from first to below before have reservations.
	CountPromises(ctx context.Context, deadline time.Time, cluster string, first, before uint64) (uint64, Answer)
}

// Reach is the tables that a write may change, or on which a SQL read may depend.
type Reach struct {
	Tables []string // without their schemas
	Known  bool     // otherwise it is all those of its database
	// RowsStandAlone says of a record tool that its write changes no other record, and that no policy decides whether its record shows.
	RowsStandAlone bool
}

// Surveyor is a Promiser whose steps may use more than they name, as through a view, a trigger or a cascade.
type Surveyor interface {
	// Reach takes a record tool, or a SQL read.
	Reach(ctx context.Context, deadline time.Time, tool *catalog.Tool) Reach
	// Tables takes any tool of its database. It answers Done or Retry.
	Tables(ctx context.Context, deadline time.Time, tool *catalog.Tool) (Tables, Answer)
}
