package schedules

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
)

// A schedule remembers its ticks as spans. Its latest tick would not do, since that may have been in a wrong year. Nor would its runs'
// outcomes, which expire:
//
//	Monday's run commits, and is forgotten on Tuesday     on Wednesday most clocks are set two days back, and it runs again

type span = wire.ScheduleRow_Span

// maxSpans bounds them. Each outage or step of the clocks that misses a tick starts one.
const maxSpans = 8

// HasHad reports whether a schedule may have ticked at a time of day already.
func HasHad(row *Row, atMs int64) bool {
	return slices.ContainsFunc(row.Past, func(s *span) bool { return s.FirstMs <= atMs && atMs <= s.LastMs })
}

func remember(row *Row, tick *wire.Tick) {
	i, _ := slices.BinarySearchFunc(row.Past, tick.AtMs, func(s *span, atMs int64) int { return cmp.Compare(s.FirstMs, atMs) })
	row.Past = slices.Insert(row.Past, i, &span{FirstMs: tick.AtMs, LastMs: tick.AtMs, NextMs: tick.NextMs})
	if i > 0 && row.Past[i-1].NextMs == tick.AtMs {
		joinToPrevious(row, i)
	} else if len(row.Past) > maxSpans {
		joinToPrevious(row, afterSmallestGap(row.Past))
	}
}

func joinToPrevious(row *Row, i int) {
	row.Past[i].FirstMs = row.Past[i-1].FirstMs
	row.Past = slices.Delete(row.Past, i-1, i)
}

func afterSmallestGap(past []*span) int {
	gapBefore := func(i int) int64 { return past[i].FirstMs - past[i-1].LastMs }
	best := 1
	for i := 2; i < len(past); i++ {
		if gapBefore(i) < gapBefore(best) {
			best = i
		}
	}
	return best
}
