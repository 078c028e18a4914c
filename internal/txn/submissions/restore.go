package submissions

import (
	"cmp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// The reason of a submission that is parked in doubt starts with one of these.
const (
	restoredReason     = "the cluster was restored from a backup, and the history that was lost may have run it"
	RestoredTickReason = "its schedule was restored from a backup, and the history that was lost may have run it"
)

func parkedInDoubt(row *Row) bool {
	return row.State == parked && (strings.HasPrefix(row.Reason, restoredReason) || strings.HasPrefix(row.Reason, RestoredTickReason))
}

// keepingDoubt returns the reason with which a submission is parked again. Only an operator's retry ends a doubt. Otherwise:
//
//	a restore parks a child that has committed     its refund is given up, which parks it again     `done` is refused
func (s *Table) keepingDoubt(row *Row, reason string) string {
	if !s.MayHaveCommitted(row) || strings.HasPrefix(reason, restoredReason) {
		return reason
	}
	return restoredReason + ". If it has not: " + reason
}

// ParkDue parks every submission that may have come due in a history which went on from this state at takenMs (W7).
// skippedMs is how far the restore puts the log's clock forward, which brings the others no nearer.
//
// For those on the shelf it only sets a watermark. The waker parks what is below that, and none of it can wake meanwhile.
func (s *Table) ParkDue(takenMs, skippedMs int64) {
	takenMs = min(takenMs, s.log.LastWallMs)
	for _, row := range slices.SortedFunc(s.rows.All(), byBirth) {
		if s.dueWallMs(row, takenMs) <= s.log.WallMs {
			s.Park(row, restoredReason)
			leftMs := s.dueWallMs(row, s.log.LastWallMs) - s.log.WallMs // takenMs errs early, so some may be left
			row.DueMs = min(row.DueMs, s.nowMs()+max(leftMs, 0))
		} else if row.Starts > 0 || row.Stage != nil {
			s.Park(row, restoredReason)
		}
	}
	last := s.log.Restored // whose submissions may not all be parked yet
	s.log.Restored = &wire.Watermark{
		Position: s.log.Next(), DueMs: max(last.GetDueMs(), s.nowMs()+s.log.WallMs-takenMs),
		WallMs: max(last.GetWallMs(), s.log.WallMs), LostMs: max(0, s.log.WallMs-s.log.LastWallMs),
	}
	for _, q := range s.queues {
		q.searchAnew(belowWatermark)
		q.searchAnew(fitting)
	}
	s.log.DueOffsetMs -= skippedMs
}

// predates reports whether a submission has rested in its present state since before a restore.
func predates(restored *wire.Watermark, row *Row) bool {
	return row.ShelvedAt != 0 && row.ShelvedAt < restored.GetPosition()
}

// mayHaveRun reports whether a shelved submission is below the watermark. An operator may have retried any that was parked.
func mayHaveRun(restored *wire.Watermark, row *Row) bool {
	return predates(restored, row) && (row.State != asleep || row.DueMs <= restored.DueMs && row.AtMs <= restored.WallMs)
}

// parkRestored parks a submission that is below the watermark. The lost time counts as waited, so a retry starts it.
func (s *Table) parkRestored(row *Row) {
	s.Park(row, restoredReason)
	row.DueMs = min(row.DueMs, max(s.nowMs(), row.DueMs-s.log.Restored.LostMs))
}

// ParkUnconfirmed parks a submission whose parent's commit may never have reached a majority.
func (s *Table) ParkUnconfirmed(row *Row, parent string) {
	s.Park(row, restoredReason+", or have aborted "+parent+", which submitted it")
}

// MayHaveCommitted reports whether a lost history may have run a submission, and no operator has retried it since.
func (s *Table) MayHaveCommitted(row *Row) bool {
	return mayHaveRun(s.log.Restored, row) || outlivedRestore(s.log.Restored, row) || parkedInDoubt(row)
}

// reason warns whoever would retry a submission that was parked before a restore.
func (s *Table) reason(row *Row) string {
	if mayHaveRun(s.log.Restored, row) || outlivedRestore(s.log.Restored, row) {
		return restoredReason
	}
	return cmp.Or(s.heldBack(row), row.Reason)
}
