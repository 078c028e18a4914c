package submissions

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

const (
	// KeyBytes is the length of a step's key.
	KeyBytes = 16
	// maxSteps and maxStepBytes bound one submission's steps, so that an assignment fits in a message.
	maxSteps     = 4096
	maxStepBytes = 4 << 20
	// answerSlack is how many times those bounds a submission may reach with answers, which cannot be worked out again.
	answerSlack = 2
	// Of the inputs, steps and questions that are on disk, so many small ones also stay in memory.
	blobsInMemory, largeBlobBytes = 100_000, 2 << 10
	// keptAnswers is how many of a submission's last answers are known when they are sent again after its end.
	keptAnswers = 256
	// indexFrom is the number of steps in one request from which it is cheaper to index the keys that are kept.
	indexFrom = 16
)

// blobKey names a step of a submission, or its input if step is nil.
func blobKey(row *Row, step []byte) string {
	return string(append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+KeyBytes), row.Born), step...))
}

// RecordAll keeps the steps that were made under their submissions' present grants.
func (s *Table) RecordAll(records []*api.RecordSteps) {
	var rows [prefetchedRecords]*Row
	for some := range slices.Chunk(records, len(rows)) {
		s.editHolders(some, &rows)
		for i, r := range some {
			if rows[i] != nil {
				s.record(rows[i], r.Steps)
			}
		}
	}
}

// record keeps the steps of a running submission, which has been edited, for which it has room.
func (s *Table) record(row *Row, steps []*api.RecordedStep) {
	// A grant's later steps go with one that is dropped. A result without the events that its step streamed would hide those from the next run.
	if !s.log.MayGrow(row.Name) || row.Grant != 0 && row.DropsStepsOf == row.Grant {
		row.DropsStepsOf = row.Grant
		return
	}
	if s.appendToRow(row, steps) {
		return
	}
	s.moveStepsToBlobs(row)
	if len(steps) < indexFrom {
		for _, step := range steps {
			s.keep(row, step, hasStep(row, step.Key), 1)
		}
		return
	}
	kept := make(map[[KeyBytes]byte]bool, len(row.StepKeys)/KeyBytes)
	for key := range slices.Chunk(row.StepKeys, KeyBytes) {
		kept[[KeyBytes]byte(key)] = true
	}
	for _, step := range steps {
		if len(step.Key) == KeyBytes && s.keep(row, step, kept[[KeyBytes]byte(step.Key)], 1) {
			kept[[KeyBytes]byte(step.Key)] = true
		}
	}
}

// keep stores a step. replaces says that the row has one with its key.
// It reports false if that would exceed slack times the bounds.
func (s *Table) keep(row *Row, step *api.RecordedStep, replaces bool, slack int) bool {
	size := len(step.ResultJson)
	if len(step.Key) != KeyBytes || len(row.StepKeys) >= slack*maxSteps*KeyBytes || int(row.StepBytes)+size > slack*maxStepBytes {
		return false
	}
	s.rows.Edit(row.Workflow)
	key := blobKey(row, step.Key)
	if replaces {
		row.StepBytes -= uint64(len(s.blobs.Get(key).Text))
		s.blobs.Edit(key).Text = strings.Clone(step.ResultJson)
	} else {
		row.StepKeys = append(row.StepKeys, step.Key...)
		s.log.CountKept(row.Name, KeyBytes)
		s.blobs.Insert(key).Text = strings.Clone(step.ResultJson)
	}
	row.StepBytes += uint64(size)
	return true
}

// hasStep looks only at the row, because a miss in the table of blobs could read the disk.
func hasStep(row *Row, key []byte) bool {
	if len(key) != KeyBytes {
		return false
	}
	for kept := row.StepKeys; len(kept) >= KeyBytes; kept = kept[KeyBytes:] {
		if [KeyBytes]byte(kept) == [KeyBytes]byte(key) {
			return true
		}
	}
	return false
}

// Answer records the answer to a paused submission's question, and has it run again. A repeat changes nothing.
func (s *Table) Answer(row *Row, answer *api.RecordedStep) *api.Error {
	switch {
	case hasStep(row, answer.Key) && s.blobs.Get(blobKey(row, answer.Key)).Text == answer.ResultJson:
		return nil
	case row.State != paused || !bytes.Equal(row.Question.Key, answer.Key):
		return api.Errorf(api.Error_NOT_FOUND, "workflow %q is not paused with that question: it has been answered, or asks another", row.Workflow)
	case !s.keep(row, answer, hasStep(row, answer.Key), answerSlack):
		return api.Errorf(api.Error_TOO_LARGE, "workflow %q has no room for another answer", row.Workflow)
	}
	row.AnswerDigests = cluster.KeepLast(row.AnswerDigests, AnswerDigest(answer.Key, answer.ResultJson), keptAnswers)
	s.transition(row, answered, func() { row.Retries = 0 })
	return nil
}

// AnswerDigest stands for an answer to a question in the outcome of the workflow that was given it.
func AnswerDigest(key []byte, answer string) uint64 {
	sum := sha256.Sum256(slices.Concat(key, []byte(answer)))
	return binary.BigEndian.Uint64(sum[:])
}

// These are shorter than the key of any step.
var buriedReadsKey, questionKey = []byte("reads"), []byte("question")

// storeQuestion returns what stays in the row. A question's text is a blob, since any number
// of workflows that have started may pause, and none can be refused that.
func (s *Table) storeQuestion(row *Row, question *api.Question) *api.Question {
	if question == nil {
		return nil
	}
	s.blobs.Insert(blobKey(row, questionKey)).Text = question.ValueJson
	return &api.Question{Key: bytes.Clone(question.Key)}
}

// storedQuestion returns nil if the submission has no question, or has it in its row.
func (s *Table) storedQuestion(row *Row) *wire.BlobRow {
	if row.Question == nil || row.Question.ValueJson != "" {
		return nil
	}
	return s.blobs.Get(blobKey(row, questionKey))
}

func (s *Table) question(row *Row) *api.Question {
	if stored := s.storedQuestion(row); stored != nil {
		return &api.Question{Key: row.Question.Key, ValueJson: stored.Text}
	}
	return row.Question
}

func (s *Table) deleteQuestion(row *Row) {
	if s.storedQuestion(row) != nil {
		s.blobs.Delete(blobKey(row, questionKey))
	}
}

// KeepBuriedReads stores the buried reads of the attempt that is leaving its worker, in place of any others.
func (s *Table) KeepBuriedReads(row *Row, reads []*wire.BuriedRead) {
	if row.HasBuriedReads {
		s.blobs.Delete(blobKey(row, buriedReadsKey))
	}
	s.rows.Edit(row.Workflow).HasBuriedReads = len(reads) > 0
	if len(reads) > 0 {
		s.blobs.Insert(blobKey(row, buriedReadsKey)).BuriedReads = wire.Copy(&wire.BlobRow{BuriedReads: reads}).BuriedReads
	}
}

// BuriedReads returns those of the attempt that last left its worker, while that is open.
func (s *Table) BuriedReads(row *Row) []*wire.BuriedRead {
	if !row.HasBuriedReads {
		return nil
	}
	return s.blobs.Get(blobKey(row, buriedReadsKey)).BuriedReads
}

func (s *Table) assignment(row *Row) *api.Assignment {
	return s.fillAssignment(new(api.Assignment), row)
}

func (s *Table) fillAssignment(a *api.Assignment, row *Row) *api.Assignment {
	s.moveStepsToBlobs(row)
	*a = api.Assignment{
		Workflow: row.Workflow, Name: row.Name, InputJson: s.Input(row), Grant: row.Grant, Attempt: row.Attempt,
		Start: row.Starts, InputDigest: row.Digest, Winner: winnerOf(row), Woke: s.woke(row),
	}
	for key := range slices.Chunk(row.StepKeys, KeyBytes) {
		a.Steps = append(a.Steps, &api.RecordedStep{Key: key, ResultJson: s.blobs.Get(blobKey(row, key)).Text})
	}
	return a
}

func (s *Table) deleteBlobs(row *Row) {
	if row.Input == "" {
		s.blobs.Delete(blobKey(row, nil))
	}
	if row.HasBuriedReads {
		s.KeepBuriedReads(row, nil)
	}
	s.deleteQuestion(row)
	s.fetchSteps(row)
	for key := range slices.Chunk(row.StepKeys, KeyBytes) {
		s.blobs.Delete(blobKey(row, key))
	}
}
