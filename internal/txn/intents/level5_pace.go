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
