package driver

import (
	"context"
	"time"

	"sluice/internal/gateway/line"
)

// Place is a batch's, in its lane's line: see package line. A Decider that ignores it is given one batch at a time.
type Place interface {
	// Follows reports whether the batch has others ahead of it. It may then be answered Retry with no reason, and is sent again alone.
	Follows() bool
	// Shares reports whether one of those uses a row.
	Shares(line.Row) bool
	// Take lets others follow the batch's first intents, which use nothing but some rows. None starts before the batch is committing, unless `worth` intents wait.
	Take(intents, worth int, uses func(line.Row) bool)
	// Next waits for a follower's next move, for at most a time, and gives way once the batches ahead have stood still for as long.
	// It returns the intents that the follower takes with its move, which come after all that it has.
	// They are ordinary ones, on the batch's databases and above its floors. It may leave them to another batch all the same.
	Next(ctx context.Context, work line.Work, most time.Duration) (line.Move, []Intent)
	// Reach says how far the batch has got, and how many intents it now means to decide.
	Reach(stage line.Stage, intents int)
	// Await waits until the batch ahead has reached a stage, for at most a time, and returns that batch's stage.
	Await(ctx context.Context, stage line.Stage, most time.Duration) line.Stage
	// GoAlone precedes anything that Take has not told of, such as a second try. It returns once the followers have ended. Otherwise:
	//
	//	a follower inserts a unique value early     the batch ahead needs that value, and is told that another program has it locked
	GoAlone(ctx context.Context)
}

// Alone is the Place of a batch that has no line.
type Alone struct{}

// Follows implements Place.
func (Alone) Follows() bool { return false }

// Shares implements Place.
func (Alone) Shares(line.Row) bool { return false }

// Take implements Place.
func (Alone) Take(int, int, func(line.Row) bool) {}

// Next implements Place.
func (Alone) Next(context.Context, line.Work, time.Duration) (line.Move, []Intent) {
	return line.Turn, nil
}

// Reach implements Place.
func (Alone) Reach(line.Stage, int) {}

// Await implements Place.
func (Alone) Await(context.Context, line.Stage, time.Duration) line.Stage { return line.Decided }

// GoAlone implements Place.
func (Alone) GoAlone(context.Context) {}

// Place returns the batch's.
func (b *Batch) Place() Place {
	if b.InLine == nil {
		return Alone{}
	}
	return b.InLine
}
