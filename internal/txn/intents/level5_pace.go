package intents

import (
	"math"

	"sluice/internal/transport/wire"
)

// relaysTimeUs has no bound at level 5, or from a relay of 0.4.0, so the log's own time counts.
func (in *Table) relaysTimeUs(report *wire.Verdicts) int64 {
	if report.BusyUs <= 0 || in.log.Level() < 6 {
		return math.MaxInt64
	}
	return report.BusyUs
}

// queuesRepairs reports whether a repair waits for room in a lane as any seal does.
func (in *Table) queuesRepairs() bool { return in.log.Level() < 6 }

func (in *Table) widestWindow() int64 {
	if in.log.Level() < 6 {
		return 2048
	}
	return maxWindow
}

// timesOnlyRelays reports whether a lane's row lacks its pace by the log's clock, which only the windows on starts need.
func (in *Table) timesOnlyRelays() bool { return in.log.Level() < 6 }

func (in *Table) relaysLeastUs(report *wire.Verdicts) int64 {
	if in.log.Level() < 6 {
		return 0
	}
	return report.LeastUs
}
