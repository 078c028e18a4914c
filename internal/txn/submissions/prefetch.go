package submissions

import (
	"slices"
	"unsafe"

	"sluice/api"
)

// Expect starts to load a submission that is about to be used. It changes nothing. Call it for many, and then FetchExpected.
func (s *Table) Expect(workflow string) {
	if s.rows.Len() > 0 {
		s.rows.inMemory.Expect(workflow)
	}
}

// FetchExpected follows Expect.
func (s *Table) FetchExpected() { s.rows.inMemory.FetchExpected() }

// fetchForSteps has as much of some submissions' rows come from memory together as it takes to record a step.
func (s *Table) fetchForSteps(records []*api.RecordSteps) {
	for _, r := range records {
		s.rows.inMemory.Expect(r.GetWorkflow())
	}
	s.rows.inMemory.FetchNow(unsafe.Offsetof(Row{}.Input))
}

// prefetchedSteps is as many as surely stay in the processor's cache.
const prefetchedSteps = 64

// fetchSteps has the blobs of a submission's first steps come from memory together.
func (s *Table) fetchSteps(row *Row) {
	if len(row.StepKeys) == 0 {
		return
	}
	for key := range slices.Chunk(row.StepKeys[:min(len(row.StepKeys), prefetchedSteps*KeyBytes)], KeyBytes) {
		s.blobs.Expect(blobKey(row, key))
	}
	s.blobs.FetchNow(0)
}
