package outcome

import (
	"sluice/api"
	"sluice/internal/transport/wire"
)

// A commit leaves a tombstone, which outlives its outcome and has no result. An id that has only that is FORGOTTEN. Otherwise:
//
//	an id pays, and its caller dies before it hears of that     the outcome expires
//	the caller comes back, and runs the id again                it pays again
//
// A tombstone is a row among the outcomes, in the same home, and is swept as they are.

const defaultIDMemoryUs = 30 * 24 * 3600e6

// AddTombstone has the row of a commit ask its home for a tombstone. idMemoryUs is 0 for the default.
func AddTombstone(row *wire.OutcomeRow, nowUs, idMemoryUs int64) {
	counted := idMemoryUs == 0
	if counted {
		idMemoryUs = defaultIDMemoryUs
	}
	if expiresUs := nowUs + idMemoryUs; expiresUs > row.ExpiresUs {
		row.TombstoneExpiresUs, row.TombstoneIsCounted = expiresUs, counted
	}
}

// tombstoneKey is no workflow id, and is shorter than the id's attemptKey. It is valid until the next call.
func (s *Store) tombstoneKey(workflow string) string { return s.key.Join(workflow, "\x00") }

func (s *Store) keepTombstone(workflow string, commit *wire.OutcomeRow) {
	if commit.TombstoneExpiresUs == 0 {
		return
	}
	row := &s.row
	*row = wire.OutcomeRow{ExpiresUs: commit.TombstoneExpiresUs}
	CopyMark(row, commit)
	if commit.TombstoneIsCounted {
		row.TombstoneNumber = s.numberTombstone()
	}
	s.rows.Put(s.tombstoneKey(workflow), row)
}

// hasTombstone lets an id_memory shorten the default's tombstones too. Otherwise:
//
//	an upgrade finishes     a program commits the id that it uses every day     id_memory is set, and that id is locked for a month
//
// The sweep leaves such a row until its own end, since it would count again if the setting were taken back.
func (s *Store) hasTombstone(workflow string) bool {
	row, idMemoryUs := s.Get(s.tombstoneKey(workflow)), s.settings().GetIdMemoryUs()
	if row.GetTombstoneNumber() == 0 || idMemoryUs == 0 {
		return row != nil
	}
	committedUs := row.ExpiresUs - defaultIDMemoryUs
	return s.nowUs() < committedUs+idMemoryUs
}

// Ended is the function of that name, for a source that also has tombstones.
// Those do not hold for a signal, which runs nothing.
func (s *Store) Ended(id *wire.Attempt) *wire.Reply {
	if s.rows.Lacks(id.Workflow) {
		return nil
	}
	if ended := Ended(s, id); ended != nil || id.ForSignal || !s.hasTombstone(id.Workflow) {
		return ended
	}
	return &wire.Reply{Error: api.Errorf(api.Error_FORGOTTEN, "workflow %q has committed, longer ago than outcome_memory, so its result is gone. "+
		"It is not run again within id_memory: give new work a new id", id.Workflow)}
}

// RefusesID reports whether an error is a source's word about an id, and not about the source itself.
func RefusesID(err *api.Error) bool {
	return err.GetCode() == api.Error_ID_REUSED || err.GetCode() == api.Error_FORGOTTEN
}
