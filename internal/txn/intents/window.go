package intents

import (
	"cmp"
	"math"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A lane takes no more intents than it can decide in a short time: its **window**. An intent keeps its records locked, and
// cannot be overtaken, so a slow lane that took all that fit would keep itself slow:
//
//	256 intents take a lane 3 s               other programs change half of their rows meanwhile, so those are sent again
//	a popular record gets one turn in 3 s     its queue grows, and so do the queues of all that those workflows hold
//
// A seal that waits for room locks nothing, and repairs pass it.

const (
	// windowUs is how long an intent should be in its lane.
	windowUs = 250_000
	// A database that is far away needs large batches, so its intents may take this many times as long as the quickest did.
	windowTrips          = 4
	minWindow, maxWindow = 8, 4096
)

// window grows by itself where batches have a fixed cost, since a small one is decided in far less than windowUs.
func (in *Table) window(l *lane) int {
	if l.TurnUs == 0 {
		return LaneIntents
	}
	return int(min(max(max(windowUs, windowTrips*l.QuickestUs)/l.TurnUs, minWindow), in.widestWindow()))
}

// hasRoomAhead reports whether a full lane takes a seal all the same. A repair holds its claims while it waits, so repairs may have a quarter of a window more. Otherwise:
//
//	a lane has a second of seals waiting     each repair of a popular row waits behind those that are older, and the row takes a few turns a second
//
// Half of that is also for a seal that is older than all which wait for room. A claim has kept it from its place. Otherwise:
//
//	a recount ends, and its row's adds find the lane full     when there is room, the next recount has claimed the row     and so on, for each
//
// So it is for a direct workflow, while the first that waits was submitted. Otherwise:
//
//	a backlog starts 3,000 workflows, and their seals wait for 5 s     a caller with a time-out of 5 s meets its deadline behind them
//
// That ends when the lane has no submitted intent left. Otherwise:
//
//	a lane decides one intent at a time, and each caller sends its next at once     it never has room, so those that wait starve
func (in *Table) hasRoomAhead(l *lane, t *attempts.Attempt) bool {
	switch {
	case in.queuesRepairs() || l.bytes >= laneBytes || l.aside > 0:
		return false
	case t.Repairs > 0:
		return len(l.intents) < in.window(l)*5/4
	}
	first := in.claims.FirstInServiceQueue(laneQueue + l.Service)
	if first == nil || len(l.intents) >= in.window(l)*9/8 {
		return false
	}
	return t.Born < first.Born || !isSubmitted(t) && isSubmitted(first) && slices.ContainsFunc(l.intents, isSubmitted)
}

func isSubmitted(t *attempts.Attempt) bool { return t.Id.Grant != 0 }

// IsSlow reports whether a lane's oldest intent has taken much longer than it needs.
func (in *Table) IsSlow(service string) bool {
	l := in.lanes.Get(service)
	return in.oldestAgeUs(l) > max(windowUs/2, windowTrips*l.QuickestUs)
}

// CountMoving counts the intents of the lanes that have not halted.
func (in *Table) CountMoving() (intents int) {
	for l := range in.lanes.All() {
		if len(l.intents) > 0 && !in.Halted(l.Service) {
			intents += len(l.intents)
		}
	}
	return intents
}

// CountDirect counts the intents in lanes whose workflows were not submitted.
func (in *Table) CountDirect() (intents int) {
	for l := range in.lanes.All() {
		for _, t := range l.intents {
			if t.Id.Grant == 0 {
				intents++
			}
		}
	}
	return intents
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
	// A busy lane has no such intents. Otherwise:
	//
	//	round trips grow long, and a line of batches takes 300 ms     the window shrinks, the line takes as long, and so on down to 8
	l.QuickestUs = max(l.QuickestUs, in.relaysLeastUs(report))
	l.ReportedUs, l.LatestUs = in.log.ClockUs, max(tookUs, l.LatestUs-sinceLastUs) // a batch may be reported in parts, the youngest intents last
	if !in.hasRoom(l) {
		l.FilledUs = in.log.ClockUs
	}
	in.measureByLog(l, min(tookUs, sinceLastUs), verdicts)
	l.MeasuredUs += min(tookUs, sinceLastUs, relaysTimeUs(report))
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

// relaysTimeUs has no bound if the relay has not said, so the log's own time counts.
func relaysTimeUs(report *wire.Verdicts) int64 {
	if report.BusyUs <= 0 {
		return math.MaxInt64
	}
	return report.BusyUs
}

func (in *Table) measureByLog(l *lane, us int64, verdicts int) {
	if in.timesOnlyRelays() {
		return
	}
	if l.LoggedUs >= 4*windowUs {
		l.LoggedUs, l.LoggedVerdicts = l.LoggedUs/2, l.LoggedVerdicts/2
	}
	l.LoggedUs, l.LoggedVerdicts = l.LoggedUs+us, l.LoggedVerdicts+int64(verdicts)
}

// Backlog is Pace by the rate at which verdicts really come. Starts must go by that, whoever is to blame for it. Otherwise:
//
//	a relay spends most of its time on its own work, and not on the database's     seals wait for 7 s, and that looks like 400 ms
func (in *Table) Backlog(service string) (waitUs, turnUs int64) {
	l := in.lanes.Get(service)
	turnUs = max(l.TurnUs, l.LoggedUs/max(l.LoggedVerdicts, 1))
	return in.countWaiting(l) * turnUs, turnUs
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
