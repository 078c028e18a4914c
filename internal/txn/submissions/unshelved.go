package submissions

import "slices"

// shelvedAtOnce bounds the work of one entry.
const shelvedAtOnce = 256

// shelveUnshelved looks at some more of the submissions that 0.2.0 has left in memory, newest first, and has those that rest shelved.
// Until its turn, such a submission is served from memory.
func (s *Table) shelveUnshelved() {
	if s.log.ShelvingBelow == 0 {
		return
	}
	var rows []*Row
	for _, in := range []state{waiting, parked} {
		most := len(rows) + shelvedAtOnce
		s.listed.DescendRange(listing{state: in, born: s.log.ShelvingBelow - 1}, listing{state: in}, func(l listing) bool {
			rows = append(rows, l.row)
			return len(rows) < most
		})
	}
	slices.SortFunc(rows, byBirth)
	rows = rows[max(0, len(rows)-shelvedAtOnce):]
	s.log.ShelvingBelow = 0
	if len(rows) == shelvedAtOnce {
		s.log.ShelvingBelow = rows[0].Born
	}
	for _, row := range rows {
		s.rows.Edit(row.Workflow).BlobBytes = uint64(len(s.Input(row)))
		if row.State == waiting && row.Starts == 0 && row.RefusedBy == "" && row.DueMs > s.nowMs() {
			s.unindex(row)
			row.State = asleep
			s.index(row)
		}
	}
}
