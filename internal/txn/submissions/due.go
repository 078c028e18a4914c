package submissions

import "slices"

// A delay is counted by the log's clock, which never runs ahead (W13). The time of day cannot serve:
//
//	most clocks are set two days ahead     a refund that is due tomorrow must wait
//	most machines were frozen for two days     the same refund is overdue, and every clock reads as above
//
// To be late is safe in both. So a submission starts later by any time for which the cluster had no leader.

// recheckTimeMs bounds the wait of a submission that is due by the log's clock alone. The time of day may be behind for only a moment.
const recheckTimeMs = 60_000

// nowMs is the time with which due times are compared.
func (s *Table) nowMs() int64 {
	if s.goesByTimeOfDay() {
		return s.log.WallMs
	}
	return s.log.ClockUs/1000 + s.log.DueOffsetMs
}

// earlyByMs is how much longer a due submission must wait for the time of day that its caller named, if that is positive.
func (s *Table) earlyByMs(row *Row) int64 {
	if row.Starts > 0 || row.AtMs <= s.log.WallMs || s.goesByTimeOfDay() {
		return 0
	}
	return min(row.AtMs-s.log.WallMs, recheckTimeMs)
}

// dueWallMs is the time of day at which a submission is due, if it is now wallMs and the cluster stays up.
func (s *Table) dueWallMs(row *Row, wallMs int64) int64 {
	if s.goesByTimeOfDay() {
		return row.DueMs
	}
	return max(row.AtMs, wallMs+row.DueMs-s.nowMs())
}

// ParkDue parks every submission that may have come due in a history which went on from this state at takenMs (W7).
// skippedMs is how far the restore puts the log's clock forward, which brings the others no nearer.
func (s *Table) ParkDue(reason string, takenMs, skippedMs int64) {
	for _, row := range slices.SortedFunc(s.rows.All(), byBirth) {
		if s.dueWallMs(row, min(takenMs, s.log.LastWallMs)) <= s.log.WallMs {
			s.Park(row, reason)
			leftMs := s.dueWallMs(row, s.log.LastWallMs) - s.log.WallMs // takenMs errs early, so some may be left
			row.DueMs = min(row.DueMs, s.nowMs()+max(leftMs, 0))
		} else if row.Starts > 0 {
			s.Park(row, reason)
		}
	}
	s.log.DueOffsetMs -= skippedMs
}
