package driver

import (
	"context"
	"time"

	"sluice/internal/transport/wire"
)

// Replicated is the Driver of a database in which one server can take over from another, which may have been ahead of it.
type Replicated interface {
	Decider
	LaneCloser
	// Server identifies the run of the server that was reached last. It is "" until one has been. It does not wait.
	Server() string
	// Progress returns how far the database has got in each lane that it has coordinated or taken part in, by the lane's name.
	Progress(ctx context.Context, deadline time.Time) (map[string]Progress, Answer)
	// Unanswered returns those of some calls' keys for which the database has no answer, and which it cannot have forgotten.
	Unanswered(ctx context.Context, deadline time.Time, keys []Key) ([]string, Answer)
	// Abandon rolls back whatever a closed lane has left prepared in the database.
	Abandon(ctx context.Context, deadline time.Time, lane string) Answer
	// CloseVote has the database take no more part in another's lane. It fails while that lane has something prepared there.
	CloseVote(ctx context.Context, deadline time.Time, lane string) Answer
	// Applied says whether the database has the writes of some of a lane's intents. It leaves out a number that the database has passed, and cannot tell of.
	Applied(ctx context.Context, deadline time.Time, lane string, numbers []uint64) (map[uint64]bool, Answer)
	// Prove answers Done if the database has a floor, and Mismatch if it lacks that. It answers Retry in the middle of a restore.
	Prove(ctx context.Context, deadline time.Time, floor Floor) Answer
	// StoreAnswer has a key answered with a value, unless it has an answer.
	StoreAnswer(ctx context.Context, deadline time.Time, key string, value []byte) Answer
}

// Renamable is a Replicated driver whose database may have commits from when its service had another name.
type Renamable interface {
	// Formerly returns the driver with a Progress and an Applied that tell of those commits.
	Formerly(name string) Replicated
	// ID returns the random number that the database stores, or 0. With give, one that has Sluice's tables and no number gets one.
	ID(ctx context.Context, deadline time.Time, give bool) (uint64, Answer)
	// KeepOff has the driver check the id whenever a session opens, and at each call of ID. It uses no database that has an owner.
	KeepOff(Owners)
}

// Owners returns the other service whose database has an id, or "".
type Owners func(ctx context.Context, id uint64) (service string, _ error)

// Promotable is a Replicated driver whose servers can tell their timelines.
type Promotable interface {
	// Consult has the driver ask a witness before it first uses a server, and use none that has been succeeded.
	Consult(Witness)
	// CheckTimeline asks the witness again. After Done, no request reaches a server that had been succeeded before this call.
	CheckTimeline(ctx context.Context, deadline time.Time) Answer
}

// Replicator is a driver whose url may list standbys.
type Replicator interface {
	// AwaitStandbysIf has the driver confirm no commit that one of those lacks, whenever required says so.
	AwaitStandbysIf(required func() bool)
	// SeesStandbys reports whether the url lists several hosts, and the present server tells positions in its log.
	SeesStandbys() bool
	// AwaitStandbys answers Done, with the present server, once each listed standby has all that this has committed.
	AwaitStandbys(ctx context.Context, deadline time.Time) Answer
}

// Witness records the timeline of a server that takes writes, and returns the newest of its system that any gateway has reached.
// onlyHost says that the database's url names no other.
type Witness func(ctx context.Context, timeline *wire.Timeline, onlyHost bool) (newest *wire.Timeline, _ error)

// Floor is the end of a database's confirmed history. A request that finds a part of it missing has no effect, and its answer is Behind.
type Floor struct {
	Lanes map[string]uint64 // the least Progress of each
	Keys  []Key             // that must not be Unanswered
	// Former has the floors of the names that its service has had before.
	Former map[string]Floor
}

// Key is that of a call which a database has answered. A database forgets a key only when it takes a later call.
type Key struct {
	Name       string
	EndsWallMs int64 // from when it may be forgotten
}

// Progress is the last intent of a lane that a database has decided. A participant knows only its Number.
type Progress struct{ Number, ID uint64 }

// Permits asks the batch's Permit, if it has one.
func (b *Batch) Permits(ctx context.Context, database, server string) Answer {
	if b.Permit == nil {
		return Answer{Kind: Done}
	}
	return b.Permit(ctx, database, server)
}

// IsFirstOn reports whether the lane's last verdict is another server's, which may have decided this batch too.
func (b *Batch) IsFirstOn(server string) bool { return b.Permit != nil && b.AfterServer != server }

// FloorHearer is a Replicated that is told of its floor with each heartbeat, so that it knows of it before any request.
type FloorHearer interface {
	HearFloor(Floor)
}

// IsEmpty reports whether there is nothing to show, under any name.
func (f Floor) IsEmpty() bool {
	for _, former := range f.Former {
		if !former.IsEmpty() {
			return false
		}
	}
	return len(f.Lanes)+len(f.Keys) == 0
}
