package submissions

import (
	"slices"
	"strings"

	"sluice/internal/txn/cluster"
)

// maxUnheardAborts bounds a row's list of them.
const maxUnheardAborts = 16

// CancelLater takes a submission that an operator has stopped, and that an intent may yet commit.
func (s *Table) CancelLater(row *Row, reason string) {
	s.SkipHandler(row)
	s.rows.Edit(row.Workflow).Cancelled = strings.Clone(reason)
}

// NoteUnheardAbort takes an attempt of a running submission's id that somebody other than its worker has aborted.
func (s *Table) NoteUnheardAbort(row *Row, attempt uint32) {
	s.rows.Edit(row.Workflow).AbortedUnheard = cluster.KeepLast(row.AbortedUnheard, attempt, maxUnheardAborts)
}

// OperatorAborted takes an attempt that a submission's worker has run.
func OperatorAborted(row *Row, attempt uint32) bool {
	return slices.Contains(row.AbortedUnheard, attempt)
}
