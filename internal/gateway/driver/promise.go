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
//     will be too, whatever other programs do within the declared conditions (I45). If that cannot be arranged it is busy, and its readiness is NEEDED.
//   - APPLY ends the reservation, and makes the late steps. With any other verdict than ACCEPTED it does neither.
//     Before that it commits the promise's prepared transactions. If one is gone, it makes the early steps too, as an ordinary intent would.
//   - RELEASE ends the reservation, and rolls back what is prepared. Its steps only name the rows.
//
// To end a reservation that does not exist does nothing (I47). Any intent is busy if a step's answer depends on how other promises end (I46).
type Pass struct {
	Kind    wire.Pass_Kind
	Cluster string
	Promise uint64
	Guarded bool // the databases of its late writes also keep their schemas
	// Prepares says that it has early steps.
	Prepares bool
	// LateFirst says that it has two applies. The first makes only the late steps. The second has LateMade, and commits only the early ones.
	LateFirst, LateMade bool
	// Commits says of a RELEASE that an operator has made its writes, so it is refused while any of those are still prepared.
	Commits bool
	// AtLevel6 says that the upgrade is not finished, so a gateway of 0.5.0 may have to end this promise.
	AtLevel6 bool
}

// LeavesEarlySteps reports whether the pass is the first of two applies.
func (p Pass) LeavesEarlySteps() bool { return p.Kind == wire.Pass_APPLY && p.LateFirst && !p.LateMade }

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
	return cluster == l.Cluster && slices.ContainsFunc(l.Restores, func(lost *wire.LostPromises) bool { return lost.Has(database, promise) })
}

// Promiser is a Decider whose lanes take passes.
type Promiser interface {
	// ReleaseOrphans ends the reservations of all a cluster's promises below a number. It needs no grant, and may run at any time.
	ReleaseOrphans(ctx context.Context, deadline time.Time, cluster string, before uint64) Answer
	// CountPromises says how many of a cluster's promises from first to below before have reservations.
	CountPromises(ctx context.Context, deadline time.Time, cluster string, first, before uint64) (uint64, Answer)
}

// Rest is what a promise writes apart from one database's early steps. Each value may include those before it.
type Rest int

// The values of Rest.
const (
	NothingElse Rest = iota
	OtherDatabases
	LateWrites
)

// LateStep is a step that reserves a row.
type LateStep struct {
	Step
	Database Driver // that has the row
}

// Preparer is a Promiser that makes a promise's early steps in a prepared transaction, which only the log's word ends (I53).
type Preparer interface {
	// Prepare takes this database's steps, which have no Reservation. It accepts them once they are durably prepared, by this request or
	// by any other, or have committed. It needs no grant, and may run at any time. After any other verdict they may be prepared all the same.
	// What they have read stays locked until the rest of the promise has committed too. If only late_first allows that, the readiness says so.
	// It is busy unless the database has the floor, since no lane looks at these steps again.
	Prepare(ctx context.Context, deadline time.Time, intent *Intent, floor Floor, rest Rest) *wire.Verdict
	// Leftovers lists a cluster's promises of which the database has had something for longer than a lane needs to end it. It reports whether
	// the log should be asked about them.
	Leftovers(ctx context.Context, deadline time.Time, cluster string) (promises []uint64, due bool)
	// EndLeftovers takes the log's answer. It also releases those whose calls are out, and that are older than the service's release_after.
	EndLeftovers(ctx context.Context, deadline time.Time, cluster string, ended *wire.PromiseList) Answer
	// RollBackPromises takes promises that have ended. It forgets no receipt, so the database may lack commits.
	RollBackPromises(ctx context.Context, deadline time.Time, cluster string, ended []uint64)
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
