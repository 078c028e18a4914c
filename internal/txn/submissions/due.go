package submissions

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
	return s.log.DueClockMs()
}

// earlyByMs is how much longer a due submission must wait for the time of day that its caller named, if that is positive.
func (s *Table) earlyByMs(row *Row) int64 {
	if row.Starts > 0 || row.AtMs <= s.log.TimeOfDayMs() {
		return 0
	}
	return min(row.AtMs-s.log.TimeOfDayMs(), recheckTimeMs)
}

// dueWallMs is the time of day at which a submission is due, if it is now wallMs and the cluster stays up.
func (s *Table) dueWallMs(row *Row, wallMs int64) int64 {
	return max(row.AtMs, wallMs+row.DueMs-s.nowMs())
}
