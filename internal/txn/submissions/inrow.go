package submissions

import (
	"encoding/binary"
	"iter"
	"strings"

	"sluice/api"
)

// Nearly every submission ends under its first grant, and nobody ever reads its steps. So while those are short they are only
// appended to its row. They become blobs when they outgrow that, or when the grant ends. A row never has both kinds.
// A short input stays in the row too. journal/lean-submissions.md has what a blob costs.

const (
	// maxInputInRow is low, since a million submissions may wait in memory.
	maxInputInRow = 256
	// These bound the steps in one row, and in all rows together.
	maxStepsInRow, maxStepsInRows = 2 << 10, 128 << 20
	// firstRoomForSteps holds a dozen short steps.
	firstRoomForSteps = 512
	// maxFreeRooms bounds those that wait for later rows.
	maxFreeRooms = 4096
)

// keepInput takes a new submission.
func (s *Table) keepInput(row *Row, input string) {
	if input != "" && len(input) <= maxInputInRow && row.State != asleep { // the waker reads a sleeper's blob
		row.Input = strings.Clone(input)
		return
	}
	row.BlobBytes = uint64(len(input))
	s.blobs.Insert(blobKey(row, nil)).Text = strings.Clone(input)
}

// Input returns a submission's input.
func (s *Table) Input(row *Row) string {
	if row.Input != "" {
		return row.Input
	}
	return s.blobs.Get(blobKey(row, nil)).GetText()
}

// appendToRow takes steps of a running submission that has been edited, and reports whether its row had room for all of them.
func (s *Table) appendToRow(row *Row, steps []*api.RecordedStep) bool {
	size := len(row.StepsInRow)
	for _, step := range steps {
		size += KeyBytes + 2 + len(step.ResultJson)
	}
	if size > maxStepsInRow || len(row.StepKeys) > 0 || s.stepsInRows >= maxStepsInRows {
		return false
	}
	kept := row.StepsInRow
	if kept == nil {
		kept = s.roomForSteps(size)
	}
	for _, step := range steps {
		if len(step.Key) == KeyBytes {
			kept = binary.LittleEndian.AppendUint16(append(kept, step.Key...), uint16(len(step.ResultJson)))
			kept = append(kept, step.ResultJson...)
		}
	}
	s.stepsInRows += len(kept) - len(row.StepsInRow)
	row.StepsInRow = kept
	return true
}

func (s *Table) roomForSteps(size int) (room []byte) {
	last := len(s.freeSteps) - 1
	if last < 0 {
		return make([]byte, 0, max(size, firstRoomForSteps))
	}
	room, s.freeSteps = s.freeSteps[last], s.freeSteps[:last]
	return room
}

// dropStepsInRow keeps their memory for another row.
func (s *Table) dropStepsInRow(row *Row) {
	if cap(row.StepsInRow) == firstRoomForSteps && len(s.freeSteps) < maxFreeRooms {
		s.freeSteps = append(s.freeSteps, row.StepsInRow[:0])
	}
	row.StepsInRow = nil
}

// stepsIn yields the keys and the results that were appended to a row. A key may come more than once.
func stepsIn(row *Row) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, result []byte) bool) {
		for rest := row.StepsInRow; len(rest) > 0; {
			end := KeyBytes + 2 + int(binary.LittleEndian.Uint16(rest[KeyBytes:]))
			if !yield(rest[:KeyBytes], rest[KeyBytes+2:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// moveStepsToBlobs leaves a row with no steps in it.
func (s *Table) moveStepsToBlobs(row *Row) {
	if len(row.StepsInRow) == 0 {
		return
	}
	s.rows.Edit(row.Workflow)
	for key, result := range stepsIn(row) {
		s.keep(row, &api.RecordedStep{Key: key, ResultJson: string(result)}, hasStep(row, key), 1)
	}
	s.stepsInRows -= len(row.StepsInRow)
	row.StepsInRow = nil
}

func countSteps(row *Row) int {
	if len(row.StepsInRow) == 0 {
		return len(row.StepKeys) / KeyBytes
	}
	keys := map[[KeyBytes]byte]bool{}
	for key := range stepsIn(row) {
		keys[[KeyBytes]byte(key)] = true
	}
	return len(keys)
}
