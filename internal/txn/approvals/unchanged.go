package approvals

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// Changes are forgotten after the record memory, and an opaque read from before a forgotten change counts as
// stale. A person takes longer than that. Without the rule here, each yes would have the read repeated, which
// undoes the reversible calls made on top of it; those would get new ids, and the person would be asked again.
//
// So before anything is forgotten, an attempt that waits for a person notes that its reads' resources have not
// changed. The note belongs to the attempt, so it also serves a seal that another gateway makes from old receipts.

// NoteUnchanged must be called before resources are forgotten. Notes are renewed
// once in half a record memory, which keeps them ahead of the horizon.
// It also calls renew, twice in each record_memory, with each attempt that waits.
func (ap *Table) NoteUnchanged(renew func(*attempts.Attempt)) {
	for row := range ap.rows.All() {
		// After a yes or an answer, a submitted workflow may still have to wait for a worker.
		waits := row.Request != nil || len(row.Unchanged) > 0
		if !waits || ap.log.ClockUs < row.UnchangedUs+ap.log.Settings.RecordMemoryUs/2 {
			continue
		}
		ap.rows.Edit(row.Attempt).UnchangedUs = ap.log.ClockUs
		renew(ap.attempts.BornAt(row.Attempt))
		for _, u := range row.Unchanged {
			if ap.resources.LastChange(u.Resource) <= u.Through {
				u.Through = ap.log.Position
			}
		}
	}
}

// startUnchanged starts the notes for a seal that has just been validated.
func (ap *Table) startUnchanged(row *wire.ApprovalRow, seal *wire.Seal) {
	row.Unchanged, row.UnchangedUs = nil, ap.log.ClockUs
	for _, opaqueRead := range seal.OpaqueReads {
		for _, resource := range opaqueRead.Resources {
			row.Unchanged = append(row.Unchanged, &wire.Unchanged{Resource: resource, Since: opaqueRead.Since, Through: ap.log.Position})
		}
	}
}

// NoteBuriedReads starts the notes for an attempt that pauses. Its reads have not been validated, so one that is stale gets none.
func (ap *Table) NoteBuriedReads(t *attempts.Attempt, reads []*wire.BuriedRead) {
	if len(reads) == 0 {
		return
	}
	var notes []*wire.Unchanged
	for _, read := range reads {
		since := read.OpaqueRead.GetSince()
		for _, resource := range read.OpaqueRead.GetResources() {
			if last := ap.resources.LastChange(resource); last <= since || ap.Unchanged(t, resource, since, last) {
				notes = append(notes, &wire.Unchanged{Resource: strings.Clone(resource), Since: since, Through: ap.log.Position})
			}
		}
	}
	row := ap.edit(t)
	row.Unchanged, row.UnchangedUs = notes, ap.log.ClockUs
}

// Unchanged reports whether an attempt has noted that a resource did not change between two positions.
func (ap *Table) Unchanged(t *attempts.Attempt, resource string, since, through uint64) bool {
	return slices.ContainsFunc(ap.rows.Get(t.Born).GetUnchanged(), func(u *wire.Unchanged) bool {
		return u.Resource == resource && u.Since <= since && through <= u.Through
	})
}
