package outcome

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// The tail of package losses is bounded, but a home keeps each committed id for id_memory. So a tombstone also has its commit's
// **mark**: the databases that it wrote to, and its number in their lane. That names a loss which reaches beyond the tail.
// A derived id has no tombstone, and a statement or a replay is no commit of its id. Each of those gets a row for its mark.
//
// A search reads every row of the last checkpoint, on another goroutine. Nothing is ever decided from it.

// markInfix follows the id in the key of a mark's own row, which is longer than the id's other keys.
const markInfix = "\x00mark "

// MarkKey returns the key of a mark's own row.
func MarkKey(workflow string, mark *wire.OutcomeRow) string {
	if mark.MarkStatement != nil { // one that was delivered twice has one row
		return workflow + markInfix + mark.MarkStatement.Key + string(binary.AppendUvarint(nil, mark.MarkDatabases))
	}
	key := binary.AppendUvarint(append([]byte(workflow), markInfix...), mark.MarkIncarnation)
	return string(binary.AppendUvarint(binary.AppendUvarint(key, mark.MarkNumber), mark.MarkDatabases))
}

// IDMemoryUs returns id_memory, or its default.
func IDMemoryUs(settings *wire.Settings) int64 { return cmp.Or(settings.IdMemoryUs, defaultIDMemoryUs) }

// CopyMark gives a row the mark of another.
func CopyMark(to, from *wire.OutcomeRow) {
	to.MarkDatabases, to.MarkIncarnation, to.MarkNumber, to.MarkStatement = from.MarkDatabases, from.MarkIncarnation, from.MarkNumber, from.MarkStatement
}

func (s *Store) keepMark(key string, mark *wire.OutcomeRow) {
	s.row = wire.OutcomeRow{ExpiresUs: mark.ExpiresUs}
	CopyMark(&s.row, mark)
	s.rows.Put(key, &s.row)
}

// SearchMarks returns one page of the marks that a search selects. savedUs is the orderer's clock in the checkpoint that scan reads.
func SearchMarks(scan table.Scan, savedUs int64, q *wire.HistorySearch) *wire.HistoryReply {
	reply, searched := &wire.HistoryReply{MarksUnsaved: savedUs <= q.Marks.ClockUs}, 0
	if reply.MarksUnsaved {
		return reply
	}
	from := append([]byte{Prefix}, q.Marks.From...)
	if len(q.Marks.From) == 0 {
		from = []byte{Prefix, pageMark + 1}
	}
	scan([]byte{Prefix}, from, func(storedKey, value []byte) bool {
		if len(reply.Marked) >= int(q.Filter.Limit) || searched >= searchBytes {
			reply.MarksFrom = bytes.Clone(storedKey[1:])
			return false
		}
		searched += len(storedKey) + len(value)
		workflow, _, mayBeMarked := bytes.Cut(storedKey[1:], []byte{0})
		if !mayBeMarked {
			return true
		}
		row, err := table.Decode[wire.OutcomeRow](value)
		if err != nil {
			reply.Error = "a row is damaged: " + err.Error()
		} else if selects(q.Marks, row) {
			statement := row.MarkStatement
			reply.Marked = append(reply.Marked, &wire.Confirmed{
				Workflow: string(workflow), Number: row.MarkNumber, Key: statement.GetKey(), KeyEndsWallMs: statement.GetKeyEndsWallMs(),
			})
		}
		return err == nil
	})
	return reply
}

func selects(q *wire.MarkSearch, row *wire.OutcomeRow) bool {
	return row.MarkDatabases&q.Database != 0 && row.MarkIncarnation == q.Incarnation && row.MarkStatement.GetServer() == q.Server &&
		q.After < row.MarkNumber && row.MarkNumber <= q.Through
}
