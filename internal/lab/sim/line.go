package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// In half of the seeds with a lane, its batches go in a line. The rules are the relay's own. Here is only the driver's part.

// turnLooks stands for a follower's wait in the server, for the commit ahead.
const turnLooks = 4

func (p *plan) drawLine(seed uint64) {
	p.Deciding.Line = p.Deciding.InLane() && diceOf(seed^0x11e).chance(0.5)
}

// countOf returns how many intents a request decides, which is drawn unless it has said so.
func (w *world) countOf(batch *driver.Batch, taken int) int {
	if taken > 0 {
		return taken
	}
	return 1 + w.rand.IntN(len(batch.Intents))
}

func (c caller) reach(batch *driver.Batch, stage line.Stage, taken int) {
	if taken > 0 {
		batch.Place().Reach(stage, taken)
		c.world.wakeAll(c.world.current.owner)
	}
}

// inLine takes a batch to its turn, in which isNext holds in the database. decide is told how many intents the batch has taken, or 0.
func (c caller) inLine(ctx context.Context, deadline time.Time, batch *driver.Batch, isNext func() bool,
	decide func(taken int) ([]*wire.Verdict, driver.Answer)) ([]*wire.Verdict, driver.Answer) {
	w, place := c.world, batch.Place()
	if !w.plan.Deciding.Line || batch.InLine == nil {
		return decide(0)
	}
	defer w.wakeAll(w.current.owner)
	taken, hasTurn := 0, false
	if w.chance(0.9) { // or else its intents do not fold
		taken, hasTurn = c.awaitTurn(ctx, batch, w.countOf(batch, 0))
	}
	hasTurn = hasTurn && c.lockLane(ctx, deadline, batch, isNext)
	switch {
	case !hasTurn && place.Follows():
		w.count("line: a follower had no turn")
		return nil, driver.Answer{Kind: driver.Retry}
	case !hasTurn:
		w.wakeAll(w.current.owner)
		place.GoAlone(ctx)
		return decide(0)
	}
	c.reach(batch, line.Locked, taken)
	_ = w.sleep(ctx, w.upTo(c.Latency)) // it judges; decide notices the end of ctx
	verdicts, answer := decide(taken)
	if place.Follows() && len(verdicts) > 0 {
		w.count("line: a follower committed")
	} else if place.Follows() && answer.Kind != driver.NoAnswer {
		return nil, driver.Answer{Kind: driver.Retry}
	}
	return verdicts, answer
}

// awaitTurn takes a batch's first intents, and returns how many it has by its turn.
func (c caller) awaitTurn(ctx context.Context, batch *driver.Batch, taken int) (_ int, hasTurn bool) {
	w, place := c.world, batch.Place()
	lead := sync.OnceFunc(func() {
		rows := batch.Intents[:taken]
		place.Take(taken, 1+w.rand.IntN(4), func(row line.Row) bool {
			return slices.ContainsFunc(rows, func(in driver.Intent) bool {
				return slices.ContainsFunc(in.Steps, func(step driver.Step) bool { return step.Key == row.Key })
			})
		})
	})
	work := line.Work{Undone: taken, Least: 1, Trip: w.upTo(c.Latency)}
	if taken == len(batch.Intents) {
		work.Room = w.rand.IntN(8)
	}
	for place.Follows() {
		move, more := place.Next(ctx, work, idleTimeout)
		if taken, work.Room = taken+len(more), work.Room-len(more); len(more) > 0 {
			w.count("line: an open follower took more intents")
		}
		switch move {
		case line.GiveWay:
			return 0, false
		case line.Turn:
			lead()
			return taken, true
		case line.Close:
			work.Room = 0
			lead()
		case line.Slice:
			w.count("line: a follower started ahead of its turn")
			_ = w.sleep(ctx, work.Trip) // Next notices the end of ctx
			work.Undone = 0
		}
		if work.Undone == 0 {
			c.reach(batch, line.Begun, taken)
		}
		w.wakeAll(w.current.owner)
	}
	lead()
	return taken, true
}

func (c caller) lockLane(ctx context.Context, deadline time.Time, batch *driver.Batch, isNext func() bool) bool {
	looks := 1
	if batch.Place().Follows() {
		looks = turnLooks
	}
	for range looks {
		answer := c.request(ctx, deadline, false, func() driver.Answer {
			if isNext() {
				return driver.Answer{Kind: driver.Done}
			}
			return driver.Answer{Kind: driver.Refused}
		})
		if answer.Kind != driver.Refused {
			return answer.Kind == driver.Done
		}
	}
	return false
}
