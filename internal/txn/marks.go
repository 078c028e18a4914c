package txn

import (
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
)

// This file has the homes keep a mark of each entry of the tail, for as long as they keep its id: see outcome/marks.go.

// pendingMark is that of an accepted intent whose commit usually follows at once, and whose tombstone then takes it.
// It is not stored, so it never outlasts an entry of the log.
type pendingMark struct {
	workflow string // its attempt's, and so valid until Set.EndEntry. It is "" if there is no mark
	row      wire.OutcomeRow
}

// markIntent takes an accepted intent, and the bits of the databases that must have it.
func (m *Machine) markIntent(c *wire.Confirmed, databases uint64) {
	if c.Pass.Writes() && !c.Pass.LeavesEarlySteps() { // the other apply writes in all its databases
		m.keepPendingMark()
		mark := &m.scratch.mark
		mark.workflow, mark.row.MarkDatabases, mark.row.MarkIncarnation, mark.row.MarkNumber = c.Workflow, databases, c.Incarnation, c.Number
	}
}

// markTombstone takes the row of a commit that is about to be remembered.
func (m *Machine) markTombstone(workflow string, row *wire.OutcomeRow) {
	if mark := &m.scratch.mark; mark.workflow == workflow && row.TombstoneExpiresUs != 0 {
		outcome.CopyMark(row, &mark.row)
		mark.workflow = ""
	}
}

func (m *Machine) keepPendingMark() {
	if mark := &m.scratch.mark; mark.workflow != "" {
		row := &wire.OutcomeRow{}
		outcome.CopyMark(row, &mark.row)
		m.keepMark(mark.workflow, row)
		mark.workflow = ""
	}
}

// markEntry takes the tail's newest entry, if that is a statement, a receipt or a replayed intent.
func (m *Machine) markEntry(c *wire.Confirmed) {
	if c.Workflow == "" || !c.Pass.Writes() {
		return
	}
	row := &wire.OutcomeRow{MarkIncarnation: c.Incarnation, MarkNumber: c.Number}
	for _, database := range c.Databases {
		row.MarkDatabases |= m.tail.Bit(database)
	}
	if !c.IsIntent() {
		row.MarkNumber = m.tail.Last()
		row.MarkStatement = &wire.Confirmed{Server: strings.Clone(c.Server), Key: strings.Clone(c.Key), KeyEndsWallMs: c.KeyEndsWallMs}
	}
	m.keepMark(c.Workflow, row)
}

func (m *Machine) keepMark(workflow string, row *wire.OutcomeRow) {
	row.ExpiresUs = m.log.ClockUs + max(m.log.Settings.OutcomeMemoryUs, outcome.IDMemoryUs(m.log.Settings))
	m.dispatch.KeepMark(workflow, row)
}
