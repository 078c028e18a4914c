package intents

import (
	"cmp"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A lane takes no more intents than it can decide in a short time: its **window**. An intent keeps its records locked, and
// cannot be overtaken, so a slow lane that took all that fit would keep itself slow:
//
//	256 intents take a lane 3 s               other programs change half of their rows meanwhile, so those are sent again
//	a popular record gets one turn in 3 s     its queue grows, and so do the queues of all that those workflows hold
//
// A seal that waits for room locks nothing, and repairs go before it.

const (
	// windowUs is how long an intent should be in its lane.
	windowUs = 250_000
	// A database that is far away needs large batches, so its intents may take this many times as long as the quickest did.
	windowTrips          = 4
	minWindow, maxWindow = 8, 2048
)

// window grows by itself where batches have a fixed cost, since a small one is decided in far less than windowUs.
func (l *lane) window() int {
	if l.TurnUs == 0 {
		return LaneIntents
	}
	return int(min(max(max(windowUs, windowTrips*l.QuickestUs)/l.TurnUs, minWindow), maxWindow))
}

// measure comes before a report's verdicts are applied. A turn is the time for which the relay waited for the database, over its verdicts.
// The log's own time would include its lag:
//
//	the log is late, so the lane seems slow and its window shrinks     each window takes as long, so the lane seems slower still
func (in *Table) measure(l *lane, report *wire.Verdicts) {
	verdicts := min(len(report.Verdicts), len(l.intents))
	if verdicts == 0 {
		return
	}
	tookUs, sinceLastUs := in.oldestAgeUs(l), in.log.ClockUs-l.ReportedUs
	// A few intents that waited for no others show what a trip takes now, even if the database has moved further away.
	if tookUs < l.QuickestUs || tookUs <= sinceLastUs && verdicts <= minWindow {
		l.QuickestUs = tookUs
	}
	l.ReportedUs, l.LatestUs = in.log.ClockUs, max(tookUs, l.LatestUs-sinceLastUs) // a batch may be reported in parts, the youngest intents last
	if !l.hasRoom() {
		l.FilledUs = in.log.ClockUs
	}
	l.MeasuredUs += min(tookUs, sinceLastUs, in.relaysTimeUs(report))
	l.MeasuredVerdicts += int64(verdicts)
	if l.MeasuredUs >= 2*windowUs {
		// A lane that keeps up is busy with small batches at any load, so its rate shows only what it can do at least.
		// One that does not may double its turn. With more, a stall would make it look full just when it has a backlog to take.
		mostUs := cmp.Or(l.TurnUs, windowUs/LaneIntents)
		if tookUs >= windowUs || in.claims.HasServiceQueue(laneQueue+l.Service) && in.log.ClockUs-l.FullUs >= l.MeasuredUs {
			mostUs *= 2
		}
		l.TurnUs = min(max(1, l.MeasuredUs/l.MeasuredVerdicts), mostUs)
		l.MeasuredUs, l.MeasuredVerdicts = 0, 0
	}
}

// VerdictWithinUs returns a time within which an intent should have its verdict, or 0 if it is in no lane or may take long.
func (in *Table) VerdictWithinUs(t *attempts.Attempt) int64 {
	intent := in.rows.Get(t.Born)
	if intent.Number == 0 || intent.Promise != nil {
		return 0
	}
	allowedUs := 2 * in.lanes.Get(t.Seal().Decider.Service).LatestUs
	if allowedUs > windowUs {
		return 0
	}
	return max(0, intent.SinceUs+allowedUs-in.log.ClockUs)
}
