package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// This file hands an open follower (package line) the intents that arrive.

// Next implements driver.Place.
func (f *flight) Next(ctx context.Context, work line.Work, most time.Duration) (line.Move, []driver.Intent) {
	had := len(f.intents)
	move := f.awaitMove(ctx, work, most)
	e, more := &retryLoop{Relay: f.relay}, driver.Batch{Participants: f.batch.Participants}
	e.aim(e.config.Catalog.Services[f.lane.service])
	e.addIntents(&more, f.intents[had:], f.lost) // the batch has all their databases
	f.batch.Intents = append(f.batch.Intents, more.Intents...)
	return move, more.Intents
}

// awaitMove appends the intents that the move takes to the flight's.
func (f *flight) awaitMove(ctx context.Context, work line.Work, patience time.Duration) line.Move {
	l, until := f.lane, f.now().Add(patience)
	f.pool.mu.Lock()
	defer f.pool.mu.Unlock()
	for now := f.now(); ctx.Err() == nil && now.Before(until) && l.line.Stalled(f.Place, f.launched, now) < patience; now = f.now() {
		var waiting line.Backlog
		var pause line.Pause
		last := f.After + uint64(len(f.intents))
		if work.Room > 0 {
			var barred bool
			if waiting, barred = f.backlog(last); barred {
				work.Room = min(work.Room, waiting.Intents)
			}
			pause = l.successors.Pause(waiting.Intents, l.line.TurnTakes(f.Place, now), now)
		}
		move, take, most := l.line.Next(f.Place, work, waiting, pause, now)
		if move != line.Wait {
			for n := range uint64(take) {
				f.intents = append(f.intents, l.intents[last+1+n])
			}
			if move == line.Turn {
				f.started = now
			}
			return move
		}
		if work.Room > 0 {
			l.wakeFrom = last + uint64(waiting.Intents+max(1, work.Least/2))
		}
		f.sleep(ctx, min(cmp.Or(most, lookAgain), lookAgain))
	}
	return line.GiveWay
}

// wakeOpen follows the arrival of intents.
func (l *lane) wakeOpen() {
	if l.wakeFrom != 0 && l.issued >= l.wakeFrom {
		l.wakeFrom = 0
		l.wakeFlights()
	}
}

// backlog returns the intents after a number that may join the batch, and whether one that may not comes next. The pool is locked.
func (f *flight) backlog(after uint64) (_ line.Backlog, barred bool) {
	l := f.lane
	if l.intents[after] == nil || !f.hasLanesFloors() { // in the first case the log has said that the lane is another's
		return line.Backlog{}, true
	}
	for f.looked = max(f.looked, after); l.intents[f.looked+1] != nil && f.admits(l.intents[f.looked+1].Intent); f.looked++ {
		if l.intents[f.looked+1].CrowdedRow != "" {
			f.urgent = f.looked + 1
		}
	}
	return line.Backlog{Intents: int(f.looked - after), Urgent: int(max(f.urgent, after) - after)}, f.looked < l.issued
}

// admits reports whether an intent needs nothing that the batch was not given when it was launched.
func (f *flight) admits(intent *wire.Intent) bool {
	isNew := func(database string) bool { return database != f.lane.service && f.batch.Participants[database] == nil }
	return intent.Pass == nil && intent.ConfigurationVersion <= f.relay.config.Catalog.Version && !slices.ContainsFunc(intent.Databases, isNew)
}

// hasLanesFloors reports whether the batch proves all that the newest intents need proved. Otherwise:
//
//	a batch has proved its floor, and a statement then commits     a restore takes that back, and an intent that rests on it joins the batch
func (f *flight) hasLanesFloors() bool {
	for _, floor := range f.lane.floors {
		if floor != nil && !slices.ContainsFunc(f.floors, func(proved *wire.Floor) bool { return proto.Equal(proved, floor) }) {
			return false
		}
	}
	return slices.EqualFunc(f.lost, f.lane.lost, func(a, b *wire.LostPromises) bool { return proto.Equal(a, b) })
}
